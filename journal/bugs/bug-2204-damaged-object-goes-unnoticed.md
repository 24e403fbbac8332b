# A damaged object went unnoticed until somebody read it

**A leader reads each of its objects back once a week.**

**Found by** a review of Kore's own documents.

**How it showed.** A bit was flipped after the disks had dropped the events. The status stayed healthy, while the backups and versions that could mend it grew old.

**Cause.** Replicas checked only names and sizes.

**Fix.** The leader reads its objects in turn, and a new leader finds its position by the date. Damage is then in the status. Kore has no second copy to mend it from, and after a restart it shows again only at the next read.

**Cost.** One more read of the tier each week, but at most one object a minute for each stream partition.

**Test.** `an_object_that_is_damaged_after_its_segments_have_gone_is_found_with_no_reader`.
