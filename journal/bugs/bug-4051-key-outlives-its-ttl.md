# A woken leader showed an expired key to a get that its client confirms

**Fixed. A get that finds a row with a TTL waits for the leader's own ReadIndex round, whenever that row came.**

**Who found it.** A sweep of fresh seeds: 96016183 with `--backups`, on `7709f332`. The backups had no part in it. An independent test of the core then showed it on real processes, and in release 0.2.0 too.

**How it showed.** A leader's machine was paused with its clocks for 1.8 s, with a put of a 50 ms TTL under way. No other node could be elected. Just after it woke, a get was shown the key.
On real processes, with one node of three down and another paused for 3 s, the Rust library's gets were shown keys 2.9 s after their TTLs.

**Cause.** A client that [confirms a get itself](../one-round-trip-reads.md) hears only the followers' terms, so nobody checks the leader's time. The leader knew that, and ran its own round
if the key had a TTL. But it looked as the get arrived, when the put was still an intent. The get waited for the Resolve, and the new row was judged by the time from before the pause.
An entry that was committed and not yet applied would have done the same. The key could be late by the whole pause.

**Fix.** The leader looks again as it answers. An unconfirmed get that has found a row with a TTL goes back into the queue, as a plain get. A lone voter's round ends with no message, so its next tick serves that get.

**Cost.** One more round trip, for a get that overlaps the put which gives its key a TTL.

**Test.** `a_client_confirms_no_expired_row_that_a_woken_leader_had_yet_to_resolve`. The fix draws the seed anew, so it was also replayed with the fix switched on only from just before that get, and passed.
The independent test showed 18 expired keys in three pauses without the fix, and none in six with it.
