# A meter of instructions

**Decision.** Daily work on the commit path is steered by `cargo xtask cost`, which counts the instructions and simulated cache misses of an order update in three nodes' workers, by stage.

## The problem

Two rounds of tuning were timed on a busy machine, and learned little. On such a machine, stretches of one run of the same build took from 31 to 46 µs for an update.
A sampling profile looked flat, because decoding is inlined into every stage.

## The options

- **The example `shards`,** which timed the same workers. Its orders had one state and nothing expired, so it left out the compare-and-set and the sweep. The meter replaces it.
- **Hardware counters.** Many virtual machines have none.
- **Callgrind, with a stage for each function.** Inlining moves most of a stage into its caller.
- **Callgrind, with each instruction's inlined frames and chain of callers.** This is what stands. [Rules](../crates/tools/cost/stages.toml) over those frames name the stages, so the measured code has no markers.
  The price is that a rename can move cost from one stage to its caller's. The total cannot move, and the meter warns of a rule that matches nothing.

The job is the main job with shorter lives: rows last 200 ms and request IDs 300 ms of simulated time, so that expiry is steady after a short warm-up. Every answer is checked.
It leaves out sockets, files, event segments, fan-out and the client, which are over half of the nodes' CPU. **A count that is saved is not always time that is saved:** check with `--time`, and then with the main job.

A second reader named ways to fool it, of which whoever changes the commit path must beware:

- The driver's own work is not counted. That includes encoding an `Effect::Send`, `Job::coordinated_by` and dropping effects.
- The count covers 50 ms of simulated time, so it can miss work that comes less often. Expiry that is put off by under 2 s would still verify.
- The checks compare replicas' events with each other, and do not add up balances or count request IDs.

## The first counts

These are of the commit path of `aee78dda`, over 20,000 updates. The meter now counts 10,000, in about a minute and a half. With the rules that refuse or wait, and the small log, that gave 125,600.

| flags | instructions | misses of a 32 KiB instruction cache | misses of a 1 MiB cache |
|---|--:|--:|--:|
| none: 48 groups | 124,700 | 4,080 | 774 |
| `--raft-groups 18` | 116,000 | 3,240 | 665 |
| `--hot-balance` | 143,000 | 5,110 | 818 |
| `--chosen-id` | 137,500 | 4,480 | 874 |
| `--log-mib 64`, which adds checkpoints | 132,100 | 4,090 | 820 |

| stage | instructions |
|---|--:|
| plan | 11,300 |
| admit and begin | 3,500 |
| letters: route, encode, decode and dispatch | 17,800 |
| commands into entries, and time checks | 10,800 |
| the leaders' Prepare, Vote, Decide, Resolve and Ack | 7,700 |
| apply: decode, dispatch and prefetch | 19,900 |
| apply: Prepare, Decide, Resolve and the event, on three replicas | 36,600 |
| get and ReadIndex | 2,900 |
| expiry | 6,100 |
| Raft, the log and ticks | 8,200 |
