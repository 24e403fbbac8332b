# After `forget ids`, one fast client made others' new IDs too old

**An order refuses only the dates of the rows that it deletes, and deletes none before its first send.**

- **Found by** an independent test of batches over HTTP.
- **It showed** as 504 `too_old` for 64 of 64 new IDs, once another client had dated its own 8 hours ahead.
- **Cause.** The order took the newest first send of any ID for its own date. The command's warning also said that every retry runs again.
- **Fix.** [A deleted row leaves its dates](../forgotten-ids.md), which also has the costs.
- **Test.** `no_id_runs_again_or_is_refused_without_cause`.
