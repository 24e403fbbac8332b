package main

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kgo"
)

// epochs has twelve new producers commit a record each, and says for each whether that gave it a new epoch.
func epochs(brokers, topic string) {
	for nth := range 12 {
		client := connect(brokers, kgo.TransactionalID(fmt.Sprint(topic, nth)))
		check(client.BeginTransaction())
		check(client.ProduceSync(forever, &kgo.Record{Topic: topic}).FirstErr())
		_, before, err := client.ProducerID(forever)
		check(err)
		check(client.EndTransaction(forever, kgo.TryCommit))
		_, after, err := client.ProducerID(forever)
		check(err)
		say(after > before)
		client.Close()
	}
}
