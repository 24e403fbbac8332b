# Bug 550: a reader went on in a new stream from its place in the dropped one

**A Rust member, and `kore stream fetch`, read only the stream that they began with.**

**How it showed.** A stream was dropped and made again between two of a member's heartbeats. The member had read three events of the old one. Its next poll failed, and the one after that
gave the new stream's events from offset 3. Its commit was fenced, and it then got them all from offset 0. So nothing was lost or applied twice in Kore, but the application saw events out of order.
`kore stream fetch`, held up by its pipe, printed the start of the old stream and the rest of the new one, and exited with 0.

**Cause.** Both opened each tail, or asked for each page, by the stream's name. The members of Go, Java and Python already kept its ID.

**Fix.** Both keep the ID, and fail if the name has another. A member takes it from the latest map as it joins.

**Tests.** `groups::a_member_does_not_read_a_new_stream_from_its_place_in_the_dropped_one` and `commands::a_fetch_fails_if_its_stream_is_made_again_while_it_prints`.

**Cost.** A Rust member must join again after its stream has been made again, where it sometimes went on by itself. Joining sends a barrier, and so waits for up to half of the client's timeout, and at most 5 s, while the control group is down.
