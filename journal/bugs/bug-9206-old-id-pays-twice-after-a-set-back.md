# An ID from before the upgrade paid twice after a set-back

**A row with no dates gets the widest that it can have had, before it moves back.**

- **Found by** an independent test of the known issues.
- **It showed** when clocks that were an hour ahead were corrected after the upgrade. A retry with its true first send then ran again.
- **Cause.** A set-back covered only the dates that the log had seen, and an undated row had shown none.
- **Fix.** [A deleted row leaves its dates](../forgotten-ids.md), which also has the costs.
- **Test.** `no_id_of_an_earlier_release_runs_again`.
