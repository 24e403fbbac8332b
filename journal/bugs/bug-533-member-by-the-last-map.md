# Bug 533: a member that joins without the control group can be denied a stream that was made again

**This is open. It gives no wrong event, and a member that joins again works.**

**How it shows.** A stream is dropped and made again, and a client's map is from before that. The client joins a group while the control group does not answer.
The member's polls then fail with `unknown_stream`, although the name was in use throughout. Rust's `tail_pages`, which never asks the control group as it opens, can fail in the same way.
Go, Java and Python wait only 0.4 s for the control group, so in those it is enough that the client has its map from a node that is cut off.

**Cause.** The member is bound to the old stream's ID, as a tail was in [bug 532](bug-532-tail-by-the-last-map.md).

**Why that fix does not serve.** A tail ends at its error. A member is polled again after a retryable one, and a processor does that by itself, so it would retry with the old ID for ever.
It cannot just take the new ID, because it may have positions in the old stream before it has had a page: that was [bug 550](bug-550-position-in-a-dropped-stream.md).
To require the control group would stop readers of healthy partitions. `tail_pages` keeps the final error because members, and nodes that relay a tail, read through it.

**Not tried.** A member that has had no page could give up its partitions and positions, and join again by itself.

**Test.** `cut_off::no_member_is_denied_a_remade_stream_while_the_control_group_is_silent` is expected to fail.

**Fixed since.** A join carries its stream's ID, which the coordinator's own partition checks. `tail_pages` ends as unavailable, unless its caller names the ID.
