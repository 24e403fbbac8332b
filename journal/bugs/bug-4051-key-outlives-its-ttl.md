# A key outlives its TTL under faults

**Open. No fix has been tried.**

- **Found by** a sweep of fresh seeds: `cargo xtask sim --seed 96016183 --backups` fails at `7709f332`.
- **How it shows.** In that run, a key was still shown 1.8 s after its TTL had run out. It has not been shown on real processes.
- **Cause.** Not known. The oracle has not been ruled out.
- **Test.** `no_key_outlives_its_ttl_under_faults_with_backups` replays the seed, and is expected to fail.
