package main

import (
	"bufio"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// Kafka Streams' default. Other producers of Java's have 60 s.
	abandonedTimeout = 10 * time.Second
	// Kafka looks for transactions that have timed out every 10 s.
	watched = 2*abandonedTimeout + 5*time.Second
)

// pause kills a transactional producer in mid-transaction, while another producer writes to the same
// partition every 2 ms. It says a read_committed consumer's longest wait for a record in
// milliseconds, before the transaction began and after.
func pause(brokers, topic string) {
	create := kgo.AllowAutoTopicCreation()
	producer := connect(brokers, create, kgo.DefaultProduceTopic(topic), kgo.ProducerLinger(0))
	check(producer.ProduceSync(forever, kgo.StringRecord("first")).FirstErr())
	go func() {
		for range time.Tick(2 * time.Millisecond) {
			producer.Produce(forever, kgo.StringRecord("steady"), func(_ *kgo.Record, err error) { check(err) })
		}
	}()
	consumer := connect(brokers, kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	longestWait := func(span time.Duration) string {
		var longest time.Duration
		for began, last := time.Now(), time.Now(); time.Since(began) < span; last = time.Now() {
			consumer.PollFetches(forever).EachRecord(func(record *kgo.Record) {
				if string(record.Value) == "abandoned" {
					panic("it was given a record that never committed")
				}
			})
			longest = max(longest, time.Since(last))
		}
		return strconv.FormatInt(longest.Milliseconds(), 10)
	}
	longestWait(5 * time.Second)
	before := longestWait(watched)
	go func() {
		victim := exec.Command(os.Args[0], "abandon", brokers, topic)
		must(victim.StdinPipe())
		output := bufio.NewReader(must(victim.StdoutPipe()))
		check(victim.Start())
		must(output.ReadString('\n'))
		check(victim.Process.Kill())
	}()
	say(before, longestWait(watched))
}

// abandon produces in a transaction, and waits to be killed.
func abandon(brokers, topic string) {
	client := connect(brokers, kgo.TransactionalID(topic), kgo.TransactionTimeout(abandonedTimeout))
	check(client.BeginTransaction())
	check(client.ProduceSync(forever, &kgo.Record{Topic: topic, Value: []byte("abandoned")}).FirstErr())
	say("open")
	for range lines() {
	}
}
