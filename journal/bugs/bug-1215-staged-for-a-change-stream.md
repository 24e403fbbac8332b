# A transaction staged records for a change stream, and then could not commit

**Produce and AddPartitionsToTxn refuse a change stream.**

## How it showed

A reading of the code found it. Produce succeeded, and EndTxn failed.

## The cause

Only the commit checked that the stream could be written.

## The fix

Both get `INVALID_TOPIC_EXCEPTION`.

## The cost

None.

## The tests

`a_transaction_stages_nothing_for_a_change_stream`, in `cli/tests/cluster/kafka`.
