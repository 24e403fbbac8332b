# Bug 6050: a group that was deleted as idle took its former members' offsets

**Fixed. It needed two Kafka members that name no member in their offsets, and that both stall for over a minute before the group's first commit.**

- **Found by** an independent test of [the refusal of such offsets](../unnamed-offsets.md), whose journal had argued it.
- **How it shows.** Two KafkaJS members read one order in turn, and each was frozen. Kore deleted the empty group. Both woke, and both paid.
- **Cause.** "Has had members" was in the group's row, which the deletion removed.
- **Fix.** The batch that deletes an unused group with a generation above 0 writes a row that lasts 7 days, as a transactional ID does. A transaction reads that row after the coordinator has answered, and is refused if it exists.
  `kore group delete` removes the row.
- **Cost.** One small row for a week, for each group that a tool joins and abandons. One more read for unnamed offsets in a group that does not accept them.
- **Tests.** `a_group_that_is_deleted_leaves_a_row_only_if_it_has_had_members` and `a_group_that_was_deleted_as_unused_still_refuses_its_former_members`.
