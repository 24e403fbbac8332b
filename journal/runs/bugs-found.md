# Bugs found

**Result.** The simulator found more bugs than any other method. The worst lost acknowledged writes after a
disk was damaged or replaced.

Every real bug that testing found after the code had landed, how, and its fix. A seed replays its
bug only on a commit from just before the fix.

## By the simulator

**A lagging follower never caught up.** Seeds 91, 172, 197 and 524; about 1 seed in 130. Appends to
a follower were lost, and its next entries then left the leader's memory. Raft finds such a loss by
sending another append when a heartbeat is answered, and could not, for want of the entries. We did
not read them back either, as the follower's window looked busy. The partition ran on one copy short
until the next election. Now an empty append can always go (4a14d6d).

**A group was lost for good after two disks were replaced, one after the other.** Seed 231. The
commit index is written only along with something else, so a restart brought back the joint roster
of the first replacement. Its old half had no majority left. The commit index is now written with
each new roster (4a14d6d).

**A group could elect nobody while a disk was being replaced.** Seeds 664 and 1996. The learner alone
held the last entry, so its log set the floor for the voters on probation. They refused each other,
and a learner cannot stand. A learner now reports an empty log (a163c17).

**A TTL could be up to a second short, with every clock sound.** Seed 556. A slow heartbeat made a
peer's clock look slow, and two of them moved the start of a lifetime into the past. This was known,
and was the reason for a tolerance of a second. A reading is now an interval, and the oracle allows
20 ms (772fe33).

**A TTL could be short during a handover.** Seeds 8731 and 13228; about 1 in 7,000. While a leader is
handing over, commands wait in a draft entry. A later command joined that draft and took its stamp.
A command now joins only a draft of its own time (b614593).

**One broken link stopped all batches between two partitions.** Seeds 82, 140 and 25 more in 1,500,
once a last fault was left unhealed. Both leaders kept their majorities. A question got round the
cut by way of a follower, but it named its author, so the answer went straight into the cut. While a
leader is heard only through others, letters to it now go both ways (f7c6e3b). The first fix tried
switched between the two ways on a timer. It fell into step with the resends, and still failed 9
seeds in 3,000.

**One wrong clock expired keys and request IDs early.** Seed 8980 and seven more in 30,000. With one
replica of each partition and one control voter, that voter shared a group with nobody. It had no
neighbours to wait for, and so believed its own clock. It now has two.

**A client waited for ever for the latest map.** Seeds 225, 983 and five more in 5,600. It believed
that a node led the control group, and that node had since left the group. It went on answering
surveys, and said nothing of the group, so nothing corrected the belief. Its silence now does.

**A roster stayed joint for good.** Seed 2061. A leader was halfway through a step that dropped it
when the map put it back among the replicas. It would not end the step, which needs another leader,
and saw no reason to hand over. It now hands over whenever the step drops it.

**A sound log was thrown away at a restart, and committed events were lost.** Seed 11027; 1 in
12,000. A new leader overwrote a replica's uncommitted tail, and trimming then took the start of the
old tail and left its end. Replay met that gap after the anchor, took it for damage, and gave up the
whole log. When a second replica got an old disk, a majority had forgotten. Replay now goes back to
the anchor when an entry follows on from it. A run also fails if a log is given up with no disk harmed.

**A committed entry was lost in the middle of a move.** Seed 20073, once in 37,000. It came of the
fix above for learners. A voter on its way out reported an empty log too, though it had helped to
commit during the joint step. When the other holder's disk was damaged, the floor was too low, and a
replica without the entry was elected. Outgoing voters now report their logs.

**A lone node stopped serving when a spare died.** Seed 19242. The spare held nothing, but it was the
node's only neighbour, so after a restart the node waited for ever to compare clocks. A neighbour
that the map knows to be down, and that holds nothing, is no longer waited for.

**Status called a group whole while it still needed its old majority.** Seed 27482. A group that grew
from one voter listed all five during the joint step. It now lists the old voters until the step ends.
Seeds 80482 and 81114 were the same bug. Both replay at ebb64ed: every replica of the control group is
in the step from one voter to three when the simulator, misled by status, kills that one for good. With
status alone mended there, it waits 200 to 300 ms longer and both pass. Nothing was lost in either.

**A partition could elect nobody after a move.** Seed 34093, at b2f3862. The newcomer applied the step
that dropped the old voter, and said so in its status, while its full disk held up the record of that.
The old voter was let go. The newcomer then restarted into the joint step, and needed a vote that
nobody could give. No data was lost, but none could be reached. Status now shows a roster only once a
restart would keep it.

