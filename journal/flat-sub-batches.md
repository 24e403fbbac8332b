# Sub-batches that are read in place

**Decision.** A sub-batch is a three-byte head, a run of operations with fixed heads, and its locks. It has one form for every kind of batch, and a replica decodes only the fields that it uses.
The batch's fingerprint stays as it was.

## The problem

A sub-batch was postcard's encoding of a list of enums. To open one, a replica decoded its header and stepped over its locks. Every question, such as "has it a TTL?", decoded every part, and each event built a vector.
Each of an update's three sub-batches was opened several times on each of three replicas. Varints and enums were a quarter of [the meter's](the-meter.md) 125,600 instructions.

## The options

- **A table of fixed operations in front of the old encoding,** for a few puts and one event. A spike did that. The log grew by 18%, and every other batch took the old path.
- **A table alone, with a lock hash, a version, a TTL and two spans in each row.** By arithmetic, an order update's sub-batches would have about 140 bytes of framing in place of about 119, and each of a batch's 65,536 events would repeat one lock. It was not built.
- **A fixed head before each operation's key and value.** This is what stands. It needs no offsets and no count, so a writer makes one pass.

An operation's head has its kind, its number, its table or stream, and two sizes. These choices keep the log from growing:

- The head has 7 bytes, or 15 if any of those is large. At first all had 14. That alone kept the log's size, but left no room for the commands' fixed fields.
- A condition and the write to its key that follows it are one operation. They are joined only when adjacent, so the order of evaluation, and thus every version, is that of the old form.
- A version and a TTL are varints. Each is decoded about twice on a replica, which costs less than its bytes would.
- A generated ID's time of creation is in its digest, and the ID's lock is a hash of the digest. Neither is stored.

The sub-batch's head has a bit for each kind of operation in it, which answers most questions with no pass.

**The price:** an operation with a wide head has about 8 bytes more framing than it had. That is any after a batch's first 256 of its kind, any on a table with a change stream, and an event with headers. And only an adjacent condition shares its key with a write.

## Old sub-batches

Their first byte is 0 or 1, and a flat one's has its high bit set. One module converts them as they are read from a log, a checkpoint or a backup. It keeps the locks that the old planner chose,
because a checkpoint's lock queues name them, and because the rules for adds differed between releases.

## The planner and the fingerprint

The planner resolves names in one pass, sorts eight-byte places instead of parts, and hashes a key that has both a condition and a write once.

A chosen ID's fingerprint may be kept for years, so a new hash would have needed the old one beside it for ever, and a second attempt on each mismatch. The wrong guess was that the old hash was the cost.
It was serde's derived encoder. The same bytes are now written by hand, and a property test compares them with postcard's.

| step | plan | all | bytes logged on three replicas |
|---|--:|--:|--:|
| before | 11,300 | 125,600 | 2,670 |
| flat sub-batches, read by the old apply code | 10,200 | 117,300 | 2,662 |
| the one-pass planner | 7,700 | 114,700 | 2,662 |
| heads of seven bytes, and inlining | 500 fewer | 500 fewer | 64 fewer |

The aim for the planner was 5,000, which a spike reached for one shape of batch and with a new fingerprint. This one misses it. The stage also plans the get, and the rest is spread thinly:
about 1,500 for the fingerprint, 400 each for limits, names and partitions' hashes, and no function above 500.
