# Stages of CI side by side

**Decision.** Each stage of `cargo xtask test` names the stages that it needs and the cores that it wants, and starts when it has both.
No test, seed or limit changed.

## The problem

One after another, the stages took 1,204 s on a fresh machine of 32 cores, and CI has 20 minutes. With the tools installed they took
1,088 s, of which the fault suite was 442, the tests 192, the libraries 130 and Kafka's clients 111. Most of that is waiting for timers.

## The options

These were argued, and only the last was built.

- **Split the fault suite over several clusters.** That would change what its seed plays, and lose what one scenario leaves for the next.
- **Start everything at once.** The libraries' suite limits pauses, and two cores can bear only one stage.
- **Share out the cores.** The fault suite starts as soon as the build ends, and the other stages follow each other beside it. Four cores
  or fewer run one stage at a time. Downloads overlap the build on any machine.

One Cargo command now builds the tests and the programs, where there were two in turn. Kafka's clients are installed once, and not twice.
Lints come late, because they would hold Cargo's lock and so delay the fault suite.

So on an idle machine the whole should take as long as the build and the fault suite, and a new fault scenario adds its own time. A stage's cores are an estimate.

## Figures

Two runs in fresh clones, with the tools installed, on 32 cores that other builds kept at a load of 50 to 100. Times are in seconds.

| commit | build | fault suite | tests | sum of all stages | whole run |
|---|--:|--:|--:|--:|--:|
| `53294c9f` | 258 | 438 | 308 | 1,693 | 868 |
| `ec20f214`, without incremental state | 367 | 423 | 450 | 2,034 | 1,068 |

Neither passed. The first failed on a mistake in a new conformance case. In the second, two runs of `kore dev` raced for one port, and a paused Kafka client
died when the shell that had started the run ended. On so busy a machine the tests and what follows them end last. On an idle one we expect the build and the
fault suite to take about ten minutes, but that was not measured.

Two later runs passed, with a warm build directory and a load of 30 to 80: `17375c87` in 673 s, and `99f5ef94` in 574 s. In both the fault suite ended last.
