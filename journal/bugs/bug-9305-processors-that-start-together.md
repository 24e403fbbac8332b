# Processors that started together stopped, over a long link

**Only a map that the control group has confirmed can show that dead letters would expire.**

**Who found it.** An independent test of the libraries.

**How it showed.** With round trips of 150 ms, five of eight processors stopped with "dead letters would expire after 7 days", though the retention was `forever`.

**Cause.** All but one lost the race to change the retention, and looked again. That look gave the control group 400 ms, and then used the cached map. Rust asked any one node, which may be behind.

**Fix.** The second look waits for the latest map. If none comes, that is an outage, and the processor tries again.

**Test.** "a processor that loses a race starts", in `crates/testing/sdk/src/conformance/verdicts.rs`, on every library. It has one node, so Rust passed it before too.
