# Consumers on a wide cluster

**A hot partition's readers all go to its followers, and pushes are fewer where packets are scarce.** This
follows [fan-out.md](fan-out.md). The change is `77e9f28`.

## The problem

Ten readers of a hot partition are no crowd, so its leader served them all: about 100 MB a second at 30,000
events a second. And a consumer of many partitions has a connection to nearly every node, each of which
pushed every 16 ms and got a bare ACK for it. That was about 3 of the 14 packets for each update.

## What changed

- **A leader that has told clients that it is hot refers every reader** who gets 4,000 events a second, to
  each follower in turn. Heat is counted in batches, and so says that the follower hears of commits soon. A
  count of events would not, as they may come in a few large batches.
- **A reader leaves a silent follower after 60 ms,** where it waited 400. That doubles with each silence, so
  a slow network is not mistaken for a frozen node for long. The node is not suspected, so no call waits.
- **The pause between pushes** grows with the node's packets. It may reach 24 ms, or twice the time that
  commits have taken for the last second, up to 80. With a few consumers it is as it was.
- **The client delays its ACKs** on a tail, on Linux.

## Numbers

100,000 updates a second with the hot merchant and 150 groups, on 20 four-core VMs with two shards each. One
verified run each. The network was saturated in both, with a bare round trip of 11 to 14 ms.

| | before | after |
|---|--:|--:|
| a usual node's packets a second | 89,000 | 79,000 |
| a load machine's | 53,000 | 44,000 |
| the threads that serve consumers, % of a core | 12 | 5 |
| sent by the hot leader, MB a second | 143 | 59 |
| sent by its followers | 32 and 29 | 57 and 107 |
| writers' p50 / p99, ms | 233 / 709 | 195 / 653 |
| consumers' p50 / p99, ms | 240 / 689 | 251 / 1,022 |

That is two packets fewer for each update. The pause and the ACKs were not measured apart. Consumers pay for
it: they now come about 55 ms after the writers at the median, where commits are this slow. A later run
(`2a053a4`) had p99s of 411 and 478. Delivery within 50 ms beside commits of 20 follows from the 24 ms, and
was not measured with many groups.

With 40 readers of one partition on three local nodes, a follower was frozen for 1.5 of 5 seconds. The
readers' p99 was 246 to 303 ms before and 10 to 32 after, on four VMs. Their longest wait was not recorded.

## What went wrong

The followers' shares were not even: by their bytes about eight readers to two, in two runs. The leader deals them evenly,
but on a saturated network both followers are silent now and then, and a reader avoided whichever had been
so last, which is the likely cause. It now does that only if silences are unusual, or if the follower gave it nothing. Each reader is
also referred anew about once a minute, so that a follower that comes back gets its share. Whether
that evens them out has not been measured.

## Not built

- **A consumer using fewer nodes,** by reading quiet partitions from followers too. It could cut connections
  to a third. But a follower applies a quiet partition's entries 25 ms late or more, and a frozen node would
  delay three times as many partitions' readers.
- **Fewer keep-alives, heartbeats and saved positions.** A busy subscription sends no keep-alive, and 150
  groups save 150 times a second, beside well over 100,000 pushes before.
