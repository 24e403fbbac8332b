# A copy of a batch outlived its chosen ID

**Once a copy of a batch may have run, its call ends 2 minutes before the chosen ID could be forgotten. All four
libraries keep this rule, and so does a node that forwards.**

One HTTP request with `Idempotency-Keep: 100ms` added 2 to a counter when its leader froze. The node that forwarded it
sent a second copy to the next leader, which had committed the first and had already forgotten the ID. The retry rules
of every library ignored the ID's time to keep.

An ID's lifetime starts no sooner than its call. A node starts no attempt after a copy's timeout, and that ends by the
call's deadline. So moving the deadline bounds both the sending and the running of later copies. The margin is for a
copy that is delayed on its way, such as the first one, left in the buffer of a connection that was cut. A copy
that is delayed for longer than that is recognised by its date: see [bug 153](bug-153-copy-delayed-past-its-id.md).
A Kafka producer's batch is exempt, because a condition on the producer's row lets only one copy commit.

The other choice was to store every chosen ID for at least a minute. That multiplies the memory of short IDs, and does
not cover a client whose timeout is longer.

The tests are the last two of the policy's `unknown_outcomes.rs`, and the conformance suite's `short_ids.rs` for every
library.

The cost is availability: a batch whose ID is kept for 2 minutes or less ends as unknown if its leader fails while it is
in flight.

**Review.** An independent review saw both of the policy's tests fail without the fix, and read the four libraries and the forwarding path. It found the cost needed while a
request has no date: with a smaller margin, a first copy that TCP sends again after a cut has healed could outlive a short ID.
