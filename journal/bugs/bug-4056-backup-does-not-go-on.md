# A continuous backup does not go on

**Open. No fix has been tried.**

- **Found by** a sweep of fresh seeds: `cargo xtask sim --seed 96135781 --backups --follow` fails at `9dd59867`. At `7709f332` it fails too.
- **How it shows.** In that run, the backup did not go on after the faults. It has not been shown on real processes.
- **Cause.** Not known.
- **Test.** `a_continuous_backup_goes_on_after_faults` replays the seed, and is expected to fail.
