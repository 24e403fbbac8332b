# One user's table can stop everybody's writes

**Open. A user who may write to one table can fill the nodes' memory, and so stop everybody's writes.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** After one user had put 1 MiB values until the node was near its limit, a small put by another was refused.
- **Cause:** Streams have quotas, but tables have none, and a row does not record who wrote it.
- **Test:** `a_user_who_fills_its_table_leaves_room_for_the_writes_of_another`, which is expected to fail.
- **What was tried:** Above 75% of its memory limit, a node refused users' puts to any table that held over a tenth of the limit. That passed the test. Three nodes of 300 MiB then gave these, in one run each, so it was dropped:

  | the user fills | MiB that it stored | another's put |
  |---|--:|---|
  | one table, without the rule | 164 | refused |
  | one table | 142 | committed |
  | 16 tables | 163 | refused |

- **Why it is open:** Any share that is on by default refuses writes that a cluster with one large table takes today, so an upgrade could stop it. A share for each user would cover many tables, but has that cost too, and would have to travel in the pressure reports, as another replica may fill first. A quota that an operator sets is a new feature, with a check in every batch. A fix is possible by either, and neither was finished.
