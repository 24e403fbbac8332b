// Package job is the order update, and what a system must offer to be given it.
//
// Sizes, shares and limits are those of `kore bench orders`. A change there must be made here too.
package job

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	AcknowledgedWithin = 20 * time.Millisecond
	DeliveredWithin    = 50 * time.Millisecond

	// States is how many updates an order has, and Dwell the time from one's answer to the next.
	States = 4
	Dwell  = time.Second

	// Orders opens the key of every status.
	Orders = "order/"

	claimBytes, statusBytes, eventBytes = 60, 200, 300
	labelBytes                          = 16
)

// Label opens every value, and names the update that wrote it.
type Label struct{ Trial, Number uint64 }

// LabelOf reports false for what is too short to be a value of ours.
func LabelOf(value []byte) (Label, bool) {
	if len(value) < labelBytes {
		return Label{}, false
	}
	return Label{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}, true
}

// Update moves an order to its next state. Its keys and values are drawn from its label, so they
// can be checked without being kept.
type Update struct {
	Label
	Order    uint64
	Merchant Merchant
	// Previous wrote the status that this one replaces. It is nil in an order's first state.
	Previous *Update
	// Amount is added to the merchant's balance, unless it is zero.
	Amount int64
}

// Stray is an update that belongs to no trial.
func Stray(merchant Merchant) *Update {
	return &Update{Label: Label{Trial: rand.Uint64()}, Order: rand.Uint64(), Merchant: merchant}
}

// Keys rise with time, as a careful user of a B-tree would have them. A claim's is 40 bytes.
func (u *Update) OrderKey() string { return fmt.Sprintf("%s%016x", Orders, u.Order) }
func (u *Update) ClaimKey() string { return fmt.Sprintf("claim/%018x%016x", u.Trial, u.Number) }

func (u *Update) Claim() []byte  { return u.value(claimBytes) }
func (u *Update) Status() []byte { return u.value(statusBytes) }
func (u *Update) Event() []byte  { return u.value(eventBytes) }

// Landed judges the status that was read. Only one update holds an order at a time, so the status
// is either the previous one, or this update's own from an attempt that got no answer.
func (u *Update) Landed(status []byte) (bool, error) {
	switch {
	case u.Previous == nil && status == nil:
		return false, nil
	case u.Previous != nil && bytes.Equal(status, u.Previous.Status()):
		return false, nil
	case bytes.Equal(status, u.Status()):
		return true, nil
	}
	return false, ErrWrongStatus
}

func (u *Update) value(size int) []byte {
	value := make([]byte, 0, size+8)
	value = binary.BigEndian.AppendUint64(value, u.Trial)
	value = binary.BigEndian.AppendUint64(value, u.Number)
	chance := rand.NewPCG(u.Trial+uint64(size), u.Number)
	for len(value) < size {
		value = binary.BigEndian.AppendUint64(value, chance.Uint64())
	}
	return value[:size]
}
