# Bug 393: old disks that are trusted as they start hear only each other

**A node tells its replicas of an operator's trust only once it has run for two seconds, and knows of no newer map.**

**How it showed.** In a review of [bug 392](bug-392-trusted-as-it-starts.md)'s fix. All three old voters had forgotten a move, and were trusted as they started. They began an epoch at once.
The new voters were running, and a write that those acknowledged after the command was lost.

**Cause.** That fix waited only for the peers that the replica asks, which are those of its old map. They had all responded before any heartbeat showed the newer map.

**Fix.** The wait has moved from the replica to the node, in `node/src/system/trust.rs`, and no response ends it. Sound disks that have heard each other need no trust, and do not wait.

A first attempt was put aside, because seeds of the simulator then ended with a lone voter still on probation. That was [bug 401](bug-401-trust-answered-too-soon.md).

**Test.** `trusted_old_disks_undo_no_later_write_once_every_known_peer_has_responded`, in `sim/tests/sim/trust_in_a_move.rs`, fails without the fix.

**Cost.** A disk that is trusted as its node starts serves up to two seconds later.
