# Status calls to a node that is full of clients

**A gRPC connection for which a node has no room is kept as a spare for 10 seconds, and serves only operators' methods.**

## The problem

The planner polls each node over a new gRPC connection, which needed a client's slot. Kafka's clients held all 4,096 slots of a node with 1 GiB. The node served them,
but was recorded as silent, and four of its six replicas were rebuilt elsewhere. Its log said nothing. Running out of clients' file descriptors shut out the poll in the same way.

## The rule

- Without security a node cannot tell a peer from a client, so the method decides: status and admin calls, `Describe` and health checks are served, and the rest are refused as busy.
- Spares are bounded as pending logins are, by the same code: the address that has the most loses its oldest. So clients that reconnect in a loop cannot keep a poll out, which needs milliseconds.
- With security, a peer's certificate exempts it from both limits. A user who gets no slot stays a pending login, and may call the same methods, with the usual rights.

## Options

| option | why not |
|---|---|
| Hold back some slots for gRPC | gRPC clients would take those too. |
| Poll over the peers' own connections | Operators would still be shut out, and a large cluster's leader has connections to only a few nodes. |
| Trust the members' addresses | Clients share hosts with nodes, and proxies hide addresses. |

## What is left

Without security, a peer's other gRPC calls to a full node, such as a forwarded fetch, are refused like a client's. HTTP probes have slots of their own, but no descriptors of their own.
