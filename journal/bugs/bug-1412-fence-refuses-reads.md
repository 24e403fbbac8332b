# A fenced cluster refused `kore table get`

**The fence stopped batches that only read.**

- **Found by** an independent test of the second site.
- **How it showed.** The command exited with 4.
- **Cause.** The fence refused every batch, and the command sends its gets as one.
- **Fix.** One exhaustive match says which parts write. A batch with none of those and no request ID passes. That holds from the first `Fence` command on, so older entries apply as they did.
- **Cost.** None.
- **Since.** Those reads were stale, so [a fenced site serves none](../site-lease.md) again, and the test is gone.
