# Bug 9100: tests failed on a busy machine with no fault in Kore

**A test waits for a state, and repeats a try whose premise a timeout may have spoilt. It never counts such a try as a pass.**

- **Found by** CI, which failed with "an update confirms the size of its reads: the request never came", and by an independent review of the tests.
- **The Java library was not at fault.** The relay held only the first copy of the update's commit. A library sends another after about a second, and that one overtook the suite's own write.
  With that write delayed by 2.5 s, all six drivers failed in this way. With 5.5 s and every copy held, all six ran out of their 5 s. The suite had discarded their replies.
- **Fix.** The relay holds every copy, the suite's writes go round it, the call has 50 s, and an early reply is printed. All six pass with a delay of 6 s.

The other races were found by reading.

| test | the race | now |
|---|---|---|
| Kafka's clients | Three clusters shared one task, which a node's start blocked, and native calls had 5 s. | Each has a thread, and native calls have a minute. |
| Connect | It saved its offsets only as it stopped, perhaps as a node was killed. | It saves every second, and the test waits for that. |
| Streams | A stall made it restore after a clean stop. | One of four stops, each after new payments, must restore nothing. |
| Streams | A second read of the changelog could reach a replica that had not compacted. | One read serves both checks. |
| the group tool | The lag was asked once, after a last save that has no retry. | It must reach 0 before the consumer leaves. |
| the libraries' pauses | They were compared, though a busy machine does not starve all alike. | The share of time that a driver waited for a core does not count. The ceiling of 5 s stays. |
| a full log's vote | In a chance election, the test's own deletes could spend the reserve. | It then frees the disk and begins again, five times at most. |
| detours | Each claim had to come within 3 s. | A late one begins another try. |

These could pass with nothing checked.

| test | when | now |
|---|---|---|
| silent detours | it took 10 s | It tries until it has been quick enough. |
| a returning site's timer | a put and a kill took 3 s | It tries again with a longer TTL. |
| tokens in the audit log | the log could not be read | It reads every node's, and requires a refusal there. |
| a stalled sender | the node waited up to 60 s | It must be disconnected after 10 to 13 s in some try, and never sooner. |
| detours of every library | a detour took up to 60 s | Each library must pass each cut within its 5 s, in one of six tries. |
