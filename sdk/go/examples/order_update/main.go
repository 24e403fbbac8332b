// Order_update makes one order update, as a payments gateway does: it claims the idempotency key,
// moves the order's status on and publishes the event, all in one commit.
//
// Start a cluster with `kore dev`, or set KORE_SERVERS, and then:
//
//	go run ./examples/order_update
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"example.com/kore/sdk/go/kore"
)

const claimTTL = 24 * time.Hour

func main() {
	if err := run(context.Background()); err != nil {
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
	for _, err := range []error{
		client.CreateTable(ctx, "claims"),
		client.CreateTable(ctx, "orders"),
		client.CreateStream(ctx, "payments", kore.StreamConfig{}),
	} {
		if err != nil && !errors.Is(err, kore.AlreadyExists) {
			return err
		}
	}
	payments, err := client.Tail(ctx, "payments", kore.End())
	if err != nil {
		return err
	}
	defer payments.Close()

	// The shopper clicks twice, so the gateway gets one idempotency key in two requests.
	order := fmt.Sprintf("order/%08x", rand.Uint32())
	for range 2 {
		result, err := pay(ctx, client, "pay-"+order, order)
		if err != nil {
			return err
		}
		fmt.Println(result)
	}

	records, err := payments.Poll(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("a consumer got %q\n", records[0].Value)
	return nil
}

func pay(ctx context.Context, client *kore.Client, idempotencyKey, order string) (string, error) {
	claim := kore.Key{Table: "claims", Name: idempotencyKey}
	status := kore.Key{Table: "orders", Name: order}
	for {
		seen, err := client.Get(ctx, status)
		if err != nil {
			return "", err
		}
		receipt, err := client.Commit(ctx, kore.NewBatch().
			ExpectAbsent(claim).
			ExpectUnchanged(status, seen).
			PutWithTTL(claim, []byte("paid"), claimTTL).
			Put(status, []byte("paid")).
			Append("payments", kore.Event{Key: []byte("merchant/3"), Value: []byte(order + " is paid")}))

		var aborted *kore.AbortedError
		switch {
		case err == nil:
			return fmt.Sprintf("paid: partition %d, offset %d", receipt.Events[0].Partition, receipt.Events[0].Offset), nil
		case !errors.As(err, &aborted) || aborted.Reason != kore.ConditionFailed:
			// Even if the outcome is unknown, the shopper may try again: a commit holds the claim.
			return "", err
		case aborted.Key == claim:
			return fmt.Sprintf("a repeat of a request that was %q", aborted.Found.Value), nil
		}
		// The order changed after it was read. Nothing was applied, so read it again.
	}
}
