# A scan showed a row's version with another value

**A snapshot could give a counter's present version with a sum that the row never held, so a compare-and-set erased an acknowledged add. Such a sum now has a version that its Take reserves.**

- **Found by** an independent test of the core, on real processes with no fault.
- **It showed** when batches added 1 or -1 to counters beside a scan. The scan gave -3 at version 38349, and a get gave -2 at that version.
- **Cause.** A snapshot adds up the committed adds that were unresolved at its cut, in the order of their votes. They are applied in any order. When a partial sum happened to equal the row's, it took the row's version, and the next sum kept that version.
- **Fix.** Each Take takes one position of its log, and no row ever gets that as its version. An intent's position would not do, because two snapshots can have different sums with the same last intent. Earlier logs' Takes reserve nothing, so they apply as they did.
- **Cost.** A new variant of the command, under cluster version 7.
- **Test.** `a_version_names_one_sum_in_the_table_and_in_every_snapshot`, in `crates/core/partition/src/intent_tests.rs`, tries every subset and order of four adds.
