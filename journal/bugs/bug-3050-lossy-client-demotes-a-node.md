# Bug 3050: one client's lossy link had a sound node demoted

**Segments that arrive out of order count only while a neighbour has retransmissions.**

- **Found by** an independent test of the fix of [bug 3401](bug-3401-incoming-loss.md).
- **How it showed.** An HTTP client sent one node of three 17 batches of 30 kB a second, and 3% of its packets were lost. The node gave up all its leaders for as long as that lasted, and the status called it slow. With no loss, or before that fix, it kept them.
- **Cause.** The kernel's count includes the segments of clients.
- **Fix.** A node that really loses incoming packets makes its peers send them again, and their heartbeats say so.
- **Test.** `a_node_is_not_demoted_for_what_only_its_clients_lose` failed without the fix.
- **Cost.** Incoming loss is not seen while it is too rare for any neighbour to report. A client's loss still counts while a neighbour has retransmissions for another reason.
