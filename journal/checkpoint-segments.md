# Checkpoint segments

**Once a group's checkpoint file has waste, its checkpoints go to a queue of segments, which are dropped or reused whole. The few rows that outlive a segment are appended to the base. So a short-lived row is written once, and lasting rows are not rewritten.**

## The problem

Nearly all that the main job's checkpoints append is dead within a minute: claims and finished orders after 30 s, request IDs after 60, and an order's first three states after one.
The file was rewritten at two to three times the state's size, which copied those rows again, and two million lasting rows with them. Every byte was new data for the file system, too, until four spares existed.

## Options

Only the last was built.

| option | why not |
|---|---|
| Files by time of expiry, which was the plan. | An order's first three states have no TTL. By our sums they are a third of the appended bytes, so they would still have made the lasting rows be rewritten. It also needs rules for rows that are held past their TTL, for clocks that are set back, and for TTLs of years. |
| One file for lasting rows and one for the rest, each rewritten. | The second is still copied, at half a byte or more for each that is appended. |
| Drop any segment that is mostly dead, as a log-structured file system does. | A tombstone must then last while any older segment may have its key. That takes tombstones in memory, or reading segments back. |
| A second queue, for request IDs alone. | It writes no less. It would save a third of the segments' room, for twice the files and syncs. |
| A base, and a queue of segments in the order of writing. | Chosen. It is a generational collector, and asks only whether the state still has a row. |

## Why it is safe

- **No clock takes part.** A row that is held past its TTL, or whose expiry a leap has moved, is a survivor like any other.
- **Segments go oldest first,** so a row's older copies in segments are gone before its tombstone is. Only the base can bring a key back. So each row has one byte that says whether the base has its key, and which segment has its last copy.
  A tombstone for such a key goes to the base with the next promotion. The mark that stands for all expired rows does not cover an older, lasting copy, so that gets a tombstone of its own.
- **A restart derives all of this** from the files, in the same code.
- **A promotion repeats only what the segments say.** So peers, backups and the scrub read one sequence of blocks as before, and need no new message. A peer or a backup that reads the files holds up drops, as it does rewrites.
- **After a drop, the earlier checkpoints in the remaining segments are not exact.** The promotion's last block tells a loader so, and its last frame tells recovery.
- **Nothing migrates.** An earlier release's file is a base with no segments.

## When segments go

They go when a 32nd or less survives. In the main job that is once their request IDs have expired. Promoting those after 35 s would shorten the queue by half, for about 140 bytes an update and a base that grows.
At the size that used to call for a rewrite, up to a third may be promoted. Beyond that the files are rewritten as before, so uniform overwrites of a large table cost what they did.
Segments begin only once a 32nd of the state is waste, so the rows of a first bulk load go straight to the base.

## Two smaller steps

- **Request IDs are written in runs,** which share their bucket's key and time, and with no Serde.
- **Checkpoints are 1.4 times as far apart** where the log may grow beyond its usual size. They are still due before entries go. An order changes every second, and each checkpoint writes its latest state.

## What it gained

These are real nodes on one busy machine, running the main job scaled down: the rate, the preload and the log's size alike. Each cell is one verified run.
The figure is the bytes written to checkpoint files for an update, on three replicas. Full scale was not run here.

| run | before | segments, and runs of IDs | also 1.4 times as far apart |
|---|--:|--:|--:|
| 12,000 a second, 8 groups, seconds 30 to 88 | 2,325 | 1,335 | |
| 1,600 a second, 2 groups, seconds 90 to 420 | 2,318 | 1,629 | 1,261 |

The last column is the same build with a log 1.4 times as large, since so small a log never grows. Segments and runs of IDs were not measured apart. By our sums the runs save 50 bytes.
In the second row, 219 updates of the old build failed in a stall of the machine.

**All these figures are higher than at full scale,** where the old build's checkpoints took about 1,200. A node this slow does not count as busy, so its files may grow only to twice the state's size, and not three times. Its checkpoints
are also about a second apart, so each state of an order is written, and each checkpoint repeats the intents of 15 to 100 ms. By our sums the second row's segments pass that lower limit, so it still has promotions and rewrites.

The rest of the first row's old run was 2,966 bytes of log and 1,073 of events. The log's are 2,670 of records, 108 of blocks' trailers, and about 190 of padding, framing and new segments' zeroes.
No sector of the log is written twice. The device's count says nothing at this scale: its 9,100 bytes include the file system's writes for each small sync.

## What it costs, and what is left

- A table with rows in segments takes one more byte of memory for each slot. Tombstones wait in memory for the next promotion, up to a 64th of the state.
- A group has about ten files, and 33 at most.
- Damage to a segment that a drop relies on loses all the segments, and leaves the base's own last checkpoint. That is like damage just after a rewrite, and drops are more frequent than rewrites were.
- If between a 32nd and a third of the rows last, the files stay near the size that calls for a rewrite. Before, they grew to that and shrank again, so a restart now reads more on average, and no more at worst.
- A rewrite, as after a snapshot, puts the short-lived rows of that moment into the base. With no lasting rows, that and the segments can pass the limit, so such a group is still rewritten.
- The log's trailers take 4% of it, and cannot shrink without a weaker checksum.
