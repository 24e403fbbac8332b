# A log that was gone passed for a complete one

**A file outside `wal/` records how far the log was synced. A log that ends sooner is damaged.**

## How it showed

A node lost its `wal/` directory, or every block in it failed its checksum. The node called its log intact. A lone node was
healthy, and said that its table did not exist. Under `trust-disk --always on`, or with two such logs, acknowledged writes were lost.

## The cause

Recovery called a log damaged only if a later valid block, or the manifest, said so. Here neither was left.

## The fix

The file `synced` holds a position that the log has certainly reached. Each process's first flush brings it up to date
before that flush counts as finished, and so does every change to the manifest. So a log that lacks all that the last
process wrote is damaged, and so is one that is older than its last new segment. The node then waits for its peers as after any damage.

Peers' epochs and checkpoints would have been weaker evidence. A lone node may have neither, a new node may save an epoch
before its first flush, and a restored directory has checkpoints from the start.

A directory from an earlier release has no such file, and gets one at its first start.

## The test

`wal_damage.rs` in the storage crate has a log that is zeroed, one that is deleted, and one that is cut back. The simulator's
`lost_log.rs` checks that no stale value is served.

## The cost

One more small write and sync at each start, and for each segment that is added or trimmed.

**Review.** An independent review read the order of the writes for false alarms: a power cut between a flush and `synced`, overlapping flushes, a
full disk, a torn `synced`, and a restored copy. The file is written only after what it records is durable, so it found none. On a full disk the file may
stay behind, which only weakens the check. It found nothing in [bug 25](bug-025-map-goes-back.md) either. Neither was attacked with new tests.
