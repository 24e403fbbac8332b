# Escrow adds near their floor ran out of time

**After half a second of conflicts, a batch's adds lock exclusively in only one attempt of eight.**

With a thousand clients on 16 accounts that were often near their floor, hundreds of escrow transfers ran out of time, while younger ones
went on committing. With bounded adds none did. No fault was needed.

One batch fell back to exclusive locks, as it must when its bound always depends on undecided adds. Every other batch on that counter then lost
conflicts to it, and half a second later fell back too, although most could have shared the lock. They took turns for as long as the load lasted, more
slowly than new ones joined them.

Now such a batch tries to share again between its exclusive attempts, and those that can then commit together. The oldest still cannot starve, since its
exclusive attempt waits for every other batch. Either way of locking is safe, and the log holds the locks, so this needs no cluster version.

| in the simulator, for 10 s | before: finished, of those out of time | after: finished, slowest |
|---|--:|--:|
| 300 clients, 2 accounts | 14,015, 200 | 34,288, 1.2 s |
| 400 clients, 16 accounts | 28,018, 103 | 42,685, 2.6 s |

The test is `no_escrow_transfer_runs_out_of_time`, in the simulator's `contention.rs`. It fails without the fix.

The cost is that a batch that needs the exclusive lock, and loses it to an older one, waits about a third of a second for its next try.
