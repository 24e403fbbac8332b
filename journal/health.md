# What healthy means

**Healthy means that every partition can commit and that any one node can be stopped now. It takes
recent, positive evidence for every voter, which leaders and nodes keep as they go.** The rules are in
`crates/io/health`, and [operating.md](../docs/operating.md#what-the-status-says) lists them.

## The problem

An independent review got `healthy` with a node cut off from its peers, on a hung disk, and with every
disk full, though it is the gate for rolling restarts. A node logged nothing through 25 s without a
quorum. The old verdict (`aa64b0d`) looked for known kinds of trouble and found none: the node answered
the operator, and on an idle partition its applied index was within 10,000 entries of its leader's.

## Options

These were argued, and only the last was built (`2370968`).

| option | why not |
|---|---|
| Commit a probe on every partition. | It shows a majority, and not the third replica, which is the one that a restart needs. Asking would also write. |
| Use Raft's own progress. | `matched` never ages, and `recent_active` is cleared at each quorum check, so it flickers. |
| Have each leader ask every follower when status is asked. | It is the freshest, but status would wait on the very faults that it reports, and the log needs the same facts twice a second. |
| **Leaders note when each voter last answered; nodes note each peer's last heartbeat.** | Chosen. It adds no message, and nothing to the fast path for appends. The price is evidence up to two seconds old. |

The heartbeats between nodes are needed as well as the leaders' word: with only the link between two
followers cut, every leader is content, and stopping it stops the partition.

A restart is not subject to the two seconds. The node itself is asked, and says that it is on probation.

## Clusters that cannot spare a node

With fewer than three replicas the definition can never be met. Calling such a cluster unhealthy for
ever would leave a developer's script with nothing to wait for. It is healthy when it can commit, its
status always says what it lacks, and `can_stop_any_node` is false.

## The log

Each node judges its own status, and logs a cause once it has seen it twice, half a second apart.
Having the control group's leader log the whole verdict was the other choice, but the outages that
matter most are those in which there is no such leader.

## Busy or unavailable

`few_wide_batches_run_at_once` sometimes got `unavailable` from a lone, sound node. A home that is half
full refuses batches for a partition whose votes are 500 ms late, and called that an outage. A longer
wait would only have made the test fail less often. Saying `busy` always would make clients shed the
home's other batches in a real outage. So the node now decides, from whether that partition has a
leader. `sim/tests/sim/late_votes.rs` showed the wrong answer with 900 ms syncs.

## Not done

- A broken link between two nodes that share no partition does not show.
- Status does not compare what replicas hold.
- A failover that is over within half a second is logged only as the lost contact behind it.
