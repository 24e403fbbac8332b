# Bug 302: a connection that asked for too much at once got nothing, however often it tried

**A node evicts no connection to make room for that same connection, unless it has stalled for 10 seconds. It refuses the call that does not fit.**

**How it showed.** In [the check of every promise](../runs/check-of-promises.md), a reader replayed 53 stream partitions at once, over one gRPC connection to a node with a
memory limit of 1 GiB. It got no page of any for a minute. The status was healthy, and nothing was lost. On one idle node, 53 such readers got no page in any of three tries of 10 seconds.

**Cause.** The pages were more than the 32 MiB that such a node [keeps for unread answers](../client-memory.md). To make room, it evicted the connection with the oldest answer, which was the reader's own.
All the fetches failed together, so they were all sent again together. Requests that arrive side by side on one connection were treated in the same way.

**Fix.** `Accounts::set` refuses a claim if one of its victims would be of the same connection. Over gRPC only that call fails, with `RESOURCE_EXHAUSTED` and no details, which
means an unknown outcome. Other connections still evict the stalest holder, so a client that fills the budget shuts nobody else out.

**Tests.** `a_connection_that_asks_for_more_than_the_budget_gets_the_answers_that_fit`, in `cli/tests/cluster/memory.rs`, and
`an_owner_is_evicted_for_its_own_sake_only_once_it_has_stalled`, in `budget/src/accounts.rs`.

**Cost.** None. Several connections that overfill a budget together still evict each other.
