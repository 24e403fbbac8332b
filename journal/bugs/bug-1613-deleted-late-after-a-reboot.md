# Bug 1613: a key that is put just before its replicas reboot is deleted late

**This is open. It costs time, and gives no wrong answer.**

**Found by.** A review of the documented limits.

**How it shows.** Most of a partition's machines lose power within a second of a put. Requests for the key wait from its expiry for as long as the outage lasted, and its timer is as late.

**Cause.** "Paused, then stamped" and "stamped, then off" [read the same](../delayed-deletions.md) after the reboot. Deleting the key on time is what made [bug 162](bug-162-paused-majority.md) end it early.

**What is left to try.** A put could wait until a majority of the node's neighbours has agreed with its time, which takes over half a second. Nothing was built.

**Test.** `a_key_that_is_put_just_before_its_replicas_reboot_is_deleted_on_time` is expected to fail.
