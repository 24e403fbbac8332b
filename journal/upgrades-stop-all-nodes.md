# An upgrade stops all nodes, and the version rises by itself

**A node marks its data directory before it writes anything, and always writes the newest form. The control group's leader raises
the cluster version before it logs any other change. What is promised is that stored data opens, and CI checks that on archives
that earlier releases wrote.** [One command](upgrade-by-one-command.md) now does the stop and the start.

## The problem

[Rolling upgrades](upgrades.md) cost a gate on every new record. Of 27 gates, 19 only let an older program read new data. They had bought
nothing, because the one upgrade so far changed the peer protocol, and so stopped all nodes anyway.

They also did harm. A cluster that ran the new program at version 2 kept the old bugs, and called itself healthy, until somebody
ran `kore cluster upgrade`. The archives show one such bug. With the version left at 2 and the clocks five years on, all four archives
of that version stored a Kafka producer's retry a second time. Once the version rose by itself, none did.

And no test had ever opened a directory that an earlier release wrote. The "old release" in the tests was the same program with a flag.

## The options

These were argued, and only the last was built.

| option | verdict |
|---|---|
| Keep the command, and report a fault until it is run. | It keeps every gate, and every combination of them to test. |
| Set the old target by itself, and wait for each node's mark. | A node that is down would hold the cluster at the old rules. The marks are not needed: a node of an earlier release cannot talk to these. |
| Drop the version from the map. | The control group's old entries must apply by the old rules, so the log needs a point at which the rules change. |
| The leader logs one Upgrade entry, first in its term. | Chosen. It needs only a majority. It follows any Restore, because a restored map may be older. |

The peer protocol's version is now computed from the cluster version. So the handshake's checks of versions went too.

There is no way back once a node has marked its directory, except a backup. The likeliest mistake is to restart one node at a
time, as the earlier manual said. That node could neither serve nor go back. So a node first asks its seeds and its first map's
members, and waits unmarked while one answers with an earlier protocol. It waits instead of exiting, so that a restart of all nodes at
nearly the same time needs no second try. An earlier release refuses a marked directory, because it cannot decode the identity file. Its message
says to delete nothing.

## The archives

[`kore-stored`](../crates/testing/stored/README.md) drives an old program through its own command line, and keeps what it printed. The test
runs the same commands with today's. The Rust client would have tied the writer to today's protocol and types.

We counted the records that one node of each archive replays. Together they have every partition command but SetReservations, and every
checkpoint item but FormerHistory. The write-ahead log's Pause, Leaps, TimeOrigin, Diverged, Discard and Stop records are in none that was counted.

## Wrong guesses

- *A killed cluster has its last writes in the log's tail.* With a log of 1 MiB, heartbeats alone forced a checkpoint, and no Sweep, Expire or Retime
  was left to replay in any killed archive. The count showed it. The last run now has a larger log.
- *One event in a batch exercises the whole commit.* Its partition becomes the home, so no Complete was logged. Each transfer now has two.
- *A compacted stream reads the same from every replica.* A replaced replica had got the events from the log again, and had not compacted them. The test
  compares the latest value of each key.
- *The old release can say how each batch in flight ends.* An entry in one log of three commits or not by who is elected. The test checks instead that each
  is whole or absent, that no acknowledged one is lost, and that a retry of all applies each once.

## Upgrades of real clusters

Both old programs were killed amid payments and upgraded: secured, on one node, on five during a drain or a removal, after a restore, a recovery or
a reboot, in a doubt about the clocks, and with a node that came late or still ran the old release. Nothing was lost or doubled, and an incremental
backup on top of an old one was restored. Keys, IDs and events with a lifetime of 40 s were timed across upgrades and restores. That found:

- **Version 2's leaps were applied a second time.** Its nodes summed each accepted leap, and its logs recorded none. A log's first Leap then moved every lifetime by
  the sum, 5 h in the trial. The sums now say which part is that old. Bounding the move by the log's own leap would not do, as that includes the stop.
  The archives hid the same fault in a restore, because they let a TTL end later. Their restores now compare expiries to within 10 s.
- **`kore cluster status --wait` missed a doubt of 37 s,** because a node served before its first report on the clocks.
- A backup by `b0ff177b` records no leaps. So a restore of it ages events by the leaps that were accepted before it was taken.
- An ID that version 2 stored during a doubt lasts longer by the stop.
