# A stream that was only copied was taken for a runaway

**After two disks were replaced, streams with no quota took no events, though they had not grown.**

- **Found by** an independent test of the fix of [bug 2213](bug-2213-runaway-stream-with-no-quota.md), which caused it.
- **How it showed.** Two streams filled 83% of each disk, and took events. After the replacements, both were refused as full. Nothing was lost.
- **Cause.** A new node passed 75% while it copied old events, and counted the rest of them as growth.
- **Fix.** A node notes the streams' sizes anew whenever it has copied events from a peer.
- **Cost.** While a node copies, only the other replicas can find that a stream is running away.
- **Test.** `a_stream_that_is_only_copied_to_a_crowded_disk_is_not_stopped`.
