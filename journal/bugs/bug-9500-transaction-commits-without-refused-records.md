# Bug 9500: a Kafka transaction committed without the records that Kore had refused

**A refusal is saved before its client hears of it, and the transaction cannot commit without those records.**

- **Found by** an independent test of Python's Kafka clients.
- **How it showed.** aiokafka sent 100 MB past the limit on a transaction's size, and awaited no record's own result. The commit succeeded with 134 of 200 records, and the group's offset was 200.
- **Cause.** A refusal left the transaction able to commit. That held for every refusal: a record's size, its key's placement, a missing key, a gap in the sequence numbers.
- **Fix.** After any code on which a client may give up, the transaction is abort-only. Java's producer splits a record batch on `MESSAGE_TOO_LARGE`, and a gap may yet be filled. So for those two the partition's head notes the sequence numbers as owed, and the commit needs them all staged. A late copy, whose numbers have been passed, owes nothing. If the refusal cannot be saved, the client gets a retriable code instead.
- **A wrong guess.** It is not enough to note where the refused records end. A partition with no head takes a later record batch, which would pass that mark.
- **Cost.** An application that ignored a refused record and committed now gets `PRODUCER_FENCED`. A head has one more byte, and a refusal takes one write.
- **Tests.** `kafka::refusals` in the cluster tests, `refusals` in `transactions/tests/races`, and aiokafka in the Kafka stage.
