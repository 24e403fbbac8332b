# A transfer that slowed to a trickle held up a partition's writes

**A receiver asks for a file to be kept only while it fetches at half the rate of its last pass.**

**How it showed.** The review of [bug 243](bug-243-senders-in-turn.md) let a receiver have its sender's file kept, and then let one chunk through each second. The partition refused new data for as long as
that went on, though a majority was sound and only one of it was near its disk limit. Nothing was lost.

**Cause.** Only silence ended the request. It also outlived a pass that the receiver gave up for lack of memory. And with writes refused, a low `--catch-up-rate` alone set the pace.

**Fix.** The receiver remembers the rate of the pass whose file was replaced, for its next pass with that sender alone. It asks while that pass is within five seconds of half that rate, and may keep the whole
rate whatever `--catch-up-rate` says. So writes wait for at most twice what the file would have taken at the old rate, and ten seconds. A slower pass loses its file, and must outrun the writes to ask again.

**Test.** `a_transfer_that_slows_to_a_trickle_ceases_to_hold_up_writes` in `sim/tests/sim/catch_up_at_a_disk_limit.rs`, and the unit test in `shard/snapshot_transfer.rs`.

**Cost.** A transfer whose link slows by half may take one more pass.
