# Bug 237: keys that were put just before a pause outlive their TTLs, if no follower can vouch for them

**This is open. The keys of about the last second are found for as much longer as the pause lasted. None ends early.**

**How it shows.** A key is put, and the leader's machine is paused. The follower that checked the leader's time fails, or is paused too. The leader wakes and logs an entry by its old time.
It then learns of its pause, and moves the key's lifetime by all of it. With a pause and a kill at random, `sim/tests/lifetimes.rs` met this in 7 runs of 1,600.

**Cause.** That follower alone could say that it ran through the pause, by [the fix of bug 161](bug-161-lifetimes-that-grow.md). Otherwise the two may have been
[paused together](bug-162-paused-majority.md), and the key put after they woke. A third replica cannot always tell, because an entry that was made before the pause may be sent after it.
So no code can know when such a key ends. The age of the log's last command settles it [only if nothing was logged since](bug-234-one-paused-follower.md).

**What is left to try.** Those rows could wait for the length of the pause before they expire, as [after a second stop](bug-230-two-stops-in-doubt.md). But a partition keeps only one range
of such rows. A leader that has loaded a checkpoint must move every row, and two pauses a month apart would join into one range. Each of those rows would then wait, and a scan of a busy table
would never end. So it needs several ranges, and the starts of lifetimes in the checkpoint.

**Test.** `a_paused_leader_prolongs_no_lifetime_though_the_follower_that_checked_it_dies`, in `sim/tests/clocks.rs`.
