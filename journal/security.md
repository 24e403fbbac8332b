# Security at the edge

**The decision.** TLS is a thin wrapper around each socket, on `rustls`. Users live in the cluster's
map, and each request is checked against the map at the node where it comes in. A request ID is made
private there too, by hashing it with the user's name. So the pure crates below the API, the logs and
the simulator know nothing of TLS or of who sent a batch. [security.md](../docs/security.md) says how to
use it. It came in `f2af7c8`, `23e5054` and `ebf7a14`.

## The problem

Anyone who could reach a port could drop every table, or speak Raft. Closing that must not cost the
main job more than a fifth of its capacity, nor weaken what the nodes conclude from their sockets.

## TLS under the event loops

Shards read and write sockets on `mio`, and rely on three things. A short read means that the socket
is empty. What has been written is in the kernel. And an orderly end of a peer's connection proves that
its process has died with nothing unsent, which is what lets a [witness](old-disks.md) vouch for a disk.

| option | why not |
|---|---|
| `tokio-rustls` | It serves only Tokio's half of the sockets. It also takes bytes that it has yet to send, which would make the witness's proof false. |
| Kernel TLS | Sockets would stay plain, but it needs a kernel module that many hosts lack. Not tried. |
| Our own records, with keys taken from `rustls` | It would save two copies. The whole cost turned out too small to justify writing cryptography. Not tried. |
| **`rustls` behind our own `Stream`** | Chosen. |

`Stream` reports bytes as written only when the kernel has all their ciphertext, so there is no flush to
forget. It counts records itself, so an end inside one is an error. A node sends no session tickets,
since a peer that died with one unread would reset its connection. Without TLS each method is one
branch and then the socket's own.

The provider is `ring`, which builds in seconds. `rustls` now marks it deprecated because it has no
post-quantum key exchange. `aws-lc-rs` has one, and is a change of a few lines in `tls/src/lib.rs`.

## Where users live

In a table, they would need a read from another partition for each login, and a cache to invalidate. In
the map, which every node has in memory, a check is a look-up and a scan of the user's grants, and
nothing is cached. At first a node that was cut off went by old users, because with a lease an outage of the control
group locks everybody out. That was [bug 93](bugs/bug-093-revoked-token-works.md), and there is a lease now.

An old disk is worse than a cut, as it can bring back a token that was revoked long ago. So a node that
starts lets no user in until it has a current map. Root is therefore a file on each node.

## Private request IDs

Putting the user into the log's entries would have changed the commit protocol, and a forwarding node
would have had to say whom it speaks for. Hashing at the edge needs neither. A generated ID keeps its
time and partition, and its 64 random bits become a hash of the whole ID and the user. XOR with a
constant for each user would be cheaper, but anyone could then work out which ID meets another's.

## What it costs

Three nodes and 2,500 clients on a 32-core machine that was busy with other work, so only the
nodes' processor time for each update means anything. Alternate runs of 10 seconds, just after `ebf7a14`:

| updates a second | without security | with it |
|--:|--:|--:|
| 15,000 | 383 and 436 µs | 417 and 434 µs |
| 30,000 | 195 and 181 µs | 197 µs, and two runs that collapsed |

In a profile of one collapsed run, TLS, hashing and the checks together had 6% of the nodes' samples,
and handshakes were a fifth of that.

## What went wrong

- **Handshakes could go on for ever.** At 30,000 a second the machine had no cores to spare, and two
  of three secured runs collapsed, against neither of two others. We do not know that TLS was the
  cause. But looking for one showed that a client hangs up after two seconds without an answer, even
  in mid-handshake, and begins another. A node with over two seconds of handshakes waiting would
  never finish one. A link that is logging in is now kept, and a test holds each handshake up for longer.
- **The fault suite could not trust a disk.** Its operator was an ordinary admin, and the node that had
  come back alone rightly refused it, but blamed a partition. The command now says that only root can
  come in, and the suite's operator is root.
- **A reader could write.** A batch that only reads has its answer stored if it has a chosen ID, for up to
  a hundred years. That now needs the right to write.
- A failed read left decrypted bytes in Tokio's buffer, which Tokio asserts against. The first test of
  a connection that ends inside a record found it.
