# Bug 9508: a deleted group took a former member's unnamed offsets

**Once a group's name has had members, only `--unnamed-offsets accept` lets it take offsets that name none.**

- **Found by** a review of what the documents admit.
- **How it showed.** A frozen member could pay again after `kore group delete`, or 7 days after Kore had deleted its group as unused.
- **Cause.** [The row that outlasts a group](bug-6050-idle-group-forgets-its-members.md) expired, and a user's deletion removed it.
- **Fix.** Every deletion writes the row, and it never expires. To refuse unnamed offsets in every group would need no row, but would stop each self-assigned consumer's transactions, which are safe and which Kafka takes.
- **Cost.** One row, of the name and about 20 bytes, stays for each name that has had members and has been deleted. Tools that make up a group for each run add one each. A row of an earlier release still expires.
- **Tests.** `a_group_that_is_deleted_leaves_a_row_only_if_it_has_had_members` and `unnamed_offsets_are_refused_from_the_first_member_on_even_after_a_restart_or_a_deletion`.
