# One table's expiries delayed the timers of the others

**The tables share each sweep, and a sweep that is cut short is followed by the next at once.**

After two million keys of one table had expired, a key of another outlived its TTL by 24 s. A leader proposed one sweep in 100 ms,
which deleted 8,192 rows, and gave them all to the first tables.

The test is `a_backlog_in_one_table_delays_no_other_and_asks_for_the_next_sweep`. A backlog now takes more of a shard's time, for less long.
It needs cluster version 3.
