# After a leap of time, `forget ids` gave up IDs that had just been stored

**A leap of cluster time now moves the time at which a chosen ID was stored, as it moves its end.**

[`kore cluster forget ids`](bug-154-chosen-ids-cannot-be-deleted.md) keeps each ID for three minutes from when it was stored, because its call may still be resending the batch. It takes that
time from the ID's bucket. But a `Retime`, which follows `accept-clocks` or a leader's pause, stored every chosen ID anew with the time 0. So the order dropped them all at once, and
a resend of a batch that had committed seconds before was applied again.

The test is `an_id_whose_call_may_go_on_is_not_given_up_after_a_leap_of_time`, in the simulator. There is no cost.
