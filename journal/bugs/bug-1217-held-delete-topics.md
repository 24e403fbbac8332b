# A cut-off node held a DeleteTopics, and dropped the topic that was made afterwards

**A change of a topic is decided within two seconds, while its client is connected, and is bound to the stream's ID or revision.**

## How it showed

An independent test of clients and connectors found it. A tool hung on a cut-off node, was stopped, and succeeded elsewhere. The topic was made again and got three payments. When the cut healed, it was dropped. A held AlterConfigs likewise set a short retention again.

## The cause

The node waited up to a minute for the control group, and only then looked up the name.

## The fix

The node gets the latest map first, then checks the connection, and refuses if that took over two seconds. DeleteRecords checks the connection after it has read the end. A request that the network delays while its close is lost still looks live, as it does to Kafka: admin clients cannot be made to repeat one.

## The cost

These requests fail, where they used to wait, if the control group is away for over two seconds.

## The tests

`a_node_without_the_control_group_neither_holds_a_change_of_a_topic_nor_describes_it`, in `cli/tests/cluster/kafka`.
