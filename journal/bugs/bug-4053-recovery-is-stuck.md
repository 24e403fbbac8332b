# A recovery does not end

**Open. No fix has been tried.**

- **Found by** a sweep of fresh seeds: `cargo xtask sim --seed 96012569 --mixed` fails at `7709f332`.
- **How it shows.** In that run, `recover` never finished rebuilding a Raft group after faults. It has not been shown on real processes.
- **Cause.** Not known. The oracle has not been ruled out.
- **Test.** `a_recovery_after_mixed_faults_ends` replays the seed, and is expected to fail.

Seed 96133045 with `--tier` is stuck in a recovery too, at the same commit.
