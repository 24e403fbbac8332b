# Bug 301: the status called a sound cluster down if its user lacked the right

**A command that goes by the nodes' statuses now fails with the refusal, if any node denies the user its status.**

**How it showed.** In [the check of every promise](../runs/check-of-promises.md), a user without `read:cluster` asked a healthy cluster for its status. It was told that no
partition had a majority, and was pointed to `kore cluster recover`. Only the later lines named the missing right.

**Cause.** Any error of a status call counted as no answer.

**Fix.** `status`, `recover`, `trust-disk --all`, `accept-clocks` and `upgrade` share the check. `status --wait` goes on asking, as it does for a refused login.
A failed write's count of reachable replicas includes those that refuse the user. The console and `/metrics` never had the flaw: they check the right first.

**Test.** `the_status_tells_a_user_without_the_right_of_no_outage`, in `cli/tests/cluster/security/requests.rs`.

**Cost.** None.
