# One client could keep others' new groups off a node

**A user may hold at most four times what is still free of a pool, so there is always room for the next.**

A node has one [pool of memory](../client-memory.md) for its consumer groups, and one for Kafka's fetch sessions. A full pool refused newcomers, the large ones first. But it
did not know whose memory it held, so many small groups or sessions of one user kept out those of all others. A partition's rows for groups ran out in the same way.

Equal shares would waste a pool on a cluster that has one busy user. So the share follows what is free: one user can take four fifths, the next four fifths of the rest, and
so on. For rows it is eight ninths. A user that has little may also pass the lower ceilings for new and for large groups.

A group counts against the first user who writes to it after its coordinator has loaded it. That is not stored, so after a failover a user can take a share of what is
left once more. All the requests that other nodes forward are one share. A node without security has no users, and so no shares: there any client can delete any group.

The tests are `many_small_groups_of_one_user_leave_room_for_the_group_of_another` on a real node, and `one_user_leaves_room_for_the_sessions_of_another`. The first replaces one
whose two clients had the same address and no names, so that no node could have told them apart.

The cost is that a secured cluster with one user has a fifth less memory for groups and fetch sessions, and a ninth fewer groups.
