# Stored outcomes passed the memory limit

**A batch's outcome counts as data on the partition of its request ID, so the batch is refused while a replica of that
partition is near a limit.**

A user who could only read sent batches that read a value of 60 kB, each under a request ID. Every replica stored the
value each time. Puts were refused as near the limit, and these batches went on until the nodes were killed for memory.

Only puts, adds and events counted as adding anything. Now every batch with an ID does, with one exception. Deletes make
room and consumers must go on, so a batch of deletes or offset commits passes if its outcome can hold no value and lasts
only for the ID window.

The test is `only_a_plain_delete_stores_an_outcome`, in the simulator's `near_limit.rs`.

The cost is that near a limit, a read that has an ID and a delete that has a chosen ID are refused. Both pass without
one.

**Review.** Nothing could delete a chosen ID, which was [bug 154](bug-154-chosen-ids-cannot-be-deleted.md). The receipts of plain deletes were bounded only by their rate and the ID window, which was [bug 241](bug-241-receipts-near-the-limit.md).
