# CI after shared Raft groups

**Two full runs failed before the work was merged. The second showed two faults of the product, which are fixed. Some failures of other runs have no known cause.**

| run | load average | what failed |
|---|--:|---|
| `250ad2c6` | 170 to 550 | The stages sdk, kafka, backups and ledger, and 14 cluster tests. Nearly all had timed out, or lost a leader. The run was then broken off, and its later failures mean nothing. |
| the next, half an hour later | 100 to 380 | The four below. Those 14 tests passed. |

- The test of leaders' spread over shards failed for eight nodes. The function was wrong, and the test is unchanged.
- Twenty calls to a restored cluster gave up in two seconds. By reading, a node with no time yet said "unavailable", which spends a client's retry budget. It now says "no leader".
- The console's test expected a tile for each partition, and there is now one for each Raft group.
- A DeleteRecords on a dropped connection deleted a later record. A child that another test is starting can hold the socket open, so the test now shuts it down. That cause is argued, and was not reproduced.

## Not explained

- `large-rewrites` failed in both runs that had it as the last of all scenarios (`--once --seed=1 --partitions=6 --rate=100`). A node stayed near its disk limit for 89 s. The second run was of `b6c4a741`, so this was open. It passes in CI, where fewer scenarios come before it.
  Since fixed: the disk gauge paused for seconds in a directory of many files, and meanwhile waste took the room that the ballast had yet to own. With 8,000 files planted in each directory, the scenario failed in two runs of three before the fix, and in none of three after.
- Of 5,000 new seeds on `b6c4a741`, from 120000000 on, seed 120004887 leaves a request unavailable. That was the model: a replacement committed after the heal, when its host ran from the old volume again, and the operator had already left.
- `deletes_commit_with_one_replica_cut_from_its_leader_and_one_at_its_disk_limit` fails with the world's seed 5: new data is still refused 3 s after the heal. Since traced: that seed gives the follower 100 KiB a second for a snapshot of 330 KB, so the test was wrong.
- `no_escrow_transfer_runs_out_of_time` fails if the simulator does not delay the messages that no client awaits.
- `cargo xtask sim --transactions --seed 1258` left a batch stuck at "too old", on an earlier build. `312ef5d0` is a guess at the cause.
- `a_fixed_set_of_runs_with_backups_passes` needs over 290 backups, and assumes a mean of 360. Redraws now give 263 to 310, so any change can fail it. It now runs 208 seeds at the same rate, which is 377, and has failed once, with 361. Reading the map after the search for leaders then took 508 runs from 984 backups to 1,017, which is within the noise.

## Code that was kept and not merged

`d09f9ee2` makes the fault suite's race of keys reach Kafka's placement again. It passed one run, and has had no review. `ab1aedcd` and `318748e1` are trials of the generator's threads.
