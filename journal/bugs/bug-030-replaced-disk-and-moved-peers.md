# Bug 30: a disk from before its replacement never rejoined

**Until a node has been ready, it asks its seeds every few seconds whether it is retired.**

**How it showed.** A node's disk was replaced, the other two nodes moved to new addresses, and the node then booted with its
earlier disk. It dialled the old addresses for ever, and its peers dialled its replacement.

**Cause.** Only a peer's refusal told a node that it was retired, and it could reach no peer.

**Fix.** A seed's newer map tells it too. It then asks for its place back, as before.

**Test.** `a_replaced_disk_takes_its_place_back_though_all_its_peers_have_moved`, in `cli/tests/cluster/identity.rs`. It fails without
the fix. The first reproduction failed before, and now passes.

**Cost.** A node that waits asks each seed for its map every two or three seconds.
