# A long event key panicked the command after its commit

**A column is at most 512 characters wide, and a longer cell shifts only its own row.**

**Who found it.** An independent test of streams, scans and timers.

**How it showed.** An append with a key of 70,000 bytes committed. The command then exited with 101, and printed no request ID.

**Cause.** The cell's length was a format's width, which may be at most 65,535.

**Fix.** The one function that writes columns bounds their widths.

**Test.** `the_command_prints_the_receipt_of_an_event_with_a_very_long_key`, in `crates/tools/cli/tests/cluster/streams.rs`.
