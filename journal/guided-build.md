# A build that a profile guides

**Users install Kore with `cargo xtask dist`, which compiles it twice and trains it on the benchmarks in between.** That takes about an eighth off the CPU of the nodes and of the client.

## The problem

The commit path overflows the instruction cache, and most of its branches serve rare cases that the compiler cannot know to be rare.

## What it gains by itself

These are runs of 8 s after 6, at 140,000 updates a second in memory with 18 groups, in turn on 32 cores of a Zen 3 VM. The commit had flat sub-batches and commands, but the old letters. All were verified.

| | nodes, µs | generator, µs | p50 / p99, ms | stolen CPU, s |
|---|--:|--:|--:|--:|
| plain | 130, 120, 117 | 59, 54, 52 | 12.6 / 91, 9.5 / 50, 8.9 / 13 | 2, 0, 0 |
| guided | 111, 106, 103 | 51, 45, 44 | 8.5 / 19.5, 7.2 / 9.8, 7.2 / 9.6 | 8, 0, 0 |

The shards' user time fell from 69 to 54 µs in the first pair. Their time in the kernel did not change. The build takes about twice as long as a plain one, and a minute more for the training.

## Choices

- **The profile is made at each build.** One that was kept in the repository would be stale after any change of the code or the compiler, and the compiler ignores stale counts silently.
- **The training is not only the main job.** What it never runs is optimized for size. So it also has adds, TLS, conflicts and reads. It has no Kafka client, scan or backup.
- **The counters are mapped to their files,** because the benchmarks end their nodes with SIGKILL. The first try left only "truncated profile data": such a file has no room for profiles of values.
  Those are now off, so no indirect call is promoted. What that would add was not measured.
