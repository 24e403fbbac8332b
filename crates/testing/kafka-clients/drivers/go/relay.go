package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
)

// relay copies the position of each record to the output twice, exactly once. One copy has the
// record's partition as its key, and the other is spread over all partitions. It ends on any error.
func relay(brokers, topic, output, id string) {
	options := append(quickMember(),
		kgo.ConsumeTopics(topic), kgo.ConsumerGroup(output), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.TransactionalID(id), kgo.TransactionTimeout(10*time.Second))
	if strings.HasSuffix(id, "old") {
		// It then adds partitions by request, and keeps its epoch from one transaction to the next.
		options = append(options, kgo.MaxVersions(kversion.V3_7_0()))
	}
	session := must(kgo.NewGroupTransactSession(append(options, connection(brokers)...)...))
	go func() {
		for range lines() {
		}
		os.Exit(0)
	}()
	for {
		records := session.PollRecords(forever, 2000).Records()
		check(session.Begin())
		failures := kgo.AbortingFirstErrPromise(session.Client())
		for _, record := range records {
			value := fmt.Appendf(nil, "%d %d", record.Partition, record.Offset)
			for _, key := range []string{fmt.Sprint("ordered", record.Partition), fmt.Sprint("spread", rand.Int())} {
				session.Produce(forever, &kgo.Record{Topic: output, Key: []byte(key), Value: value}, failures.Promise())
			}
		}
		commits := failures.Err() == nil && rand.IntN(20) > 0
		// Faults should often find a transaction open.
		time.Sleep(rand.N(100 * time.Millisecond))
		say(must(session.End(forever, kgo.TransactionEndTry(commits))))
	}
}