**The control group waited for a node that it had let go.** Seed 69858, at 1a2c4e1. Its leader applied
the end of a move, and 22 ms later got an old copy of its disk. The node that had left died, and the
other voters lost power without knowing that the entry had committed. On probation, all three waited
for the dead one. But that entry is proposed only once it is true, so a replica now believes it as
soon as any of them has it in its log. The model of probation later
[found a hole](review-of-groups.md) in this rule, now mended.

**Losing one disk during a catch-up lost committed events.** Seed 28806; 1 in 10,000. While the third
replica was down, a follower skipped, acknowledged the live tail, and was then restored from a
checkpoint. The leader's disk was wiped 65 ms later, and the stream kept a hole. As we read the trace,
the checkpoint reached past that tail, so the follower never published its events. A restoring
follower's acknowledgement no longer counts towards a commit (54f4349).

**Four bugs in the first minutes of checkpoints,** with logs as small as 16 KiB. Replay could pass
over an anchor's roster, and come back with the founders' (seed 1415). A checkpoint was appended in
the sector of the last seal, and a power cut tore both. Entries that were written again, with their
first copy half trimmed, made replay drop a sound log. And a follower that had skipped never counted
as caught up in an idle group. See [checkpoints](../checkpoints.md).

**A group whose longest log was a restoring replica's elected nobody.** Within 2,000 seeds. That
replica could not lead, and the one that held what it needed did not know that it was committed. A
request for a checkpoint now names a committed entry. See [catch-up](../catch-up.md).

## By the fault suite

On real processes; see [the fault suite](../fault-suite.md) and [old disks](../old-disks.md).

**One flipped bit in the last flush lost three acknowledged writes.** `last-write-trap`, on its sixth
play. The damage read as a torn write and came after the last heartbeat, so a witness vouched for the
disk, and the replica skipped probation. It now takes a floor from those that answer (304e463).

**The same, with a witness that lagged.** `lagging-witness-trap`, on its fifth play. The witness never
had that flush, so its log set too low a floor. A log that ends in the remains of a flush now takes no
witness's word (54f4349, 184d2c3).

**A node with a wrong clock minted IDs that the cluster refused** (e56dcaf). The suite also met the
lagging follower above, 28 minutes into a run.

## By a script

**A witness vouched for an old disk, and an acknowledged write was lost.** Suspected while modelling
connections, and shown by `a_witness_that_missed_the_last_heartbeats_does_not_vouch`; 25,000 seeds
had not reached it. A's connection to C breaks, and takes some heartbeats with it. A dials again to
send something else, and is killed before its next heartbeat. C sees an orderly end within a second
of the last heartbeat that it heard, and takes that one for A's last. Now only a connection that
carried a heartbeat can end in order (33b1a35).

## By reading the code as an enemy would

**Five replicas could lose an acknowledged write, with never more than two forgetful.** Reports to a
replica on probation were kept until the last came in. A and B forget; A hears B; B catches up from
the leader; the leader forgets; A hears it. No report has the write, though some replica always did.
Shown on the real code by `reports_that_were_never_true_together_set_no_floor`, and by the model of
probation. With more than three replicas, a floor now needs two rounds from the same runs (34eca49).

**One batch could crash every replica of a partition.** Locks go by a hash that is easy to invert, so
a client could choose a key that collided with its own request ID. A vote against that batch kept the
key's lock along with the ID's, and later freed only the ID's. The next batch in that queue would look
for an intent that was gone. The test has such a key, and showed the lock left behind (d217bc7).

**A partition without a majority could stop sound ones.** Batches that waited for its vote stayed at
their home until their deadlines. At 5,000 a second they filled its 8,192 places in under two seconds,
and it then refused every batch. They now get half the room (a588d6c). Batches that waited for one key,
locked by a batch whose home had no majority, did the same. They now get a quarter, and the youngest
beyond that are refused (`batches_that_wait_for_a_locked_key_leave_room_for_the_rest`). So do gets.

## By reading

Each was then shown by the test that is named.

