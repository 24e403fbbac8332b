# Clients trust a removed node

**Open. A client that dials a removed node's address trusts its certificate, and sends it a token. Nodes trust it too, if it was removed before it ran release 0.2.0.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** A client's handshake with the removed node's key succeeded.
- **Cause:** Revocations are in the map, and only nodes check them. A node that never reported its key has none to revoke.
- **Why it is open:** A client logs in before it gets a map, and Kafka's clients get none. So only its own files could tell it, and those are the authority's certificate. No fix was tried.
- **Test:** `a_client_does_not_trust_a_removed_node_among_its_seeds`, which is expected to fail.
