# Bug 2410: a member that listed its partitions was given an added one

**Such a member is removed when its group grows, and its next join gets `incompatible`.**

**Who found it.** An independent test of the libraries.

**How it showed.** One member listed all the partitions, and another read the whole stream. The first was given a partition that was added later.

**Cause.** The two subscriptions were equal at the join, and the group kept only one set.

**Fix.** The coordinator notes from each heartbeat whether a member has a list. A new coordinator that has yet to hear from it removes it at its next heartbeat.

**Cost.** That member stops, as it already did at any later join.

**Test.** `a_member_that_lists_its_partitions_is_not_given_an_added_one`.
