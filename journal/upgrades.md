# Rolling upgrades

**A new format waits for a cluster version in the map. An operator raises it, and it takes effect once every node has
marked its data directory. Golden files of traced layouts fail a change that has no version.**

## The problem

The data directory and the peer protocol each had one version, which had to match exactly. So any change of format meant
stopping the whole cluster. Nothing enforced even that. The only guard was a test of the size of one empty map, and
backups, escrow adds and several new messages all went in under version 3. An older build would have misread some of them:
it took an unknown lock mode for an exclusive lock. Both versions are now 4, so those builds are refused.

## When a new format may be written

These options were argued, and only the last was built.

| option | why not |
|---|---|
| Each connection negotiates a version. | A log entry outlives its connection, and must be readable by every replica, including one that is down. |
| The version rises by itself once all nodes are new, as in etcd. | The restart of the last node would end the chance to roll back. |
| An operator raises it in one step. | Maps and entries travel separately. A follower can log a new kind of entry before it has the new map, and then be restarted with the old release, which replays that entry. |
| An operator sets a target, and it takes effect when every node has marked its directory. | Chosen. CockroachDB has a like barrier between versions. It costs one small write on each node, and a dead node must return or be removed. |

A node that is rolled back just as the target is set never reports a mark. So it has been sent nothing new, and it stops
when it hears of the target. A directory with no mark, because it is empty or an old copy, is stopped by the handshake.

A feature is refused where a request becomes a job, before anything is logged. A node's map may be behind, so it first
looks for a newer one, as it does for an unknown table. A batch with no escrow add pays one pass over its writes, which was
not measured.

## Golden files

A sample shows only the variants that somebody thought to put in it. Tracing a type's `Deserialize` shows them all.
`serde-reflection` does that, but its caller must name every nested enum, and it identifies types by their bare names. Most
of Kore's enums are private, and several share a name. So [a small tracer](../crates/testing/formats/src/trace.rs) repeats
its pass until it has seen every variant. Hashes of samples cover what is encoded by hand: the headers of entries, records,
frames and files, and packed locks.

## A really older program

In CI the old release is the same program with `--max-cluster-version 1`. It cannot show that nothing new is written, since
it could decode that. So the tests were also run with a program that cannot. It was built from the commit that added this
entry, with escrow (`de2286e`) and its check in `Job::new` reverted, `PartitionCommand::Cut` removed, and
`ClusterVersion::latest()` set to 1. Both tests passed on their first run with it.

## What is not covered

- The simulator runs only the latest cluster version. The rules have unit tests, mutants and tests on three real
  processes, but no model, and no upgrade has been run under random faults.
- A new field in an existing type, the map included, still needs a new format, and no code converts a directory.
- The golden files do not show that a new variant is really guarded by its version, or that a new value inside a field of
  bytes has been listed. They leave out a backup's manifest, and the optional end of a consumer group's row.

From cluster version 4, [upgrades-stop-all-nodes](upgrades-stop-all-nodes.md) replaces all of this but the golden files.
