# One user's table can stop everybody's writes

**Open. A user who may write to one table can fill the nodes' memory, and so stop everybody's writes.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** After one user had put 1 MiB values until the node was near its limit, a small put by another was refused.
- **Cause:** Streams have quotas, but tables have none, and a row does not record who wrote it.
- **Why it is open:** A default share, as streams have, would refuse the one large table that most clusters have. So it needs a quota for each table that an operator sets. No fix was tried.
- **Test:** `a_user_who_fills_its_table_leaves_room_for_the_writes_of_another`, which is expected to fail.
