# Bug 532: a tail that opened without the control group was denied a stream that had been made again

**A tail that opened by an unconfirmed map, and has had no page, ends as unavailable if the name has another stream.**

**How it showed.** A stream was dropped and made again, and a client's map was from before that. The client opened a tail while the control group did not answer.
Once the control group was back, the tail failed with `unknown_stream`, although the name was in use throughout. Go, Java and Python wait only 0.4 s for the control group, so one node that was cut off was enough.

**Cause.** A partition delivers whatever has become of the control group, so a library then goes by its last map. The tail was bound to the old stream's ID.

**Fix.** Each library notes that the control group did not confirm a tail's stream, until the first page. If the name proves to have another ID, the tail ends as unavailable,
as a node's does since [bug 531](bug-531-tail-of-a-remade-stream.md). That check has refreshed the map, so the next tail works. No tail changes its stream, and none waits longer for the control group.
A tail that was confirmed, or has had a page, still ends with `unknown_stream`. So does a group's member, which is [known issue 533](bug-533-member-by-the-last-map.md).

**Tests.** The conformance suite's `stale_tail` fails in every library without the fix. `cut_off::no_tail_is_denied_a_remade_stream_while_the_control_group_is_silent` covers Rust's `tail_from`.

**Cost.** A tail can end with a retryable error, and the application must then open another. If it does so from offsets that it kept, they apply to the new stream,
as they do in any tail that opens after the stream was made again.
