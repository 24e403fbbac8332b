# Bug 315: the status called a sound cluster down if its user was over a quota

**A command that goes by the nodes' statuses fails with the refusal if a node answers `busy`, as it does [for a missing right](bug-301-status-without-the-right.md).**

**How it showed.** A user who had used up its bytes was told that no partition had a majority. `kore cluster recover` took every node for lost.

**Cause.** The fix of bug 301 knew only one of the refusals.

**Fix.** `busy` counts too. And `accept-clocks` no longer takes a refusal for a node that follows the wall clocks.

**Test.** `the_status_tells_a_user_who_is_over_its_quota_of_no_outage`, in `cli/tests/cluster/security/requests.rs`.

**Cost.** None.
