# Near a limit, a retry did not get its outcome

**Before a leader refuses a batch for a limit, it asks the partition of the request ID for a stored outcome.**

While a node was near its memory or disk limit, the retry of a committed batch was refused like a new one, and so was a
cancel. The leader checked the limits before it looked at the ID.

The question is a new message, LookUp, which is answered from the applied state. So a refused batch still logs nothing.
While a copy of the batch holds the ID's lock there is no answer, and the coordinator asks again.

The test is `a_retry_gets_its_outcome`, in the simulator's `near_limit.rs`. The cost is one round trip for each refusal.
