# The client: finding leaders, and what a request costs

**Decision.** Calls wait while the client refreshes its metadata, and are sent again only when the
connection or the leader changes.

## The problem

Tollgate has 2,500 clients, each sending one request at a time. They all notice a failure in the
same instant, so whatever one does about it is done 2,500 times, just when the cluster is weakest.
And at 500,000 requests a second, each microsecond that a request costs is half a core.

Every figure here is from a 32-core virtual machine that other builds were using, at load averages
of 45 to 120. Trust the large differences only.

## Finding a leader

The obvious way is to let one call for each partition probe for its leader. But a node leads 170
partitions, so each client would have 170 leaders to rediscover, one refusal at a time, and the
same again when the node came back. That is argued, not measured.

Instead calls wait, and the client *surveys*: it asks a node who leads everything. A call is sent
again only when its connection fails or another node leads, so a slow leader never gets a second
copy. With three nodes, 512 partitions, 50 clients and about 2,000 batches a second, over the four
seconds after each event (the range over three nodes in turn, at `20ab71f`):

| event | attempts per commit | surveys per client | slowest one-partition batch |
|---|--:|--:|--:|
| a node is killed | 1.000-1.001 | 2.2-2.5 | 45-70 ms |
| it restarts and takes its partitions back | 1.021-1.023 | 5.1-5.3 | 9-88 ms |
| a node is frozen | 1.040-1.042 | 5.1-5.5 | 896-961 ms |
| it wakes | 1.022-1.025 | 5.2-5.6 | 64-142 ms |

No error reached a caller, and a tail got each of the 98,600 events once, at its acknowledged offset.

## Three wrong guesses

- **That surveys are too cheap to matter.** At first (`e6ea2b1`) 200 ms of silence set off rounds
  that began 10 ms apart. With 2,500 clients in one process, a hiccup of that process looks like
  silence to them all. In two runs against a server that only echoes, mean latency passed a second,
  and a profile of one showed reviews and surveys near the top. Since `f8a8c8b` silence gets slow
  rounds, a slow node one a second, and a client whose own alarm rang late blames nobody. Tests hold
  those rates. A later run still fell 0.8 s behind on the starved machine, so how much of the
  harm was the surveys' own is not known.
- **That every survey should be paced alike.** Listing names or starting a tail needs a fresh map,
  and took 100 to 340 ms when it had to wait for the next round. It now goes at once.
- **That a silent subscription should be closed.** A push that took longer than the limit to
  travel would then never have arrived. This was found by reading. A tail now moves a partition
  only when another node leads it.

## What a request costs

2,500 clients made 20,000 order updates a second against three listeners that decode each call and
answer at once. The client is `f8a8c8b`, with its pipeline replaced for the last two rows. CPU µs for
one request, as the median of three runs, and including the load generator:

| pipeline | client, user | client, kernel | server, user | server, kernel | all | client's memory |
|---|--:|--:|--:|--:|--:|--:|
| gRPC through `tonic` | 28 | 14 | 15 | 14 | 71 | 900 MB |
| gRPC on `h2` alone, in one task | 23 | 14 | 13 | 15 | 65 | 620 MB |
| the same messages framed on TCP | 16 | 12 | 5 | 12 | 45 | 380 MB |

Going round `tonic` in the client buys too little to be worth speaking gRPC by hand. Leaving HTTP/2
saves a third, on both sides, and what then remains is more than half the kernel's. Idle clients
used no CPU that could be measured.

The framed pipeline was then tried in the real server, but the machine was too busy to tell: at 4,000
updates a second the server's CPU for one update ran from 334 to 792 µs with gRPC and from 400 to
546 without, over three runs each. Only peak memory fell clearly, from 240-275 MB to 162-174.
It was later timed on a quiet machine, and kept: see [pipeline-transport.md](pipeline-transport.md).
