# A switch at a damaged restore point stopped both sites

**`promote` fenced the first site for a cut that the standby could not reach.**

- **Found by** an independent test of the second site.
- **How it showed.** One flipped bit was enough. The standby deleted its copy, and `cancel` was refused.
- **Cause.** Nothing checked the cut.
- **Fix.** The hashes are checked before the decision, and in a planned switch also before the request. `--on-damage` lets an operator fall back, or go on. A standby gives up its copy only for a base that leads further.
- **Cost.** A planned switch reads the newest base, and every promotion reads the points since.
- **Test.** `a_promotion_at_a_damaged_cut_stops_no_site_and_falls_back_only_if_told_to`.
