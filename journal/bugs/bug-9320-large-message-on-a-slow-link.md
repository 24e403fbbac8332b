# A large batch or value never crossed a slow link

**A library closes a connection only when no byte has come, and a node sends a sign of life while a call arrives slowly.**

**Who found it.** An independent test of the libraries.

**How it showed.** At 10 Mbit/s, each library sent an event of 4 MB six times in 20 s, and failed. A large read failed alike. Rust's tail downloaded such an event again and again at 2.5 Mbit/s.

**Cause.** The node said nothing while it received, so it was suspected. The refresh waited behind the large message, and after 2 s the connection was closed. Rust also counted only whole responses and pushes as signs of life.

**Fix.** The refresh's timeout counts from the last byte received, and so does the silence of Rust's tail. A client's own writes show only that its kernel had room, so the node sends an empty `leader_updates` after each 100 ms in which a call has been arriving.

**Cost.** Six bytes every 100 ms, while a call is arriving slowly. A failover was not timed.

**Test.** "large messages cross a slow link", in `crates/testing/sdk/src/conformance/links.rs`, on every library.
