# Bug 3002: a killed node took all its groups for new ones

**Fixed. The log keeps the map that its last mark speaks for.**

**Who found it.** Seeds 93010457 with `--mixed` and 94018528 with `--transactions`, on `ccc60db2`.

**How it showed.** A node was only killed, and had its last flush. It still waited for a peer whose disk was lost, so its groups had no leader.

**Cause.** A mark does not speak for groups that later maps have given the node. Replay finds those by comparing each map with the one before it.
If a map was written after the last mark, and the earlier one was trimmed, replay compared it with the map by which the node had joined.

**Fix.** The earlier map is kept until the next mark is synced.

**Cost.** That part of the log is trimmed up to one heartbeat later.

**Test.** `a_killed_node_needs_only_a_quorum_though_its_map_was_just_written_again`.
