# Knowing that the tests can fail

**Decision.** Known bugs are planted in a scratch copy, and each must be caught. A model checker runs the
real commit protocol.

## The problem

A test that passes says nothing until it has been seen to fail. The simulator passed 600 seeds with
five different bugs planted in the code, and nobody could have told from its output.

## Planting bugs

1. **Switches in the source,** behind a feature. Quick to run, but every rule would have its own
   undoing written beside it, and a build could turn one on.
2. **A mutation tool.** It makes thousands of small edits, and few of them are a design rule left out.
3. **Exact edits to a scratch copy.** Chosen, without trying the others. A test fails as soon as an
   edit no longer fits the source. It cannot tell that an edit has stopped compiling; the run does.

`cargo xtask mutants` took six and a half minutes for 82 mutants at 126f8c2, three at a time on a
busy machine.

## What the simulator missed

Failing seeds, before and after 35e4455. The search stopped at the fourth failure.

| bug | before | after | what it took |
|---|---|---|---|
| a witness's mark is not looked for | 1 in 600 | 4 in 130 | the old-disk trap, as a plot in several acts |
| a witness looked away | 0 in 600 | 4 in 105 | the same, with a copy of a disk at rest |
| a broken connection makes a witness | not tried | 4 in 570 | the same, with a cut of under a second |
| a deposed leader aborts later terms | 0 in 600 | 4 in 405 | a leader that wakes to hear all but its followers |
| a locked row expires | 0 in 600 | 4 in 27 | a counter with a TTL |
| a get takes no lock among adds | 0 in 600 | 4 in 618 | one counter for many homes, and lost letters |

The fifth that it missed was a witness that never blinks. That had become much the same bug as one
that looks away, so the broken connection took its place. Every miss was for want of a fault or a
workload. The oracle needed no change.

## The model of the commit protocol

It runs the real `Partition` and `Leader`, which only had to learn to be hashed. The first version let
every log commit at any pace, and five of its nine scenarios did not finish in 20 seconds. Three cuts
were made together, and took one claim at two homes from 884,819 states to 327,318:

- Only one log is slow in a run, though it may be any.
- A vote that can change nothing is dropped.
- A timer that does nothing is no step.

One more fault still costs from 25 to 14,000 times the states, so CI allows from none to three. At
126f8c2 its ten scenarios had 1,902,531 states, and took 43 seconds of one core. It found no bug. It
missed one of thirteen mutants, which needs four faults, so an eleventh scenario starts after the first.

We had expected to check progress with the checker's `eventually`. Timers make the space endless, so
instead every state of rest is run out once, fairly, and judged. That shows that no state is a dead
end. It does not show that no unfair schedule could go on for ever.

## A run of the catalogue at ccc60db2

**Of 742 mutants, 589 had a result: 554 were caught, and 35 survived. The run was incomplete.** The scripted simulations were built at `opt-level` 1.
The 74 that random seeds judge ran at `7ea3e24f`, because seed 1302 fails before it. Those with no result are judged by `cluster` or `lib` tests.

No survivor that was examined pointed to a bug in Kore. These 21 are now caught: each test was seen to fail with its mutant. The reasons come from reading the code.

| survivor | why | now |
|---|---|---|
| `late-retry-is-run` | The server has its own check, and the copy's date stops it too. | It removes both. `late-retry-is-not-cancelled` has the old edit. |
| `standby-old-cluster-not-fenced` | The map has a fence too. | It removes both. `standby-log-not-fenced` has the old edit. |
| `rule-6-checked-counter-shared` | A held read and a held add exclude as much as the one lock. | It drops the read's lock. |
| `backup-ignores-a-new-stream` | The test had come to create its stream before the backup read the map. | The helper is mended, and the test of a drop judges it. |
| `backup-ignores-an-altered-stream` | Deletions now follow the cut in the log, but the backup would still have the later settings. | A new test. |
| `retention-trusts-its-own-map` | A replica that is cut off can log no deletion. | A new test, whose leader lacks only the map. |
| `retention-forgets-the-ages` | Only the leader deletes, and a later event's note covers the earlier ones. | All replicas restart, with no event in the log. |
| `kafka-time-by-commit` | The test's record batches had become bundles. | It sends small ones too. Bundles have a new mutant and a unit test, since the test on real processes missed that one as well. |
| `compaction-purges-at-once` | A lone replica's wait for agreement is as long. | The test of three replicas judges it. |
| `series-ignored` | The script's kills hit the window only by chance. | A unit test judges it. |
| `unsynced-map-is-shown` | A power cut may keep an unsynced write. | A new test, of six runs. |
| `final-point-before-offsets` | The point also waits for intents that write. | A new unit test. |
| `groups-position-outlives-its-stream` | Not found. | A new test opens the tail directly. |
| `time-leap-undisputed`, `time-copy-never-believes` | The judgement of companions, and the doubt of a lone clock, seem to cover the scripts. | New unit tests. |
| `time-first-time-is-given-at-once`, `time-first-time-is-not-saved`, `time-one-floor-is-evidence`, `time-pause-finds-keys`, `time-leap-awaits-no-answer`, `time-a-reboot-moves-keys-of-synchronised-clocks` | Not found. | New unit tests. They hold each rule, but do not show that a cluster still needs it. |

## The rest, at 9b819568

**All 243 mutants that `cluster` or `lib` tests judge ran, and 235 were caught.** Two earlier survivors with other judges ran too, and survived again.
Nine that had survived the run above were caught by unchanged tests, so that run's builds are suspect.

| survivor | why | now |
|---|---|---|
| `quota-has-no-default` | A second rule stops the stream too. | A unit test judges it. |
| `retention-does-not-wait` | A node that is cut off can log no deletion. | A new unit test. |
| `tier-deletes-an-object-that-a-backup-holds` | A second guard keeps the object in the store. | The test also requires that it is still readable. |
| `follow-prunes-shared-objects` | The bases shared objects only with a backup that is never pruned. | The test writes events after that backup. |
| `budget-kafka-uncounted` | Not found. The queue of large requests may slow the test's senders enough. | A new unit test. |
| `kafka-earliest-unchecked` | Retention is now logged, so only an earlier release's deletions need the rule. | A new cluster test has such a deletion. |
| `transactions-stage-a-retry` | A second check made it refuse the retry, and stage nothing. | It removes both checks, and `transactions-refuse-a-retry` only the first. A scripted race catches each. |

`standby-forgets-fence` needed a batch between a fenced base and its next point. It now has a script, which caught it when it was applied by hand.
`relay-finds-the-end-late` still survives. A test that froze every replica and then opened a relayed tail got a stop with the mutant too, for a reason that was not found.
`removed-seed-is-believed` also survives, and needs a test.
