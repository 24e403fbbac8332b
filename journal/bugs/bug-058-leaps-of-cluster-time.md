# Accepting right clocks ended lifetimes early

**When cluster time leaps, each leader logs a Retime command that moves the ends of lifetimes by the leap.**

A cluster was founded with slow clocks, which were then put right. After `accept-clocks`, a payment whose ID was to be kept for
30 minutes ran again 3 s after it had committed, and a key with that TTL was gone.

A lifetime is stored as the cluster time at which it ends, so a leap of that time counted as time that had passed.

Each log now records the *basis* of its times: how often the clocks have been accepted, and whether a stop is in doubt. A leader
whose node has another basis logs a Retime before anything else. That moves the expiry of rows and of chosen IDs. A leader that sees
the leap measures it by its monotonic clock. A later one takes an upper bound, so a lifetime can only grow. After a stop of all machines,
the rows from before it do age, and their versions tell them from the newer ones. The log also records how far the wall clocks
were ahead before the stop, so a reboot does not turn a clock's error into a stop.

We considered starting lifetimes by the later of cluster time and the wall clocks. A jump of a few seconds would then leave leases that
last for days, which is [bug 62](bug-062-prolonged-lease.md). An offset for each partition would need no rewriting, but cannot move only the newer rows.

The tests are `accepting_the_clocks_changes_no_lifetime` in the simulator, and
`clocks_that_have_jumped_count_only_once_an_operator_accepts_them` on real processes, which used to require the early expiry.

A leap rewrites every row that has a TTL, in one step. A change stream has no event for that. The time for which all machines were
paused together cannot be told from slow clocks, which is [bug 413](bug-413-all-machines-paused.md). Retime needs cluster version 3.

**Review.** An independent review read the fixes of bugs 58 to 62 and 70 together, and checked that [a restore](bug-006-restore-forgets-time.md) keeps the clock
epoch and the skipped time. It saw `one_paused_peer_does_not_set_the_time_back` fail by the old rule. It fixed [bug 160](bug-160-woken-leader.md), and found bugs
[161](bug-161-lifetimes-that-grow.md) and [162](bug-162-paused-majority.md).
