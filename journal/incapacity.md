# One type for what a replica cannot serve

**A replica computes one `Incapacity`: no lease, or no time. Its eligibility matches on that exhaustively.**

## The problem

Refusals and eligibility each had their own list of what stops a replica. A leader refused requests for reasons that the other list lacked, so it kept leading beside healthy replicas: [bug 9801](bugs/bug-9801-leader-with-no-lease-or-time.md).

## The choices

These were argued, and only the chosen one was built.

- **Eligibility, and not the planner.** A preferred leader takes its groups back by itself, so a change of the planner would not hold. Eligibility also needs no control group.
- **The rank is `Unreachable`.** `Loading` never makes a leader leave. Below `AtLimit` nobody campaigns, and a whole site that lacks its lease must still elect leaders to be fenced. The rank exists, so no message changes.
- **The status must follow.** It showed a lost lease only through a leader. With the handover alone it was healthy, so a rolling restart in an outage of `follow` would have taken the lease from one node after another.

## What it leaves out

The refusals and the status still ask for the lease and the time by themselves. An index that is being rebuilt and keys that are not yet sorted are no incapacity, and being behind is known only to the leader.
