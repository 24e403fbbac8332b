# Bug 328: a majority that reboots with wrong clocks overrules the nodes that ran on

**This is open in part. Rebooted nodes now wait for the others, but cluster time can still move by up to 30 s if only one node ran on, or if none can be reached. Nothing is left to try.**

**How it showed.** Three machines of five lost power for 5 s, and came back with all clocks 20 s fast. Keys expired 20 s early.

**Cause.** The three heard each other first, and their clocks were a majority. They believed a stop of 25 s, and then outvoted the other two.

## What is fixed

While two or more nodes are unheard, a rebooted node waits 3 s before it believes a short stop. That is long enough for the time to come from a node that is no neighbour.
It has no time at all meanwhile, so it does not lead, and no lifetime begins that would later move.

The tests are `wrong_clocks_make_no_stop_while_some_node_has_run_on` and `a_key_that_is_put_just_after_a_short_stop_says_when_it_expires`, in `sim/tests/sim/clocks_after_a_stop.rs`.

**Cost.** After a short stop of all machines, service returns up to 3 s later if two nodes are still down, or if some nodes are not neighbours.

## What cannot be fixed

**Only one node ran on.** Take two runs. In the first, the others reboot at once, with clocks that are 20 s fast. In the second they are off for 20 s, all clocks are right, and the one machine is
paused for as long. Every node reads the same in both. Its time is right in the first, and the clocks are in the second, which is [bug 331](bug-331-time-of-a-paused-machine.md).
We tried waiting for that node too, and keys then outlived their TTLs in the second run. A pause is the more common fault, so one node is not awaited.

**The nodes that ran on are cut off.** The others then read the same as if every machine had rebooted, and those had stayed down.

So in both cases any answer is wrong in one of two runs, and the only safe course is to leave the stop in doubt.

**Tried: that doubt.** In `f8653aa4`, a short stop stayed in doubt until every node had said that it did not know the time. Every power cut of the
whole cluster then began with a doubt, though all clocks were right. A key that was put in it [reported an expiry that was too early](bug-410-expiry-in-doubt.md), and the
[check of promises](../runs/check-of-promises.md) failed on that in every run. With a node down, the doubt also needed an operator, and see [bug 372](bug-372-doubt-below-version-3.md).
A wait before the doubt would leave both faults wherever one machine is slow to boot. That is far more common than a majority of wrong clocks, so the change was undone.

The test of what remains is `nor_while_the_nodes_that_ran_on_are_cut_off`, which is expected to fail.

Fixed by [one rule for time](../one-rule-for-time.md).
