# A cut-off node described a topic's old settings

**DescribeConfigs fails unless the node has the latest map.**

## How it showed

An independent test of clients and connectors found it. Ten seconds after a retention was raised, a cut-off node still gave the old one. A tool then wrote that back.

## The cause

The node fell back on its own map after 500 ms.

## The fix

It answers `REQUEST_TIMED_OUT`.

## The cost

Describing a topic's settings needs the control group.

## The tests

`a_node_without_the_control_group_neither_holds_a_change_of_a_topic_nor_describes_it`, in `cli/tests/cluster/kafka`.
