# A replica that was rebuilt elsewhere discards the last good copy of a damaged object

**Open. No fix was tried.**

- **Found by** an independent test of the operator's tools.
- **How it shows.** A node is down with events on its disk, and the others evict them. Their object is then damaged, and a new node takes the replica. The old node returns and discards its copy. The events are a gap, and the status is healthy until they are read.
- **Cause.** The leader logs an eviction by its own disk alone. So the new replica accepts the object by its size, and the discard reads nothing back.
- **What might fix it.** The leader could log no eviction while a holder is silent, but it must then be shown that the other disks do not fill. Or a node could read its objects back before it discards a replica.
- **Test.** `a_new_replica_reads_back_an_object_whose_events_only_an_absent_peer_still_has` is expected to fail.
