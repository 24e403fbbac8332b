# A zombie pays twice if it also sends an idle position that no transaction has committed

**It is open for a zombie that began at the idle partition's end. One that began at the group's offset is refused.**

**Who found it.** It is what the fix of [bug 4600](bug-4600-zombie-sends-an-empty-partition.md) leaves. A scripted race shows it.

**How it shows.** A zombie names no member, and sends exactly the offset that the new owner has reached. It adds its position, above 0, in an idle partition. That passes for progress, so the zombie looks [ahead of the owner](bug-1220-unnamed-zombie-ahead.md).

## The part that is fixed

The position is left out of the comparison if all of these hold:

| condition | the sound program that needs it |
|---|---|
| It is the group's offset, whose row is older than the owner's row. | An owner whose auto-commit came first, as in [bug 2352](bug-2352-owner-taken-for-a-zombie.md). |
| No transaction has committed that partition. | A pool whose auto-commit came just before a rebalance, which writes the owner's row again. |
| Another of its offsets was reached under the present owner. | A new owner in the same case, which is idle where its predecessor stopped. |

**Cost.** Up to 11 bytes for each pending offset, in a layout that is new in cluster version 7. One more program gets `ILLEGAL_GENERATION`: a pool whose first transaction in a partition follows both its auto-commit and a rebalance, and repeats a position of another producer's. That program loses those events whenever the rebalance moves the partition.

## Why the rest cannot be fixed

The zombie sends offsets 1 and 7, and the group has no offset in the second partition. Take a second history, in which the new owner has a pool of two producers that send all their positions.
One has committed offset 1. The other has processed the second partition's first seven events, and sends 1 and 7. Kore gets the same requests in both, apart from the records, and the pool must commit.

An offset that the idle partition's new owner has committed again outside a transaction looks like that pool's auto-commit in the same way.

## The tests

In `transactions/tests/races`:

- `a_zombie_is_refused_though_it_also_sends_the_position_at_which_another_owner_began` fails without the fix.
- `a_zombie_is_refused_though_it_also_sends_an_idle_position_that_no_transaction_has_committed` is expected to fail. `a_pool_that_sends_all_its_positions_commits_the_first_events_of_a_second_partition` makes the same requests.
- `a_pool_that_sends_all_its_positions_commits_past_the_one_at_which_its_member_began` and `an_owner_that_sends_all_its_positions_commits_after_an_auto_commit_and_a_rebalance` have the table's programs.
