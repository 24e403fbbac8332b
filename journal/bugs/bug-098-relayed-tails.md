# Relayed tails used up the file descriptors

**Relayed tails share a reserve of 12% of the process's file descriptors, and further ones are refused as busy.**

## How it showed

A reader opened 1,000 tails on one gRPC connection. The node dialled its peers for each, ran out of descriptors, and stopped when it could not open its next log segment.

## The cause

The limit on descriptors was checked only for connections that were accepted.

## The fix

A relayed tail first takes two permits for each node that it may dial. The pool is a reserve that accepted clients cannot use, so the two cannot add up to too many.

## The test

`greed::relayed_tails_leave_file_descriptors_for_the_log`.

## The cost

Clients' connections can take 76% of the descriptors, where they could take 88%.
