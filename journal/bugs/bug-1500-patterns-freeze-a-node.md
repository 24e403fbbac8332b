# One group's patterns froze a node for every user

**A user with `write` on one group could stop a node's groups and HTTP writes for 20 s at a time.**

- **Found by:** an independent test of guards, on three secured nodes.
- **How it showed:** Twelve members had patterns like `(.*){1000}[0-7].{20}x`, among 1,000 streams. After each change of the map, the node froze.
- **Cause:** The coordinator matched every pattern against every name under its lock, on which the runtimes' threads then blocked.
- **Fix:** The coordinator answers `Unmatched`, and its node sends the heartbeat again with the matches. It finds them on two threads of their own, in slices, with one search for each user. A bound on the pattern's DFA would have refused valid patterns.
- **Cost:** A heartbeat that needs matches passes the coordinator three times.
- **Test:** `other_groups_are_served_while_one_users_pattern_is_matched`.
