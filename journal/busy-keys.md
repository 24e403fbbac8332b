# A batch expires the rows that it depends on

**Decision.** Before a share is judged, the expired rows that it reads, checks or adds to are deleted.
If another batch has voted on such a row, the share gives way and is run again.

## The problem

The sweep passes over locked rows, because a vote may rest on one. But conditions share their lock, and
a Resolve lingers for up to 10 ms. In an independent review of `aa64b0d`, one client kept a key with a TTL
of 1 s alive for 20 s, just by checking it.

## Options

1. **Delete the row anyway.** A batch that checked a lease could then commit after the next holder had
   taken it.
2. **Let new batches treat the row as absent**, and delete it later. That is the same error: one batch
   sees the lease gone, and an earlier vote that it is there commits afterwards.
3. **Queue the sweep for the lock**, as a batch does. It would need an intent and an age of its own, and
   a row would still be found between its TTL and the next sweep.
4. **Expire on use.** Chosen. It adds no state, and a batch never finds a row after its TTL. It costs one
   more lookup for each key, only while its table has rows that are due.

A batch that gives way may be the oldest, which is an exception to wait-die. It cannot starve, as no new
vote is given on the row. If the batch that did vote has no majority at home, others now wait for it,
where before they would have used an expired row.
