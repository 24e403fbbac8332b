# A later base passed for the promotion's cut

**A base was dated by a clock that was behind the points.**

- **Found by** an independent test of the second site.
- **How it showed.** An export at the promotion's time had a put that the standby lacked, and a late machine could not finish.
- **Cause.** A point's date never fell, but a base's came from the bare clock.
- **Fix.** Points and bases take turns, and share one rising date. A standby accepts only a base that leads to the exact position of the cut.
- **Cost.** A point may wait for the two rounds of a base.
- **Test.** `a_promotion_leaves_one_site_with_one_history_in_a_fixed_set_of_runs`, which fails with the mutant `base-dated-alone`.
