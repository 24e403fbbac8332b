# A node stayed near its memory limit after the memory had been freed

**While a node is near its memory limit, it has the allocator return free memory once a second.**

The test of [bug 154](bug-154-chosen-ids-cannot-be-deleted.md) freed 160 MiB on a node with a limit of 256 MiB. Its resident memory stayed at 218 MiB, and it refused writes for as long as the test waited.

mimalloc returns freed memory a second later, but only as part of its other work. A node that refuses writes may have none. The thread that purges an idle node's memory runs only under a limit
of 2 GiB or more.

The test is `root_frees_a_node_that_outcomes_have_filled`.

The cost is that a node near its limit faults some pages in again.
