# A revoked token still worked at a node that was out of touch

**A node serves users only for 15 seconds after it last confirmed its map with the control group. A refusal confirms a revocation only from a node that knew the caller just before.**

## How it showed

- A node that was cut off served events to a dropped user for as long as the cut lasted.
- With one replica, so did a node that restarted alone.
- `kore user revoke-token` called a revocation confirmed by a node that lacked it.

## The cause

A node checked that its users were current only once, at its start. There it was content with knowing any leader, which could be itself.
And the client took `unauthenticated` for a confirmation, which a node also answers if it is too far behind to know the caller.

## The fix

Every three seconds, a secured node asks the control group's leader for its map's version, as retention does, and waits for that map. It has every change from before the
question, so users are served until 15 seconds after that moment. Logins, requests and each push of a tail compare the clock with that time, so a process
that was paused serves nothing when it resumes. The refusal is `unavailable`, on which clients try another node, and the users' connections are closed.

Hearing from some peer or leader would not do, because a minority can be cut off together. Nor can a node tell a control group
that is down from one that it cannot reach.

Before a caller revokes a token of its own user, or drops that user, the client notes which nodes let it in. Only their refusals count as confirmations.

## The test

The last four tests in `security/revocation.rs`.

## The cost

If the control group has no quorum for 15 seconds, a secured cluster serves only root, even on healthy partitions. Each secured node asks
the control group a question every three seconds, and each request of a user reads the clock.

**Review.** The question was first a barrier, sent to the leader's client port and written to its log. So a leader with no room for another client
locked users out of other nodes, and by reading, so did a control group with full disks. It now goes between peers, and writes nothing. The review also
made `trust-disk` and the like check the time, which they had left to the closing of the connection.
