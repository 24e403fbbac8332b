# Bug 3107: a first send that a node held committed after its cancel

**A node dates a batch by its arrival, if it could hold the batch for longer than its ID is kept.**

**Found by.** An independent test of the core, on real processes.

**How it showed.** A first send over HTTP, with a timeout of 60 s and a key kept for 30, waited at a cut-off node. A cancel got the final `cancelled`, or a retry committed. The cut healed after the key's end, and the first send committed.

**Cause.** Only a batch that said when it was first sent had a limit on its copies' dates. Any other got a fresh date when it was forwarded.

**Cost.** Such a batch gets "too old" if it waits for longer than its ID's time.

**Test.** `a_cancel_that_overtakes_a_request_at_a_cut_off_node_gives_no_wrong_answer`.
