# Bug 6051: a new leader counted bytes that no event had

**Fixed. A limit in bytes could delete events early after a change of leader.**

- **Found by** an independent reading of [logged sizes](../logged-sizes.md), and shown in the storage tests only.
- **A divided run.** The old leader had measured the first events of what the new one compressed as one run. The new one shared the run out by its count of events, so a large first event counted twice, by up to about 64 KiB.
  Now a divided run counts as nothing. Test: `a_new_leader_counts_no_part_of_a_compressed_run_that_was_partly_measured`.
- **Compacted events that the leader lacks.** Once compaction was turned off, a leader learned what had been compacted from its own segments. One that was still copying had none, and counted the removed events. It deleted live keys that fitted.
  Now, on a stream that was ever compacted, a limit counts only the events after the leader's last hole. Test: `a_leader_that_has_yet_to_copy_compacted_events_does_not_count_them`.
