# Names, when the map is not on the data path

**Decision.** A dropped name stays reserved until every partition has logged the drop. Only the control
group's leader may say that a name does not exist.

## The problem

Requests name their tables and streams, and each node resolves the names in its own copy of the
map, which may be behind. Two tests on real processes showed what that can do.

**An acknowledged write was lost.** Freeze a partition's leader, drop a table, make it again, send
the leader a put and wake it. It resolved the name to the old table, committed, and dropped the
table a moment later. `a_leader_that_slept_through_the_remaking_of_a_table_…` failed in its first
round.

**A stream that existed was denied.** Make a stream, and kill the control group's leader at once.
The survivors had the entry in their logs but not in their maps, and a client took that for proof:
"there is no stream named…", an error that nobody retries. It first showed by chance, in a test
about request IDs. `a_name_is_known_though_the_node_that_made_it_dies_at_once` then failed in its
first round.

## Options for the first

Only the last was built. The others were ruled out by argument.

1. **Clients send the version of their map.** Protects only a client that has seen the new table.
2. **Wait a while before acknowledging.** Rests on a clock, and a leader can be frozen for longer.
3. **Followers ignore a leader whose map is old.** The entry is in its log already, and commits as
   soon as it has caught up.
4. **Keep the name reserved until every partition has logged the drop.** Chosen. A stale leader's
   write then follows the drop in its own log, and is rejected.

It costs one entry in each partition for each drop. A name cannot be used again while some
partition has no majority. Dropping, and making other names, do not wait.

## The second

The wrong guess was that a control group with no leader makes no changes, so any node's map will
do. It makes none, but it may have made one that nobody alive has applied. Now a name is denied
only on the word of the node that leads, and that node claims to lead only once it has applied an
entry of its own term. With no leader, a request for a name that no map has is refused as
unavailable.

## Three smaller wrong answers

These were known from reading, and mended later.

- **A partition could serve a table, and commit to it, after its drop was acknowledged,** and for as
  long as its leader's map stayed old. The acknowledgement now waits until the name is free
  (`a_drop_is_acknowledged_only_once_no_partition_serves_the_table`). So a drop cannot be confirmed
  while a partition has no majority. We took that over an answer that may be false.
- **A deposed control leader could deny a newer name,** and so could any node that was cut off, to a
  caller without the library. A denial now follows an amendment that changes nothing, whose answer
  gives the latest version. A roll call would spare the entry, but this path is rare and was there.
- **A replica that slept through the remaking of a stream could serve a fetch from the old one.** The
  Rust client now names the stream by number in fetches, as it did in tails.

## What is left

A fetch that gives no number, or an old one, can still be served from the old stream by such a replica.
Closing that would put the control group on the path of every fetch, or keep a name reserved for as
long as any node is down. It has since been closed in another way: a replica [first catches up with its leader](bugs/bug-003-stale-replica-reads.md).
