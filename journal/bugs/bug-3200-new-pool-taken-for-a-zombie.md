# After a crash, a pool's new producer that names no member can be taken for a zombie

**Fixed: a group that has had members [refuses offsets that name none](../unnamed-offsets.md), and the guesses are deleted with their tests. The rest of this entry is from before that.**

## How it showed

It is what the fix of [bug 2352](bug-2352-owner-taken-for-a-zombie.md) leaves. A member times out. Its successor has a pool of new transactional IDs, and one commits offset 2 before another sends its first, 1. The second gets `ILLEGAL_GENERATION`.

An independent test showed it in two more ways on three nodes. In one, the pool kept its IDs, but the second had never committed that partition. In the other, nothing failed: a rebalance moved the partition just before both commits.

## The tests

`a_pool_of_new_ids_commits_its_first_transactions_out_of_order_after_a_crash`, in `transactions/tests/races`, is expected to fail.

## Kafka

[Kafka 4.4.0](../runs/against-kafka.md) commits the pool's transaction. It also commits that of the zombie below, and so pays twice. If the pool crashes between its commits, Kafka skips the order too.

## Why no fix is possible

Take a second history. The member was only paused, and its successor has one producer, which pays both orders and commits offset 2. The member wakes, takes its ID as KafkaJS does, and sends offset 1.
Kore gets the same requests in both, apart from the records. So it must either refuse the pool, or let the zombie pay twice.

It refuses. The second program is correct, and would get no error. The first gets one, and skips the same events whenever it crashes between its two commits.
