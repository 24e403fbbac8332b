package kore_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/kore/sdk/go/kore"
)

func ExampleConnect() {
	ctx := context.Background()
	config, err := kore.ConfigFromEnv()
	if err != nil {
		log.Fatal(err)
	}
	client, err := kore.Connect(ctx, config)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
}

func ExampleClient_Commit() {
	ctx, client := exampleClient()
	claim := kore.Key{Table: "shop", Name: "pay-order/7"}
	batch := kore.NewBatch().
		ExpectAbsent(claim).
		PutWithTTL(claim, []byte("paid"), 24*time.Hour).
		Put(kore.Key{Table: "shop", Name: "order/7"}, []byte("paid")).
		Append("sales", kore.Event{Key: []byte("merchant/3"), Value: []byte("order/7 is paid")})

	receipt, err := client.Commit(ctx, batch)
	var unknown *kore.UnknownOutcomeError
	if errors.As(err, &unknown) {
		// It may have committed. With the same ID, it is applied at most once.
		receipt, err = client.Commit(ctx, batch.WithID(unknown.ID))
		if errors.Is(err, kore.ErrNotAttempted) {
			err = unknown // This says nothing of the first attempt.
		}
	}
	switch {
	case err == nil:
		fmt.Println("published at", receipt.Events[0])
	case errors.Is(err, kore.ConditionFailed):
		fmt.Println("it was paid already")
	default:
		log.Fatal(err)
	}
}

func ExampleClient_Tail() {
	ctx, client := exampleClient()
	tail, err := client.Tail(ctx, "sales", kore.Oldest())
	if err != nil {
		log.Fatal(err)
	}
	for record, err := range tail.Records(ctx) {
		if err != nil {
			log.Print(err)
			break
		}
		fmt.Printf("%d@%d: %s\n", record.Partition, record.Offset, record.Value)
	}
}

func ExampleClient_Process() {
	ctx, client := exampleClient()
	member := kore.GroupConfig{Group: "counter", Stream: "sales"}
	policy := kore.RetryPolicy{DeadLetters: "sales.dead"}
	err := client.Process(ctx, member, policy, func(_ context.Context, sales []kore.Record) (*kore.Batch, error) {
		return kore.NewBatch().Add(kore.Key{Table: "shop", Name: "sales"}, int64(len(sales))), nil
	})
	log.Print(err)
}

// exampleClient returns a context that ends soon, so that the examples do.
func exampleClient() (context.Context, *kore.Client) {
	client := must(kore.Connect(context.Background(), must(kore.ConfigFromEnv())))
	ctx, cancel := context.WithCancel(context.Background())
	time.AfterFunc(exampleLasts, cancel)
	return ctx, client
}

var exampleLasts = testTimeout

func TestTheReadmeHasOnlyTheseExamples(t *testing.T) {
	words := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	source := words(string(must(os.ReadFile("example_test.go"))))
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(string(must(os.ReadFile("../README.md"))), -1)
	equal(t, len(blocks), 4)
	for _, block := range blocks {
		if !strings.Contains(source, words(block[1])) {
			t.Errorf("this is in no example:\n%s", block[1])
		}
	}
}

func TestTheExamplesRun(t *testing.T) {
	ctx, client, _ := connect(t)
	check(client.CreateTable(ctx, "shop"))
	check(client.CreateStream(ctx, "sales", kore.StreamConfig{}))
	check(client.CreateStream(ctx, "sales.dead", kore.StreamConfig{}))
	ExampleConnect()
	ExampleClient_Commit()
	ExampleClient_Commit()
	exampleLasts = 2 * time.Second
	ExampleClient_Tail()
	eventually(t, "the sale is counted", func() bool {
		ExampleClient_Process()
		count := must(client.Get(ctx, kore.Key{Table: "shop", Name: "sales"}))
		return count != nil && string(count.Value) == "1"
	})
}
