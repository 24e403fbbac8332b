# Bug 22: `trust-disk --always off` was acknowledged before it held

**The command succeeds only once every member has the map, and otherwise names those that may lack it.**

**How it showed.** The setting was turned off while a node was away, and another node's disk was then restored from a snapshot.
Both had the old map, and went on without 100 acknowledged keys.

**Cause.** A node reads the setting from the map on the very disk that is in doubt. Only a peer's newer map overrides that.

**Fix.** `Client::always_trust_disks`, which the command calls, asks each member for its map, until its timeout. The change itself is still made at once. The first
reproduction took the command's success for granted. It now starts the absent node until the command succeeds, and deletes
the flush records at the restore. No key is lost.

**Test.** `trust_is_not_taken_back_until_every_node_knows`, in `cli/tests/cluster/restarts.rs`. It fails without the fix.

**Cost.** While a member is away the command ends with an unknown outcome. So it does while a member's
disk hangs: see [bug 202](bug-202-distrust-not-synced.md).

**Review.** A reading found that the command could compare with a map from before its own change, if its refresh had failed. It now gets the
latest map through the control group. That race has no test.
