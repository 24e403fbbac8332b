# Events age by a table in their log

**Each partition's replicated state maps its events' dates to the measured time by which they were committed. Retention goes only by that
table, and by the measured time that a majority of the nodes has reached.**

## The problem

Retention compared an event's date with cluster time. A date can be too early: a leader may have just woken from a pause, or a stop may be in doubt.
Cluster time can also leap over a stop. Each case had its own correction: the node's sum of leaps, the log's sum, and the time of arrival at each
replica, which was only in memory. So a restart or a snapshot could delete an event early. A restore had no correction at all: with a retention of
20 s, a backup that was restored 25 s later had three rows and none of their three events.

## Options

None was measured for speed. The first three were only argued.

| option | why not |
|---|---|
| The leader logs each stream's start offset. | It needs marks of offsets for every stream on every partition, and log entries from idle partitions. |
| Each replica keeps its own stopwatch on disk. | A new replica would keep everything for a second full retention. |
| An age in each record batch. | It changes the format of segments, and a woken leader's age is as wrong as its date. |
| **One table for each partition, from dates to ages.** | Chosen. Segments keep their format, and an idle log needs no entry. |

A Confirm says that the events before some date were committed by its own age. Notes whose lags agree to a second share one run, so the table grows
only at a leap. It has at most 32 runs. Joining two keeps events longer, never shorter.

## Wrong guesses

- **The first Confirm can take over an earlier release's events.** A new log's first events were then aged by their dates. The simulator, which checks
  every replica's age of every event against the true measured time, found that in about one seed of twenty. The first Leap does it now, since it precedes all new events.
- **A replica can go by its own node's time.** One that ran on, cut off, through a pause of the others is ahead of the log by that pause. It must use the time
  that a majority has reached.

## The cost

An event is kept one to three seconds longer than before, and longer by every stop of all machines. A lone replica's tombstones now wait in memory, as
those of several replicas did, so a restart begins their wait again.
