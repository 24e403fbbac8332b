# Credentials that change, and names that fail

**A client reads its files of credentials again for each connection. Every dial looks its name up, waits 100 ms for the
answer if it has an earlier one, and tries the addresses side by side. Nodes and all five libraries follow the same two rules.**

## The problem

Four faults were reproduced on real processes:

- After the authority was replaced by the manual, clients worked until the nodes next restarted, and then failed for good. A rotated token file failed at the revocation.
- A certificate with 40 s left showed in no status and no metric.
- With the first of two name servers silent, each look-up took 5 s, and a node allowed its whole handshake 3 s. Two restarts stopped the cluster.
- A seed's name with a dead first address stopped four of the five libraries.

## Credentials

| option | verdict |
|---|---|
| Read the files at each connection, and keep the last sound content | Chosen. It needs no thread and no timer, and a client can never be behind its file. The bytes are compared, so a file is parsed only when it changes. |
| Watch or poll the files | A revocation could come before the poll, so the manual would need a wait. |
| A callback for the token | Not built. Secret stores' agents and Kubernetes deliver files. |

Reading again is not enough. Between a revocation and the closing of a connection, a node answered `unauthenticated`, which no library retries, and which ends a tail.
With the new libraries and the old node, the conformance case failed so in its one run. Five libraries could each have learnt to retry it. The node now answers `unavailable` on a framed connection that had logged in, and the next login decides. So a client with only the revoked token still gets `unauthenticated`.

## Expiry

The node counts its authority too. `rustls` ignores a trust anchor's dates, so the nodes would go on while clients on OpenSSL or Go failed. Only an authority that verifies the node's chain counts, because the old and the new one have the same subject.

A near expiry is no fault. If it were, `cluster status --wait` would block the restarts that a renewal may need. It is near in the last 30 days, or the last quarter of a shorter life, so that certificates of a day do not warn all the time.

## Names

| option | verdict |
|---|---|
| Only move the look-up out of the timeout | Every reconnection would take 5 s, which is a call's whole timeout. |
| A resolver library that asks all servers at once | It would spare the first look-up too. It needs five dependencies, and bypasses `nsswitch.conf`. Not built. |
| The system's resolver, one look-up at a time for each name, and the last answer after 100 ms | Chosen. A healthy resolver still decides each dial, so a moved node is found as before. |

- A name's first look-up still takes 5 s for each silent server. `connect` therefore looks all members up before it returns: it is slow, and the calls are not.
- A refusal at a remembered address does not count as a sign that the peer is dead, because the peer may have moved. While look-ups are slow, that election may wait for its timeout.
- Addresses are tried in a random order, 250 ms apart. That needs no memory of which worked, and a fixed order could put the same dead ones first for ever.
- For a seed the whole request is raced, and not only TCP, because a frozen node accepts connections.
- Node runs few look-ups at a time, so a TypeScript client's `connect` beside a silent server grows with the number of nodes. This is argued, and was run only with three.

## Limits of a cgroup

The node now takes the least of `memory.max` and `memory.high` over its cgroup and those above. Its shards already followed `cpu.max` and the CPU set, through the standard library.
`io.max` looks like any slow disk. The limits are read at the start.

## What a second reading found

- **A seed was dialled at a remembered address.** Its connection names no node. So after a name had been switched to a standby, a process's next client went to the old cluster, if the look-up took over 100 ms or failed. A seed now waits for its look-up, in all five libraries. This was found by reading, and Rust, Go and Python have a test.
- **The Rust library sends fetches, group calls and changes by gRPC,** where the node still answers `unauthenticated`. One that crossed a rotation failed for good. It is now retried if the token's file has changed since it was sent.
- The mutant `remembered-address-shows-a-death` is caught.
- Go's `TrustFile` and Python's `trust_file` still read once, because they return the language's own settings. `CAFile` and `ca_file` follow the file.
