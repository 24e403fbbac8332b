# Metrics, HTTP and the console

**Decision.** Each thread counts in memory of its own, and a scrape adds the counts up. A node reports on
itself alone. The console is plain files in the binary, and one node gathers for it on demand.
