# Bug 9900: a paused replay doubled the letters that a second one had sent

**A replay that has lost its place in its group fails, and every replay fences both groups that can hold its owner's progress.**

- **Found by** an independent test of the fix of bug 9316.
- **How it showed.** A replay was frozen, its stream got another group's letter, and the same command ran again. The first then woke, and sent 295 of 300 letters a second time.
- **Cause.** The second fenced the first in the common group, left that, and kept its progress in `GROUP.OWNER`. The first joined the empty group again, and went on with the list from its start. In the other direction, after a trim, nothing fenced the first at all.
- **Fix.** A replay never goes on under a new member ID. It uses `GROUP.OWNER` whenever that exists, and fences the common group after joining it. So a replay in the common group is either fenced or sees the other group.
- **Not chosen.** Always using `GROUP.OWNER` is simpler, but a reset of the common group would no longer replay letters again.
- **Cost.** A replay whose session times out must be run again.
- **Test.** `a_paused_replay_repeats_nothing_that_a_second_one_has_sent`.
