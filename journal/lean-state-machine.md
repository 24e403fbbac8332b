# A leaner state machine

**Rows and request IDs are found by an index of our own that splits a part at a time. An entry's rows are prefetched together, and the commonest
parts are decoded by hand. The log's format is unchanged.**
**That saves a fifth of what applying costs. The budget asks for two thirds, so it is missed.**

## The problem

Apply, gets, request IDs and expiry took 38 µs for an update on three replicas, against a budget of 12. And a state machine is now 11 to 40 times larger,
so a step that touches all of it stalls a shard. A profile of the main job with 12 partitions had the same functions on top as
`cargo run --release -p kore-commit --example cost`, so that served as the benchmark.

## What each change gained

µs of CPU for an update in `cost 12 4`. Each row adds to the last. All builds ran side by side, three times, with three stretches each.
The machine (AMD, 32 cores) had a load of about 150, so differences under 5% are noise.

| | two followers: mean (range) | all replicas, with the leaders' side of the commit |
|---|--:|--:|
| before | 16.4 (14.5-18.0) | 33.0 |
| expiries in runs, and the index | 15.8 (14.2-17.5) | 32.3 |
| intents, locks and records in slabs | 15.1 (13.0-17.1) | 30.9 |
| prefetching rows | 14.8 (12.9-16.4) | 30.7 |
| parts decoded by hand | 13.2 (11.7-15.0) | 27.8 |
| rows decoded by hand, and numbers written without `memcpy` | 13.9 (11.8-15.8) | 29.2 |
| prefetching request IDs and free slots | 12.9 (10.9-15.5) | 27.2 |
| no slabs, and no prefetching of locks | 13.1 (11.3-15.7) | 27.8 |
| as it stands, `5add3f73` | 13.1 (11.9-14.5) | 27.9 |

In a quieter sitting, followers took 14.1 before, 11.0 with slabs, 10.2 without, and 11.3 if an entry's rows were then not prefetched. So slabs were dropped (`24f7fb04`,
on the branch `keep/time-slab-maps`). Decoding rows by hand shows no gain of its own. With 512 groups nothing changed: 50 to 54 µs before, and 51 to 52 after, in one run each.

## Steps that no longer grow with the state

- An index doubled all at once. Now no insert moves over about 16,000 entries. With 770,000 rows a group, the longest round fell from 28 to 11 ms, in one run each. The rest was not traced.
- Expiries were one queue, which was copied as it grew. Versions are given out at the Prepare, so rows also came out of order, and went to a tree.
- A leap rewrote every request ID. It now moves one time in each bucket of generated IDs. It still rewrites chosen IDs, and the rows that move, in one step.

## Memory

In a throwaway test, one table's resident memory grew by this much beyond each key and value: 34 bytes for lasting rows of 667 bytes, 53 for rows of 240 with a TTL,
and 59 for rows of 100 with one. The example's peak at full size rose by 2%, probably because the index of request IDs now keeps hashes.

## Wrong guesses

- *Waiting for the table is most of it.* Under callgrind the example took 139,000 instructions for an update, and over a quarter were decoding. Prefetching adds a pass over the parts, so it gained
  little until that was cheap. What is left is spread thin: small maps that are cold again after a few rounds, and large enums that are moved.
- *The decoder should be inlined.* Callers then copied each part with wide loads just after narrow stores, and stalled. Followers took 10.3 µs against 9.3, in one run.
- *Request IDs should be saved in runs.* By arithmetic that saves 14 bytes of each. But a run can take a small slice well past its budget, and two stories of catching up then failed. It is `e889ba7b`, on `keep/time-id-runs`.

## Not built

- Commands in a fixed layout, and one pass over a Prepare's parts in place of four.
- Expiry of rows by whole buckets. Each row must still leave the index, and that is a sweep's main cost.
- Keeping rows that soon expire out of a checkpoint's rewrite. It needs several files for a checkpoint, which transfers and backups read too. So checkpoints write as much as before.
