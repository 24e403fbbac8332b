# A retry after its chosen ID's time runs again

**Fixed. A chosen ID now needs the date of its first send: see [first-send](../first-send.md).** What follows is the earlier attempt, which held the interface fixed.

- **Found by** a review of the assumptions.
- **It shows** when a caller gets "unknown", waits longer than the ID is kept, and sends the batch again. It is applied a second time.
- **Cause.** A chosen ID has no date, and no bounded memory holds every ID. But a library knows when it first sent the batch that it hands back.
- **Fix.** Near the ID's end, such a retry cancels the ID in place of running. It gets the first outcome while that is stored, and "too old" afterwards. Python, Java and TypeScript keep the time with the ID's object, and Go with the batch and the error's ID, until there is a final outcome. The command prints `--first-sent`. HTTP and gRPC share the node's code.
- **Why each library judges for itself.** One clock then gives both ends of the age, so a steady error in it does no harm. For a step back, see [bug 2452](bug-2452-clock-set-back.md).
- **Cost.** A retry in the ID's last two minutes that has no outcome is cancelled, where it used to run. `Batch` has one more field. In Go, an unknown outcome's chosen ID is no longer `==` to the one that was given.
- **Tests.** `late_retries`, on real processes and in the conformance suite. `a_late_retry_with_no_time_of_its_first_send_runs_once` is expected to fail.
- **Why the rest cannot be fixed.** Once the ID is forgotten, the cluster's state is the same whether or not it was used, and an undated retry has the same bytes as a first send. So the cluster must run both or neither. To require the time would refuse every existing caller.
- **Nor can a library remember the name.** Take two programs that get "unknown", wait past the ID's time, and send an equal batch with an equal ID that they built anew. One means a retry, and the other means the next day's job, which the manual allows. They make the same calls, so the library must run both or neither. Only the ID or batch that the error handed back tells them apart, and that has the time already.
