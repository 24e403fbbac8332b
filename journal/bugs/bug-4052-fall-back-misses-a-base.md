# A fall-back gave up batches that a later, sound base had

**Fixed. `kore standby promote --site-is-lost --on-damage fall-back` considers every base.**

- **Found by** a sweep of fresh seeds: 96127210 with `--backups --promotions`, at `7709f332`.
- **How it showed.** The promotion failed on a damaged base, though the store had a sound one. With an older sound base it succeeded, and lost more than it had to: on real processes, the standby lacked payments that the newest base had.
- **Cause.** The fall-back looked only at bases from before the cut that had turned out to be damaged. That cut is not always the newest. If the site is lost between a base and its next point, there are two ways to an earlier one:
  a final point is preferred to the base after it, since it spares the standby a new copy, and a point that cannot be read stands for its own date.
- **Fix.** The search begins at the newest base of all. A base after a final point is final too, so `promote` then says that nothing is lost. Without `fall-back` it still refuses, and names that flag.
- **Tests.** `a_fall_back_takes_a_sound_base_that_is_later_than_the_damaged_point` on real processes, and `a_fall_back_from_a_damaged_final_point_takes_the_base_after_it` in the simulator. Both failed without the fix. The seed passes.
- **Cost.** None.
