# An entry's usual journey

**Decision.** An append of the next entry, and its acknowledgement, take a compact fast path. All else goes
through the library.

## The problem

An update is three entries that somebody waits for, and with 512 partitions an entry seldom holds
more than one update's commands. A profile with call graphs (`81b7722`, 50,000 updates a second) put
42 µs of an update in Raft and in our handling of it, or 13 µs an entry. Hardly any of that was
consensus. It was moving and freeing the library's large messages, a `Ready` that copies its entries,
and a second record in the log beside each entry to note the commit index. Another 18 µs went on
decoding envelopes on one thread, to be freed on another.

## Options

| option | |
|---|---|
| One Raft group for several partitions | With 24 partitions in place of 512, an update cost 238 µs instead of 277. That bounds the gain, and placement, checkpoints and transfers are all by partition. Not built. |
| Send to the second follower late, in bulk | It would save part of one follower's share, and lose the cover that each gives for the other's slow flush. Not built. |
| Our own Raft | Elections and changes of roster are where the bugs are, and they cost nothing. |
| **Abbreviate the common case, and leave the rest to the library** | Chosen. |

## What was done (`867ddea`, `4215183`)

- Two small messages stand for an append of the very next entry and its acknowledgement
  (`node/src/replica/fast_path.rs`). When anything is unusual, they are spelt out and given to the
  library. It still decides what has committed.
- We drive `Raft` itself and not `RawNode`, whose `Ready` we only took apart again
  (`node/src/replica/persistence.rs`). Committed entries are applied where they lie.
- A follower heeds the commit index every 10 ms, and so applies several entries while their
  partition is in its cache. To Raft that is only a late message.
- Envelopes reach a worker still encoded, even from its own node.

In a profile at 80,000 a second, the same functions took about 12 µs of an update. The higher rate
flatters that a little. At 50,000, all the servers' CPU went from 340 µs to 312 (one run each), which
was less than we had hoped: much of what had looked like Raft's cost was the first touch of a cold
partition, and moved to whatever touched it next. That pointed to [cores.md](cores.md).

Later the period went from 10 ms to 25, or 24 entries if that is sooner. In three alternate pairs of
short runs at 110,000 a second, the servers' CPU went from 141, 135 and 132 µs to 131, 132 and 132.
The 99th percentile showed nothing but noise: 35, 24 and 18 ms before, and 19, 21 and 71 after.

Two mutants guard the new path: an acknowledgement before the sync, and an entry accepted after one
of any term. The second survived 2,000 seeds of the simulator, so it now has a test of its own.
