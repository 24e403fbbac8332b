# Bug 3102: in a doubt, HTTP called a fresh ID too old

**It says `too_old` only if cluster time and the wall clocks both show that age. If the age is in doubt, it says so.**

**Found by.** The check of promises, with seed 83002 at `ccc60db2`. That history is lost, but seed 93102 showed it again.

**How it showed.** All machines rebooted with no NTP. A batch with a chosen ID failed its condition, and an inspection with `Idempotency-First-Sent` got `too_old`. That tells the caller that the outcome is lost for good.

**Cause.** In a doubt, every ID counted as having any age. That rightly holds the abort back, but was reported as a fact. So was an age that only jumped wall clocks showed, or only the wall clock of a node that had no cluster time yet.

**Fix.** Those questions now get 504 as `clocks_in_doubt` or `unavailable`, and may be repeated. So does an ID with no outcome that only the wall clocks show to be past its time. A node with no cluster time also no longer cancels a retry by its own clock. The cases with no cluster time are argued, and have no test.

**Cost.** None. The check no longer excuses `too_old` for a cancellation in a doubt.

**Test.** `http_calls_no_fresh_id_too_old_while_the_stop_is_in_doubt`.
