# One participant's outage made keys unreadable on healthy partitions

**While a committed batch waits for offsets, home tells any participant that asks to apply its part.**

A participant with an event lost its majority just after it had voted. The batch had committed, but a get of its key on
a third partition waited for the whole outage. Home told a participant with no events nothing until all the offsets were
in.

It now answers that participant's Inquire with AssignOffsets, so the get waits for at most about 200 ms. The keys stay
locked against other batches, because their events must come later (rule 6).

The test is the story `a_key_can_be_read_while_another_participant_is_down`. The cost is one small log entry for each
Inquire, during such an outage.
