# An event came after that of the batch which revoked its condition

**"Paid" committed on condition of "open", and was published after "closed". A condition's lock is now held until all its batch's events have offsets.**

- **Found by** an independent test of the core, with one link of 20 ms and no fault.
- **It showed** as `(29, closed), (30, paid)` on one stream partition, within 75 accounts.
- **Cause.** Rule 6 held only the locks of writes. So the closing could commit and publish while the payment's events away from home still waited for offsets.
- **Fix.** Such a batch's conditions and reads take a new mode of lock, `HeldRead`. A sub-batch carries its locks, so earlier entries apply as they did.
- **Cost.** Only for batches with events away from home. A write to what one has checked or read waits one round of AssignOffsets and a Complete longer, as a write to what it has written always did. If a partition of those events is down, that write, and the expiry of such a key, wait for it. Reads do not. This was not measured.
- **Test.** The story `conditions_stay_locked_until_events_have_offsets`.
