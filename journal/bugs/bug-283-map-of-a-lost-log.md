# Bug 283: the map of a log that was given up came back under the next log

**The control group's state starts over wherever its log does, in replay too.**

**How it showed.** Seed 5347 of the simulator, at commit 7a289398. The control group was rebuilt from a replica whose log was lost to damage.
After a restart that replica led and committed, but applied nothing, so every change to the map timed out.

**Cause.** Replay meets the remains of the lost log first. Since [bug 218](bug-218-lost-log-returns-in-replay.md) it gives them up where the next
log begins, but the control replica kept the map and the index of their truncation point, and skipped the new entries up to there.

- If the new log was shorter, the indexes differed at the end of replay. The state went back to index 0, and no entry was ever the next one.
- If it was not, the replica went on from a map of the lost history.

**Fix.** Replay reports that the log starts over, and the control replica then clears its state. That also mends a directory that is already so,
unless the stuck replica has since written a truncation point, which carries the empty state. A partition needs no such rule: it keeps its
state when it gives its log up, and checks that state against the next log's history.

**Test.** `the_map_of_a_log_that_was_given_up_is_not_taken_for_that_of_the_next`, in `node/src/system/control.rs`, fails without the fix.
A debug assertion checks in every simulated start that the map fits the log.

**Cost.** None.
