# Clients trust a removed node

**Open. A client that dials a removed node's address trusts its certificate, and sends it a token. Nodes trust it too, if it was removed before it ran release 0.2.0.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** A client's handshake with the removed node's key succeeded.
- **Cause:** Revocations are in the map, and only nodes check them. A node that never reported its key has none to revoke.
- **Test:** `a_client_does_not_trust_a_removed_node_among_its_seeds`, which is expected to fail.
- **What was tried:** A signed revocation list with one node's certificate was added to the clients' `ca.crt`. `kore`, Python's `ssl` and kcat all ignored it, and logged in to that node. Python refused it only once the program asked for the check.
- **Why it is open:** No change of Kore alone can fix it. A new client has only the authority's certificate and an address, and the removed node can send it exactly what it sent as a member. So the client must trust both or neither. A list would need the authority's key, which is kept off the nodes, and a new file on every client at each removal. Replacing the authority needs the same files changed, and [works today](../runs/security-under-faults.md#certificates). Nodes cannot refuse a key that they never recorded either, since every joining node has such a key.
