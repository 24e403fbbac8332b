// Ledger folds payments into balances exactly once, however its processes and the cluster's nodes are
// killed or paused. A payment is an event whose key is an account, and whose value is a signed amount.
// Any other event goes to a dead-letter stream.
//
// Start a cluster with `kore dev`, or set KORE_SERVERS, and then run any number of these:
//
//	go run ./examples/ledger
//	kore stream append payments 1250 --key merchant/3
//	kore table get balances merchant/3
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"time"

	"example.com/kore/sdk/go/kore"
)

var (
	stream         = flag.String("stream", "payments", "the stream of payments")
	table          = flag.String("table", "balances", "the table of balances")
	group          = flag.String("group", "ledger", "the consumer group")
	sessionTimeout = flag.Duration("session-timeout", 10*time.Second, "how long a dead process keeps its partitions")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	config, err := kore.ConfigFromEnv()
	if err != nil {
		return err
	}
	client, err := kore.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer client.Close()
	policy := kore.RetryPolicy{DeadLetters: *stream + ".dead"}
	for _, err := range []error{
		client.CreateTable(ctx, *table),
		client.CreateStream(ctx, *stream, kore.StreamConfig{}),
		client.CreateStream(ctx, policy.DeadLetters, kore.StreamConfig{Partitions: 1}),
	} {
		if err != nil && !errors.Is(err, kore.AlreadyExists) {
			return err
		}
	}
	member := kore.GroupConfig{Group: *group, Stream: *stream, Name: "ledger", SessionTimeout: *sessionTimeout}
	return client.Process(ctx, member, policy, post)
}

// post's sums commit together with the payments' offsets, or not at all. If they do not, the payments
// come again, to this process or another. So there is nothing here to retry or undo.
func post(_ context.Context, payments []kore.Record) (*kore.Batch, error) {
	sums := map[string]int64{}
	for _, payment := range payments {
		// With 48 bits, one poll's sum cannot overflow.
		amount, err := strconv.ParseInt(string(payment.Value), 10, 48)
		if err != nil || len(payment.Key) == 0 {
			return nil, fmt.Errorf("%w: it is not a payment", kore.ErrDeadLetter)
		}
		sums[string(payment.Key)] += amount
	}
	batch := kore.NewBatch()
	for account, sum := range sums {
		batch.Add(kore.Key{Table: *table, Name: account}, sum)
	}
	return batch, nil
}
