# Java made one key of two that had half a surrogate pair

**Text that UTF-8 cannot encode is refused.**

**Who found it.** An independent test of the clients and connectors, as a lead.

**How it showed.** By reading: a key or a chosen ID that was cut in the middle of an emoji became the same as any other that was cut there.

**Cause.** `String.getBytes` writes `?` for half a pair.

**Fix.** Keys, values, bounds and IDs go through one function that throws, as in Python and TypeScript. Rust's and Go's strings are bytes already.

**Cost.** One more pass over each text. It was not timed.

**Test.** `sdk/java/src/test/java/dev/kore/client/BytesTest.java`.
