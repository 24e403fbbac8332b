# One user could take all connections and tails

**A user with no quota could take all of a node's connections, tails or health watches.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** Another user could open none.
- **Cause:** Each pool had one limit for everybody.
- **Fix:** `FairPool` gives a user at most four fifths of what the others leave. It also holds relayed tails' connections and calls to groups.
- **Cost:** On a secured node, a lone user gets 3,276 tails and not 4,096, and likewise for the other pools.
- **Test:** `security::shares::one_user_cannot_take_all_*`.
