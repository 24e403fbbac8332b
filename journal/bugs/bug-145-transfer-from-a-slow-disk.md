# Bug 145: a snapshot from a slow disk started again and again

**A sender reads a chunk once, however often it is asked for it meanwhile.**

**How it showed.** Seed 8091 of `cargo xtask sim --recovery` timed out. A replica had asked for one snapshot for a minute, and
said every few seconds that its sender had fallen silent.

**Cause.** A receiver asks again after 400 ms, and each request was another read in the sender's queue. If the disk was slower than
that for all transfers together, the queue only grew. Once an answer took two seconds, the receiver started from the first byte.

**Fix.** The sender notes the reads that are under way, and ignores a request for the same chunk from the same peer.

**Test.** `one_pass_is_enough_from_a_slow_disk`, in `sim/tests/sim/catch_up.rs`. On the build that failed, the fix alone ends that seed's
recovery in ten seconds. So the simulator's disks stay slow throughout a recovery again.

**Cost.** None. A sender whose disk takes over two seconds for a chunk was still replaced, which was [bug 244](bug-244-slow-senders.md).
