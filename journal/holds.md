# Packets on a wide cluster

**Decision.** Each connection keeps a gap between its packets, which grows with the node's busy connections and with its round trip. Envelopes that no client
awaits wait for one that is awaited. All nodes lead, and nothing is relayed.
