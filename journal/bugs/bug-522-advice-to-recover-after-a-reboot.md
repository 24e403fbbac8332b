# Bug 522: a cluster of one advised `recover` after every reboot

**A group's only replica that is on probation, and waits for no node, is only said to be catching up.**

**How it showed.** Since [bug 426](bug-426-copy-of-a-lone-replica.md), a cluster of one serves 2 s after a reboot. Meanwhile its log and its status said "No leader", and pointed to the network and to `kore cluster recover`.

**Fix.** That problem is left out for such a replica. The cluster is still unhealthy until it leads.

**Test.** `a_cluster_of_one_that_has_rebooted_is_not_advised_to_recover`, in `sim/tests/sim/health.rs`.
