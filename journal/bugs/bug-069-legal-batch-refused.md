# A batch within the limits could not be sent

**The bound on a message's elements is now 204,800, which covers the largest valid batch.**

A batch of 50,000 events for one stream partition, with one header each, is within the documented limits. The node
closed the connection that brought it, so the Rust client and any node that forwarded it reported an unknown outcome.

Before it decodes a large message, a node counts its elements. An event counts twice, as an `Append` and as an `Event`,
and the bound did not allow for that. The other three libraries have the same bound. Python's counted each event once,
so it sent calls that the node refused in that way.

The test is `the_largest_valid_batch_passes`, in the wire crate's `codec.rs`. The cost is that decoding a hostile
message can take about half as much memory again.

**Review.** An independent review saw the test fail with the old bound.
