# Who coordinates the batches of a hot home

**Decision: the leader of a participant does, and sends home only the Decide.** Clients learn that a
home is hot from its own answers. The protocol is in [commit.md](../docs/commit.md#a-hot-home).
