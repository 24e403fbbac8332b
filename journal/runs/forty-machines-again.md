# The whole job on forty machines, with shared Raft groups

**Result.** These runs are under way.

## The question

Does Tollgate's job (250,000 updates a second, 2,500 clients, 300 consumer groups and 60 million keys) run on forty machines with no failed update,
through a power cut of the hot leader, a power cut of a coordinator, and an empty node's rejoin? If not, what gives way first?

One machine cannot say. Forty processes on 32 cores are full at a fifth of that rate, the tables alone take 120 GB, and loopback has
no limit on packets. The job names forty nodes, so no smaller cluster answers it. A rehearsal of the scripts on four local nodes was verified.
