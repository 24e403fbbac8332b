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
	// firstSentMs is zero if it was not given.
	firstSentMs uint64
	isUndated   bool
}

// undatedTimeoutMax is half of an undated ID's shortest time to keep, so that no copy of a call finds the
// ID forgotten.
const undatedTimeoutMax = 5 * time.Minute

// ChosenID returns an ID that the application picks, like an idempotency key. firstSent is when its batch
// was first sent. Note it once, before that send, and store it with the name if the program may restart.
// A retry that gives the same time is never applied again: keep after that, it is [TooOld].
func ChosenID(name string, firstSent time.Time, keep time.Duration) RequestID {
	return RequestID{isChosen: true, name: name, keep: keep, firstSentMs: uint64(max(firstSent.UnixMilli(), 0))}
}

// UndatedID returns a chosen ID with no time of its first send. It is new again keep after its batch ran,
// and a retry is then applied a second time. It cannot be cancelled, and keep must be at least 10 minutes.
func UndatedID(name string, keep time.Duration) RequestID {
	return RequestID{isChosen: true, name: name, keep: keep, isUndated: true}
}

// RoutedBy stores a chosen ID on the partition of a routing key, which becomes part of the ID.
func (id RequestID) RoutedBy(routingKey string) RequestID {
	id.routing = routingKey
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
	chosen := &korepb.ChosenId{Name: []byte(id.name), KeepMs: millis(id.keep), Undated: id.isUndated}
	if id.firstSentMs != 0 {
		chosen.FirstSentMs = new(uint64)
		*chosen.FirstSentMs = id.firstSentMs
	}
	if id.routing != "" {
		chosen.RoutingKey = []byte(id.routing)
	}
	return &korepb.RequestId{Kind: &korepb.RequestId_Chosen{Chosen: chosen}}
}
