# The list of a quiet stream's objects grew without end

**An object under 1 MiB spans a 64th of its stream partition's history, once that is over a week.**

- **Found by** a review of Kore's own documents.
- **How it showed.** A quiet stream partition that is kept for ever added an object each quarter of `--tier-after`, which is 35,000 a year. Each takes a row of a table and 64 bytes in the event store, on every replica.
- **Cause.** An object was due at a fixed age, however small it was.
- **Fix.** The number of small objects grows with the logarithm of the history. By that rule, the defaults give under 1,100 in ten years. Larger objects still add to the list, in proportion to their bytes, and no list shrinks.
- **Why not merge.** That unlists objects that have not expired. Deleting is safe only because that never happens: a lagging replica, a backup or `recover` may still use an old list.
- **Cost.** Up to 1 MiB of each such partition stays on the disks beyond `--tier-after`, unless its leader is short of disk.
- **Test.** `the_list_of_a_quiet_stream_that_is_kept_for_ever_hardly_grows_after_its_first_year`. It replaces one that asked for a merge.
