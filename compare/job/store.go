package job

import (
	"context"
	"errors"
)

// Groups is how many consumers read every event.
const Groups = 4

var (
	ErrWrongStatus = errors.New("a read did not find the last acknowledged status")
	// ErrRejected is to be expected only when an earlier attempt lands late.
	ErrRejected = errors.New("a condition failed")
	// ErrInDoubt ends an update. Another attempt could apply it twice.
	ErrInDoubt = errors.New("the outcome cannot be learnt")
)

// Cluster is three servers on this machine.
type Cluster interface {
	// Open gives a trial a store in which no earlier trial's data can be seen.
	Open(context.Context) (Store, error)
	Version() string
	Stop()
}

// Store is a cluster as its clients see it.
type Store interface {
	// Apply makes one attempt at the update, read included. The context bounds only its wait for a
	// turn: what has begun is seen through, so that nothing is left open for the next trial.
	Apply(context.Context, *Update) error
	// Consumers each deliver every event committed since Open, until the context ends.
	Consumers() []Consumer
	Contents(context.Context) (Contents, error)
	// KillWriter sends as much of the update as can be sent without finishing it, and then drops
	// its connections without a word, as the kernel would for a process that died.
	KillWriter(context.Context, *Update) error
	// KillLeader kills the server that orders the hot merchant's events. It stays down.
	KillLeader(context.Context) error
	Close()
}

type Consumer func(ctx context.Context, deliver func(event []byte)) error

// Contents is what a store holds, by Update.OrderKey and Merchant.Key.
type Contents struct {
	Statuses map[string][]byte
	Balances map[string]int64
}