**Two skips and one lost disk lost an acknowledged write.** B skips a write that C has acknowledged
but not applied. The leader restarts, forgets that B is restoring, and lets C skip too, so C drops
the write. The leader's disk is then lost, and the partition never comes back
(`a_skip_keeps_what_was_acknowledged_but_not_applied`, as it was at db2aa3d). A follower that skipped
twice lost its backlog in the same way, which a second story there showed. Now no committed entry is
dropped until the follower's own checkpoint has it: see [catch-up](../catch-up.md).

**Events that committed through a restoring follower had one copy.** Its checkpoint is a little newer
than its skip, so it acknowledged entries that it never applied. With the other follower down, their
events were on the leader's disk alone. Such a follower now counts towards no commit (54f4349,
`nothing_commits_on_the_strength_of_a_follower_that_is_restoring`). Seed 28806, above, met it too.

**A damaged checkpoint might never be replaced.** The scrub reported the same file on each of its
rounds, about once a second on a node with one large partition, and each report started the new
file again. One that took longer to write would never be finished, and would pin the log. Storage
now reports a file once (`a_damaged_file_is_reported_once`; the endless restart is argued, not run).

**A quiet node that was restarted often never trimmed its log.** A record's age was counted in bytes
of the disk while running, but in bytes of content on replay, and an idle log is nearly all padding.
Each restart made the anchors young again, so the log could reach tens of times its budget. Replay
now counts the padding (`a_record_is_as_old_after_a_restart_as_before`).

**Trimmed segments could use up the reserve of a full disk.** Eight were kept for reuse, which is as
much as the whole reserve, but nothing is reused while the disk is low. They are now deleted then
(`a_disk_that_is_short_of_room_gets_back_what_was_kept_for_reuse` tests the deleting alone).

**A damaged entry stopped the leader that read it back for a follower,** and nothing else looked at
the log until a restart gave up all that followed the damage. Rewriting the one record was ruled out,
as flushes are chained by their digests. Instead a failed read, or the new scrub, makes the whole log
count as old, so that the usual checkpoints and trimming get rid of it (`sim/tests/sim/damaged_log.rs`).

## Found along the way

**A node that was still joining was never asked for a checkpoint.** It answers as empty under its new
number, and a peer that had been seen empty was taken to stay gone. How this was found was not recorded.

## By a greedy client

The fuzzers found nothing in their first runs, of 90 to 490 seconds each. Their inputs are small,
and these bugs need size. They came from asking of each request what it makes a node hold, and
`greed.rs` shows the first five on a real node. Figures are that node's peak memory, before and
after the fix.

**One 16 MiB message of empty parts: 1,740 MiB, and now 53.** Limits were checked after decoding.
The elements of a large request are now counted first.

**2,000 gets of one 1 MiB value: 2,193 MiB, and now 62.** Each answer had its own copy. A row over
4 KiB is now an allocation of its own, which answers share.

**800 fetches that nobody read: 3,498 MiB, and now 658.** HTTP/2 bounds each stream, and nothing
bounded their sum. Large answers that are unread now count against 512 MiB for the node.

**A home counted neither parts nor what its votes read.** 600 small batches that each read 1 MiB
from another partition cost the leader its place. 1,000 batches of 4,096 reads of one key kept
their votes from coming, as a lock costs more for each batch that shares it. Both now count against
the home's 32 MiB, and a lock that repeats is taken once.

**A request ID kept up to 4 MiB for a request of a hundred bytes**, for as long as a century, and
status did not count it. It now keeps at most 64 KiB more than its batch brought.

**400 framed connections that each left one answer unread: 1,757 MiB, and now under 1,000.** The
pipeline without gRPC was written beside the bound on unread answers, and went round it. Found by
comparing the two paths. It now counts against the same 512 MiB, and gives back a large buffer.

Three more were found by reading alone. Any client could ask for a join at a member's address, which
retired that member. An amendment of 16 MiB went into the control group's log before it was judged.
And a subscription to an unknown stream had the name, however long, repeated for each partition.

Tables and request IDs have since been bounded by [a limit on memory](../limits.md). What is still
open: a request that is half sent is held whole, on any number of streams. And a client that
keeps the 512 MiB full denies large answers to all others.

## By a reader of the event store

**A quarantined segment could be put back over its replacement.** A sync listed the finished segments, synced
them, and then closed each one whose first offset was still in an intact segment. If one had been quarantined
meanwhile and a backfill had begun to replace it, that check found the replacement. The damaged segment then
counted as intact again, overlapped the new one, and hid the rest of its hole from the backfill. The backfill
runs on another thread, so no test with one thread could meet it. A test now runs it in the middle of the sync.
