# Bug 6100: a cancel with no time to keep denied a forgotten commit

**Fixed.** A cancel must give the time. [The design's entry](../first-send.md#a-second-reading) has the cause.

**Found by.** A second reading of the change.

**Test.** `a_forgotten_id_is_too_old_for_a_retry_a_cancel_and_an_inspection_on_every_interface`.
