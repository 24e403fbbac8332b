# A removed node could become a member again

**A member gives up its address when it is removed.**

Node 4 was removed, and node 5 joined at its address. Node 4's directory was then started there. It was taken back, and node 5 was retired.

A retired member counted as replaced if another had its address, and a replaced one may come back. A removed member now has no address, so it never counts as replaced.

The test is `a_removed_disk_never_comes_back_though_another_has_had_its_address`. It holds for the members that are removed at cluster version 3.

**Review.** An independent review read this fix with those of bugs 33 and 35, and found no fault. It saw this test fail without the fix.
