# A retry after its chosen ID's time runs again

**A retry that says when it was first sent can no longer run twice. Rust's `commit` says so by itself, and HTTP takes a header. It stays open for the other libraries, the command and plain gRPC.**

- **Found by** a review of the assumptions.
- **It shows** when a caller gets "unknown", waits longer than the ID is kept, and sends the batch again. It is applied a second time.
- **Cause.** A chosen ID has no date, and no bounded memory holds every ID. But a library knows when it first sent the batch that it hands back.
- **Fix, so far.** Near the ID's end, such a retry cancels the ID in place of running. It gets the first outcome while that is stored, and "too old" afterwards. The other four libraries need the same few lines around their `cancel`, and have not got them. A caller that builds the batch anew after a restart must keep the time itself.
- **Cost.** A retry in the ID's last two minutes that has no outcome is cancelled, where it used to run.
- **Tests.** `late_retries`, on real processes. `a_late_retry_with_no_time_of_its_first_send_runs_once` is expected to fail.
