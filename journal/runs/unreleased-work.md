# The work that was left out

**Decision.** Of the work that followed `b0ff177b`, only its fixes are kept. Its features have known bugs, and have had no review but by reading.

CI refused that work, when its `kafka` stage [failed](../bugs/bug-103-kafka-stage.md). Its separate commits are gone. The last that was tested was `8ac20b46`.
Its tree is in the history as the one commit `301256f0`, which was merged with `git merge -s ours`.

## What was taken

[A late OffsetCommit](../bugs/bug-106-late-offset-commit.md), [Go's clock](../bugs/bug-108-go-fast-clock.md), [calls past their deadlines](../bugs/bug-191-calls-sent-after-their-deadlines.md) and [three races in the rigs](../bugs/bug-109-races-in-the-rigs.md). It also had fixes for
retention at a restart, a log that is cut back, seed 21001, added partitions and gaps in events. Those bugs have [their own entries](../bugs/README.md).

## What was left out

- Tiered history, Kafka's transactions, KIP-848, share groups, `__consumer_offsets`, and streams with more partitions than the cluster.
- Work on speed: reused segment files, compressed checkpoints, a shorter log, hibernation, turns under contention,
  and stages of CI that run side by side.
- A rewrite of the dead letters' test under load, whose limit on time is looser.

## Its known bugs

- A late TxnOffsetCommit may hide an open offset, and some transactions are fenced needlessly.
- Events that a node deleted before it knew of the tier can be deleted everywhere. A new replica trusts the tier's list without seeing its objects.
- Without security, any native client can write its internal tables.
- The main job was slower, for a cause that was not found, and escrow at its floor collapsed in one run of three.
- A test of a tier's outage, and one of share groups, each failed once with no explanation. `backups --partitions=2` fails in the harness.
