# The event of an add came after that of a later write

**The adds of a batch with events away from home lock their keys as puts do, until all its events have offsets.**

One batch added 5. A second checked that the value was 5, and put 0. Their events were in the opposite order, so
replaying them did not rebuild the counter.

Events away from home get their offsets a round after the commit. A batch kept only the locks of its puts and deletes
for that round. Keeping a shared lock as well would not be enough: an escrow add could spend the deposit, and publish
its event first. A batch whose events are all at home publishes them as it commits, so its adds still share their locks.

The log holds a sub-batch's locks, so the fix needs no cluster version. The test is the story
`counters_stay_locked_until_events_have_offsets`.

The cost is that such batches take turns on a counter, even at their home. It was not measured.

**Review.** The cost was too high: on a busy disk, sixteen writers with one counter and two events each made under five commits a second. So an unbounded add now takes a
new lock, `HeldAdd`, which is held as long, but is shared with other unbounded adds. That needs cluster version 3. The test is the story
`an_escrow_add_spends_no_deposit_that_is_still_publishing`. The main job has one event, whose partition is its home. So its adds to a hot merchant's balance still share their lock.

Escrow adds now share too, unless one depends on another: [hot-balance](../hot-balance.md).
