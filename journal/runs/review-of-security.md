# An independent review of security

**The result.** An independent review of `811c19b` tried to break in to a secured cluster. It found no
way to read or change anything without the right, to pass for a node, or to stop a node with bytes. It
found several ways to crowd others out, and that a handshake cost about nine times what it should. Those
are mended, each with a test that failed without its fix.

## What was tried

| | how | result |
|---|---|---|
| Tokens and rights | Read every entry point: framed, tails, each gRPC method, each Kafka request, each HTTP route. Followed each part of a batch, routing keys, rejections that show values, `home`, `coordinator`, `unconfirmed`, `stream_id`, and reads from followers. | All are checked before they run. |
| Acting as the node | Read each use of the forwarding client, and of `Principal::UNCHECKED`. | Each follows a check of the same request. |
| Others' request IDs, internal tables | Read the hashing, the IDs that it skips, Kafka's producer rows, and the amendment tokens that the map shows. | Nothing. |
| Passing for a node | Read both directions of the shared connections. | Each side checks the chain and the node's name. |
| Downgrade | Offered TLS 1.2 to each port. | Refused. A client without TLS sends no token. |
| Bytes before a login | Sent 4,054 mutated `ClientHello`s, and 4,150 mutated logins of each protocol inside TLS, to a live node. | No panic. Finding 5. |
| Secrets | Searched the data directory, the logs, the metrics and the console's data for two tokens and root's hash. | None. |
| The console | Read the scripts, the policy headers, and the checks of `Host` and `Content-Type`. No browser was used. | Nothing. |
| Floods | Replayed one `ClientHello` from one address, and timed handshakes from another. | Finding 1. |

## Findings

1. **One stranger could hold up every handshake.** They shared one queue. Under a flood another
   address's took 0.2 to 7.5 s, and a peer gives up after 3. Addresses now take turns. The median fell
   from about 0.9 s to 22 ms, and the worst to 0.9 s.
2. **A revoked user could keep every HTTP slot**, and so shut out probes and metrics, by sending a
   request now and then. Any user could escape its quota of connections by following a login with a bad
   token. A connection now has a slot only while its token is valid.
3. **Four gRPC connections could take all of a node's 4,096 tails.** Each now counts as a connection.
4. **A Kafka producer far over its quota was cut off** and not slowed down, as its wait counted as a
   stalled sender's. The quota's first test found it.
5. **A stranger could fill the node's own log** with warnings, by garbage after the handshake. That now
   goes to the audit log, which samples it.
6. **One IPv6 host could evict others' logins**, by using a new address for each of its own.
7. **A torn line in the audit log spoiled the next entry.** Rotation was right, and now has a test.
8. HTTP compared a token with the last one on its connection in variable time, which could matter behind
   a proxy. It now compares hashes. This one has no test of its own.

## Why secured benchmarks collapsed

[The first measurements](../security.md#what-it-costs) had two of three secured runs collapse, and no others.
These were run in turn with three nodes and 2,500 clients, on 32 cores that had other work:

| updates a second | security | load average | failed |
|--:|---|--:|--:|
| 30,000 | on | 75 | 299,222 |
| 30,000 | off | 74 | 252,179 |
| 30,000 | on | 52 | 86,892 |
| 30,000 | off | 49 | 0 |
| 8,000 | on | 52 | 0 |
| 8,000 | off | 58 | 0 |
| 8,000 | on | 108 | 53,548 |
| 8,000 | off | about 97 | 52,138 |

So a starved machine collapses either way. The clients' first handshakes are not the cause, as they end
before the clock starts. But security did make it worse. A client hangs up on a node that is silent for two
seconds, and collapsed runs opened up to 250 connections a second. Each cost the generator about 3 ms, on
the threads that also send requests, because both the keys and the key exchange were on P-384. Those are the
libraries' defaults, and `ring` has only portable code for that curve.

| keys | key exchange | the generator's processor time for its first 8,800 connections |
|---|---|--:|
| P-384 | P-384 | 26.6 s |
| P-256 | P-384 | 11.0 and 12.8 s |
| P-256 | X25519 | 3.0 s |

The last was on a quieter machine. Putting X25519 first was not enough: `rustls` still chose P-384, so
that is no longer offered. Certificates that were made before keep their keys until they are replaced.
Whether a secured cluster now collapses no sooner than another has yet to be measured on a quiet machine.

## The fault suite's operator

`7a8ba08` has root trust a disk, in place of an admin from the map. The scenario is as strict as it was:
its faults, load, timeouts and checks are the same, and its load still logs in as a user. That a node
alone refuses a user is deliberate, and `an_old_disk_does_not_bring_a_revoked_token_back` asserts it.

## Left open

- `term_of_partition` needs only a token and counts against no quota, so any user can keep a thread busy
  with it. That is [bug 560](../bugs/bug-560-terms-escape-the-quota.md). So did `Describe`, until [bug 181](../bugs/bug-181-describe-escapes-the-quota.md) was fixed.
- The admin of one table or group can push older entries out of `admin.log`. That has [since been fixed](../bugs/bug-183-admin-log-flood.md).
- The fuzz target `logins` has only been run on its seeds, and does not cover TLS records.
