# Bug 328: a majority that reboots with wrong clocks overrules the nodes that ran on

**This is open. Cluster time can move by up to 30 s, though some nodes knew it throughout.**

**How it shows.** Three machines of five lose power for 5 s, and come back with all clocks 20 s fast. Keys expire 20 s early.

**Cause.** The three hear each other first, and their clocks are a majority. They believe a stop of 25 s, and then outvote the other two.

**Tried: a wait of a second for the neighbours.** It helps only if the node that ran on is heard in that second. It also showed [bug 329](bug-329-abort-of-an-old-id.md).

**Tried: a wait for every node.** In `f8653aa4`, a short stop stayed in doubt until every node had said that it did not know the time. That closed this bug, but every power cut of the
whole cluster then began with a doubt, though all clocks were right. A key that was put in it reported an expiry that was too early by the stop, and that moved when the doubt ended. The
[check of promises](check-of-promises.md) failed on that in every run. With a node down, the doubt also needed an operator, and see [bug 372](bug-372-doubt-below-version-3.md).
That is far more common than a majority of wrong clocks, so the change was undone.

**What is left to try.** The first wait, with no lifetime beginning during it. That would close the case in which the nodes that ran on can be reached.

**Test.** `wrong_clocks_make_no_stop_while_some_node_has_run_on`, in `sim/tests/clocks.rs`, is expected to fail.
