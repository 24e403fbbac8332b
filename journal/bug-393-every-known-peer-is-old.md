# Bug 393: old disks that are trusted as they start hear only each other

**This is open. Just after a start, trust waits only for the peers that the old map names.**

**How it shows.** All three old voters have forgotten a move, and are trusted as they start. They begin an epoch at once. The new voters are running, and a write that those acknowledge
after the command is lost.

**Cause.** [Bug 392](bug-392-trusted-as-it-starts.md)'s fix waits for the peers that the replica asks. They have all responded before any heartbeat shows the newer map.

**Tried.** `awaits_running_peer`, in `node/src/replica/trust.rs`, waited out the first two seconds whoever had responded. The test then passed, but seeds 39300184 and 39300186 of the
simulator, with `--recovery`, ended with a lone voter still on probation. Probably its power is cut before the trust counts, and the scenario never trusts it again.

**What is left to try.** That wait, with an operator in the simulator who repeats the command. Or `announce_trust` could wait for up to two seconds until every neighbour has been heard.

**Test.** `nor_do_they_if_every_peer_that_they_know_has_responded`, in `sim/tests/trust_in_a_move.rs`, is expected to fail.
