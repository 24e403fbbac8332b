# A member is its disk

**Only a member's own disk answers for it, so an empty directory is silence. Only a command or the control group founds, replaces or retires a member,
and no timer ends a wait.** `kore cluster init` founds, `kore cluster replace` gives a member's place to the empty directory at its address, and the
control group still rebuilds a silent member's replicas on other members after `--replace-after`.

## The problem

Four open bugs had one cause: a node guessed what an empty directory, or a silence, meant.

| bug | the guess | what it cost |
|---|---|---|
| [520](bugs/bug-520-old-copy-beside-an-empty-disk.md) | A peer with an empty directory has lost its disk, so probation may pass it over. | Beside an old copy, an acknowledged `paid` went back to `pending`, though the late volume had it. |
| [180](bugs/bug-180-all-seeds-emptied.md) | Seeds that are all empty are a new cluster. | One `--if-absent` claim committed twice, once in each cluster. |
| [31](bugs/bug-031-two-late-volumes.md) | An empty directory at a member's address is its new disk. | Two replacements became a majority, and the volumes then hid them. |
| [426](bugs/bug-426-copy-of-a-lone-replica.md) | A lone control voter that hears nobody for 2 s has no peers. | A copy from before the cluster grew led beside the real leader. |

Each had guards that narrowed it: `/etc/fstab`, a note of former members in `/dev/shm`, invitations, a watch for a second cluster, a count of three empty nodes, and the
taking back of a place. None closed its bug, and each entry said that no code could.

## The wrong guesses

- **"A power cut that destroys one disk must need no operator."** That was the case against fixing 520. But a power cut after which one machine merely stays off already
  needed `trust-disk`. The two survivors waited safely while the third was off, and lost the write only once it came up empty. So the promise was never kept for the likelier fault.
- **"The model has tried every order."** `node/tests/restart_model.rs` allowed no late volume while a disk had forgotten anything, which is exactly 520. With that
  restriction lifted, the old rule loses a write (`Flaw::EmptyDirectoryIsPassedOver`), and the new one loses none in any of the seven configurations.
- **"Founding by command breaks command lines."** It does, once. The other choice was a loss under default flags.
- **"A cluster of one that may grow looks like one that never will."** Only because nothing recorded which it was.

## The rule in each place

- **Probation** asks every holder that is not retired. A peer with an empty directory is reported to the workers just as a refused connection is.
- **An order lapses** a second after its command ends, and is kept nowhere. So none can apply to a later accident. An order to replace names the address, against stale DNS.
  It still waits until every group has a complete majority without the member, so a mistaken order loses nothing.
- **A replaced disk is retired for good.** Old control logs that gave one its place back still apply as they did.
- **An empty node learns of its cluster** from its seeds, or from the members that dial it to find their peer. That replaces the invitations, with no message of its own.
- **A single node** is a cluster that was founded or restored with one node, and records that in its identity. It takes no second member, so no copy of it can have
  forgotten one, and it serves at once after a reboot. Any other lone control voter waits for a newer map or `trust-disk`. Directories of earlier releases did not record their kind,
  so they wait too, until they have been started once with `--single-node`.

## Options that were dropped

- **Let the control group give the place to the empty directory after `--replace-after`.** A cluster of three would then heal a lost disk unattended. But that is bug 31
  again, for any volume that is later than the timer.
- **Let a replaced disk take its place back, on the same command.** Only a mistaken order leads there, and it needed its own status, its own admission rule and a node that runs while retired.
- **Forbid any cluster of one to grow.** `--single-node=false` costs one flag, and keeps that for those who accept `trust-disk` after a reboot.
- **Delete the check that a disk has moved** (`location.rs`). Without it `trust-disk` could no longer refuse a copy whose original may still run, and a retired voter is still passed over. It stays.

## What it costs

- A lost disk leaves its partitions one replica short until an operator runs `replace`, or until the control group has rebuilt them elsewhere. Three nodes have nowhere else.
- A node that reboots beside a lost disk waits, as it does beside a dead machine. With three replicas that stops the partition, and `replace` too, until `trust-disk`.
  If a group was moving, `trust-disk` may not do, and `recover` must give the member up. One of the simulator's seeds that once failed comes to that.
- A cluster that `recover` has left with one node needs `trust-disk` after a reboot. So that two nodes do not, the planner now makes both of them control voters.
- A power cut from which every disk returns, however late, needs nobody.

The simulator has an operator for just those two waits (`sim/src/world/operator.rs`), and judges the history in full afterwards.

## Attacks on it

- **These lost nothing, on real processes:** three `init` at once; `init` beside two late volumes, with the third node down or up; `replace` of both; a joiner at a new address;
  and `replace` of a volume that was only late, which then exits. A secured node took no order without a node's certificate.
- **`init` founds a second cluster if every seed's volume is late.** The command is the operator's word, so only the Compose file for development runs it at each start.
- **The wait beside a lost disk can follow plain kills,** if a lagging replica's only peer has restarted too. A dead machine has always caused the same wait. The model loses nothing
  if such a peer counts, now that no late volume is passed over. The wait stays: it keeps a write when `--original-is-gone` was wrong
  (`a_peer_that_has_restarted_and_got_ahead_does_not_excuse_an_original`), and a peer that starts from a checkpoint cannot show that the members never changed.
  It has [since been removed](epoch-series.md), and that test still passes.
- **A test of trust during a move failed on 57 of 200 seeds,** and the guess was the new rule, or time. It was the clients. They asked only a partition's new replicas for its leader, and so
  never ended a suspicion of a leader that was leaving. All four libraries now ask that leader too, and no seed fails.
- **A removed seed's key could stop any node that started,** by saying that it was revoked. A seed is now silence if another's map revokes its key.
  A node that hears no honest seed with a current map still believes it, so take a removed node out of `--seeds`.
