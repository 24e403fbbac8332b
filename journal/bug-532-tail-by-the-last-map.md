# Bug 532: a tail that opens without the control group can be denied a stream that was made again

**This is open. It gives no wrong event, and a tail that is opened again works.**

**How it shows.** A stream is dropped and made again, and a client's map is from before that. The client opens a tail while the control group does not answer.
Once the control group is back, the tail fails with `unknown_stream`, although the name was in use throughout. Go, Java and Python wait only 0.4 s for the control group.

**Cause.** A partition delivers whatever has become of the control group, so a library then goes by its last map. The tail is bound to the old stream's ID.

**What is left to try.** A library could fail such a tail as unavailable until it has had a page, as a node does since [bug 531](bug-531-tail-of-a-remade-stream.md).
A group's member must not then retry, because its positions may be those of the old stream. To require the control group would stop readers of healthy partitions.

**Test.** `cut_off::nor_is_one_that_opens_while_the_control_group_is_silent` is expected to fail.
