# Leads on the tier, backups and standbys

**This says how each lead ended that tests of the tier, of backups and of the second site left.** A lead is refuted by reading unless a run is named.

| lead | end |
|---|---|
| The scrub's timer starts again with each term. | [Bug 3300](../bugs/bug-3300-scrub-starts-again-with-each-term.md), fixed. |
| Replays from the tier took 128 to 300 s. | A store with 1.2 s of latency gives such times: [bug 3304](../bugs/bug-3304-slow-store-is-never-read-ahead.md), fixed. That replay then took 19 s. |
| A read that finds damage starts no repair, and a listing clears known damage. | Fixed with [bug 1004](../bugs/bug-1004-move-deleted-last-good-copy.md). A damaged object that a listing shows is read back again. |
| One flipped bit spoils every later base. | [Bug 1421](../bugs/bug-1421-flipped-bit-spoils-all-bases.md), fixed. |
| `backup create` succeeds though its volume was away for a part of the copy. | Fixed with [bug 1401](../bugs/bug-1401-points-beneath-a-mount.md): it lists its objects before it writes the manifest. |
| A backup's hold on compaction ends after an hour. | No such limit is left. A hold lasts while it is renewed. |
| A replica that is cut off stops all points. | [Bug 1426](../bugs/bug-1426-cut-off-node-stops-points.md), fixed. |
| Two cuts get one date, and so one cluster ID. | Fixed with [bug 1406](../bugs/bug-1406-base-dated-before-points.md): each cut has a later date than the last. |
| One hot group has a gap at every point. | [Bug 1425](../bugs/bug-1425-hot-group-gaps-backup.md), fixed. |
| A change event gets its offset after the final point. | [Bug 1429](../bugs/bug-1429-final-point-before-changes.md), fixed. |
| A table that was being dropped at the cut keeps its memory after a restore. | Refuted. Each leader drops what its map does not name, up to `last_name_id`, which a restore keeps. |
| A standby whose next points were pruned answers that it needs no base. | Such a machine is before the base, so [bug 3302](../bugs/bug-3302-promotion-trusts-a-stuck-standby.md) covers it. |
| A profile's secret has `#`, or the profile is rewritten in place. | Fixed with [bug 1417](../bugs/bug-1417-line-break-in-aws-key.md). |
| A standby has events that the first site had compacted away, before compaction was turned off. | Seen in a run. It has their replacements and tombstones too, so each key's last event is right. The manual says that a standby compacts nothing. |
| An earlier release unpacked one replica's copy. That replica leads after the upgrade, and logs the stream as nearly full. | [Bug 3350](../bugs/bug-3350-unpacked-copy-leads-after-an-upgrade.md), open. |

These suspect no loss and no wrong answer, and were not tried: a node that lacks inodes, a dropped stream with millions of objects, an upload on a dead connection, clients that end at a fence which is then cancelled, and a promotion after `log/follower` is lost.
