# An old disk served a key whose tombstone a peer that it had not heard had purged

**Until a replica has heard all its peers, it assumes that they have purged as far as any that it has heard is clean.**

## How it showed

A review of [bug 260](bug-260-unclean-replica-after-a-purge.md) found it. A has purged a tombstone, and B has compacted for that but not yet purged. That can last for a
tombstone's age. C starts on an old disk, and hears B before A. It served the deleted key's old value, and a consumer that went on at A kept the key.

## The cause

A replica served once a majority had said how far it had purged. But a purge is each replica's own decision, so a majority need not know of it.

## The fix

No replica purges until all are clean that far. So any sound peer's clean offset bounds every purge, and C uses that bound while a peer is unheard. It
compacts that far and then serves, so it does not wait for a peer that is down.

## The test

`compaction::an_old_disk_serves_no_event_whose_tombstone_an_unheard_peer_may_have_purged`, in `kore-storage`.

## The cost

A replica that starts while a peer is away may make one more pass of compaction. Its readers go to a peer meanwhile.
