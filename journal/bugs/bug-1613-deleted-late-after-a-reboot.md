# Bug 1613: a key that is put just before its replicas reboot is deleted late

**This is open. It costs time, and gives no wrong answer.**

**Found by.** A review of the documented limits.

**How it shows.** Most of a partition's machines lose power within a second of a put. Requests for the key wait from its expiry for as long as the outage lasted, and its timer is as late.

**Cause.** "Paused, then stamped" and "stamped, then off" [read the same](../delayed-deletions.md) after the reboot. Deleting the key on time is what made [bug 162](bug-162-paused-majority.md) end it early.

**Why it cannot be fixed.** In one run the replicas acknowledge a put, and are off for 20 s. In another they are paused for 20 s with their clocks, acknowledge the put as they wake, and reboot at once.
Their disks are the same in both, and the other nodes heard their last heartbeats at the same moment. So the key is deleted at the same time in both: late in the first, or before its TTL is over in the second.
The mutant `time-a-reboot-ages-keys-of-synchronised-clocks` is the other choice, and a test catches its early end.

Only a clock outside the partition that is read after the put arrives tells the runs apart. A put that waited for one would break the promise that a healthy majority commits whatever has become of the others.

**Test.** `a_key_that_is_put_just_before_its_replicas_reboot_is_deleted_on_time` is expected to fail.
