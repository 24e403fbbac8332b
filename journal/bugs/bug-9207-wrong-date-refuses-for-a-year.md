# One wrongly dated ID made all new ones too old for a year

**Only dates near those of forgotten IDs are refused after a set-back.**

- **Found by** an independent test of the known issues.
- **It showed** after clocks that were a year ahead had been corrected. The status was healthy.
- **Cause.** Every first send up to the newest seen went on ageing by the old time.
- **Fix.** [A deleted row leaves its dates](../forgotten-ids.md), which also has the costs.
- **Test.** `no_id_runs_again_or_is_refused_without_cause`.
