# Bug 1312: a static member was replaced by a late join

**A join must name the member that it replaces, so it takes a live client to replace one.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** A join timed out and its retry succeeded. TCP then delivered the first, and polls failed with `instance_replaced`.

**Cause.** The last join to arrive won.

**Fix.** The coordinator answers with the instance's holder, and the client asks again. That needs no clock and nothing stored. A member that joins again after its removal replaces nobody. A coordinator whose generation is behind a member's no longer calls it replaced.

**Cost.** One more round trip for a takeover, and three fields of the protocol.

**Test.** The conformance case "a late join displaces no newer one". `a_join_replaces_only_the_member_that_it_names`.
