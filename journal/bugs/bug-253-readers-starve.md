# Batches that read much on many partitions could starve

**A batch that is older than all those which hold room for reads may pass the limit by 4 MiB, which is all that it can need.**

The budgets of [bug 182](bug-182-reads-on-many-partitions.md) gave room to whichever Prepare came first. A batch needs room on all its participants in one attempt, so younger ones could
overtake it every time, against rule 10. In the simulator, 192 batches each read 3.75 MiB on 15 partitions, with the smallest budgets. Most attempts got some room and gave it back, and
62 batches ran out of their ten seconds. Now all commit within three.

The reserve is shared by whichever batches were the oldest when they came, so the very oldest can still lose an attempt to them. An old intent whose home is down keeps younger
batches out of the reserve.

The test is `the_oldest_batch_gets_room_for_its_reads`, in the commit crate. The cost is that a shard's leaders may hold 4 MiB more, and reads of up to 4 KiB another 4 MiB.
On three real nodes with a limit of 512 MiB, a flood of such batches now peaked at about 440 MiB on the fullest node, in a test build. It was 380 MiB in a release build before.
