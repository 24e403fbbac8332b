# A damaged newest point blocked a lost site's promotion

**With one flipped bit in that object, `promote --site-is-lost` failed whatever `--on-damage` said.**

- **Found by** an independent test of the second site.
- **How it showed.** No later point could come, so neither site served.
- **Cause.** The newest point was read before the check whose failure leads to the fall-back.
- **Fix.** Its damage counts as that of its entries does. `ignore` still fails, since only the point has the cut's position, and advises `fall-back`.
- **Cost.** None.
- **Test.** `a_lost_sites_promotion_falls_back_from_a_newest_point_that_is_itself_damaged`.
