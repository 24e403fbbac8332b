# A late retry or cancel got the receipt of a later use of its name

**An ID that is too old gets only the outcome of a row that has answered its own first send.**

- **Found by** a reading of the API against the guarantees, which disagreed.
- **Cause.** A row did not have its dates, so any commit under the name was reported.
- **Fix.** [A deleted row leaves its dates](../forgotten-ids.md), which also has the costs.
- **Tests.** `no_id_runs_again_or_is_refused_without_cause`. `a_late_retry_gets_no_outcome_of_another_batch_or_of_a_later_use_of_its_name` had required the wrong answer, and now requires "too old".
