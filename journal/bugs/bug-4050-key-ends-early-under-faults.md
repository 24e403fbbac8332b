# A key ends early under faults

**Open. No fix has been tried.**

- **Found by** a sweep of fresh seeds: `cargo xtask sim --seed 96006751 --backups` fails at `7709f332`.
- **How it shows.** In that run, a batch found a key absent at least 44 ms before its TTL had run out. It has not been shown on real processes.
- **Cause.** Not known. The oracle has not been ruled out.
- **Test.** `no_key_ends_early_under_faults_with_backups` replays the seed, and is expected to fail.
