# A replay gave one group the dead letters of another

**A replay takes the letters of one group, which must be named if the stream has those of several.**

**Who found it.** An independent test of the clients and connectors.

**How it showed.** A ledger and a mailer shared `payments.dead`. A replay to the ledger's own stream posted twice what the mailer had given up on, and the mailer never got its letters.

**Cause.** The replay ignored `kore.dead.group`, and had one progress for the whole stream.

**Fix.** It first reads whose letters the stream has, replayed or not. With one owner it works as before. With several it needs `--of`, and keeps that owner's progress in a group of its own. It passes what either group has replayed, since a stream can become shared and be trimmed. Every replay first joins the common group, which fences one that began before the stream was shared.

Appending the others' letters again would need only one progress, but a later replay from the start would then double them. An event that is no letter now stops a replay exactly there, so `kore group reset --skip` passes it alone.

**Cost.** Each replay reads all the letters that the stream keeps, and needs the right to read the group `GROUP.OWNER`.

**Test.** `each_group_gets_its_own_letters_once_from_a_stream_that_they_share` and `a_replay_stops_exactly_at_an_event_that_is_no_letter`, in `crates/tools/cli/tests/cluster/replays.rs`.
