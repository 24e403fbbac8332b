# Bug 276: an HTTP tail that was resumed missed the events of added partitions

**An HTTP tail's list of partitions may have `*`, which adds all the others and those that the stream gains.**

**How it showed.** By a review of [bug 73](bug-073-added-partitions.md). An HTTP tail ends when its node dies, and the docs said to resume it by naming each
partition's offset. From then on it was a tail of only those partitions. It missed every event of a partition that was added, with no error.

**Cause.** A request could give offsets, or ask for the whole stream, but not both. The libraries resume their tails themselves, so they did not have the flaw.

**Fix.** `?partitions=0:120,1:77,*` resumes a whole stream. A list without `*` means what it did, because a reader may want only some partitions.

**Test.** `an_http_tail_that_is_resumed_still_follows_new_partitions`, in `cli/tests/cluster/added_partitions.rs`.

**Cost.** A reader that resumes a whole stream must add the `*`, which an older node refuses.
