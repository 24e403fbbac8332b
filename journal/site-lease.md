# The site lease

**A site with a standby serves only under a lease. `follow` renews it from the store, and the standby's machines renew it all together. A promotion decides only once neither can, and the lease has run out.**

It replaces [the lease that a majority renewed by itself](lost-site.md). With that one, freezing `follow` was enough for both sites to commit one claim ([1453](bugs/bug-1453-cut-off-site-takes-writes.md)).
That entry argued that no fix exists, because a site that is cut off sees what it sees in an outage of the store. It does not, once the standby talks to it: in an outage the standby still vouches, and after a promotion it never does.

## The options

They were compared by argument.

| option | why not |
|---|---|
| Only the store renews | A minute without the store stops payments. |
| Any one machine of the standby renews | A machine that has lost the store renews on, while the others are promoted. |
| A majority of its machines renews | With one replica, or after `recover`, a minority of a standby serves. |
| One chosen machine renews | No promotion is possible while it is down. |
| All machines renew, and each waits out its own grants before it serves | The first guess. A machine that replaces another has given no grant, and the old one may run on with no store. With a standby of one node, nothing stops that one. |
| **All machines renew, each from a seat that the store records, and `promote` waits for one seat** | Chosen. An outage of the store together with one of a standby machine stops the site. |

## The rule

The store has a lease for each location, with a random ID and a length L. The first site's map lists the leases, and a node serves until the earliest ends.

1. A node issues a *ticket*, which has its own clock's reading. A grant extends the lease to L after the ticket. Tickets die with the process.
2. `follow` takes a ticket, then finds no request in the store, and then grants.
3. A standby's machine writes its directory's token to the next free *seat* of its node. It then reads the store, and renews if there is no request. It takes a ticket, looks whether it has stopped, and grants. The node counts the earliest grant of all the standby's nodes.
4. A machine that finds a request stops, and then stores that it has, under the request's step number.
5. `follow` puts the newest seats in the map, and a node ignores earlier ones. Once every node has those terms, `follow` stores them as *obeyed*.
6. `promote` stores its request. It then needs obeyed terms, and one node of the standby all of whose seats since those terms have stopped. From then it waits 1.1 L, and decides in the step after its request. A final restore point, which proves a fence, ends the wait.

## Why the sites never overlap

Let T be the instant at which `promote` begins to wait, and N the node of rule 6. Take any grant that extends the lease.

- If `follow` gave it, its ticket came before a read that found no request. So the ticket is from before T.
- Otherwise it needed a grant for N. If its seat is older than the obeyed terms, the node took it before it had those terms, and so before T. If `promote` saw the seat, the ticket came before that machine stopped, and so before T.
  If `promote` did not see the seat, the machine took it after the request, and found the request before its first grant.

So every lease ends by T + L on its node's clock, which is before T + 1.1 L on that of `promote`. A cancellation lets the renewals begin again, but it takes the step that the decision needed.

A request may begin under the lease and end after it, as in a node that was paused. So the lease is checked again when a worker replies, and when a page of events is handed out. An outcome then becomes "unknown". Such a batch may be in the old site's log, like any after the last restore point, but no client hears of it.

| case | what happens |
|---|---|
| A promotion cannot reach one machine | That machine renews on, and counts for nothing without the others. |
| It can reach none | It fails. `--site-is-stopped` is an operator's word. |
| A machine restarts | It keeps its token and its seat, and reads the store before it renews. In an outage of the store it [goes on from its memory](bugs/bug-9416-standby-cannot-restart-in-an-outage.md). |
| A machine gets a new directory | It takes the next seat. The old one counts until `follow` has told every node. |
| Two standbys at one location | Only the first renews. Only one is promoted, by an object that is written once. Both used to be. |
| Two locations | The site needs both leases, so either promotion stops it. They share no store, so only the first in the map is promoted with no operator's word. See below. |
| A grant, `follow` or a machine is delayed or paused | The ticket is as old as before. |
| `follow` has only `read:backup`, or a node was down all along | No terms are obeyed, so `promote` needs a fence or an operator's word. `standby run` warns. |
| An upgraded cluster has a standby | Its map says so and names no lease, which counts as ended. `follow` makes a lease from the old mark, if the standby has not. |
| `forget` with a location | It deletes the record between two reads that find no request, and `promote` reads the record after its request. |

## What it assumes

- The clocks' rates differ by under a tenth, and no node is paused while [no clock shows it](bugs/bug-9402-paused-site-outlives-its-lease.md).
- No two copies of a standby's directory run. They would have the same seat. Nor is a location copied: a request in a replica of the bucket stops nobody.
- Nobody promotes between `forget` with no location and the next time that `follow` has reached the store and every node. The store still says that the terms are obeyed,
  [unless the standby reaches the site](bugs/bug-9403-promotion-after-a-bare-forget.md). If it does not, the run reads to both like one with no `forget`.

A node with a disk from before the terms is no exception, since it gets the map from its peers before it leads: `a_node_with_a_disk_from_before_the_standby_serves_nothing_without_the_lease`. Nor does `recover` take them back: every node had them, and the control group's leader logs its node's map if that is newer.

## Several locations

At first two locations could both be promoted, even by two planned switches that each said that nothing was lost. The map is all that they share, and it orders the leases and the fences.
A location has a *rival* if the map's first lease or first fence is another's. `follow` stores that in the site's record and with each fenced point. `promote` needs [one of them to show no rival](bugs/bug-9401-no-record-passes-for-no-rival.md), or `--no-other-promoted`.

Two locations cannot both decide with no rival. The first lease stays first until its location is forgotten, which deletes its record and refuses during a promotion. The first fence stays first until its promotion is cancelled.
A lease that comes after a fence has that fence for its rival. Letting a cluster have only one lease would be less code, but a second standby could then take over from a cut-off site only once that was switched off.

## Revoked tokens

A revocation deletes the token from the map, so an earlier map has no trace of it. A restore, a promotion that is not final and a `recover` of the control group therefore list all the tokens that work, and say that they cannot tell which were revoked.
Comparing with a later backup was not built: the case that matters has none.

## Tests

`crates/testing/sim/src/backup/leases.rs` runs the real follower, renewers and promoter against a simulated cluster, with all of the first seven cases but the second location. `lost_site.rs` has them on real processes.

Of its first 600 seeds, one found a site that stopped in an outage of the store. A renewal waited 2 s for a lost message, half of that test's lease. It now waits an eighth of the lease at most.

The promise check paused `follow` seconds after the standby had started, and the site stopped. A node learned the number of the standby's nodes only from `follow`, and ignored its grants until then. A grant now has that number.

## A second reading

It found three faults: [two locations were both promoted](bugs/bug-6150-two-locations-both-promoted.md), [a refused `forget` could not be repeated](bugs/bug-6151-forget-cannot-be-repeated.md), and [a standby exited in an outage of the store](bugs/bug-6152-standby-exits-in-an-outage.md).

These held, on three processes with a writer whose answers were recorded:

- With `follow` paused, a node was added and no write failed. After a lost site's promotion, no batch was acknowledged and the open tails over gRPC, HTTP and Kafka got no event.
  The command, HTTP and `kcat` were refused every read and write, also after a restart of all nodes and after `recover` down to one node. The lists of tables and streams still answer.
- The store's directory vanished for 28 s and a node restarted, with a lease of 8 s. No write failed. A planned switch of a site whose lease had ended lost nothing.
- A secured site restarted whole with no `follow`, and served. The promoted standby listed a token that had been revoked since its cut.
- An upgrade from cluster version 7 with a running standby, by the changelog's steps, and then a lost site's promotion with the default lease.
