# A lost site that returns

**A cluster that has a standby changes no data without a site lease, which a majority of its nodes keeps up by itself.** The options were compared by argument. [Another lease](site-lease.md) has since replaced it.

| option | covers | costs |
|---|---|---|
| Fence once the backup reaches the store | nothing until then | nothing |
| A lease that only the backup renews | a stop, and a site that is only cut off | Every outage of the store or the backup stops the first site. |
| Each process checks once, at its start | a restart of all nodes, but not a node that outlived its majority | |
| **A lease that the backup grants, and a majority of the control group's voters renews** | any stop or pause of a majority | After one, writes need the backup and the store, or `kore standby forget`. |

The lease lasts five seconds, and ends at once if a majority says that it has none. A grant counts from a ticket that the node issued before the store was read, so a request that
waited in a paused node's socket grants nothing. Renewals need no disk and no leader, so neither a full disk nor an election ends a lease.

A write with no lease is told that there is no leader, so clients wait for the start of the whole site. A read-only batch waits too, because it would delete an overdue row.

A site that is cut off cannot tell that from an outage of the store, and the manual promises that commits never wait for the store. So it goes on until the backup reaches the store again.
No rule keeps both that promise and a single history.

## The map's fence

A check at each node's API would not do, since a node with a stale view could pass a change on after the last point had read the map. So the fence is an entry of the control log.
