# Bug 551: a retry does not get its outcome once one of its names has been dropped

**This is open. Nothing is lost or applied twice, and `inspect` still gives the outcome.**

**How it shows.** A batch commits, and one of its tables or streams is dropped. Its retry is then not attempted, as `unknown_table` or `unknown_stream`. It gets `unknown_partition` if the stream
has been made again without a partition that the batch names. That is true of this copy, but a retry should get the first final outcome. A caller that has had an unknown outcome, and takes the refusal for the batch's fate, is wrong.
A library that resends within one call reports it as unknown.

**Cause.** Names are resolved before the request ID is looked up: by the node, and for a batch's first event by the library too, which then sends nothing.

**Why it is open.** A library could ask `inspect` before it refuses. But that does not compare the batches, so another batch under a used ID would be reported as committed, which is worse.
A right fix needs a look-up that carries the batch's fingerprint, in the protocol and in all four libraries.

**Test.** `request_ids::a_retry_gets_its_outcome_though_its_stream_has_been_dropped` is expected to fail.

**Fixed since.** A node now looks the ID up before it refuses, and a library sends a batch with no home to the partition of its ID.
