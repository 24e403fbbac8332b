# Bug 3502: a waiting Python poll ignored a failed commit

**A poll looks for an unsettled commit whenever it wakes.**

**Who found it.** An independent test of the libraries.

**How it showed.** One task waited in a poll while another's commit was aborted. The poll returned the next event, whose commit passed the first.

**Cause.** A poll rewound only as it began. [Bug 2405](bug-2405-python-poll-during-commit.md) had the other order.

**Fix.** It rewinds before it takes any event.

**Cost.** None.

**Test.** `test_a_waiting_poll_skips_no_event_of_a_commit_that_fails`.
