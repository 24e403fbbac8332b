# Bug 531: a stale map denied a tail a stream that had been made again

**Rust takes a tail's stream from the latest map. A node that takes it from its own map does not call it unknown before the tail has had a page.**

**How it showed.** A stream was dropped and made again while a node was cut off or paused. A tail over HTTP at that node then got a final `unknown_stream`.
A Rust client that had its map from that node opened `tail_from` on the old stream. Since [bug 490's fix](bug-490-counted-without-the-control-group.md), so did `kore stream tail --partition`.

**Cause.** A tail is bound to its stream's ID when it opens. These took the ID from a map of any age, and the leader rightly said that this stream was gone.

**Fix.** `tail_from` asks the control group first, as the other libraries do. So does a Rust tail that is told that its stream is unknown, since a stale node's map would have it subscribe again for ever.
A tail over HTTP, or over gRPC with no `stream_id`, stops as unavailable if its stream is gone before its first page. The retry resolves the name again.
A client's last map still serves while the control group is silent, which led to [bug 532](bug-532-tail-by-the-last-map.md).

**Tests.** `no_tail_is_denied_a_stream_that_was_made_again` and `a_node_that_wakes_does_not_deny_a_remade_stream_to_its_own_readers`, in `cut_off`, fail without the fix.

**Cost.** `tail_from` adds an entry to the control group's log. While that group is down, it opens later by half the client's timeout, or at most 5 s.
