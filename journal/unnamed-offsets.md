# Offsets that name no member

**A group that has had members refuses a Kafka transaction's offsets if they name no member. The transaction can then only abort. The group's setting `unnamed.offsets=accept` chooses Kafka's rule.**

## The problem

TxnOffsetCommit may leave out the member and its generation. KafkaJS always does. Kore then guessed whether the sender was a zombie, from how far other transactions had got and from how members had lately left
([bug 2352](bugs/bug-2352-owner-taken-for-a-zombie.md)). A zombie's requests can equal a sound pool's, so every version of the guess was wrong in both directions:

| the guess | bugs | with real KafkaJS |
|---|---|---|
| let a zombie commit | [1220](bugs/bug-1220-unnamed-zombie-ahead.md), [3251](bugs/bug-3251-zombie-looks-like-a-pool.md), [4602](bugs/bug-4602-zombie-sends-an-uncommitted-position.md) | A member that was frozen past its session paid two orders twice. |
| refused an owner | [3200](bugs/bug-3200-new-pool-taken-for-a-zombie.md), [5152](bugs/bug-5152-successor-with-unmoved-positions.md) | A pool's later order committed, the earlier was refused, and the offset passed it. |

## The options

| option | |
|---|---|
| Always accept, as Kafka does | It skips nothing, but pays twice under default settings. It is the opt-in. |
| Bind a partition to one transactional ID | KafkaJS takes its ID at its first transaction, so the zombie can take it last. |
| Refuse only while the group has members | The zombie wakes after its successor has left too. |
| **Refuse once the group has had a member** | KafkaJS, and sarama's `AddMessageToTxn`, need the setting. One test of sarama's own suite fails without it. |

## How it is built

- **"Has had members" needs no new stored field.** It is "has a member, or a generation above 0". The last member to go raises the generation, and every release has stored that in the group's row, which dormancy only moves.
- **A deposed coordinator cannot accept wrongly.** It accepts only for an empty group, and then writes the group's row on the condition that it still coordinates.
- **A first member that joins later** deletes the fencing token, as any new owner does.
- **The refusal is sent only after the ID's row says `AbortOnly`.** Otherwise a program that ignores the error would commit its records without their offsets. A late copy of the request is held to the same checks as one that adds offsets.
- **`kore group describe` learns of a refusal from a row** beside the group's settings, which lasts a day. A counter in the coordinator would be lost at its next move. TxnOffsetCommit has no field for a message.
- **A transaction that is open across the upgrade** becomes abort-only if its row shows an unnamed offset whose partition had an owner, or had lately lost one. Rows from before cluster version 7 do not show that, and commit under their fencing token.

## What an independent test found

A group that Kore deleted as idle had no history, so two frozen members both paid. [A row now outlasts the group](bugs/bug-6050-idle-group-forgets-its-members.md) by 7 days at first, and [now for good](bugs/bug-9508-deleted-group-forgets-its-members.md).

These held, with real KafkaJS on three nodes: a member's transaction that was open across the upgrade from cluster version 7 was fenced, and one in a group that nobody had joined committed. A first member fenced an open transaction.
The refusal and `accept` outlasted a killed node and a restore, and the refusal the upgrade. A commit after a restore got `UNKNOWN_SERVER_ERROR`.

## Unknown after a restore

[Bug 2311](bugs/bug-2311-commit-unknown-after-a-restore.md) was called impossible, because success and `PRODUCER_FENCED` are each wrong in one of two histories. `UNKNOWN_SERVER_ERROR` is wrong in neither.
The row that replaces one which may have lost writes records why, so each retry gets the same answer, and so does an abort. An ID with no row gets it too, if its partition's term epoch has ever changed.
If only a partition with records lost writes, the ID's row still shows that the transaction is open. `PRODUCER_FENCED` is then true, and stays.
