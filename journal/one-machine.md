# Capacity on one machine, after the work for a fleet

**Decision.** Nodes that share a machine keep to a share of its cores, a busy node waits less between
iterations, and admissions are divided among the shards. **Capacity is still lower than at `aa64b0d`.**
[Performance](runs/figures-before-0.1.0.md#since-the-work-for-a-fleet) has that comparison.

All runs were verified, on 32-core AMD VMs whose fsync takes 0.2 ms. They were short: 5 or 8 s after 5, with
at most 100,000 records preloaded. Figures are p50 / p99 in ms, and CPU is in µs for each update on all three
nodes. The VMs differed, so compare only within a table. A fifth VM's host was too busy for its runs to count.

## A share of the cores

The nodes that a load reached first took more threads than the last could get. Busy nodes now count each
other. At 70,000 updates a second:

| | | | |
|---|--:|--:|--:|
| without shares | 11.9 / 125 | 12.3 / 24.3 | 12.6 / 21.7 |
| with shares | 11.2 / 17.4 | 12.7 / 21.9 | 11.8 / 17.9 |

## Shorter waits

An update cost the same CPU as at `aa64b0d`, yet its median was 4 ms longer, with threads two thirds busy.
Doubling the period between iterations to 600 µs added 5 ms, so an update waits for about seventeen periods.
The measured round trip was 0.3 to 0.6 ms on loopback, nearly all of it the nodes' own delay. At 85,000:

| | | | CPU |
|---|--:|--:|--:|
| `aa64b0d` | 8.7 / 20.2 | 8.4 / 15.9 | 185 |
| a period of 300 µs | 12.8 / 21.2 | 13.6 / 21.6 | 200 |
| 150 µs | 11.8 / 21.8 | 9.8 / 19.3 | 207 |
| **150 µs, and no waits that follow the round trip** | 10.2 / 18.6 | 10.1 / 18.4 | 212 |
| and no remote coordinators | 10.1 / 16.8 | 11.8 / 22.5 | 210 |
| and 50 µs | 10.0 / 19.1 | 8.7 / 16.8 | 223 |

So the period is 150 µs, and 0.5 ms is taken off each measured round trip. On another VM, at 80,000, the
shorter period gained less for 8% more CPU: 20.2 / 43.5, 11.9 / 23.3 and 12.7 / 23.7, against 35.0 / 105,
13.2 / 22.3 and 13.8 / 25.2. Neither change was measured on separate machines.

The start of a load still made round trips long, and so the period, which stayed at 0.3 to 1.1 ms for seconds. A
round trip too short to measure now halves the estimate. At 80,000, in turn, on a host that grew quieter:

| | | | |
|---|--:|--:|--:|
| `aa64b0d` | 10.3 / 20.4 | 9.5 / 18.9 | 8.3 / 15.6 |
| before | 38.1 / 182 | 15.1 / 35.9 | 12.2 / 25.2 |
| **after** | 30.6 / 131 | 11.0 / 23.1 | 10.0 / 17.6 |

An update still costs about 240 µs, against 190 to 200. With `--shards 6` it cost 224 against 246, on another VM.

## Overload

Each shard admitted 128 jobs in an iteration, a figure chosen for six shards. With 19, we think that no queue
formed, so nothing was refused and the generator drowned in its own calls. Offered 160,000 a second:

| | committed in time, a second |
|---|--:|
| `aa64b0d` | 122,000 |
| 19 shards, 128 jobs each | under 2,500 in four runs |
| `--pin`, which has six shards | 115,000 |
| 19 shards, 24 jobs each | 97,000 |
| **768 jobs divided among the shards, so 40 each** | 7,000, 15,000, 109,000 |

These rows come from three VMs. The host was stealing CPU during the two bad runs of the last row, so the
collapse was rarer and not cured. The guess above was incomplete: [overload](overload.md#a-window-for-late-votes) has
the cause and the cure. At 95,000 it had come in two runs of three, and now in none of three. A
bound of 24 cost some latency there: 20.2 / 39.4 against 18.4 / 33.0.

## Four mechanisms that had never been shown to pay

Each pair ran at the same time on the two halves of a VM, with `--pin`, and the halves were swapped.

| | figure | with | without | |
|---|---|--:|--:|---|
| The allocator's thread cache, at 35,000 | CPU | 226, 225, 251, 259 | 237, 224, 259, 259 | Kept, for about 2%. Later deleted: two pairs of four showed no gain, for 175 lines with `unsafe`. |
| The second Protobuf codec, at 35,000 | CPU | 231, 219, 254, 252 | 240, 225, 259, 253 | Kept, for about 2%, and 3% in the client. |
| Partition migration, at 45,000 with `--hot-share 80` | p99 | 19.6, 18.4, 25.5, 24.9 | 22.7, 21.7, 23.9, 18.3 | No gain. Not yet removed. |

- Runs in turn, at 70,000, were too noisy to show the first two: 220, 206 and 215 with both, 216, 220 and 229
  without the cache, and 214, 214 and 204 without the codec.
- Migration showed nothing at 50,000 with `--hot-share 60` either: 18.1, 18.3 and 17.1 against 17.8, 17.9 and
  19.2. It was not tried with a hot partition at its limit, which should come before removing it.
- `Worker::finish_leaders` was removed (`2307fe7`). The server had stopped calling it when it
  [measured no faster](elastic-threads.md#wrong-guesses), and only the simulator still did.

## The renames cost nothing

At 60,000 with `--pin`, in alternate runs, an update cost 238, 220 and 223 at `39b2b1c`, and 230, 223 and 220
at `f138b6d`.
