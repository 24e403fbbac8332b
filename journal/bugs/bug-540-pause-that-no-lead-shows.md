# Bug 540: `--after-pause` did nothing if the clocks had no lead before a stop in doubt

**Nothing tells a named pause from a stop in doubt, so the whole leap may be the pause.**

**How it showed.** All machines were paused for 30 s. Their clocks stayed slow until all were off for a minute, and booted with the right time. The operator ran `accept-clocks --after-pause`.
A key that was put after the pause ended 30 s early. And if the pause came while a stop was in doubt, a key that was put between the two was found for 30 s after its TTL.

**Cause.** The first fix of [bug 414](bug-414-pause-before-a-stop.md) took the pause to be the lead that the wall clocks had before the stop. Here they had none, so the whole leap counted as the stop.

**Fix.** No part of the leap ages a key, and every row is [late](bug-237-pause-that-nobody-can-place.md) by all of it. That is the rule for a pause with no stop.
It applies only to an operator who gives `--after-pause`. Since [bug 545](bug-545-lead-taken-for-the-pause.md) it holds with a lead too. What is left is in [bug 541](bug-541-pause-taken-for-a-stop.md).

**Tests.** `nor_does_one_end_early_if_only_the_reboot_has_put_the_clocks_right` and `nor_is_one_found_late_if_the_pause_came_while_a_stop_was_in_doubt`, in `sim/tests/sim/clocks_outvoted.rs`, fail without the fix.

**Cost.** Requests for each key that has a TTL then wait for the length of the pause and the stop together before it expires, and its timer is as late. So give `--after-pause` only if there was a pause.
