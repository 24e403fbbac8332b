# The last runs after the fixes

**No run lost or doubled a write. Two of the long runs did not pass: the simulator failed on 5 of 114,000 seeds, and the 30-minute fault suite stalled in its last scenario.**
They found known issues [590](../bugs/bug-590-old-id-behind-slow-clocks.md), [591](../bugs/bug-591-cut-after-a-truncation.md) and [593](../bugs/bug-593-waste-takes-the-room.md), and [a fault of the simulator](../bugs/bug-592-late-first-copy-unjudged.md).

`a06f38f0` has the last change to the server, and `d7aac729` the last to the libraries. All ran on one busy machine with 32 cores.
[The check of promises](check-of-promises.md) has its own entry, and [the changelog](fixes-of-0.1.0.md#what-the-fixes-cost) has the timing of the main job.

## The simulator

These seeds had not been run before. The code was `a06f38f0`.

| mode | first seed | seeds | failed |
|---|--:|--:|---|
| plain | 70000000 | 25,000 | 70003956, by issue 590 |
| `--timers` | 70100000 | 25,000 | 70117721, by issue 590 |
| `--compaction` | 70200000 | 25,000 | 70215409, by issue 590 |
| `--backups` | 70300000 | 25,000 | 70322867, by issue 591. 70305023, by bug 592, and it passes with that fix. |
| `--recovery` | 71000000 | 10,000 | none |
| `--moves` | 72000000 | 2,000 | none |
| `--memory` | 72100000 | 2,000 | none |

The oracle makes no allowance for 590 or 591. So a long sweep can still fail by them.

## The fault suite

`cargo xtask faults --duration 30m --seed 4001` ran once, at `d7aac729`, and **failed**. In the last of its 161 scenarios, `large-rewrites`, a put was refused for 90 s on a nearly full disk. That is issue 593.

Its history had no violation, in 5,578,182 calls and 1,999,302 committed batches. Porcupine ran out of time on 15 of 651,427 keys.

## Forty nodes

Forty processes ran `kore bench orders --local 40 --rate 2000 --clients 200 --preload 200000 --warm-up 10s --duration 60s --log-size 128MiB`, at `9c35109c`, once with each fault.
Both runs were verified, and no update failed. Neither met the goal of a p99 within 20 ms.

| `--fault` | updates | longest pause of writes | p50 | p99 |
|---|--:|--:|--:|--:|
| `kill-hot-leader` | 140,001 | 623 ms | 11.9 ms | 398 ms |
| `rejoin-empty` | 139,316 | 167 ms | 4.1 ms | 32 ms |

## Mutants

All were run twice, each time after their tests had passed with no bug planted.

- At `bd99a85c`, 554 of 559 were caught. Later fixes had come to cover the faults of the other five, or their tests had too much slack. Those tests are stricter now, or new.
- At `a06f38f0`, 572 of 574 were caught. One survivor was of those five, and its new test came later. The fix of bug 554 covered the other, which now takes both guards out.
- Those two and one new mutant were caught at `73859ff1`. That makes all 575.
