# Clearing a gap deletes the events before it

**Open. Filling a gap without an operator's word was tried, and deletes events. A command for that word was not built.**

- **Found by** a review of Kore's own documents.
- **How it shows.** No replica has some events. A group passes them with `kore group reset`, which deletes nothing. But the cluster is unhealthy until retention or a trim passes the gap.
- **Cause.** A start offset is the only record that events are gone.
- **Why the status cannot simply accept a gap.** With one event of nine lost, `backup create` waited two minutes and failed. A healthy status would hide that. So a fix must also give backups a way to record a gap, which was not built.
- **Test.** `clearing_a_gap_keeps_the_events_before_it` is expected to fail.
- **What was tried.** In the tier's test rig, a leader filled its gap with an empty record batch, as compaction does. It then missed nothing, and kept its earlier events. But it uploaded that batch, and a replica that came back with the real events deleted them in favour of the object. So only an operator may give a gap up. That needs a new command and a logged list of ranges, and readers of a ledger would then skip the gap with no error.
