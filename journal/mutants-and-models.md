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
