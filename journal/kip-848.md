# Kafka's new consumer protocol

**KIP-848's members are a third kind in the one coordinator, with the same rows and the same store of
offsets. Only a partition's owner can commit its offset, which is stricter than Kafka.**

The options below were argued, and only the chosen ones were built.

## The problem

Kafka 4 has a group protocol in which the coordinator assigns partitions, and Java's client is due to make it the
default. A consumer with `group.protocol=consumer` failed at once against Kore.

## Beside the native protocol, and not on top of it

Native groups already rebalance incrementally. But a native member reads one stream, acknowledges a generation and
holds a long poll. A Kafka member has many topics and a pattern, acknowledges by listing what it owns, and polls.
One state machine for both would have had two cases in nearly every step. So they share what is around them: saving
before replying, the epoch row, owner rows, limits and expiry.

Kafka computes a target in the background, and so has an assignment epoch beside the group's. Kore computes it in the
request that changes the group, so the two are always equal.

## What fences a commit

| rule | |
|---|---|
| The member's epoch must be current, as in Kafka 4.0 | A commit that races a heartbeat fails, though its partitions have not moved. |
| Or older, if the member has had the partition since, as in KIP-1251 | With its current epoch, a member may still commit a partition that it has lost. A client that retries a stale commit with its new epoch then rewinds the new owner. |
| **KIP-1251, and never a partition that the group assigns to another member** | An application that commits a partition after its revocation gets `STALE_MEMBER_EPOCH`, where Kafka would have stored the offset. |

**A wrong guess.** The first version refused only partitions that another member *held*. A partition whose new owner
had committed and left was held by nobody, and its old owner could have rewound it. The rule now goes by the targets too.

The member's own partitions are committed all the same. To refuse the whole request stopped kafka-go's classic members for good, because they
send a refused offset again with every later commit, and any application may do that.

A list of owned partitions does not say which assignment it answers, so a revocation has [an epoch of its own](bugs/bug-2312-late-heartbeat-releases.md).

## Lost responses

Kafka accepts a member's previous epoch, for one lost response. A failover can lose two in a row, and the member would
then drop all its partitions. Kore accepts any epoch since the one that the member last gave.

## Patterns

A pattern is resolved by the coordinator, from its own copy of the map, which has the users too. So a pattern matches
only topics that its subscriber may read, and follows a change of rights. The group's row has the version of that map.
Without it, a new coordinator with an older map would revoke a topic that it had yet to hear of.

Equal subscriptions are stored once. Otherwise 2,000 members with 300 topics each would have a row of some 20 MB.

## Not built

Kafka can convert a group while it runs, by serving classic members from the new state machine. Kore converts only an
empty group, so a service must stop all its consumers once to change protocol.

## Tests

Model clients run against the state machine with lost responses, crashes, changing topics and failovers that reload
the saved row. The fault suite has a group of franz-go members with this protocol, under the checker that its other
groups have. Java's client, librdkafka and franz-go each play the conformance story with it. In the simulator such members commit while their
epochs change, and now and then commit partitions that they have released.

At first they committed the offsets at which they had released them, and seed 116 saw an offset go back. The member had been given that partition again, and an owner may rewind.
So they now commit only forward, and the oracle checks who committed: nobody, in an epoch up to one in which another member was told that the partition is its own.
