# The apply path

**Commands are read in place, in the format that they always had. A Prepare is looked at once. All that an entry will touch is prefetched together,
its intents, locks and records too. A follower is given no results.**
**That takes a third off the instructions, and about half off a follower's time in process. The main job's cost fell from 23 to 17 µs an update, so the budget of 12 is missed.**

## The problem

After [the first round](lean-state-machine.md), applying an update on three replicas took 90,000 instructions. A Prepare's parts were decoded up to four times, and its row was looked up up to three times.
A profile of the main job also showed what the example hides: a fifth of the cost was in the small hash maps of locks, intents and records. They have left the cache by the time of a Resolve.

## What each change gained

Each row adds to the last. All are optimised builds without LTO.

| | instructions in `apply` | two followers, µs: three runs | the main job, µs |
|---|--:|--:|--:|
| before | 89,900 | 8.9, 8.9, 11.1 | 23.2 |
| commands read and written in place, without serde | 83,300 | 7.7, 9.2, 11.0 | |
| one pass over a Prepare; parts passed to inlined closures; maps that can be prefetched; no results for followers; expiries removed by runs | 59,500 | 4.7, 6.8, 7.0 | 17.3 |
| slots filled and prefetched without a read; gets prefetched; reused buffers; an expired row read once; shorter sub-batches | 57,200 | 4.5, 4.7, 5.1 | 17.0 |

- Instructions are for an update in `cost 12 1 1` under callgrind. Build it with `--features rustix/use-libc-auxv`, or it crashes there.
- Followers are `cost 12 2 1`, with all builds side by side on a busy machine (AMD, 32 cores). With 512 groups they took 17.6, 18.4 and 21.3 µs before, and 10.7, 14.2 and 19.1 after.
- The main job is one profile each, at 70,000 updates a second on 16 cores, before anything expired. It sums this crate's own functions, with gets and the leaders' lookups, and leaves out the allocator and `memcpy`.
  The first row is a release build. All three missed the limit on latency.
- The parts of the last two rows were not measured apart. The last row's gain in the main job is within noise.

A sub-batch now has a key once if it checks and then writes it, and a lock without a number takes 9 bytes in place of 17. By arithmetic, that is about 95 of the 1,010 bytes that an update adds to a replica's log.
The old forms are still part of the format, so one reader reads both.

Up to the third row the simulator's trace hash is unchanged, over 130 seeds.

## Stalls and memory

The round of 11 ms comes from huge pages, which the example's allocator touches with no prefaulter. At full size (`cost 12 30`) the longest round of 12 followers is 11.1 ms while the state grows, and up to 5.8 later.
With `MIMALLOC_ALLOW_THP=0 MIMALLOC_PURGE_DELAY=-1` it is 1.5 ms and then 0.53 to 0.58, sweeps included, in one run. The example logs no Confirm.
A leap still moves all rows in one step, and a sweep that is behind still takes 8,192 rows.

The example's peak memory at full size was 1,836 MB before, and is 1,824.

## Wrong guesses

- *Serde is the cost of decoding.* Reading by hand saved only 7%, while an iterator still built each part as a large enum and moved it. So each variant's branch now calls an inlined closure.
- *A prefetch does not wait.* Asking the `slab` crate for a slot's address reads the slot's tag, so the prefetch waited for the line that it was to fetch. Those reads were among the crate's hottest instructions.
  Our own slab removed them, but the total hardly fell: an entry at this rate has few commands, so the next step waits instead.
- *A replica needs about 5,000 instructions.* It takes 19,000. Decoding a part still takes about 80 with its bounds checks, a row 100, and prefetching over a tenth of the whole.

## Not built, or not kept

- A fixed layout for commands. It would replace varints by loads, and would add bytes to the log and a second reader. It was not tried.
- Naming a bucket once for its request IDs in a checkpoint saves 16 of each ID's 61 bytes, by arithmetic. Three stories of catching up failed with it and the shorter sub-batches, and passed with those alone, on a later base. One flips a bit at a fixed place in a checkpoint, and two depend on how long a transfer takes.
  They were not traced further. It is `08332dd3`, on `keep/apply-short-ids`.
- Keeping rows that soon expire out of a rewrite still needs several files for a checkpoint.

## Against the old code

A throwaway program linked the old crate and the new, and applied 3.6 million random commands to both: TTLs, leaps, doubts, woken intents, adds and request IDs, but no staged rows.
One new replica took the old bytes. Another began from an old checkpoint, changed to the shorter form, led or followed at random, and restarted from its own checkpoints.
Outputs, rows, records and request IDs were the same. It caught two planted edits, in 38 and 62 runs of 100.

One thing differs, harmlessly: an intent that has voted against its batch is cut down to its request ID, and that is written in the new form even for an old entry.

Clusters of `7e9ce451` and `f7323e55` were killed under load, and opened with every event, row and stored outcome.
