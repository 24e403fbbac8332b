# Bug 1605: a node reported the end of its probation before its disk had it

**This is fixed. A node now reports that only once the mark is synced.**

**Found by.** A sweep of fresh simulator seeds: `--backups --switch` 81801412 at `5e9d2a8b`.

**How it showed.** A rebooted node passed probation just as its disk filled, and was killed. Its next process rightly waited for a lost disk. The simulator's operator had been told that this node needed no help, so the control group stayed down.

**Cause.** `Effect::Proven` came when the mark was appended. The server uses it only to note that a moved disk is at home.

**Fix.** It comes when the mark is synced.

**Cost.** Nothing.

**Test.** `a_node_is_not_proven_until_its_disk_says_so`.
