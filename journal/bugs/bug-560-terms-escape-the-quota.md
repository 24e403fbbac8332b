# Bug 560: requests for a partition's term escape the quotas

**This is open. It needs a valid token, and gives no wrong answer.**

**How it shows.** A user who may send ten requests a second sends 500 `term_of_partition` calls at once, and all are answered. Each takes a turn on a shard's thread.
[The review of security](../runs/review-of-security.md#left-open) had noted it.

**Cause.** A library sends that call to a follower to [confirm a get](../one-round-trip-reads.md). The get is charged at the leader, so the follower charges nothing. But nothing ties the call to a get.

**Why it is not simply charged.** Each get would then count at two or three nodes, and a user would get less than its quota. A bucket of its own, as for [copies of the map](bug-181-describe-escapes-the-quota.md),
would have to allow for the gets of every leader that the node follows.

**Test.** `requests_for_a_term_are_held_to_the_rate_of_requests`, in `cli/tests/cluster/security/quotas.rs`, is expected to fail.

**Fixed since.** These calls have a bucket of their own, at the user's rate. A client that is refused one lets the leader confirm its get.
