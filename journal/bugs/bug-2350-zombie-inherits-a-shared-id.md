# A zombie that took a shared transactional ID paid twice after its successor had restarted

**Only the client that committed an offset may go back from it.** [A later rule](bug-2352-owner-taken-for-a-zombie.md) has replaced this one.

## How it showed

An independent test of the fix of [bug 2301](bug-2301-owner-cannot-seek-back.md) found it on three nodes, before any release had it. The owner paid two orders, and restarted. A zombie that named no member then took their common ID, paid the first order again, and moved the offset from 2 to 1.

## The cause

A new client of an ID inherited its right to go back, if the partition had changed owner. KafkaJS takes its ID at its first transaction, so a zombie can be that client.

## The fix

Nothing is inherited.

## The cost

An owner that names no member, and replays straight after a restart, must first commit its position outside a transaction.

## The tests

`a_zombie_that_takes_a_shared_id_after_its_successor_has_restarted_is_refused`, in `transactions/tests/races`. The test of bug 2301 required those same requests to succeed. Its owner now commits once before it goes back.
