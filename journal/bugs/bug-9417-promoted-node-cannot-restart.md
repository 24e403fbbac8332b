# A node of a promoted site could not restart under its supervisor

**A promoted directory records its promotion, so `standby run` with the same flags needs no store.**

- **Found by** an independent test of the operator's tools, on real processes.
- **How it showed.** The supervisor runs `standby run` before `kore serve`. That failed for good once the old location was gone, or `cluster replace` had given the node a new number.
- **Cause.** The command read the store first, and compared the node's number with the one at the promotion.
- **Fix.** The rule above. A directory counts if it is of that cluster, and its own map gives it that address. One with no record gets it at the next run that has the store.
- **Test.** `a_standby_that_runs_again_accepts_its_promoted_directory_and_refuses_an_empty_one`.
