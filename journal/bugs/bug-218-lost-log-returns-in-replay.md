# Bug 218: a log that was given up came back in the next one's term history

**Replay drops all that it knows of a lost log where the next log begins.**

**How it showed.** Seed 41012350 of the simulator, with `--recovery`. The control group was rebuilt from a replica whose log was lost to damage.
After a restart its followers discarded their copies again and again, and the group never served.

**Cause.** A log that lacks its truncation point is given up when replay ends, and no record says so. The next replay met its remains
first, and kept their terms. So the leader's history had a gap after entry 17, where its log had one at the start.

**Fix.** Replay gives the log up again at a first entry that does not connect, and at a snapshot. That also mends a directory that is already so.

**Test.** `a_log_that_was_given_up_leaves_nothing_in_the_one_that_follows_it`, in `node/src/replica/log.rs`, fails without the fix.

**Cost.** None.
