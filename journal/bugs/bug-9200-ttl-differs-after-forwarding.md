# A TTL of no whole millisecond made a retry another batch

**A node's parsers make a `Lifetime`, which has whole, bounded milliseconds. So a request equals its forwarded copy.**

- **Found by** an independent test of batches over HTTP.
- **It showed** as 422 `id_reused` and "not attempted", for the retry of a committed batch at another node, with a TTL of `59m59.998877s`.
- **Cause.** The fingerprint has the TTL's nanoseconds, and forwarding rounded them up. The log rounded them down.
- **Fix.** The JSON parser and `Idempotency-Keep` round up, through the type that also replaces `check_lifetime`. `Batch` and `RequestId` keep their `Duration`s: programs build those, and the wire rounds them in the same way.
- **Tests.** `a_ttl_of_no_whole_millisecond_makes_the_same_batch_at_every_node`. The `http` fuzzer now asserts that whatever it parses equals itself after the wire.
- **Cost.** Whole milliseconds hash as before. An outcome that the previous release stored for a finer TTL, without forwarding, has a fingerprint that no retry has now. Before, only a retry at the leader had it. An inspection still finds it.
