# A zombie paid twice after its partition came back from an owner that named its member

**The row that says how far transactions have got also says which member the last one named.**

**Who found it.** A reading of the fix of [bug 3250](bug-3250-zombies-pass-the-owners-rule.md). A scripted race confirmed it. It was not played on real nodes.

**How it showed.** A handler that names no member was stuck while its partition went to another member and came back. That member named itself, and paid the order. The handler woke and paid it again.

**Cause.** A commit that named its member recorded none, so the partition seemed never to have been away.

**Fix.** It records the member's hash. To take every such commit for another member's would refuse a pool in which only some producers name their member.

**Cost.** Up to 11 bytes in that row, and for each pending offset. Both layouts are new in cluster version 7.

**Tests.** `a_zombie_is_refused_after_its_partition_comes_back_from_an_owner_that_named_its_member` and `a_pool_in_which_only_one_producer_names_the_member_commits_out_of_order`, in `transactions/tests/races`.
