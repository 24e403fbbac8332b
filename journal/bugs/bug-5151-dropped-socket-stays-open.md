# The test of a commit on a closed connection did not always close it

**The test shuts its socket down, which no other process can delay.**

**Who found it.** CI, twice, on a busy machine.

**How it showed.** `a_commit_that_waits_on_a_closed_connection_does_not_undo_a_later_one` found the offset 5, and not 6.

**Cause.** The test dropped its socket. All cluster tests share one process, and each starts its nodes by `fork` and `exec`. A child holds a copy of every socket until its `exec`, and the kernel sends no FIN while a copy is open. So the node saw an open connection, and was right to run its commit.

CI's log cannot show that, so it was staged. Beside a child that waited 700 ms before its `exec`, the old test failed with 5 for 6. It passed without the child, and with the child and a `shutdown`.

**Fix.** `Wire::hang_up` calls `shutdown`. The test then waits until the node has closed its side, where it slept for 500 ms, so a slow node can no longer pass by luck. The requests and the assertion are the same.

**Test.** That test. It still fails if the node does not look for the close. [Bug 5150](bug-5150-offset-change-waits-past-its-client.md) is a real way to the same answer.
