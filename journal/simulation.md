# How the simulator judges a run

**Decision.** The oracle searches for a serial order on a plain table, guided by row versions. A search that
gives up is a failure.

## The problem

Batches span keys, so checking each key alone misses write skew and torn reads. And many batches end
unknown, unbounded adds get no version, and keys vanish by themselves. The judge has a small share
of about 150 ms for each seed.

## Options

1. **A graph of dependencies, as in Elle.** Fast, but it has no edge for a key seen absent, for an
   unbounded add or for a failed bound, and those are where Kore's locking is unusual. Argued only.
2. **A search for a serial order, run on a plain table.** Chosen: the table is thirty lines, and says
   all that a batch means. Alone it gave up on 2 of the first 200 seeds, at 200,000 branches.
3. **The same, with versions doing most of the work.** They order a key's writes, and cut down each
   span of time. A step with no rival is taken without a branch. That gave up on 2 seeds in 20,000,
   both with a hung disk and a crowd of batches whose receipts nobody had. Traffic now asks again for
   such a receipt at once, and the search branches only among batches that share keys.

One seed in 100,000 still gave up (79199): a rejection open for seven seconds needed one order of a
few adds near its start. From a dead end the search now goes back first to choices on the stuck
batch's keys. That seed takes 40,000 branches, and none of 6,000 others more than 3,000.

Seed 1126 at `cea8fca` gave up too, on a history that is sound. A stall left fourteen unbounded adds
open together. Only five had an order that mattered, but shared keys tied in the rest, and the search
tried their subsets. An unbounded add now has no rival if all that overlap it are such adds too, and no
order of them can overflow. That seed takes 8,780 branches.

A search that gives up counts as a failure.

## Where the oracle was wrong

- It counted on asking again to learn a batch's fate. That fails once its table is dropped or its ID
  is old, so those batches now carry an event.
- A "reused" ID sometimes had the very same body, and so was a true retry.
- It took a delete of an absent key for a step with no rival. It may have to follow a put.
- It counted a TTL from the earliest moment that a batch could take effect, not from its arrival.
- It wanted an ID refused from the very millisecond that its window ends. Doubt about the time may
  keep one alive, with its record, for a second more.

Twice it was eased too far, as an independent review found. A pause of 500 ms before the last fault
was kept after the bug that it hid, a joint step shown as finished, had been mended. And any group
with no leader stopped a second disk from being lost, though only a retired voter gave cause. The
pause is gone, and the second rule now applies only when a node has been retired.

## Cost

A seed takes about 110 ms of CPU, measured over 4,000 on a busy machine. The profile is flat: copying
memory is 11%, and no function of Kore's is above 2%. Workers are ticked every 10 to 50 ms, by seed.
