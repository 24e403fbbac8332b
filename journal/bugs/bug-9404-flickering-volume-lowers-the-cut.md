# A promotion went back an hour if the store's volume went twice

**Each request to a directory stays with the volume in which it found the marker. No cut is chosen before one that the command or a standby has seen.**

- **Found by** a test of the known limits, on real processes.
- **How it showed.** The volume was unmounted during both listings of the newest hour. The standby ended with none of 20 stored orders.
- **Cause.** An unmounted volume lists as empty, and reading twice only lowered the odds.
- **Fix.** [`Volume`](../absent-objects.md), and `Promoter::newest_cut` for a server that lists too little.
- **Test.** `no_request_takes_a_bare_mount_point_for_its_volume` and `no_cut_is_decided_before_one_that_the_command_or_a_standby_has_seen`. A quarter of the simulator's promotions now have a directory that can be away for any requests.
- **Cost.** A store that has really lost points which the standby has now needs `--on-damage`.
