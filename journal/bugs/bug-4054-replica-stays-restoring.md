# A replica never finishes restoring

**Open. No fix has been tried.**

- **Found by** a sweep of fresh seeds: `cargo xtask sim --seed 96121733 --snapshots` fails at `7709f332`.
- **How it shows.** In that run, a follower never finished restoring its state after faults, while the other two served. It has not been shown on real processes.
- **Cause.** Not known. The oracle has not been ruled out.
- **Test.** `a_replica_finishes_restoring_after_faults` replays the seed, and is expected to fail.
