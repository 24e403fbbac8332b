# A Rust member never left one dead connection

**New requests take a new gRPC connection once the old one has owed a response for two seconds.**

**Who found it.** An independent test of the libraries.

**How it showed.** The network dropped one TCP connection. After 60 s the group was empty and lagged, and the process reported nothing.

**Cause.** Group calls and fetches use a second connection. Their timeouts made the node a suspect, the pipeline's refresh cleared that, and the dead connection was used again.

**Fix.** The link replaces the connection, and does not close it, so a slow transfer on it goes on. HTTP/2's pings were the other option, but they wait behind data on a slow link. TCP's keepalive does not see a proxy that has gone silent.

**Cost.** A client whose only requests are long polls may open a connection for each, at most one in two seconds.

**Test.** "a member leaves a silent link", in `crates/testing/sdk/src/conformance/links.rs`, on every library.
