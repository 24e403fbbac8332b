# Bug 9103: a peer's sub-batch entered the log unchecked

**A leader reads every field of a Prepare, a Decide or a Resolve before it copies that into an entry.**

- **Found by** an independent review of the design. No run has shown it.
- **How it would show.** A frame has a checksum, so only a bug or bad memory at the sender can spoil a letter. But then every replica would panic on the entry, and again at every replay.
- **Cause.** [Letters](../letters.md) dropped the check along with the decoding.
- **Fix.** The only way to open a peer's sub-batch now checks it, in release builds too. So are the votes and the decision, where they are not plain. A malformed letter is refused like any other malformed envelope.
- **Test:** `spoilt_letters`, which flips bits in each byte of such letters.
- **Cost.** One more pass over the heads of each sub-batch's operations, at its leader alone. That was not measured.
