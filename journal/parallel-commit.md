# Commit at home against parallel commit

**Decision.** Kore keeps commit at home. Parallel commit is faster, but lets one partition's outage stop the
streams of others.

## The problem

[Commit at home](commit-protocol.md) flushes twice before it answers: the Prepares, then the Decide.
Parallel commit, as in CockroachDB and Sinfonia, flushes once. We had only argued against it, so we
built it. **It is faster, and we did not keep it:** it lets one partition's outage stop the streams
of healthy ones.

## What was built

`ee039fe`, and `51c54c9` after one change. `9100304` removes it.

- Home logs a *Stage* while the others prepare. It locks home's share and names the participants.
  The batch has committed once every vote is Yes, and is answered then. A *Conclude* follows, which
  publishes the events and makes the record.
- A new leader *polls* the participants of each batch left staged. A poll shuts the old term out, so
  that neither a late Prepare nor a deposed leader's abort can land.
- A batch that has met a conflict frees its keys as soon as it is answered, as Sinfonia's do.
  CockroachDB waits for the explicit record.
- Batches on one partition, or with reads, or with events or their ID away from home, take the old path.

**The offset is the hard part.** Offsets have no gaps, so an event's depends on whether each batch
staged before it commits. A batch therefore waits until those have their votes too, and is told an
offset that is not yet in any log. After 20 ms it overtakes them instead, and pays the second flush.
To keep its predecessor's word, a new leader must publish the staged batches in order, and
**publish nothing else until it has**.

## Numbers

Three local nodes and 512 partitions on a 32-core VM, with other work paused; fsync took 0.11 to
0.23 ms. The two ran alternately, three runs each, of 2 s warm-up and 3 s, with no preload. Every run
was verified. Runs this short show medians well and tails badly. Commit at home is `81b7722`, and the
rival `51c54c9` with the benchmark of `46e5adf`. Times are in ms, and ranges are over all three runs.

| order updates a second | | median | 99th percentile | consumers' 99th | server CPU, µs |
|---|---|--:|--:|--:|--:|
| 1,000 | at home | 2.4-2.6 | 3.2-3.5 | 6.0-6.2 | 3,119-3,435 |
| | parallel | **1.7-1.9** | **2.4-2.6** | 5.9-6.2 | 3,263-3,504 |
| 40,000 | at home | 7.5-8.1 | 13.1-16.8 | 14.8-18.3 | **405-413** |
| | parallel | 7.1-8.4 | 12.6-16.3 | 17.3-20.0 | 422-436 |
| 60,000, past capacity | at home | 12-87 | 24-493 | 25-413 | 257-285 |
| | parallel | 10-28 | 38-135 | 41-118 | 282-308 |
| 40,000, `--hot-balance` | at home | 7.3-8.8 | 12.5-17.6 | 14.2-18.5 | 400-422 |
| | parallel | 6.7-8.1 | 13.2-34.1 | 16.8-39.2 | 408-428 |
| 1,000, `--fsync-delay 2ms` | at home | 9.7-10.2 | 11.2-11.9 | 13.8-14.4 | 2,622-2,812 |
| | parallel | **5.3-5.5** | **6.4-6.7** | 13.9-14.4 | 2,631-2,874 |
| 30,000, `--fsync-delay 2ms` | at home | 13.4-13.8 | 18.3-59.4 | 20.0-60.5 | **498-509** |
| | parallel | **9.0-9.6** | 15.2-19.0 | 21.0-26.1 | 519-543 |

| `bench transfers`: 256 clients, 16 accounts | | transfers a second | median | 99th percentile |
|---|---|--:|--:|--:|
| adds, the payer's with a floor | at home | 2,804-3,170 | 4.1-18.2 | **561-850** |
| | parallel | **3,221-3,565** | **1.8-2.3** | 1,100-1,497 |
| `--swap`: get, then compare-and-set | at home | 548-621 | 6.0-6.7 | 25-34 |
| | parallel | **1,091-1,168** | **3.8-4.1** | **10-12** |

Parallel commit takes a quarter off the median of a quiet cluster, nearly half with a slow disk, and
nearly doubles racing swaps. It does nothing for consumers, who still wait for two flushes. Near
capacity on a fast disk, where queues are most of the wait, it gains nothing clear and costs about 4%
more CPU. Capacity itself was not searched for.

## Why it lost

`ab096e4` has a story, `an_outage_elsewhere_and_a_new_leader_at_home`. A batch at p0 waits for p1,
which has no majority. Then p0 changes leader, and gets two batches that have nothing to do with p1.

| | the two batches | p0's consumers |
|---|---|---|
| at home | commit at once | get both events |
| parallel | unknown at their deadline | get nothing until p1 is back |

The new leader cannot learn whether p1 voted, so it cannot know whether the next offset has been
promised. This is the stall behind an open transaction that Kore exists to avoid. Nor is it a rare
pair of faults (argued, not measured): the two dead nodes that cost one partition its majority also
led others, and any of those with a batch in flight to it would stop.

Leaving the offset out of the reply would not cure it. The batch may have been acknowledged, so later
events of its key must still come after it, and the hot merchant would wait all the same.

Smaller costs: three more files and four more commands in the protocol; and a batch that was ever
staged is answered "unknown" where it used to be "refused". That last could be mended with one more
wait for the log.

## What else was tried

| idea | result |
|---|---|
| Let the Conclude linger for company, as a Resolve does (`ee039fe`). | At 40,000: median 6.6-7.3, but consumers' 99th 24-26 and CPU still 417-422 µs. Adds fell to 2,711-3,107 a second. |
| Keep commit at home, but check home's conditions before any Prepare, and free keys at the first tally of a No (`1ff3f35`, removed by `5b5c68e`). | We guessed that doomed batches' locks explained the swaps. They did not: 526-564 a second against 584-651, with half as many lost races again. |
| Send the Decide to home's followers sooner. | Not built. It already leaves in the turn of the last vote, alongside the leader's own flush. Any sooner it lacks the votes, and is a Stage. |
| Parallel commit only for batches with no events. | Not built. It would hold no stream, and should keep the gains above. But Kore's batches mostly have events, and there would be two protocols to keep right. |

## Wrong guesses

We expected the lock on the hot balance to sink the rival. It did not, for unbounded adds share their
lock. We also expected the second command on home's log to be dear, and all told the
rival took about 4% more CPU.

## How far the rival was checked

`ee039fe` passed 4,000 simulated seeds, of which 2,359 recovered a staged batch as committed and 2,897
as aborted. It passed twelve of the model's thirteen scenarios; the one with three faults had not ended
after three minutes. The crowding test and 23 stories script the old protocol's steps, fail on it, and
were not rewritten. It never met the fault suite.
