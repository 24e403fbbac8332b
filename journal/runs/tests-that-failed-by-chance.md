# Tests that failed by chance

**Most of these tests had races of their own, and some showed the product's. None of them had a limit raised, and none is tried twice.**

CI refused `bc2a56dc` for one cluster test, which had passed on that commit before. The cluster tests were then run over and over, mostly on a busy machine. Each failure is below.

| test | cause | now |
|---|---|---|
| `the_status_shows_reads_of_the_tier_that_fail_after_their_readers_have_given_up` | It hung reads by putting named pipes in place of the objects. A new leader that listed the store afterwards rightly took the objects for lost, and read none. | The store itself hangs on reads of objects, and answers the rest. Two more tests share that. No test now hangs a read of a tier that is a directory. |
| `every_node_tells_a_retry_from_another_batch_after_a_table_is_dropped` | A request was `interrupted` by a change of leader. Probably that was the handover after the first election, for which most tests did not wait. The log does not show it. | Every test's cluster begins with each group led by its first replica. So those tests no longer meet that handover. |
| `emptied_seeds_found_no_second_cluster_after_a_reboot` | Probably the test's first `kore cluster init` still ran when the seeds were emptied. | The test ends it first. |
| `a_commit_that_waits_on_a_closed_connection_does_not_undo_a_later_one` | A child that another test was starting held the socket open. The search also found a real race. | The test shuts the socket down, and the race is fixed. Both are among [the bugs](../bugs/README.md), as 5151 and 5150. |
| `nodes_keep_within_their_memory_and_writes_resume_after_deletes` | [Bug 5000](../bugs/bug-5000-reused-segments-pass-the-log-size.md), and then [bug 5002](../bugs/bug-5002-mark-pins-a-small-log.md). | Fixed. |
| `waste_never_takes_the_room_for_its_rewrite_in_a_directory_of_many_files` | Probably [bug 5001](../bugs/bug-5001-ballast-lags-a-burst.md). | Fixed. |
| One of `directories_open_whole_years_later` | Its port was taken. Scripts that ignore the tests' reservations ran on the machine, with ports in that range. | Unchanged. |
| `scattered_deletes_of_medium_rows_give_memory_back` | [Bug 5003](../bugs/bug-5003-slow-deletes-free-too-little.md). | Fixed. |

## Two more, with the upgrade command's release

Both failed once in a full run at a load of 150.

- **`reads_writes_and_failover_go_on_while_the_control_group_is_down`** also hung in 2 of 179 runs by itself. No node reported a problem with any partition.
  It killed the control group's majority just after its load began, and a stream's first keyed event needs that majority. It now lets the load advance first. The cause is inferred from the logs' times.
- **`a_lost_sites_promotion_reads_the_base_for_a_machine_that_is_stuck_before_it`** saw a promotion succeed that should have met damage. It counted the sound bases after the point that it damages, so one of them could be later than that point. It now counts them before. The cause is from reading.

## The stage of Kafka's clients

CI refused `f1bfa919` in this stage, which had passed on that commit. It kept only the end of the output, so **we do not know which act failed.** The stage took its usual 83 s, so no wait ran out. `cargo xtask test` now repeats the end of each failed stage's log before its summary.

We ran the stage over and over, at loads of 70 to 300. Two of the first 14 runs failed in `kafkajs reads past a purged tombstone`, but only after a wait of 120 s, so that was another failure. The act raised the lags once one replica had compacted, and a slower replica then held the purge back. It now waits for all three, and passed the next 70 runs, in which nothing else failed either.
