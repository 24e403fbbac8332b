# A batch committed after its ID had been called too old

**A cancel or a retry is not told "too old" while a copy of the batch that voted in time holds the ID's lock. It waits
for that copy's outcome.**

A generated ID was stored away from its batch's home, and that partition voted just before the ID window ended. The vote
was late. A cancel then got "too old", which says that the batch will not commit now, and a get found nothing written.
Then the batch committed. A caller that sent a new batch would have paid twice.

An inspection waited for the holder of the ID's lock. The coordinator, a Prepare and a Decide did not. They now treat
the case as a lock conflict, so the coordinator tries again until the outcome is stored, or until the holder has been
aborted.

Only a command's result changes, and the replicated state does not. So old entries replay as they did, and the fix needs
no cluster version. It has no other cost.

The test is the story `an_id_is_not_too_old_while_its_batch_can_commit`.

**Review.** An independent review read this fix and those of bugs 56, 63, 64, 66 and 67, for queued and woken intents, late and repeated Resolves, expiry of a counter that is locked
as a put is, and the replay of older logs. It found no fault. Only bug 64 changes how an entry is applied, and that needs cluster version 3.
