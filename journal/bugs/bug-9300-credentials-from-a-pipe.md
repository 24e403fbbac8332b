# A token or an authority from a pipe failed, or hung

**Credentials are read once at the start, and only a regular file is read again.**

**Who found it.** An independent test of the libraries.

**How it showed.** With `KORE_TOKEN_FILE=<(command)`, Go and Python failed with "is empty". With a named pipe, every library and the command blocked in a second `open`. Both had worked in 0.2.0.

**Cause.** To follow a file that may change, each new connection read it again. Go, Python and the command also read it twice as they started.

**Fix.** Each library reads a file again only if it is a regular one. Go and Python turn what a pipe held into a fixed setting, so a copy of the configuration has it. The command opens each file once, however many clients it makes. Rust no longer opens `KORE_TOKEN_FILE` when `KORE_TOKEN` is set, as the other four did not.

**Test.** `crates/testing/sdk/src/conformance/settings.rs`, on every library, and `the_command_reads_credentials_from_pipes`.
