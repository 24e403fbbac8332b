# Bug 6101: `forget ids` let a fast clock's short ID run twice

**Fixed.** The order counts from the newest first send. [The design's entry](../first-send.md#a-second-reading) has the cause.

**Found by.** A second reading of the change.

**Test.** `a_fast_clock_does_not_make_a_short_id_one_to_give_up`.
