# A stream's revision could repeat after a restore

**Two changes that each required the same revision could both pass.**

- **Found by** a reading of the code, in an independent test of backups.
- **How it showed.** It was shown in a unit test only.
- **Cause.** A revision was the map's version, and a restore begins those again.
- **Fix.** From cluster version 7 on, a revision always rises.
- **Cost.** None.
- **Test.** `only_one_of_two_changes_of_a_revision_passes_when_the_maps_version_comes_round_to_it`.
