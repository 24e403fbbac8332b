# Backups as of one instant

**A backup's cut is taken in two rounds. Every leader says where its log ends, and then appends a Cut only if
its log still ends there. Leaders pause their proposals in between. Each replica keeps the state at the Cut as a
prefix of its checkpoint file, and the changes that the file lacks.**

## The problem

Kore had no backup, so an operator would use disk snapshots. Five nodes that were restored from snapshots 0.7 s
apart had 137 and 163 torn batches in two tries, and said nothing. Each partition's state must be copied at some
index of its log, and those indexes must agree.

## The cut

| option | pauses writes | cost when unused | what it guarantees |
|---|---|---|---|
| An epoch that each log records and each commit message carries (Chandy and Lamport) | no | a field in every message | no torn batch, but not one instant |
| Copy each log while the states are copied, and work out a cut afterwards (PostgreSQL's base backup) | no | none | the same |
| Read at a timestamp (CockroachDB, TiKV) | no | old versions of rows, and a bound on clock error | one instant, if the clocks keep the bound |
| **Two rounds, with the logs held still between them** | two round trips | one comparison for each entry | one instant |

The first guess was the epoch, and it is wrong for Kore. It follows only the causes that travel in the commit
protocol's messages, and clients carry others. A consumer reads an event from a partition that has passed the
cut, and commits its offset and its work on one that has not. No message joins the two. The backup then has a
group past the end of its stream, and the work for an event that does not exist. The model finds this
 (`a_cut_without_the_check_keeps_an_effect_and_loses_its_cause`). The second option sees the same
messages, and has the same hole. The third would make Kore's safety depend on clocks, which nothing else does.
None of the three was built: they fail on what they guarantee, so there was nothing to measure.

**Why two rounds are enough.** Take any instant after the last answer of the first round and before the first
request of the second. If a partition's Cut commits, directly after the entry that its leader reported, then:

- Every entry before the Cut was proposed before that instant.
- Every entry that had committed by that instant is before the Cut, since the Cut did not exist yet.

An entry depends only on entries that had committed when it was proposed, by whatever route the news came. So
the cut is closed under every cause. The argument names no message, so remote coordinators need nothing special.
Nor does a failover: a deposed leader's Cut never commits, and a new leader's log has grown.

The pause is not part of the argument, and the model has none. It only makes the check likely to pass. So a
leader may end it on a timer, and a backup that dies blocks nothing.

The first round does not wait for the reported entries to commit. That would add a flush to the pause, and
prove nothing more.

## The state at the cut

| option | memory | work for the shard |
|---|---|---|
| Clone the partition | twice the table | a stall as long as the copy |
| Keep old versions of the rows that change | grows for as long as the backup runs | a check in every write, and all the encoding |
| Write a checkpoint exactly at the Cut | none | the partition stops until it is written |
| **The checkpoint file so far, and the unsaved rows** | the rows changed in the last second or two | encodes those once |

A checkpoint file only grows, and its later copy of a row wins. So the file's blocks up to any moment, followed
by whatever is still unsaved then, are the exact state, even in the middle of a checkpoint. The backup has every
replica checkpoint first, to keep the second part small. These options were compared by argument alone.

The same property gives incremental backups with no record of deletes: the last backup's objects are a prefix of
the file. A file number does not prove that, because an old disk can reuse one. So the node hashes that part
again, and sends it only if it differs. The price is that an incremental backup saves storage and network, but
not the nodes' reads.

## The restore

Replaying a backup through the API would need a running cluster, and would lose versions, offsets and request
IDs. So `kore restore` writes data directories, as `etcdutl snapshot restore` does. It settles no batch itself.
The cut is a state that a power cut could have left, so the recovery that is already tested does that.

The command moves all the data through one machine. Nodes that wrote to the store themselves would scale
further, but each would need the store's credentials, and a directory would have to be shared.

## Measurements

On a busy machine, with one replica and every file in memory, 10.4 GB was backed up in 31.6 s and restored in
13.8 s. [The guide](runs/figures-before-0.1.0.md#backups) has the rest. The effect on the main job's p99 is not known, because
that machine missed the limit with no backup. In all three tries the job did worse with backups running, so measure
before relying on the default `--rate`.

## What testing found

- `s3s-fs` 0.11 ignores a listing's delimiter. So no earlier backup was found, and every incremental one was
  silently full. The listing now copes, and the fault test checks each backup's kind.
- A mutant that survived led to a worse case than it planted. An incremental backup trusted its base's events
  unless the partition had a new term epoch. But if every disk is put back there is no new epoch, and other events
  take the same offsets. The backup now compares the base's last record batch with the cluster's.
- An incremental backup passed over a follower that had yet to hear of the Cut's commit, read another replica's
  file, and so stored the partition whole. It now waits for the follower.
- The model at first sent every batch before the backup began, and so could not find the fault above. Only the
  test that expects a counterexample showed that.
