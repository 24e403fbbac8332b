# One refused connection kept a follower from serving readers

**The Rust client opens its gRPC connection to a node again if the last attempt failed.**

## How it showed

After a spell of packet loss, a follower refused every direct fetch of two partitions as unavailable, for good, and the status was healthy. Refusing new connections between
the nodes for an instant showed it every time.

## The cause

A link has a framed pipeline, and a gRPC connection that is opened on first use. The link kept the result of that one attempt for as long as its pipeline lived. Since
[bug 3](bug-003-stale-replica-reads.md), a follower asks its leader on that connection before it serves any reader. An application's fetches and group calls could be stopped in the same way.

## The fix

The next request after a failed attempt makes a new one.

## The test

`a_grpc_connection_that_was_refused_is_opened_again`, in `kore-client`, and `a_fetch_works_again_after_one_refused_connection`, on a real node.

## The cost

None.
