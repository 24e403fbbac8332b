# A scan's lists were decoded with no bound

**Every request with a list is counted before it is decoded.**

**Who found it.** An independent test with bad and extreme input.

**How it showed.** One scan of 16 MB had eight million conditions. The node took up to 995 MiB before it refused it.

**Cause.** Scans gained their first lists with queries, and were not added to the table of requests that are counted.

**Fix.** They are, over gRPC and in a pipeline. No other request with a list was missing.

**Test.** `the_lists_of_a_scan_are_counted`, in `crates/io/wire/src/codec.rs`.
