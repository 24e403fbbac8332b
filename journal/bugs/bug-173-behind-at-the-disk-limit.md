# A follower that was behind at its disk limit missed some of what would free it

**A follower passes its disk limit if its leader has no quorum without it. Otherwise its leader tells it what has been deleted.**

**How it showed.** This is what remained of bugs [86](bug-086-behind-after-deletes.md) and [170](bug-170-one-down-and-one-full.md). Nothing was lost. The simulator showed five cases.

- Another replica was down. Deletes then needed this follower to commit, and timed out.
- Events filled it, and Kafka's DeleteRecords had removed them on its peers. It kept them.
- It was restoring when it reached the limit, and had no room to save what it had fetched. It never learned of later deletes.
- Its replica of the control group was sent no old entries either, so with another node down no drop could commit.
- It had restarted. It then told its leader only that it was on probation, and was offered no smaller snapshot.

**Cause.** Such a follower takes no entries, since the deletes come after puts that it has no room for. It saw deletes only in a snapshot with a tenth fewer
bytes of rows, and installed none before it had saved its state.

**Fix.** The rules are in [`replica/room.rs`](../../crates/core/node/src/replica/room.rs).

- A leader's heartbeat says whether the other voters that are up, whole and below their limits are no quorum. The follower then catches up past its limit, while the
  group refuses new data and the file system is above its reserve. So it passes the limit by no more than it had missed. The leader decides, because a follower that is only cut off from the
  third replica is not needed.
- A leader sends such a follower its streams' start offsets, which are committed. The follower deletes its events below them. It never goes beyond its own end, since a later epoch
  may go on from its state and use those offsets again.
- The same message has the size of the leader's state. If that is a tenth smaller than one that cannot be saved, the follower fetches it. It installs no snapshot for that, so it
  discards no entry, and the rule that it first saves what it helped to commit is untouched.
- A follower says whether it is at a limit apart from how well it could lead.
- The control group is small, and always catches up.

If the follower's file system is really full and another replica is down, no majority can store anything, and deletes still wait for room.

**Test.** In `sim/tests/sim/catch_up_at_a_disk_limit.rs`: `deletes_commit_with_one_replica_down_and_one_behind_at_its_disk_limit`, `a_follower_passes_its_disk_limit_only_while_its_leader_needs_it`,
`a_follower_that_is_behind_at_its_disk_limit_learns_that_events_were_deleted`, `a_follower_that_reached_its_disk_limit_while_restoring_learns_of_deletes`,
`a_follower_that_restarts_at_its_disk_limit_installs_a_smaller_snapshot` and
`the_control_group_goes_on_with_one_replica_down_and_one_behind_at_its_disk_limit`. The third once asked that the follower apply the deletion while still at its limit. It now asks that
the events be gone from its disk, and that it catch up once that has made room.

**Cost.** While another replica is down, a node can pass `--disk-limit` by all that it had missed. Raft's general messages have two more bytes, and there is one new message.

**Review.** `sim/tests/sim/full_followers.rs` fills and empties nodes of unequal sizes under faults, with gauges that follow what they hold. It found no lost row or event, but it found [bug 285](bug-285-needed-unnoticed.md). A script found [bug 246](bug-246-needed-but-held.md).
`a_follower_that_acts_on_summaries_forgets_nothing_whenever_it_crashes` crashes the follower on its way, and then fails the others.
