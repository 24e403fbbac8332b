# New topics in groups' patterns passed the memory limit

**Partitions that a group gained were not counted as its growth.**

- **Found by:** an independent test of the limits, on three secured nodes.
- **How it showed:** 300 groups subscribed to a pattern, and 60 streams then matched it. One heartbeat each took the nodes from 60 to 1,250 MiB.
- **Cause:** Only the bytes of a request counted as growth. So did joins miss their partitions, in all three protocols, and near the limit a join counted as one small row.
- **Fix:** Growth counts the partitions that get an owner, and their streams' names, against the groups' memory and against the allowance near the limit. A join without room is told to retry. New streams and partitions without room stay unassigned, while the group goes on with the rest, and the node logs that.
- **Cost:** With full groups' memory, a new topic is not read until there is room. An added partition still starts at its first event.
- **Test:** `new_streams_and_partitions_are_assigned_only_as_far_as_there_is_room` and `near_the_limit_a_group_gains_partitions_only_if_its_replicas_have_room`.
