# Letters that are the log's commands

**Decision.** A leader writes each letter once, into the run for its destination, and each command straight into its entry. A Prepare, a Decide or a Resolve that arrives is copied into the entry as it came. A batch has one slot at its coordinator, from its first attempt to its answer.

## The problem

Of an update's 125,600 instructions, 39,800 went to what leaders do between planning and applying. A message was built as an enum, pushed on a list of actions, matched twice for the time check, encoded with varints,
decoded into an enum with a copy of its sub-batch, made into a command, pushed on the list again, and encoded again.

## What changed

- **No list of actions.** The leader calls a trait, `TxnHost`, with a closure that writes the bytes. Tests implement it with a list, and so still script each message.
- **Fixed letters.** A Vote with plain results is one struct. What is unusual stays postcard, in the same enum. A letter with over 16 KiB still shares its buffer until the driver has room for it.
- **Time checks by number.** An attempt keeps the number of the round that began with it, and a participant's leader keeps that of each Prepare. The round needs no disk, so it has nearly always ended before the Prepare is applied, and then nothing more is looked up.
  If it has not, a vote that begins a TTL waits, and any other leaves one position for its round, by which its Resolve waits. A first version held every vote. That was simpler, but two scripted simulations showed a batch waiting for a check that it did not need.
- **The ring.** Batches lie in a slab, and a queue of sequence numbers finds them by subtraction. A retry gets a new number and keeps its slot. A vote is 16 bytes, and what is not plain goes in a box that the usual batch never has.
- **Routes** are an array, and a route that was confirmed in the last 100 ms is used without more questions.

An experiment before this had a lane for first attempts beside the old coordinator. It hung once, in the hand-over between the two. Here there is one representation, so there is no hand-over.

## What it gained

| instructions for an update | before | after |
|---|--:|--:|
| letters: route, write, open and dispatch | 18,300 | 4,200 |
| commands into entries, and time checks | 10,300 | 1,700 |
| admission, and beginning a batch | 3,700 | 2,900 |
| Prepare, Vote, Decide, Resolve and Forget | 7,700 | 5,400 |

The last row now has the reading and copying of those commands, and the first has lost about 1,200 for decoding Raft's messages to Raft's own stage. The aim was 10,000 in all. What is left is flat: no function has more than 400.
A remote coordinator still sends itself three letters. To hand those over directly might save 750, which is only an estimate.

With the flat sub-batches and commands too, the meter's time fell from 42, 46 and 44 µs to 32, 30 and 31, in turn on spare cores of a busy machine. The letters were not timed by themselves.

## What was kept, and why

- **The leader still looks up the rows of a Prepare's conditions,** to learn whether it needs a checked time. Without that, each condition on a row with a TTL costs a second attempt.
- **It still keeps a table of the Prepares in its log,** so that resends do not lengthen a log that is slow already.
- **It did not check a sub-batch's operations,** since the letter has a checksum and comes from a peer. [It now does](bugs/bug-9103-unchecked-letters.md).
