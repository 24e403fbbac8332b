# Clients that refreshed a large map stopped all writes

**A node encodes each version of the map once, and a shard sends about 1 MiB of maps in one iteration.**

**Who found it.** An independent test of Kore at its limits.

**How it showed.** With 9,000 names, one table was created and 2,500 clients refreshed. About 3,090 of 3,500 puts failed. The clients asked again every 2 s, so the outage fed itself.

**Cause.** A shard encoded the whole map for each client, all in one iteration.

**Fix.** In Rust alone, a description's map is a field of bytes, which is the same on the wire. So gRPC shares the copy too. Clients that have closed their side go last, or an overloaded shard would answer only those that had given up.

**Test.** `a_map_is_encoded_again_only_for_a_new_version_or_address`, in `crates/io/server/src/cluster/addresses.rs`, and the test in `crates/io/server/src/api/framed/map_queue.rs`.
