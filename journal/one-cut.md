# A cut is chosen once

**A promotion is a record that only grows, and a write counts only once the store has shown it.** Each process used to derive the cut anew from dates, listings and one
overwritten key, and trusted all three. Bugs 1400 to 1421 came of that, and of the store's real answers.

## The record

Each step is written only if it is absent. A decision and a cancellation compete for the same key, so exactly one of them happens. `cancel` takes a step even if there
is nothing to cancel, because a request may still be on its way. The old key has a copy of the last step, so a standby of release 0.2.0 is still promoted.

The record is believed only if it reads the same before and after the follower's claim has been found. The simulator showed why. A volume that was away for one request hid the last step, and `cancel` took that step for its own. Another showed a step that had been written beneath it.

| option for a store with no conditional write | verdict |
|---|---|
| Warn, and go on | A late decision could still beat `cancel`. |
| Agree through unique keys and listings, as Disk Paxos does | It rests on listings, which are what failed. |
| **Refuse, when the standby is set up** | `kore restore` still works there. |

A standby that may only read is refused likewise, since it could not record that it was promoted.

The decision names a date and a position in the first group's log, and no base. Any base that leads to that position will do, so a damaged one can be passed over.

## Damage at a lost site

Falling back by itself would discard batches that a standby may hold. Going on by itself could leave a cut that nobody can reach. Only the operator sees the
standbys' lags, so the default refuses and names both ways. No site serves meanwhile, so it reads a base [only if a machine may need it](bugs/bug-2507-promotion-needs-damaged-base.md).

## Dates

Capping a date at the nodes' time plus ten seconds would leave points ten seconds ahead, and such a point lacks batches from before its date. So a clock that is not
believed is replaced by the nodes' time. Nodes that are in doubt, or behind the last date, cap nothing: their clocks may be the ones that leapt.

## Listing the spans

`kore backup list` cannot read a week's 300,000 points. It reads the newest hundred of each series, and each that follows an interval half as long again as a neighbouring one.
So it finds missing points, and not a flipped bit in an old one. `verify` finds that.

## Suspicions that were no bugs

- **`/readyz` succeeds on a fenced cluster.** It must. That cluster still owes its clients reads and the receipts of their retries, and a `follow` that connects through a load balancer
  must reach it to lift the fence after a `cancel`. [The site lease](site-lease.md) has since reversed that: a fenced site serves no reads, and is not ready.
- **`backup export` succeeds while cluster time is ahead of the wall clocks.** Its check guards against an import that ends rows early. By argument, such a cut's times can only be late, and are right if the wall clocks were wrong.
- **A restart of all replicas can still leave a gap,** if `follow` is further behind than their write-ahead logs reach ([bug 1424](bugs/bug-1424-gap-after-restart.md)). That log has a fixed size, so to keep more in it would make
  writes wait for the store. The gap is reported, and no time in it is offered.
