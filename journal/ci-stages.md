# Stages of CI side by side

**Decision.** Each stage of `cargo xtask test` names the stages that it needs and the cores that it wants, and starts when it has both.
The fault suite plays on three clusters, and the simulator's tests are one program.

## The problem

One after another, the stages took 1,593 s on 32 cores, and 1,714 s in another run: tests 464, faults 432, libraries 317, build 144,
Kafka's clients 111, and 246 for the rest. Most of that was waiting for timers. The simulator's tests were 46 programs, which Cargo
links apart and runs in turn, so each waited for its slowest test.

## The options

- **Start everything at once.** The libraries' suite limits pauses, and two cores can bear only one stage. Not built.
- **A runner with a process for each test.** The cluster tests share one semaphore, which would then need a file. It is also one more
  tool to install. Not built.
- **Share out the cores.** An unreleased tree did only this. It took 574 and 673 s with a warm build, and the fault suite ended last.
- **Share them out, and split the long stages.** This is what stands. `--part K/N` gives a cluster every Nth fault scenario. That loses what
  one scenario leaves for the next, which `cargo xtask faults --duration 30m` still has. The cluster tests and the simulator's are stages of
  their own, and a large machine runs one test cluster for every three cores, where it ran eight. With one for every two, the test of dead letters under faults
  ran out of its minute in two runs, at load averages of 200 to 300. It takes 25 s at a load of 50.

Clippy and rustdoc have a build directory of their own, because Cargo locks one for a whole check, and every test stage needs that lock to start.

## Figures

Whole runs on 32 cores, with the tools installed. Other builds and tests shared the machine in all but the last. All but the first were in fresh clones.

| commit | load average | whole run | result |
|---|--:|--:|---|
| `2afa3954` | 90 to 430 | about 22 min | Seven stages failed: by faults that were then fixed, and by timeouts. |
| `4e530a48`, before a rebase | 60 to 220 | 609 s | A link in a comment, a test that raced a removed node's exit, and a timeout. |
| `f68db9e3` | about 50 | 507 s | `drain` waited for a map that the load kept changing. |
| `a8656ad0` | 30 to 60 | 500 s | A test of a full disk [raced the product](ballast.md#what-was-tried-against-it). |
| `92b33f6a` | about 35 | 436 s | A test read a line from a node's earlier start. And retention once missed an event after a reboot, which 24 more runs did not repeat. That is [open](../docs/known-issues.md). |

At `a8656ad0`, the build took 157 s, the libraries 300, the cluster tests 247, the longest part of the fault suite 223, and the simulator 72.

## The second fault test

`kore-audit` was 3,327 lines that CI built and never ran, and it had passed code in which a hundred bugs were then found. The fault suite
took what only the audit had:

- Calls that no library makes. A get goes to every node, with a request for its term. Copies of one batch name each of its partitions as the coordinator.
- Six faults: `resets`, `stutter`, `drain`, `refused-ports-trap`, `deleted-log-trap` and `old-disk-with-wrong-clock`.

Its power cuts, changes of address, backups, added partitions, raised retention, large batches and intruder have tests on real processes, in
`crates/tools/cli/tests/cluster`. Its storm of clones and old disks, and its late-volume trap, are now played only by the simulator.
