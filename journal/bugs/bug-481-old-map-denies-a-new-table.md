# Bug 481: a leader with an old map denied a table that had been made again

**A leader that finds a request's table or stream in its log of drops answers that it is busy. The retry resolves the name again.**

**How it showed.** A node was paused while a table was dropped and made again. It caught up with its partition and led again, before the new map had reached it.
It then aborted a batch as `Dropped`, which is final, and is stored under the request ID. It also told a get and a scan that the table was unknown.
A library checks that against the latest map, but a caller without one was told so. The table existed throughout these requests.

**Cause.** The node resolved the name to the old table's number. Its partition knows that the number was dropped, but not whether the name has been used since.

**Fix.** Every partition logs every drop before the name is free. So a leader can tell from its own log that a batch's map is old, and refuses the batch before it runs.
A retry still gets a stored outcome. Reads are refused in the same way. A remote coordinator may have been deposed, and lack the drop. So home takes
no Decide from one that would abort for a drop, and the batch comes to home. `Dropped` is now the outcome only of a batch that was running when the drop came.

**Test.** `a_leader_with_an_old_map_aborts_no_batch_for_a_table_that_has_been_made_again` and `a_leader_with_an_old_map_tells_no_reader_that_a_remade_table_is_unknown`, in `sim/tests/sim/names.rs`,
and the story `only_home_aborts_a_batch_for_a_drop`, fail without the fix.

**Cost.** Once a cluster has dropped anything, a leader reads each batch's parts once more. It was not measured. If `trust-disk` or `recover` has lost a drop from the map,
requests for that name are refused as busy until it is dropped again.
