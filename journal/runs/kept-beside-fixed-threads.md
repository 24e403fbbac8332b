# Code that was kept and not merged

**These commits are in the history, and none of their changes is in the product.**

| commit | what it is | why it is not merged |
|---|---|---|
| `d65534af` | Shares a hot balance's lock among batches with a second event or a change stream. In the simulator they keep 57 to 70% of the rate with one event, and kept 2%. | It changes commit rules, and has had no review and no run on real processes. |
| `6cf92cce` | Shorter request IDs in checkpoints. | Three stories of catching up failed with it. |
| `2ac3d399` | A cache of small blocks for the client. | Its gain was within the noise. |
| `a1b91c5b` | Switches that remove lingering commands, deferred commits and the fast path round raft-rs. | Those removals cost 3%, 2% and 22% more instructions. |
| `303cd541` | Rival ways to send fewer packets on a wide cluster. | Five of six packets at a node are its clients'. |
| `fd1412a3` | A rival to [fixed threads](../fixed-threads.md). | See that entry. |
| `17055465`, `c58509fa` | The event loop's settings as variables, and a sweep of them. | They are for measuring. |
