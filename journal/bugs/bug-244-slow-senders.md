# Transfers from slow disks never ended if there were many

**A receiver waits twice as long for its senders once a chunk has come from one that it had given up on.**

**How it showed.** In three seeds of the simulator, a transfer from a slow disk had not ended within a minute. Their numbers were not kept. [Bug 145](bug-145-transfer-from-a-slow-disk.md) was one cause of that.
With eight partitions and disks that take 0.9 s for each read, a follower still had no row after ten minutes.

**Cause.** All of a node's transfers share the sender's disk, so a chunk waited for more than two seconds. The receiver then took the sender for silent, and began again with the other, which was as slow.

**Fix.** A late chunk shows that the sender was only slow, and doubles the timeout, up to 32 s. A sender whose node is down is still replaced after two seconds. A sender does not read a chunk again while its first read is under way, for as long.

**Test.** `transfers_end_though_each_chunk_waits_long_for_a_slow_disk`, in `sim/tests/sim/catch_up.rs`.

**Cost.** None.
