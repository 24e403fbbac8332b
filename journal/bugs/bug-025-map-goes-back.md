# A log that was cut back made its node delete a partition

**The cluster map is saved before a checkpoint completes, and a node starts from the newer of that and its log's.**

## How it showed

A log silently lost its end. With no peer running, its node discarded a partition that it had gained since, which may have been the last copy.

## The cause

A node deletes a partition that its map does not give it, and the map was only in the log.

## The fix

The files `map` and `map.copy` are written before a checkpoint completes, if the map has changed. Any committed map is good
wherever it is found, so starting from it is as if a peer had sent it at the first instant. A partition that has no
checkpoint yet is only in the log, after the map that brought it, so the two are lost together.

Doubting the map at every start would not have been enough: the peer that confirms it may be as far behind. And the node
would not know that the files are its own, so a recovery would not count them.

## The test

`a_log_that_is_cut_back_to_an_older_map_costs_no_partition`, in the simulator's `lost_log.rs`.

## The cost

Two writes of the map for the first checkpoint after each change, on a thread that no request waits for.
