# One question with a huge time to keep ended a node

**An inspection's time to keep is bounded like a batch's, on every interface.**

- **Found by** a review of the design.
- **It showed** after `forget ids`: a GET of `/v1/batch/outcome` with `Idempotency-Keep: 18446744073709551615s` ended the ID's leader.
- **Cause.** Inspections were not checked, from the time when their `keep` did not matter. Adding a second to it overflowed.
- **Fix.** `Job::new` makes a `Lifetime` of a dated inspection's `keep`, and the sum saturates.
- **Test.** `a_question_with_too_long_a_time_to_keep_is_refused_on_every_interface`.
