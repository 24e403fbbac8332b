package kore_test

import (
	"testing"
	"time"
	"unsafe"

	"example.com/kore/sdk/go/kore"
)

func TestAClockThatWasSetBackHidesNoAge(t *testing.T) {
	ctx, client, name := connect(t)
	// No test can step Go's wall clock, so this moves a time's monotonic reading instead.
	now := time.Now()
	sent := now
	(*struct{ wall, monotonic time.Duration })(unsafe.Pointer(&sent)).monotonic -= time.Hour
	equal(t, []time.Duration{now.Sub(sent), now.Sub(sent.Round(0))}, []time.Duration{time.Hour, 0})

	batch := kore.NewBatch().Put(kore.Key{Table: name, Name: "order"}, []byte("paid"))
	_, err := client.Commit(ctx, batch.WithID(kore.ChosenID(name, time.Hour).WithFirstSent(sent)))
	is(t, err, kore.TooOld)
}
