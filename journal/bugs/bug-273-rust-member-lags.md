# Bug 273: a Rust member that committed after each poll fell several commits behind

**A Rust tail's queue is bounded in bytes, and holds up to 64 small pushes.**

**How it showed.** On a very busy machine, the conformance suite's Rust member got an event after 2.0 s, with a limit of 2.03 s. The other
libraries took under 0.8 s. Its history showed that each poll had the events of only some subscriptions.

**Cause.** The queue held four pushes, however small, and a poll takes only what is queued. A tail can have four subscriptions on each node, so
they were served in turns, one commit apart. That is inferred from the history and the code.

**Fix.** A push takes room by its size. Four large pushes still fill the queue.

**Test.** `the_queue_holds_many_small_pushes_or_a_few_large_ones`, in `client/src/tail/queue.rs`, and the suite's limit on pauses.

**Cost.** A stalled reader of small events can hold 1 MiB in this queue, as one of large events did.
