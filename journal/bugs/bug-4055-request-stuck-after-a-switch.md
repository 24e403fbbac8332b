# A request stays refused after a switch

**Open. No fix has been tried.**

- **Found by** a sweep of fresh seeds: `cargo xtask sim --seed 96036271 --backups --switch` fails at `7709f332`.
- **How it shows.** In that run, a request was still refused as fenced at the end of a planned switch under faults. It has not been shown on real processes.
- **Cause.** Not known. The oracle has not been ruled out.
- **Test.** `every_request_ends_after_a_switch_under_faults` replays the seed, and is expected to fail.
