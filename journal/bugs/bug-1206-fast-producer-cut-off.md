# A fast producer was cut off after its records had committed, again and again

**A connection is not read until there is room for its next request.**

## How it showed

An independent test of long histories found it. librdkafka, with its defaults, sent 120 MB to nodes with 1 GiB. After 50 s, 10,560 records were stored, of which 1,584 were distinct.

## The cause

The connection read ahead until its claim on the request budget failed, and was then closed with its answers unsent.

## The fix

A connection reads ahead only while under a quarter of the budget is held. Large requests of all connections also take turns for half of it. One that arrives slowly gives up its turn, so senders that stall keep nobody out for long.

## The cost

At most a quarter of the budget is pipelined: 8 MiB on a node of 1 GiB. A large request can wait up to 10 s for its turn.

## The tests

`producers_that_send_faster_than_a_small_node_commits_get_every_answer`, in `cli/tests/cluster/kafka`.
