# Bug 490: a stream's partitions could still be counted by a stale map

**Whatever must know all of a stream's partitions, or all names or users, gets the latest map or fails as unavailable.**

**How it showed.** [Bug 442's fix](bug-442-partitions-by-a-stale-map.md) took any map if the control group did not answer within 5 s. A reset of a group then still missed a new partition and reported success,
and so did `kore stream fetch`. Go, Java and Python gave their cached count after 0.4 s. `GET /v1/streams`, `GET /v1/tables`, `kore table list` and `kore user list` did not check at all.
A tail of a whole stream from the end or from a time took the missing partition for a new one, and delivered its events from before that start.

**Cause.** No map can show by itself that it lacks a partition, and these calls preferred some answer to none.

**Fix.** The libraries require their barrier. A node asks the control group's leader as retention does, which writes nothing.
Partitions that the reader names are read without the control group, and so is a whole stream that is tailed from its oldest events, because that tail learns of the rest later and misses nothing.
Kafka's metadata is unchanged, as its clients expect it to lag and refresh it.

**Tests.** The last two in `added_partitions`, and one against a scripted node in each other library.

**Cost.** Those calls fail while the control group is down. On a node, they take a round trip to its leader and one to that leader's followers.
