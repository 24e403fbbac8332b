# Bug 545: `--after-pause` takes any lead of the clocks for the whole pause

**This is open. It needs a pause of all machines and a stop of all machines, with no `accept-clocks` between them.**

**How it shows.** In both cases the operator then runs `accept-clocks --after-pause`.

- All machines are paused for 30 s, and a key is put. Their clocks make up 10 s of that. All are then off for a minute, and boot with the right time. The key ends 20 s early.
- All clocks are 5 s fast. All machines are off for a minute, a key is put, and they are paused for 30 s. The key is found after its TTL.

**Cause.** The fix of [bug 414](bug-414-pause-before-a-stop.md) takes the pause to be the lead that the wall clocks had before a stop in doubt. A lead shows only how long the pause was at least, and the rest of the leap counts as the stop.

**Why it is not fixed.** A fix is possible: ignore the lead, and apply the rule of [bug 540](bug-540-pause-that-no-lead-shows.md) to every named pause.
That gave no wrong answer in 125 random runs, of which the present rule fails 31. But keys then wait for as long as the pause and the stop together, even if the clocks had been put right in full.
The nodes read the same in both cases, and the test of bug 414 requires that they wait only for the pause.

**Tests.** `a_lead_that_is_a_part_of_the_pause_ends_no_key_early` and `a_lead_that_is_no_part_of_the_pause_prolongs_no_key`, in `sim/tests/clocks_outvoted.rs`, are expected to fail. Each first shows the right answer, with a full lead or with none.
