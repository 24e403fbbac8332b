# Bug 3106: a dated retry of a committed batch was told "aborted"

**Nodes and all five libraries check the age when a stored abort arrives, and allow 10 s for another machine's clock.**

**Found by.** Independent tests of the core and of the libraries, on real processes.

**How it showed.** A retry waited at a cut-off node until its ID was forgotten, and another retry had cancelled it. It got that abort. So did a cancel just after the ID's end, if the first send was dated by a clock that was a few seconds fast.

**Cause.** The age was judged only before sending, though even a copy that is too old to run gets the stored outcome. And only nodes had the margin of [bug 2472](bug-2472-slightly-fast-caller.md).

**Cost.** In the libraries too, "too old" begins 10 s before the ID's end.

**Tests.** `a_cancel_that_overtakes_a_request_at_a_cut_off_node_gives_no_wrong_answer`. In the conformance suite, "a held retry gets no late abort", and the retry that is "late by another clock".
