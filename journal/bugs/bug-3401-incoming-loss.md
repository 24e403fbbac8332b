# Bug 3401: a node that lost incoming packets kept its leaders

**A node also counts the TCP segments that reach it out of order, and is demoted if it stands out by those.**

- **Found by** a review of the documented limits.
- **How it showed.** One node of five dropped 5% of its incoming packets. It kept its leaders, and p99 went from 5 ms to 686. In another run, on a starved machine, sound nodes lost their leaders, and it came to lead 28 of 60 partitions.
- **Cause.** A node judged loss by its own retransmissions. The lossy node had 0.1 to 0.3% of those, and its peers 0.5 to 1.1%.
- **Fix.** Its share of segments out of order was over 3%, and theirs none. That is a figure of its own, because the greater of the two would hardly have been three times its peers'. Peers of a node that loses what it sends had 0.5%, which is below the floor of 1%.
- **Tests.** `a_node_that_loses_only_incoming_packets_gives_up_its_leaders` failed without the fix. With it, the first run's p99 was back at 7 ms after two seconds.
- **Cost.** One more number in each heartbeat, and five reads a second of `/proc/net/netstat`. The floor has not been tried on separate machines.
