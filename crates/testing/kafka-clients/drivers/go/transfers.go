package main

import "github.com/twmb/franz-go/pkg/kgo"

// transfers is a transactional producer, behind the lines that ../src/transactions.rs describes.
func transfers(brokers, topic string) {
	client := connect(brokers, kgo.TransactionalID(topic), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for fields := range lines() {
		switch line := fields[0]; line {
		case "commit", "abort":
			check(client.EndTransaction(forever, line == "commit"))
		default:
			check(client.BeginTransaction())
			for partition := range int32(3) {
				record := &kgo.Record{Topic: topic, Partition: partition, Value: []byte(line)}
				check(client.ProduceSync(forever, record).FirstErr())
			}
		}
		say("done")
	}
}
