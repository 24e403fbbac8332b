# Bug 16: a founder that got its partition back led an empty log

**A founder that returns with no log counts as incomplete, and the floor covers whatever any peer has applied.**

**How it showed.** A partition was moving back to its founder. The volume of its voter was late, or the plan changed again.
The founder elected itself, and answered that rows were absent.

**Cause.** An empty log takes the founders for its voters, so only the floor held it back. A learner and a former voter
reported empty logs, and a late volume was not asked at all, so the floor could be zero.

**Fix.** A learner or a former voter counts with what it has applied. A founder with an empty log, in a group that has moved
twice and has other holders, counts as having lost data. A newcomer that restarts with part of the log is still a newcomer,
and waits while most of the leaving voters have no log.

**Test.** The tests whose names begin `a_founder_that_returns`, `three_founders_that_return_lead_no_empty_log_while_the_voters_change` and
`a_returning_founder_with_a_complete_disk_does_not_lead_a_part_of_the_log`, in `sim/tests/sim/restarts/`, and
`a_sole_founder_with_an_empty_log_does_not_start_its_partition_again`, in `lost_majority.rs`.

**Cost.** `trust-disk` does not let such a newcomer go on. If the leaving voters are gone for good, that takes `recover`.

**Review.** An independent review read the fixes of bugs 16, 17, 26 and 34 together. It looked for a committed entry that only a new voter holds while its log still calls it a learner,
for a founder that returns by a replacement, and for a floor that a later round lowers too far. It found none, and wrote no test.
