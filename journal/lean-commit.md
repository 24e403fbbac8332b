# The commit path, rewritten for fewer instructions

**Decision.** Every batch takes one path, on which its sub-batches, commands and letters are written once and read in place. There is no fast path beside a general one. Old formats are converted where they are read.

## The problem

Three nodes took 135 µs of CPU for an order update, and a bare prototype of the same protocol took 45. Their profile looked flat, and two rounds of tuning had gained little.
[The meter](the-meter.md) showed why: about half of the workers' 125,600 instructions decoded and moved enums or looked up maps, in code that was inlined into every stage. The path also overflowed the instruction cache.

## The options

- **More tuning of the old codec.** With fixed-width numbers it saved 14,800 instructions and no time, and the log grew by 35%.
- **A fast lane for the main job's shape.** A spike did that, and reached 48,000. It had two stores of intents and two encodings, its log was 18% larger, and a hot balance or a chosen ID gained nothing. Its one hang was in the hand-over between the paths.
- **One new path.** This is what stands. It costs more than the lane, because every kind of batch goes through it.

## What each step gained

Each row is the meter's count with 48 groups, before and after that step alone. The steps were built side by side, so a row's gain was measured on the rows that had landed before it.

| step | instructions saved | entry |
|---|--:|---|
| flat sub-batches | 8,300 | [flat-sub-batches](flat-sub-batches.md) |
| the one-pass planner | 3,100 | the same |
| flat commands, rings for intents and records, and evaluation by operations | 7,400 | [flat-commands](flat-commands.md) |
| fewer copies and calls for each command and each row | 8,900 | the same |
| packed receipts, and less prefetching | 700, and about 8,000 with a chosen ID | the same |
| letters in place, watermarks and the coordinator's ring, which were built as one | 23,900 | [letters](letters.md), [watermarks](watermarks.md) |
| a handler for each kind of letter, and plain votes that are never an enum | 1,600 | [letters](letters.md) |
| a sweep in one pass | 2,700 | [one-pass-sweep](one-pass-sweep.md) |
| a round of ReadIndex counts its answers before it looks at them | 200 | |
| the log's records written in place, chunks handed over with no copy, and a handler for each message of an entry or a read | 1,800 | |
| size classes found by number, expiries in plain vectors, and offsets found by one comparison for each log | 900 | |
| mimalloc's plain call for blocks that need no special alignment, and milliseconds compared without a `Duration` | 300 | |
| no drop of a message that owns nothing, and a quarter more room in a new entry | 200 | |
| one search of a request ID's bucket for its assertion and its insert, and new slots zeroed 1 KiB at a time | 500 | |

The last five rows come from two builds, of three rows and of two, and are told apart by the stages that they changed. They left the simulator's trace hash as it was.
The old meter and the new ran at once on one core of a busy machine, with the driver's time included. In three such pairs, the first three rows saved 2.6, 3.2 and 4.6% of user time, and all five saved 1.5, 3.2 and 3.4%.
**So the last two rows saved no time that could be measured.**

### Rows, locks and lookups

These came from two more builds, and are told apart by the functions that they changed.

| step | instructions saved |
|---|--:|
| a put probes the index once, hashes its key with no call, and writes a [fixed head](../crates/core/partition/src/table/row.rs) in place of varints | 1,000 |
| the same head and hash in the sweep, which calls nothing for a row | 550 |
| a put is applied straight from its operation, with no `Duration` and no iterator over results | 450 |
| the pass that checks conditions also finds which writes take versions | 300 |
| locks in the index's own probe table, and intents counted by value | 300 |
| a request ID is checked and stored in one probe, and its window is kept in milliseconds | 300 |
| the same hash in the prefetch | 250 |
| a leader looks only for TTLs before it logs a Prepare, keeps shares by rank, and has `begins_ttl` from the plan; records leave from the front | 1,000 |

A third build put back a prefetch that the first had taken out, and added two steps that cost instructions to save time.
The times are the meter's user time with its driver, with all builds at once on each of three cores of a busy machine.

| build | instructions | seconds |
|---|--:|---|
| before these steps | 64,100 | 13.05, 13.73, 12.73 |
| with them, and with no prefetch of a Resolve's places in the index | 58,900 | 12.78, 13.70, 12.58 |
| with that prefetch, one of each command's first lock, and an entry's sub-batches dropped together. **This stands.** | 60,000 | 12.55, 13.46, 12.44 |

**So 6% of the instructions were 2 to 4% of the time, and the build with the fewest was not the fastest.** The three parts of the last row were not timed apart.
A profile by the clock shows why. Its hottest instructions all wait for memory: the atomic drop of a sub-batch just after its row was written, the index at a Resolve, the lock table, and the copies of entries.

With these steps, 8,280 fresh seeds passed, over sixteen modes. 177 mutants of this path were planted in one build, each behind a switch, and all were caught.
`sim-forget-early` failed at the fifth seed. `time-vote-unchecked` had stopped compiling, and was mended. The mutants that need real processes were not run.

Wrong guesses:

- *These steps would save 9,000.* Each saved about half of its estimate. Work that was taken out of a function came back as spills and bounds checks around it.
- *A Resolve's place in the index is still cached from its Prepare.* Without its prefetch, which costs about 800, that read was the second hottest instruction.
- *One codegen unit would inline more.* For five core crates it saved 470 instructions of 59,900, and no time beside the others above. It was not kept.
- Moving later expiries one by one, and appending a long varint as one word, each saved nothing.

