# Live keys can still count more than they first took

**Open: the log does not say how much of a range's size each event took.**

**Found by** the fix of [bug 2206](bug-2206-live-keys-were-compressed-anew.md).

**How it shows.** A replica compresses worse than the events were first stored. It has compacted further than the logged sizes, or copied such events, and leads with no memory of that pass.
Its live keys then count up to the size of the replaced events too, and the oldest may go. The same holds if their producer compressed them to under half of what Kore does.

**Cause.** A pass's shares are in memory until a leader logs them.

**What is left to try.** Log each range's uncompressed size too. Segments do not record it, so the leader would have to unpack all that it measures.

**Test.** `live_keys_stay_under_a_leader_that_compresses_less_and_restarts_before_it_logs_its_pass` is expected to fail.
