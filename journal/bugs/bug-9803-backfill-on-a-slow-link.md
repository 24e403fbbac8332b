# Bug 9803: backfill never ended on a slow link

**A read from another replica ends only after three seconds in which no data has come.**

**Found by** a review of the design.

**How it showed.** A replaced node with 8 Mbit/s lacked four events of 3.9 MB. In 100 s it received 100 MB, and stored nothing.

**Cause.** A page was dropped after three seconds, however far it had come, and asked for again.

**Fix.** The connection counts the bytes that it receives, and the read goes on while each period brings 16 KiB. It counts for the whole connection, because one response may wait behind others.

**Test.** `an_empty_node_gets_a_large_event_over_a_slow_link`.

**Cost.** A peer that withholds one page, but sends others, is waited for until those end.
