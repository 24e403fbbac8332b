# Bug 237: keys that were put just before a pause outlived their TTLs, if no follower could vouch for them

**Nobody can know when such a key ends. So it is deleted at the later of its two possible ends, and not used from the earlier one on.**

**How it showed.** A key is put, and the leader's machine is paused. The follower that checked the leader's time fails, or is paused too. The leader wakes and logs an entry by its old time.
It then learns of its pause, and moves the key's lifetime by all of it. The key was found for that much longer. With a pause and a kill at random, `sim/tests/sim/lifetimes.rs` met this in 7 runs of 1,600.

**Cause.** That follower alone could say that it ran through the pause, by [the fix of bug 161](bug-161-lifetimes-that-grow.md). Otherwise the two may have been
[paused together](bug-162-paused-majority.md), and the key put after they woke. A third replica cannot always tell, because an entry that was made before the pause may be sent after it.
The age of the log's last command settles it [only if nothing was logged since](bug-234-one-paused-follower.md).

**Fix.** A Retime that moves rows for a pause of over a second names them, as it does [after a second stop](bug-230-two-stops-in-doubt.md). A partition keeps four such ranges of versions,
so that the rows between two pauses do not wait. It drops a range that has no row left, and joins the oldest two if there is no room.

**Tests.** `a_paused_leader_shows_no_expired_key_though_the_follower_that_checked_it_dies` and `a_key_that_is_put_between_two_pauses_does_not_wait`, in `sim/tests/sim/clocks_paused.rs`.
The random test now passes all 1,600 runs with no allowance.

**Cost.** A request that depends on such a key waits if it comes within the pause's length of the key's end, and so does a scan that would show it. That includes the keys that
a paused majority put as it woke, which are alive. The keys are those of about a second, or all that have a TTL if the leader has loaded a checkpoint from that second.
A put or a delete ends the wait. Their timers are late by the pause, and the partition's chosen IDs are kept for that much longer.
