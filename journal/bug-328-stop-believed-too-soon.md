# Bug 328: a majority that reboots with wrong clocks overrules the nodes that ran on

**This is open. Cluster time can move by up to 30 s, though some nodes knew it throughout.**

**How it shows.** Three machines of five lose power for 5 s, and come back with all clocks 20 s fast. Keys expire 20 s early.

**Cause.** The three hear each other first, and their clocks are a majority. They believe a stop of 25 s, and then outvote the other two.

**What we tried.** In `ClusterTime::confirm`, a node believed a short stop only once it had heard every neighbour that it waits for, or after a second. The test then passed.
But doubts lasted longer, and in one of them the simulator's seed 43 ran a generated ID that was too old. Its answer was an abort. We did not find out why, and took the change out.

**What is left to try.** The same change, once that failure is understood. It may be a bug of any stop in doubt.

**Test.** `wrong_clocks_make_no_stop_while_some_node_has_run_on`, in `sim/tests/clocks.rs`, is expected to fail.
