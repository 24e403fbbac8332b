# Go's processor stopped at an event that its handler had given up on

**A handler's declaration of a dead letter wins over any error that it wraps.**

**Who found it.** An independent test of the libraries.

**How it showed.** An event named a missing table, and the handler wrapped both `ErrDeadLetter` and that error. Every restart stopped at the same event.

**Cause.** The processor first asked whether the error was fatal, and `errors.Is` sees through the wrapping.

**Fix.** It looks for the declaration first. The verdict on each kind of failure is now in `sdk/vectors.json`. That showed one more difference: Rust stopped at a handler's `id_reused`, which the other four retry, and now retries too.

**Test.** "a declared letter has its original", in `crates/testing/sdk/src/conformance/verdicts.rs`, and the section `verdicts` in each library's test of the vectors.
