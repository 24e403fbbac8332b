# A removed seed could stop a node that started alone

**A starting node believed a removed seed, even if it had known of the removal.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** All members were down. The first to start was told that its own key was revoked, and stopped.
- **Cause:** A node asks its seeds before it reads the log, which has its latest map.
- **Fix:** The identity file keeps the revoked keys.
- **Cost:** One write of that file for each removal.
- **Test:** `a_node_that_starts_alone_remembers_which_seed_was_removed`.
