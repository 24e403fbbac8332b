# Bug 9802: `follow` and the standby kept dead connections

**A gRPC connection fails once its bytes have gone unacknowledged for three seconds, and a backup leaves one that owes a response for two.**

**Found by** an independent test of the second site.

**How it showed.** A firewall forgot its connections, and new ones worked. Nobody renewed the site lease, so the whole site stopped until TCP gave up, which takes about 15 minutes.

**Cause.** A backup dropped a connection after an error, but kept it after a timeout.

**Fix.** gRPC's sockets, and a detour's onward one, have the keep-alive and `TCP_USER_TIMEOUT` of peers' sockets. The kernel cannot see a proxy that has gone silent, so a backup also gives new requests a new connection, while the old ones go on. An attempt to connect outlives the request that began it, because a lease's request waits only 0.7 s.

**Test.** `a_continuous_backup_leaves_connections_that_the_network_has_forgotten`.

**Cost.** A backup opens a connection to a frozen node every two seconds.
