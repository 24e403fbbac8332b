# Watermarks in place of Acks

**Decision.** A Vote carries the position of its participant's oldest intent, and home forgets a record once every participant's watermark has passed it. A Resolve asks for an Ack only if the watermark has lately been slow. A Forget names ranges, which hold only attempts that the coordinator saw to their end.

## The problem

Two of an update's letters were Acks, which said only that a Resolve had been applied. Each needed an entry in a hash table at the participant and another at the coordinator. Leaving them out altogether, which is unsafe, saved 3,500 instructions of 125,000.

## What had to stay true

| danger | the first, experimental design | what stands |
|---|---|---|
| A range covers a remote Decide whose result was lost. Home then aborts the intents of a committed batch. | One range for each session, from the last unknown result to the lowest running attempt. Three numbers had to be right together. | A range is a run of consecutive attempts that have each finished. A gap for any reason ends it, so there is nothing to get right. Runs stay long because records finish in order. |
| Old disks take a participant's log back. Its new intents pass the position of one that it has lost, the record is forgotten, and nobody notices the torn batch. | It could happen. | A watermark counts only for votes of the same leader. The other records ask for Acks, and that Resolve finds the tear. |
| The log that went back repeats a term. | | A leader is known by its term and the instant at which it began. |
| One stuck intent, or no later Vote, holds a watermark back. | The coordinator asked for the watermark after 30 ms, and resent after 300. That took two more kinds of letter. | The coordinator times how long a watermark takes to pass one of its votes. Over 125 ms, its Resolves ask for Acks from the start, as they always did. |

A coordinator numbers its own attempts and those for hot homes in one sequence. So at first each change of session ended a run, and the main job logged 0.4 Forgets for an update.
Now consecutive numbers that have all finished give one range to each of their sessions. The numbers in between went to the coordinator's other sessions, so they name no record.
That holds only of its own attempts: one that it has taken over from another coordinator, or from an earlier term, still ends a run.

## The price

- A record lives until the slowest of its participants next votes for the same coordinator, and waits behind older records. That is at most 250 ms before it asks.
- The last Resolve of a burst is logged twice, because no later Vote comes.
- A lost Resolve of a remote coordinator is resent after 250 ms, where it was 100. A new leader of the participant is still told at once, and an Inquire is as early as it was.

## Options that were only argued

- **Acks as a list on the next Vote.** They are exact, but cost a push and a look-up each, and need a timer at the participant.
- **A watermark for each coordinator,** which another home's outage would not hold back. The participant would need a queue for each, and the fallback costs only what Acks did.

## Tests

Four stories script the dangers above, and the model has two scenarios whose coordinators rely on watermarks. The mutants `rule-7-forget-early`, `rule-7-watermark-*` and `rule-2-forget-a-gap` each remove one of these rules.
The scenario with a remote coordinator has no faults. With one, it passed in three million states, which is too slow for CI.

## A second reader

It found no fault in the new commit path. It read the path against the thirteen rules, and against the old code of each command.

- **Edges.** On real processes, 800 batches were checked against a model. They had keys of 255 to 257 and 4,096 bytes, values around 64 KiB and of 1 MiB, 4,096 parts, 65,536 events, an event of 4,000,000 bytes, TTLs of 100 years and extreme adds. Two clusters had 65,536 partitions.
- **The upgrade.** `aee78dda` took such batches and was killed. The new release then showed the same rows, events and changes, and gave each retry its first answer. Offset commits and Kafka's batches were only read in the code.
- **Dates.** All nodes were frozen for 2.5 s under writers, 8 times once and 8 times twice with a few milliseconds between. None of the 199 batches that this held up was dated over 0.1 s before its TTL began.
  By the code, a second freeze that falls within the repeated check still dates an event early, though never before its send.
- **Not covered.** The fuzz target of peers decodes letters, and does not give them to a leader in place.
- The one seed of the simulator that had failed was [an older bug of the clocks](bugs/bug-7201-stopped-peer-hides-a-pause.md).

## A second reader of ranges that span sessions

It found no fault. A range is safe because a session is given to one leader of the coordinator, and that leader gives each number to one attempt.
Nothing tested how a leader tells its own attempts from those that it has taken over. Two stories now do, for a lost coordinator and for an earlier term, with the mutants `rule-2-forget-across-*`. A third reopens a session.
1,980 fresh seeds passed in a build which checked that a Forget deletes only records that its sender had seen to their end. That check caught `rule-2-forget-a-gap` within 60 seeds.
Those runs had only about 500 rounds of Forgets that spanned another session's numbers, and two of them had an attempt that was taken over. So the stories guard this rule, and the simulator hardly does.
