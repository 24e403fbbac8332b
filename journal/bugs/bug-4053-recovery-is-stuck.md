# A recovery waited minutes for a checkpoint on a slow disk

**Fixed. A checkpoint for which the whole group waits is written eight slices at a time.**

**Who found it.** A sweep of fresh seeds: 96012569 with `--mixed` and 96133045 with `--tier`, on `7709f332`. It has not been shown on real processes.

**How it showed.** `recover` had not ended after a minute. It was slow, and not stuck: with no time limit, the two recoveries ended after about 125 and 100 s.

**Cause.** Both had a disk that took a quarter of a second for each write, and the simulator's smallest slices. A checkpoint wrote one slice in each turn at the disk, though its group had stopped for it.
In the first run, the survivor had fetched a state, and could not lead until it had saved that. In the second, the leader needed a follower, which had to save its state before it could install a snapshot.
[Bug 3001](bug-3001-reload-reads-a-slice-at-a-time.md) was the same mistake in reads.

**Fix.** The slices are eight times as large if a restore, a snapshot or a rebuild waits for the checkpoint, and the group has no leader, or one that has no quorum without this replica.
A first version hurried every checkpoint that had been asked for. That included a healthy follower's for a peer's transfer, while the group was serving.

**Cost.** A shard saves up to 2 MiB in one step, and other groups' log writes wait behind that, only while one of its groups has stopped. The time still grows with the state and the disk's latency.

**Tests.** The three in `sim/tests/sim/catch_up.rs` with `in_few_writes` in their names. The first seed passes with the fix switched on only during its recovery. The second no longer replays.
