# The commit path, rewritten for fewer instructions

**Decision.** Every batch takes one path, on which its sub-batches, commands and letters are written once and read in place. There is no fast path beside a general one. Old formats are converted where they are read.

## The problem

Three nodes took 135 µs of CPU for an order update, and a bare prototype of the same protocol took 45. Their profile looked flat, and two rounds of tuning had gained little.
[The meter](the-meter.md) showed why: about half of the workers' 125,600 instructions decoded and moved enums or looked up maps, in code that was inlined into every stage. The path also overflowed the instruction cache.

## The options

- **More tuning of the old codec.** With fixed-width numbers it saved 14,800 instructions and no time, and the log grew by 35%.
- **A fast lane for the main job's shape.** A spike did that, and reached 48,000. It had two stores of intents and two encodings, its log was 18% larger, and a hot balance or a chosen ID gained nothing. Its one hang was in the hand-over between the paths.
- **One new path.** This is what stands. It costs more than the lane, because every kind of batch goes through it.

## What each step gained

Each row is the meter's count with 48 groups, before and after that step alone. The steps were built side by side, so a row's gain was measured on the rows that had landed before it.

| step | instructions saved | entry |
|---|--:|---|
| flat sub-batches | 8,300 | [flat-sub-batches](flat-sub-batches.md) |
| the one-pass planner | 3,100 | the same |
| letters in place, watermarks and the coordinator's ring, which were built as one | 23,900 | [letters](letters.md), [watermarks](watermarks.md) |
| a handler for each kind of letter, and plain votes that are never an enum | 1,600 | [letters](letters.md) |
| a sweep in one pass | 2,700 | [one-pass-sweep](one-pass-sweep.md) |
| a round of ReadIndex counts its answers before it looks at them | 200 | |
