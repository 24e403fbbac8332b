# A run of all the mutants

**Twenty-one mutants survived their tests. Each is now caught, and none was deleted.** None showed a fault in the product.

## The run

Each mutant ran once, on a busy machine. Most ran on `5e9d2a8b`, which had 634. Those that are judged by seeds, and those
that were added or skipped, ran on later commits. So this is no run of them all on one commit. The simulator's scripts
were built without optimisation, and its seeds at `opt-level = 1`.

The catalogue had 659 mutants at the end.

The run found two faults in `cargo xtask mutants` itself. It could not copy a link to a directory. And a judge whose name
matched no test passed, so that its mutant seemed to survive. It now refuses such a judge, and that showed two more wrong names.

## The survivors

A reason with a question mark was inferred from the code, and not confirmed. The [catalogue](../../xtask/mutants) names each test.

| mutant | why it survived | what catches it now |
|---|---|---|
| `trust-gap-forgotten` | Its test had moved, so none ran. | the same test |
| `retention-trusts-its-own-map` | Events no longer age on a node that is cut off. | a new script: the event is old already, and the cut is one way |
| `retention-does-not-wait` | The same. | a new test of processes: a node wakes to a short retention, alone |
| `compaction-purges-at-once` | A lone replica has only the second of the two waits. | a new test with three replicas |
| `kafka-time-by-commit` | A producer's record batch is not encoded again? | the same look-ups, among events that batches appended |
| `kafka-earliest-unchecked` | The new node's own retention gave it a start offset. | the same test, which first lifts the retention |
| `time-blocked-scans-spend-the-budget` | A scan takes a snapshot by default, and that reads no row while it waits. | the same script, with live scans too |
| `old-disk-is-complete`, `excuse-after-a-clone` | An empty disk is silence, and a clone fences its original's series, so the group waited anyway? | a new script: two old disks that only a peer can recognise |
| `copy-passes-over-a-peer` | A late volume is no longer retired without an order. | a new script, in which it is retired |
| `sim-reports-outlive-a-disk` | The emptied disk is waited for, so the peers do not change in time? | a new unit test |
| `backup-ignores-a-new-stream` | A backup now holds its events against retention? | a new unit test |
| `time-old-leaps-move-lifetimes-again` | The stored directory has no leap that matters? | a new unit test |
| `time-absent-leader-is-believed` | A new leader also awaits a follower that may dispute its time? | a new unit test |
| `time-synchronised-clocks-outweigh-a-known-pause` | The key is then in doubt instead of lost, which the script allows. | a new unit test |
| `time-an-add-loses-its-delay` | The script's key is moved, and not delayed? | a new unit test |
| `groups-dormant-forgotten` | The first look-up makes another group dormant, which sets the flag again? | an existing script |
| `silent-peer-is-passed-over`, `newcomer-forgets-at-a-restart`, `old-voters-do-not-wait`, `time-log-age-not-shared` | Not traced. | an existing script for each |

## What is still weak

Six rules are now held only by unit tests, which show that the rule is there, and not that a cluster needs it. With
`time-absent-leader-is-believed` planted, the whole model of time passed, and so did 96 more orders of faults on 12 seeds each.
That rule may be redundant. It stays, because nothing proves that.

Most survivors were hidden by a later safeguard or a new default. The check that an edit still fits the source cannot see that.

To look for other judges, all the survivors were planted in one scratch build, each behind a variable of the environment.
Each then met every script of its area with no further build. That found a judge for six.

## Two tests that failed on the busy machine

- `an_undecided_batch_delays_no_event_and_is_settled_after_its_coordinator_dies` had two faults of its own. It gave a refusal
  200 ms to reach the client, and now waits for the node's answer. And after a lost first race it awaited an event from the partition
  that has no majority, which hung 18 of 38 runs. After both changes 12 of 12 passed, two of them with a lost race.
- `half_sent_subscriptions_do_not_fill_memory` failed once, and its message was lost. It then passed 84 times, and 80 times more
  on two shared cores. The cause is unknown, and the test is unchanged.
