// Release 1.18 of franz-go copies a topic's first record within that topic, in a transaction that aborts and
// in one that commits.
package main

import (
	"context"
	"log"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	brokers, name, forever := strings.Split(os.Args[1], ","), os.Args[2], context.Background()
	session, err := kgo.NewGroupTransactSession(kgo.SeedBrokers(brokers...), kgo.ConsumerGroup(name),
		kgo.TransactionalID(name+"-id"), kgo.ConsumeTopics(name), kgo.DefaultProduceTopic(name))
	check(err)
	// The session may also abort by itself, if its heartbeat fails.
	for end, hasCommitted := kgo.TryAbort, false; !hasCommitted; end = kgo.TryCommit {
		fetched := session.PollRecords(forever, 1)
		check(fetched.Err())
		check(session.Begin())
		check(session.ProduceSync(forever, kgo.SliceRecord(fetched.Records()[0].Value)).FirstErr())
		hasCommitted, err = session.End(forever, end)
		check(err)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
