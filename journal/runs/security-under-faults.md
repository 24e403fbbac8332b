# Bad input, certificates, floods and faults on a secured cluster

**Nothing broke. No node stopped, nobody read a row without the right, and no revoked right worked for over 15 seconds.**

Each part ran once, on three secured processes of a release build of `2601f1e7`, in one network namespace. The machine's load was about 120 on 32 cores.
[The earlier review](review-of-security.md) had tried bad bytes only before a login, and a flood only of handshakes.

## Bad input on the framed protocol

For 90 seconds, 24 connections of a restricted user sent these. The calls had extreme numbers, forbidden and internal tables, keys of 70,000 bytes, random fields and changed bytes.

| input | times |
|---|--:|
| calls | 23,926 |
| tails with random fields | 1,191 |
| unknown openings | 1,176 |
| frames that were cut short | 1,153 |
| lengths of 0, or of 16 MiB to 4 GiB | 1,089 |
| malformed logins | 1,083 |

The nodes answered 18,156, and closed the connection for 9,906. The client left the other 1,556 after half a second. No answer had the forbidden table's row, and no node passed 50 MiB.
All 634 puts of another user committed.

## Certificates

| trial | result |
|---|---|
| An empty, cut, expired or foreign certificate; a random or mismatched key; an empty or foreign authority | A running node kept its old files. A starting one refused, and named a file. |
| A foreign or an expired certificate, shown as a node's | Refused. The cluster's own was admitted. |
| A renewal | It was in use three seconds later. |
| Replacing the authority as the manual says, with a kill after each step | Every put committed. The old authority's certificate was then refused. |

## A flood of logins

One address opened 9,000 silent connections to a node's three ports. Then 300 threads sent it a wrong token for 45 seconds, by the framed protocol, SASL and HTTP.
All 13,143 logins were refused. From another address, all 86 puts committed, each on a new connection to one of the nodes, and the slowest took 1.3 s.
The node peaked at 69 MiB. Its own log had 516 bytes, and `refusals.log` 852 kB. Neither had the token.

## Rights under kills and cuts

A user was dropped, or lost its rights, at the other two nodes. It kept asking the third for a row by the framed protocol, and for names by HTTP and Kafka's protocol, on old and new connections.

| the third node | last served after the revocation |
|---|---|
| was cut off before it | 12.8 and 13.2 s, and only Kafka's metadata |
| was killed before it, and restarted | never |
| was killed before it, and restarted while cut off | never |
| was killed with the others just after it | never |

Nobody was served once the cluster was whole again, and a user who never had the rights was never served.