### Commands that are read once, and fewer copies

Each count on the right is one build, on top of the one before it. Two rows of one build are told apart by the functions that they changed.

| step | instructions saved | leaves |
|---|--:|--:|
| before these steps | | 60,250 |
| a probe of the index never wraps round | 170 | 60,080 |
| **a run of commands is decoded once,** for its prefetch and its application. An intent is built in its slot, and keeps where its Prepare searched, so a Resolve's prefetch hashes nothing | 2,100 | |
| a leader's three results each have an entry point, into which its closures are inlined | 330 | 57,650 |
| a new row and a replaced one are stored apart; short varints; the newest bucket of request IDs is out of the map | 510 | 57,140 |
| a sole lock is probed once, rare branches are [hinted](../crates/core/model/src/hint.rs), and a job's plan is boxed | 1,310 | 55,830 |
| the writer joins a condition to its write by looking ahead, and patches each head once | 260 | |
| a Forget's range [spans a coordinator's other sessions](watermarks.md), which also saves 18 bytes of log | 340 | 55,240 |
| Raft's common messages and letters go straight to their handlers | 150 | 55,090 |
| a Prepare keeps where it searched for its request ID too | 590 with a chosen ID, and -50 without | |

The steps up to the writer left the simulator's trace hash as it was, in 30 plain seeds and 30 mixed ones. Only the Forget changes what is logged.
A build of the same code beside other changes had 54,840, so the compiler's choices move a count by a few hundred.

With `--time`, the two builds ran in turn on one spare core of a busy machine. Their medians were 20.5, 18.2, 14.8, 15.0 and 15.6 µs before, and 20.1, 13.4, 13.0, 13.1 and 13.2 after.
That suggests about 2 µs of the nodes' 95. It was not measured on a quiet machine, or on real nodes. With all the steps but the last, 1,180 fresh seeds passed, over eighteen modes.

The same work found that a put prefetched the free slot that it had just taken. It now prefetches the next.

Tried, and not kept:

| option | instructions saved | why not |
|---|--:|---|
| tables in a sorted vector, in place of a tree | 0 | A lookup takes 20 either way. |
| an entry point for a published event, as for a leader's results | 0 | |
| fat LTO with one codegen unit | 1,000 | Every optimised build takes longer, and a guided build inlines by its profile anyway. |
| `panic = "abort"` | 1,270 | The simulator and the client library catch panics. |
| followers take a record's checksum from their leader. Not built | about 900, by the profile | One wrong checksum would damage all three logs. |
| MurmurHash2 of our own, four words at a time. Not built | about 500, by arithmetic | Its chain of multiplications would take as long. |

Wrong guess: *these steps would save 10,000.* Again they saved half. A probe's loop fell from 12 instructions to 7, and most of that came back as spills in its callers.

## Where it stands

**The aim was 50,000 with 48 groups, and it is missed.** The aim of at most a fifth more for a hot balance or a chosen ID is met, with 16% and 18%.

| flags | before | after | misses of the instruction cache | bytes logged |
|---|--:|--:|---|--:|
| none: 48 groups | 125,600 | 54,900 | 4,080 to 1,620 | 2,670 to 2,606 |
| `--raft-groups 18` | 116,000 | 49,400 | 3,240 to 1,220 | 2,568 |
| `--hot-balance` | 143,000 | 63,800 | 5,110 to 2,080 | 2,777 |
| `--chosen-id` | 137,500 | 64,800 | 4,480 to 2,000 | 2,769 |

The last three counts before are of `aee78dda`, whose first row was 124,700. Misses of the last cache are 626, and the last steps left them as they were.

| stage | before | after | the spike's lane |
|---|--:|--:|--:|
| plan | 11,300 | 6,800 | 5,200 |
| admission, letters and what leaders do | 39,900 | 12,400 | 10,300 |
| apply, on three replicas | 57,000 | 23,300 | 18,700 |
| get and ReadIndex | 2,900 | 2,200 | 2,500 |
| expiry | 6,000 | 2,200 | 2,800 |
| Raft, the log and ticks | 8,400 | 8,000 | 8,500 |

The last row's profile now includes decoding Raft's messages, which was counted with the letters.
Most of the gap to the lane is in applying. The lane assumed that a sub-batch has only puts.
The profiles showed no further step that is worth more than about 500, apart from the prefetches, which save more time than they cost.

## Looked at, and left

- **From a client's bytes to a job, and from a receipt to bytes.** The meter does not see these. In one profile of the old nodes on a busy machine, decoding calls took under half of what planning did, and encoding responses a fifth.
  Both already skip Protobuf's generated messages. To plan straight from the bytes would need a second copy of the limits and of authorization, so it was not built.
- **A row's partition in its operation,** which would save replicas a hash of each new key. The profile bounds that at 600.
- **The rest of Raft and the log,** which is 6,900 without ticks. The records' checksums are 1,400 of that, and copies of payloads about 1,000, with most of its cache misses.
  A follower would copy once less if its entries were slices of the log's chunk. But an intent that lingers would then keep every group's entries of that iteration in memory.
- **The planner.** Writing the sub-batches takes 2,500, the fingerprint 1,500 and finding the groups 1,500. No line of those takes more than about 300, and the fingerprint's bytes are a format.
- **A better guess at the size of a run of envelopes,** which counted the runs that were closed when full. It saved nothing.
