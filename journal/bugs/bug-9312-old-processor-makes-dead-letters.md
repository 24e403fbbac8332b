# A processor of 0.2.0 turned every event into a dead letter

**A group request of an unknown kind is refused as `incompatible`, which stops such a processor before it passes anything.**

**Who found it.** An independent test of the libraries.

**How it showed.** The README's processor, in four languages, never called its handler. It stayed up with a lag of 0, and every payment was a letter that would expire in seven days.

**Cause.** It announces each call of its handler, with a request that 0.3.0 removed. The node answered `malformed`, which the processor counts as its event's failure, and five of those make a letter.

**Fix.** The refusal is one that every library of 0.2.0 takes as fatal. An empty answer would have kept them running, but they would still give up on an event after five attempts.

**Test.** `a_group_request_of_an_unknown_kind_is_refused_as_incompatible`, in `crates/tools/cli/tests/cluster/group_offsets.rs`. The four old libraries were run by hand.
