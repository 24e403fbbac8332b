# Nobody could free the memory that chosen IDs hold

**`kore cluster forget` frees the values in the outcomes of long-lived chosen IDs, or gives up the IDs themselves. No node does either by itself.**

## How it showed

A user could store outcomes under chosen IDs that are kept for years, each with 64 KiB of values that it had read, until a node was near its memory limit. Since
[bug 92](bug-092-outcomes-past-the-limit.md) no node died of that. But writes were refused from then on, and neither dropping the table nor removing the user freed anything.

## The fix

`forget values` keeps the fact that a batch committed, with its versions and offsets, so no retry is applied twice. The receipt then has no reads at all, which cannot be mistaken for
absent keys. `forget ids` is for very many small outcomes. It keeps each ID until three minutes after it was stored, since a library may be resending the batch until then.

An operator picks the IDs by the time that they have left. A partition keeps only an ID's digest, so it cannot pick by user. Nor does dropping a table free the values that were read
from it: a retry would get another receipt, though nobody had agreed to that.

The order is a batch on a built-in table, one for each partition. So it is applied once, at the same place in every replica's log, and near the limit it passes as a delete does.
It needs `admin:cluster` and cluster version 3, and is audited.

## The tests

`root_frees_a_node_that_outcomes_have_filled` on a real node, and the two tests that begin with `an_operator` in the simulator's `chosen_ids.rs`. They replace a test that expected a
table's drop to free the values.

**Review.** It found [bug 254](bug-254-forgetting-after-a-leap.md) and [bug 255](bug-255-freed-reads-in-libraries.md).

## The cost

A shard does nothing else while one of its partitions rewrites those IDs, and the next checkpoint writes them again.
