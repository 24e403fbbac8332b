package kore

import (
	"fmt"
	"strconv"
	"time"

	"example.com/kore/sdk/go/korepb"
)

// RequestID identifies a batch across its retries. A batch is applied at most once under one ID, and
// every retry gets the first outcome. The zero value is no ID.
type RequestID struct {
	high, low uint64
	isChosen  bool
	name      string
	routing   string
	keep      time.Duration
	// firstSent has a monotonic reading too. It is zero if it is not known.
	firstSent time.Time
}

// ChosenID returns an ID that the application picks, like an idempotency key. The cluster remembers
// it for the given time. For a later retry, see [RequestID.WithFirstSent].
func ChosenID(name string, keep time.Duration) RequestID {
	return RequestID{isChosen: true, name: name, keep: keep}
}

// RoutedBy stores a chosen ID on the partition of a routing key, which becomes part of the ID.
func (id RequestID) RoutedBy(routingKey string) RequestID {
	id.routing = routingKey
	return id
}

// WithFirstSent says when a chosen ID's batch was first sent, so that a retry after its time to keep is
// not applied again. A [Batch] that has itself had an unknown outcome knows that already.
func (id RequestID) WithFirstSent(firstSent time.Time) RequestID {
	if !firstSent.IsZero() {
		id.firstSent = firstSent
		// A stored time has lost its monotonic reading, and gets a new one.
		if now := time.Now(); firstSent == firstSent.Round(0) {
			id.firstSent = now.Add(firstSent.Sub(now))
		}
	}
	return id
}

// ParseGeneratedID reads the text of an ID that a client generated: 32 hex digits.
func ParseGeneratedID(text string) (RequestID, error) {
	if len(text) == 32 {
		high, errHigh := strconv.ParseUint(text[:16], 16, 64)
		low, errLow := strconv.ParseUint(text[16:], 16, 64)
		if errHigh == nil && errLow == nil {
			return RequestID{high: high, low: low}, nil
		}
	}
	return RequestID{}, fmt.Errorf("kore: %q is not a generated ID, which has 32 hex digits", text)
}

// IsZero reports whether this is no ID.
func (id RequestID) IsZero() bool { return id == RequestID{} }

// String returns a generated ID's hex digits, or a chosen ID's name.
func (id RequestID) String() string {
	if id.isChosen {
		return id.name
	}
	return fmt.Sprintf("%016x%016x", id.high, id.low)
}

func generatedID(timeMs uint64, home group, random uint64) RequestID {
	return RequestID{high: (timeMs<<16 | uint64(uint16(home))) &^ (1 << 63), low: random}
}

func (id RequestID) message() *korepb.RequestId {
	if id.IsZero() {
		return nil
	}
	if !id.isChosen {
		return &korepb.RequestId{Kind: &korepb.RequestId_Generated{Generated: &korepb.GeneratedId{High: id.high, Low: id.low}}}
	}
	chosen := &korepb.ChosenId{Name: []byte(id.name), KeepMs: millis(id.keep)}
	if id.routing != "" {
		chosen.RoutingKey = []byte(id.routing)
	}
	return &korepb.RequestId{Kind: &korepb.RequestId_Chosen{Chosen: chosen}}
}
