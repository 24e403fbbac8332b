# Flat commands, and rings for intents and records

**Decision.** A Prepare, a Decide, a Resolve and a Forget have fixed layouts that are read in place, and a letter holds the same bytes. Intents and transaction records each have one store, a ring.
A lock is two words unless it is shared or waited for. **Applying an update on three replicas fell from 57,000 instructions to 31,400, so its budget of 18,000 is missed.**

## The problem

An order update is two Prepares, a Decide and two Resolves, and each is applied on three replicas. By [the meter](the-meter.md) that was 45% of the workers' instructions.
Commands were decoded into large enums, an intent was moved out of its map and back for each step, and every replica built a receipt only to encode it again.

## The design

- **Commands.** [`flat.rs`](../crates/core/partition/src/flat.rs) has the layouts. Flags replace three kinds of Prepare and two of Resolve. What is unusual goes in a postcard tail of the same command.
- **Results.** A vote's usual results are two bytes: a bit for each of the batch's first eight writes that takes a version, and one for each shared add. The versions follow from the intent's position.
  Any other result goes in the tail, so a batch of over eight writes pays what it did before.
- **Receipts.** A replica encodes the stored outcome straight from the gathered results, and only a leader builds a `Receipt`. For a chosen ID, the receipt stays in that form from home's record to the participant's store.
- **Intents** are linked in the order of their positions, through numbered slots. So the lowest open position, which is the [watermark](watermarks.md), is at hand, and an intent that lingers keeps only its own slot.
- **Records** have a sorted ring for each session, with no gaps. A Forget names a range of sequence numbers.
- **Old entries.** One module converts an old command to its flat form as it is met, and only that form is applied. No node makes an old one, even to settle a backup. Checkpoints keep their layout.

## What each step gained

The counts are of applying, without the sweep and without what a leader does with the results. The later steps were measured beside other changes, so their counts come from the frames under `apply`.

| step | instructions | the whole meter's CPU, µs |
|---|--:|--:|
| before | 57,000 | 49.9, 51.5, 52.6 |
| [flat sub-batches](flat-sub-batches.md), flat commands, rings, and evaluation by operations | 43,000 | 46.7, 48.2, 49.4 |
| an intent is written once; results are gathered in place; a row is found and written in one function each | 36,100 | 44.6, 46.3, 47.5 |
| leaders send plain voters, so that the usual Decide has no tail (2,300); intents are chained by attempt | 31,700 | 36.7, 37.5, 38.2 |
| a Resolve's rows are not prefetched again; packed receipts | 31,400 | 36.6, 37.7, 38.0 |

The times include the meter's driver and every other change that had landed: the planner in the second row, the sweep in the third, and [letters](letters.md) in the fourth. So they give no step's own gain, but they bound it.
**The first two steps and their company saved a quarter of the instructions, and only a tenth of the time.** The five builds ran at once on one core, on each of three cores, and these are their user times.
Runs in turn were useless on that busy machine: one build took from 19 to 30 µs by the meter's own clock.

Packed receipts are for chosen IDs. With them, and with each command decoding its ID's lifetime at most once, such an update costs 11,700 more than a plain one, down from 18,500. A hot balance costs 10,800 more, down from 11,200.

## The log

The first layout, with 32 bits each for the term and the length, logged 2,800 bytes for an update on three replicas, against 2,670 before. Part of that was leaders' old Forgets, which took a command for nearly every record.
With 16 bits for those fields, runs of records and [shorter operations](flat-sub-batches.md), it is 2,636. A term or a sequence number that does not fit adds 12 bytes to a command, and a position 4. Those fields are fixed too, so a long-lived cluster needs no tail.
A voter takes 13 bytes, and took about 7. So a Decide with dozens of participants has grown. That was not measured.

## How much to prefetch

Each variant ran three times, on a core of its own, by the meter's clock.

| prefetched | µs |
|---|--:|
| nothing | 37.0, 38.2, 38.9 |
| the rows and IDs of Prepares and Decides, and a Resolve's intent | 32.6, 33.7, 34.5 |
| also its sub-batch | 26.6, 32.6, 33.0 |
| also its rows' places in the index, which is what stands | 29.1, 30.6, 31.2 |
| also its rows | 30.4, 32.0, 32.2 |

So prefetching stays, though it is 4,200 of the instructions. The last three rows do not differ beyond the noise, but [a later comparison](lean-commit.md#rows-locks-and-lookups) speaks for the places in the index. The meter's tables are small, and the choice was not checked on large ones.

## Wrong guesses

- *A plain ring, indexed by position.* One lingering intent would hold every later slot, or need a second store. It was not built. The links cost about 25 instructions for an intent.
- *A Resolve needs no index by attempt, because it names a position.* A repeated Prepare must still find the first one's intent. A chain in the ring's own links took about 450 instructions less than a hash table.
- *Fixed layouts would make decoding free.* Reading a command still takes about 50 instructions, twice, because the prefetch reads it too. Much of that is spills and bounds checks.
- *The spike's 18,000 would carry over.* Its lane took only up to three puts and one event, and left each check of time, drops, fences and shared locks to the old path. Here every batch passes them all.

## What is left

Nothing that is left is large. Writing six rows takes 5,800, of which 600 hash keys for their partitions. Checking conditions takes 1,700, request IDs 2,400, the event 2,000 and locks 1,600.
Building with a profile should remove some of the spills, and the meter does not count that.
