# Bug 6103: the Rust processor retried for ever an event that had committed unseen

**Fixed.** Each retry rereads the committed offset. [The design's entry](../only-handlers-make-dead-letters.md#a-second-reading) has the cause.

**Found by.** A second reading of the change.

**Test.** `an_event_that_committed_unseen_is_not_retried_for_ever`.
