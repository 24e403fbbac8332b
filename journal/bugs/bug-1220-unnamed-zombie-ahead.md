# A zombie that names no member, and is ahead of the new owner, publishes events twice

**Fixed: a group that has had members [refuses offsets that name none](../unnamed-offsets.md), and the guesses are deleted with their tests. The rest of this entry is from before that.**

## How it showed

It is what the fix of [bug 1219](bug-1219-unnamed-zombie-rewinds.md) leaves. A member processes events 0 to 2, and is paused. Its successor processes 0 and 1, and commits offset 2.
The first then sends offset 3 with no member's ID, and commits.

## The cause

TxnOffsetCommit has only the next offset. The owner's own next request, after event 2, would be the same but for its transactional ID, and an owner may use any number of those.

## The tests

`a_zombie_that_names_no_member_and_is_ahead_of_the_owner_publishes_nothing_twice`, in `transactions/tests/races`, is expected to fail.

## Kafka

[Kafka 4.4.0](../runs/against-kafka.md) commits the same requests, and pays orders 0 and 1 twice.

## Why no fix is possible

| option | |
|---|---|
| Refuse every such offset while the group has members | KafkaJS can name no member, so it could not use transactions with groups. |
| Let the first transactional ID after an assignment keep the partition | The zombie can be first, and a pool of producers would be fenced. |
| Fence a transaction, or an epoch, that began before the assignment | The zombie can be paused before either begins: KafkaJS takes its epoch at its first transaction. A member that rejoins keeps its epoch too. |
| Go by the client's host and ID | Instances share both, behind one address or on one machine. |

No rule can do. Take a second history, in which the first process has died, and the owner has a pool of two producers, and uses the other for event 2. Kore gets the same requests in both, apart from the records' contents.

Name the member, or use one transactional ID for each input partition, and take it before reading the committed offset.
