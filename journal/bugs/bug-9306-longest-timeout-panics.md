# The longest timeout panicked the Rust client

**A timeout is cut to a century where it is set.**

**Who found it.** An independent test of bad input.

**How it showed.** With `Duration::MAX` as the timeout, `kore table list` and `kore group consume` panicked. The case for this then showed that Go failed every call at once with `math.MaxInt64`. The command also panicked as it parsed `18446744073709551615s1000ms`.

**Cause.** Several calls added the timeout to the present instant. `humantime` overflows when a duration's terms add up to just over the longest.

**Fix.** Go's `Connect` and Rust's two setters cut the timeout, and a processor cuts its backoff. The command uses the parser that HTTP has.

**Test.** "the longest timeout is as good as none", in `crates/testing/sdk/src/conformance/settings.rs`, on every library.
