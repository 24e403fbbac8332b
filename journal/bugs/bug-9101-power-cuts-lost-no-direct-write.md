# Bug 9101: power cuts on real processes lost no write of the log

**A test's power cut drops or tears every write that was not synced, direct ones too.**

- **Found by** an independent record of faults under load. The check of promises passed its own control of lying disks with seed 920040.
- **Cause.** The log and the checkpoints are written with `O_DIRECT`. Those writes reached the loop device at once, and shutting ext4 down did not drop them. The fault suite only killed processes.
- **Fix, in the check of promises.** Its shim sends direct writes through the page cache, writes random parts early, and delays each sync by up to 4 ms. It also has stricter rules and a wide load, and CI runs one short seed.
- **Fix, in the fault suite.** Its disks are tmpfs, which loses nothing. So the preloaded library keeps the bytes that each unsynced write replaced, and `power-cuts` puts random sectors back. Copying each file at each sync, as the direct tests do, costs as much as the file is large.
- **Measured.** With every sync skipped, the check failed with 10 seeds of 10, and so it did with only the log's skipped. Two seeds of each ten lost confirmed writes. In the rest Kore saw the damage, and stayed down.
  With only the log's syncs skipped, `power-cuts` failed with 10 seeds of 10, each time by staying down. With sound syncs it passed 3 of 3, and so did CI's seed, at loads of over 100.
- **Limit.** The fault suite's cut loses no name and no size. The other rig and the direct tests do.

Two rules of the check failed on starved machines, with no fault in Kore. `quota-ignored` counted bytes that a tier had taken away, and now counts only a quick writer's there.
`follow-fails` waited for a first base while probes kept dropping streams, and for a while held them back after 30 s. That hid an open bug, so it was taken out again.
