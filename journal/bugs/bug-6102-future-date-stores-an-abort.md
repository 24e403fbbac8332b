# Bug 6102: a first send far in the future stored an abort until then

**Fixed.** It is refused, whatever the votes. [The design's entry](../first-send.md#a-second-reading) has the cause.

**Found by.** A second reading of the change.

**Test.** `a_first_send_far_in_the_future_is_refused_and_hides_no_outcome`.
