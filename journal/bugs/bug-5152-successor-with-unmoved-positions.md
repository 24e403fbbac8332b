# After a crash, a producer's records are refused if none of its positions has moved

**Fixed: a group that has had members [refuses offsets that name none](../unnamed-offsets.md), and the guesses are deleted with their tests. The rest of this entry is from before that.**

**Who found it.** An independent test of the clients, with KafkaJS. Release 0.2.0 commits the transaction.

**How it shows.** A member commits offset 1 in a transaction, and crashes. Its successor has another transactional ID, and names no member. It writes a timer's record, and sends offset 1 with it. Each try gets `ILLEGAL_GENERATION`.

**Cause.** A [possible zombie](../../docs/kafka-transactions.md#offsets-that-name-no-member) is refused if it has records, and others have reached all its offsets. Since [bug 4600](bug-4600-zombie-sends-an-empty-partition.md), a position of 0 in another partition no longer lets it pass.

**Why no fix is possible.** Take a second history, in which a still earlier member read event 0 and was paused. It wakes after the crash, takes its ID as KafkaJS does, and sends its result with offset 1. Kore gets the same requests in both, apart from the record.
So it must refuse the timer, or let the zombie pay twice. It refuses, as in [bug 3200](bug-3200-new-pool-taken-for-a-zombie.md). To exempt a group's first crash would only put the error off until its second.

**Test.** `a_successor_commits_a_record_with_a_position_that_has_not_moved_since_a_crash`, in `transactions/tests/races`, is expected to fail.
