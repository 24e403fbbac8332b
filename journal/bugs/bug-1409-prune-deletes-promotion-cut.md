# Pruning deleted the promotion's cut

**A machine that was later than `--keep` could never finish, and the second site never served.**

- **Found by** an independent test of the second site.
- **How it showed.** Its `standby run` failed with "no complete backup by that time", while the first site was fenced.
- **Cause.** Pruning did not read the promotion.
- **Fix.** It deletes nothing while a promotion is requested or decided.
- **Cost.** The old location grows for as long as its `follow` runs.
- **Test.** `a_promotion_leaves_one_site_with_one_history_in_a_fixed_set_of_runs`, which fails with the mutant `promotion-cut-pruned`.
