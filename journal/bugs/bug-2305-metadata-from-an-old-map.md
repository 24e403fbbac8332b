# Metadata left out a partition that had been added

**Metadata waits for the latest map, and a node that cannot get it names another as the controller.**

## How it showed

Independent tests of pipelines and of clients suspected it. A node that had been paused described a topic with its old partitions. An admin client stayed with a node that was cut off.

## The cause

Metadata asked the control group only about a topic that the node's map lacked. Every node named itself the controller.

## The fix

All of a node's waiting requests share one question. [Without the control group](bug-2313-metadata-without-the-control-group.md) it still answers from its own map.

## The cost

A Metadata request takes a commit in the control group. While that is unavailable, the requests of half a second in each one and a half wait for up to 500 ms.

## The tests

`a_node_that_was_paused_describes_a_partition_that_was_added_meanwhile` and `a_node_without_the_control_group_names_another_as_the_controller`, in `cli/tests/cluster/kafka`.
