# A stall is not overload

**A call fails for overload only when waiting cannot help it. A library holds a refused call until the gate opens, unless the overload has already outlasted the call's timeout. A gate closes early only if the load has risen.**

## The problem

[The gate](overload-gate.md) closed on any backlog that grew for half a second, and then refused all that had waited 30 or 60 ms. Libraries did not retry those calls.
Its design took a stall's backlog to be large but draining. In fact that backlog leaves the sockets slowly, and each get that is served brings a batch, so it grows for a long time.
A peer's share also closed the gate of any shard with a queue, so one stalled node could close many. On [forty machines](runs/forty-machines-with-budgets.md), 8% of the updates failed at half the job's rate. Release 0.3.0 had only delayed such calls.

## The design

| question | answer | why |
|---|---|---|
| What does a library do with a refused call? | It holds the call, unsent, and gives it the last ticket, which passes no share. | It costs the nodes nothing, and cannot take the place of a new call. So it needs no retry budget. |
| When does the call go? | When the gate opens. A closed gate's share stops at 999, which passes every new call. | A gate that is ready to refuse would drop most of the held calls again. |
| When does it fail? | With an eighth of its timeout left; or at once, if the overload was a whole timeout old when the call began. | Waiting has then just proved vain. A long overload leaves no backlog behind it. |
| How does a shard know a stall? | From some time in the last 8 s until now, requests have come no faster than in the second before that time. | It holds whoever stalled: the thread, a peer, the network or the client. |
| And if the shard has become too slow? | The gate closes once a wait of a second has stood for 3 s, or after 8 s. | Deadlines are then at risk. |

The second rule is needed although calls are held. A gate takes about 1.5 s to open again, which a call that has sat out a stall of 3 s does not have.
