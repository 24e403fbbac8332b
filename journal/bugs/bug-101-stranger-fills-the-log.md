# A stranger filled the node's own log

**The `h2` crate logs only errors, unless `KORE_LOG` names it.**

A caller with no token sent acknowledgements of pings that the node had never sent. The `h2` crate warned of each, and 100 connections wrote 52 MB in three seconds.

The test is `security::quotas::a_stranger_cannot_write_to_the_nodes_log_with_odd_frames`. The fix costs nothing.
