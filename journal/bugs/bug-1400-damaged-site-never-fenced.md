# A first site with one Raft group down was never fenced

**After a promotion, a first site that had lost one group went on committing in the others.**

- **Found by** an independent test of the second site.
- **How it showed.** Two of five nodes died. Both sites then committed the same 27 of 40 claims.
- **Cause.** Only a restore point raised the fence, and a point needs every group and the control group.
- **Fix.** A task of its own in `follow` sends the fence to each group, by the last map that it had. `PartitionCommand::Fence` needs no cut.
- **Cost.** A new command in the log, and six small reads of the store every two seconds.
- **Test.** `a_promotion_leaves_one_site_with_one_history_in_a_fixed_set_of_runs`, which fails with the mutant `fence-needs-a-cut`.
