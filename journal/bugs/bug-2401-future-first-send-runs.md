# Bug 2401: a first send in the future made a late retry look fresh

**Such a retry counts as late, by the rule of bug 1322.**

**Who found it.** A review of the fix of bug 1111.

**How it showed.** HTTP and Rust ran a batch whose first send was a day ahead, whatever its true age.

**Cause.** The age was cut to 0.

**Fix.** One function gives the age for cancellations and retries alike.

**Cost.** A caller whose clock is over 10 seconds ahead of the nodes' has its dated batches cancelled, over HTTP and gRPC.

**Test.** `a_first_send_in_the_future_does_not_make_a_retry_fresh`.
