# Bug 301: the status calls a sound cluster down if its user lacks the right

**This is open. Nothing is lost. `kore cluster status` takes a node that refuses its user for one that is unreachable.**

**How it showed.** In [the check of every promise](check-of-promises.md), a user without `read:cluster` asked a healthy cluster for its status. It was told that no
partition had a majority, and was pointed to `kore cluster recover`. Only the later lines named the missing right.

**Cause.** Any error of a status call counts as no answer. No fix has been tried: the command should fail with the refusal.

**Test.** `the_status_tells_a_user_without_the_right_of_no_outage`, in `cli/tests/cluster/security/requests.rs`, is expected to fail.
