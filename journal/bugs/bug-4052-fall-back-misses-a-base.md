# A promotion misses a sound base

**Open. No fix has been tried.**

- **Found by** a sweep of fresh seeds: `cargo xtask sim --seed 96127210 --backups --promotions` fails at `7709f332`.
- **How it shows.** In that run, a promotion through a faulty store failed on a damaged base, though the store had a sound one. It has not been shown on real processes.
- **Cause.** Not known. The oracle has not been ruled out.
- **Test.** `a_promotion_falls_back_to_a_sound_base` replays the seed, and is expected to fail.
