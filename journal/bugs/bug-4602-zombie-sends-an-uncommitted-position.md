# A zombie pays twice if it also sends an idle position that no transaction has committed

**Fixed: a group that has had members [refuses offsets that name none](../unnamed-offsets.md), and the guesses are deleted with their tests. The rest of this entry is from before that.**

**Who found it.** It is what the fix of [bug 4600](bug-4600-zombie-sends-an-empty-partition.md) leaves. A scripted race shows it.

**How it shows.** A zombie names no member, and sends exactly the offset that the new owner has reached. It adds its position, above 0, in an idle partition. It began there at the end, or at an offset that was committed outside a transaction.

**Why it is not fixed.** Take a new owner after a crash, which also sends all its positions. It is idle where its predecessor stopped, and has processed events of the second partition. Its transaction has the same offsets, and must commit.

| option | why not |
|---|---|
| Take the group's committed offset for idle | It refuses that owner if its auto-commit came first, which is [bug 2352](bug-2352-owner-taken-for-a-zombie.md). |
| Do so only if the offset was committed before the present owner got the partition | It was tried and undone, because it [refused a sound program](bug-5450-reconnected-producer-taken-for-a-zombie.md). It also left the zombie that began at the end. |

**The attempt.** It left a position out of the comparison on three conditions. It was the group's offset, in a row older than the owner's. No transaction had committed that partition. Another of the offsets had been reached under the present owner.
But each rebalance writes the owner's row again, so an auto-commit before it passed for the owner's start. That traded a duplicate, which Kafka's protocol also allows, for a refusal that can make a program skip events.
To keep that row's version while its member stays might mend this. It was not tried.

**No rule can refuse the zombie that began at the end.** It sends offsets 1 and 7, and the group has no offset in the second partition. Take a second history, in which the new owner has a pool of two producers that send all their positions.
One has committed offset 1. The other has processed the second partition's first seven events, and sends 1 and 7. Kore gets the same requests in both, apart from the records, and the pool must commit.

**Tests.** `a_zombie_is_refused_though_it_also_sends_an_idle_position_that_no_transaction_has_committed`, in `transactions/tests/races`, is expected to fail.
`a_new_owner_that_sends_an_idle_position_commits_after_its_consumers_auto_commit` has the owner, and `a_pool_that_sends_all_its_positions_commits_the_first_events_of_a_second_partition` has the pool.
