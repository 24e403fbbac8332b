# Bug 1602: a paused majority that rebooted ended lifetimes early

**This is fixed. A rebooted node that was apart from some neighbours disputes a later time, unless one of its companions has it.**

**Found by.** A review of the assumptions. It is the rest of [bug 650](bug-650-two-majorities-with-two-times.md).

**How it showed.** Machines are paused together, go on as a majority out of reach of another, and all reboot before they meet it. Lifetimes that began in between end early by the pause.

**Cause.** Only a running clock asked whether a companion had run through its pause. A rebooted one took any later time as measured.

**Fix.** The saved companions now judge that leap too. Those that have rebooted have new boot IDs, so they are counted: if more rebooted peers have the later time than there are other neighbours left, one is a companion. The first companion to take the later time therefore disputes it for all.

**Cost.** A side that is cut off and then switched off reads the same. Every key with a TTL in its partitions can then be deleted later by that outage, and requests for it wait meanwhile. Events and request IDs stay as much longer. A rebooted node may wait 4 s to hear a companion.

**Test.** `a_woken_neighbourhood_that_reboots_before_it_meets_the_rest_ends_no_lifetime_early` and `a_node_that_is_paused_with_the_clone_of_another_and_reboots_ends_no_lifetime_early`. `a_machine_that_returns_after_its_companion_has_rebooted_prolongs_no_key` bounds the cost.
