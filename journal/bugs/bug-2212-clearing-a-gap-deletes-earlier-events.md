# Clearing a gap deleted the events before it

**With one event of nine lost on every replica, the status stayed unhealthy and `backup create` failed, until a trim deleted the sound events before the gap too.**

- **Found by** a review of Kore's own documents.
- **Cause.** A start offset was the only record that events are gone.
- **Fix.** `kore stream gaps --accept` logs the range. See [accepted gaps](../accepted-gaps.md), which also has the fix that was tried first.
- **Cost.** One row for each stream partition that has had a gap.
- **Test.** `clearing_a_gap_keeps_the_events_before_it`, and those in `gaps.rs`.
