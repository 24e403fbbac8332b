# Bug 290: batches with chosen IDs failed at once if their client had no date

**A retry for a refused date does not use the retry budget, in any library. Nothing was lost, and the failed calls were rightly reported as not attempted.**

**How it showed.** `outcomes::a_batch_and_its_cancellation_agree_on_one_outcome` failed in CI: a commit on a healthy cluster was unavailable. On a busy machine it failed 9 times in 160.
Each time the client had no date, and the call failed at its first refusal, some 15 ms into a timeout of a minute.

**Cause.** Since [bug 153](bug-153-copy-delayed-past-its-id.md) a copy needs a date. A node that has just started describes the cluster before it knows the time, so its client has none.
`accept-clocks` also makes every client's date too old. All copies in flight are then refused together, and each retry was paid from the budget, which allows a burst of 50.

**Fix.** The budget protects an overloaded leader, and a refused date is no sign of overload. So that retry is exempt. It still has a backoff, and the call's other retries are paid as before.

We considered holding a call until the client has a date. That misses a stale date, and would never end with an older node, which gives none.

**Tests.** `calls_that_wait_for_a_date_do_not_use_the_retry_budget` in the Rust client's policy, and one against a scripted node in each other library.

**Cost.** A call whose date is refused again and again goes on until its timeout, with at most ten copies a second once its backoff is full.
