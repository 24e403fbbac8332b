# The status was healthy while every read of the tier failed

**A request to the store reports its own failure, whether or not its reader still waits.**

**Who found it.** An independent test of stores.

**How it showed.** Reads of objects got 503 for 40 s, and every status was healthy.

**Cause.** Only the reader noted failures. It gave up after 2 s, before the retries ended.

**Fix.** The task of `TierReader::fetch` notes them.

**Cost.** None.

**Test.** `the_status_shows_reads_of_the_tier_that_fail_after_their_readers_have_given_up`.
