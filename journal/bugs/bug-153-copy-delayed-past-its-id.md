# A copy that was delayed past its chosen ID's time ran again

**Each copy of a batch with a chosen ID has a date. The ID's partition runs no copy that is older than the time to keep, and remembers the ID for that long from the date.**

This was what remained of [bug 54](bug-054-copy-outlives-its-id.md). A library sent a second copy of a batch, which committed. The first copy was held up on its way, for
example in a proxy, until the chosen ID had been forgotten, and then reached a leader. It was applied too, because it had the same bytes as a new use of the ID.

A node now gives a date in each description. A client adds the monotonic time since, and puts that in the copy's options. A node that forwards does the same by its own
time. Once a copy may have run, all later copies of the call keep its date. The check is made as the log is applied, under the ID's lock, so no queue inside the cluster can
delay a copy past it. A late copy stores nothing, not even an abort.

No clock of a client can make a batch run twice in one call:

- The wall clock is not used. A date that is too early, as after the client's machine was suspended, only has the copy refused.
- A date that is over a second ahead is refused too. Within that second, the ID's time to keep starts from the date.
- The date includes the clock epoch. So a date from before `accept-clocks` is too old, even if the time was set back.

The refusal is `TOO_OLD`, because another copy may have run. A library knows whether one has. If none has, it asks for the date and tries again. Otherwise it goes on
asking for the outcome under the old date, and ends as unknown if there is none.

A copy may always be a second old, or an ID that is kept for a millisecond could never run. So the date does not protect an ID that is kept for less than a second.
Nor does it protect a request that has none: one from an older library, or on its way to a node by HTTP or plain gRPC. Such a copy cannot be told from a new use of the ID.

**Review.** That covered one call. A later call's copy has a later date, and outlived the ID. Since [bug 231](bug-231-copy-of-a-later-call.md) no copy runs after bug 54's margin
of 2 minutes, and the date of a long call trails the present.

The tests are the first three of the simulator's `chosen_ids.rs`, the policy's `a_copy_gets_a_new_date_only_until_one_may_have_run`, and the conformance suite's
`late_copy.rs` for every library. The test that first showed the bug sent a late copy with no date. It now sends the date that a library would.

The cost is a new variant in the log, which needs cluster version 3. After `accept-clocks`, each client's first batch with a chosen ID takes a refresh and a retry.
