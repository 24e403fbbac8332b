package kore

import (
	"fmt"
	"strings"
	"time"

	"example.com/kore/sdk/go/korepb"
)

// Key names a row of a table. Its strings may hold any bytes.
type Key struct {
	Table string
	Name  string
	// RoutingKey, if set, is hashed in place of Name to choose the partition. It is part of the
	// key's identity: the same Name with another RoutingKey is another row.
	RoutingKey string
}

func (k Key) String() string { return fmt.Sprintf("%s:%q", k.Table, k.Name) }

// Row is a key's value and metadata.
type Row struct {
	Value []byte
	// Version identifies the write that made the row. A key's versions only rise.
	Version uint64
	// Expires is zero if the row has no TTL.
	Expires time.Time
}

// Event is what Kafka calls a record. A nil Key or Value is absent, which differs from empty.
type Event struct {
	// Key chooses the partition. An event with no key is placed by its value.
	Key     []byte
	Value   []byte
	Headers []Header
	// Created is the producer's timestamp. If it is zero, the event gets the time of its commit.
	Created time.Time
}

// Header is a name and a value attached to an event. Names may repeat.
type Header struct {
	Name  string
	Value []byte
}

// Bounds limits a counter. A nil field is no limit.
type Bounds struct {
	Floor, Ceiling *int64
}

// AtLeast returns bounds that have only a floor.
func AtLeast(floor int64) Bounds { return Bounds{Floor: &floor} }

// AtMost returns bounds that have only a ceiling.
func AtMost(ceiling int64) Bounds { return Bounds{Ceiling: &ceiling} }

// Batch is Kore's transaction: conditions, reads, writes and events that commit atomically, across
// any tables, streams and partitions. Its conditions and reads see the state before its own writes.
//
// The zero value is an empty batch. Each method adds to the batch and returns it. A batch keeps the
// byte slices that it is given, so do not change them until it has been committed.
type Batch struct {
	id         RequestID
	conditions []condition
	reads      []Key
	writes     []write
	events     []appended
	offsets    *korepb.OffsetCommit
	trace      string
}

type conditionKind uint8

const (
	expectAbsent conditionKind = iota
	expectPresent
	expectVersion
	expectValue
	expectNextOffset
)

type condition struct {
	kind  conditionKind
	key   Key
	value []byte
	// number is a version or an offset.
	number    uint64
	stream    string
	partition uint32
}

type writeKind uint8

const (
	writePut writeKind = iota
	writePutWithTTL
	writeDelete
	writeAdd
	writeEscrow
)

type write struct {
	kind   writeKind
	key    Key
	value  []byte
	ttl    time.Duration
	delta  int64
	bounds Bounds
}

type appended struct {
	stream       string
	partition    uint32
	hasPartition bool
	event        Event
}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return new(Batch) }

// WithID sets the request ID. A batch without one gets a new ID each time that it is committed.
func (b *Batch) WithID(id RequestID) *Batch {
	b.id = id
	return b
}

// ExpectAbsent aborts the batch if the key exists.
func (b *Batch) ExpectAbsent(key Key) *Batch {
	return b.expect(condition{kind: expectAbsent, key: key})
}

// ExpectPresent aborts the batch unless the key exists.
func (b *Batch) ExpectPresent(key Key) *Batch {
	return b.expect(condition{kind: expectPresent, key: key})
}

// ExpectVersion aborts the batch unless the key has this version.
func (b *Batch) ExpectVersion(key Key, version uint64) *Batch {
	return b.expect(condition{kind: expectVersion, key: key, number: version})
}

// ExpectValue aborts the batch unless the key has this value.
func (b *Batch) ExpectValue(key Key, value []byte) *Batch {
	return b.expect(condition{kind: expectValue, key: key, value: value})
}

// ExpectUnchanged aborts the batch unless the key is still as [Client.Get] found it, which may be
// absent.
func (b *Batch) ExpectUnchanged(key Key, seen *Row) *Batch {
	if seen == nil {
		return b.ExpectAbsent(key)
	}
	return b.ExpectVersion(key, seen.Version)
}

// ExpectNextOffset aborts the batch unless the partition's next event would get this offset.
func (b *Batch) ExpectNextOffset(stream string, partition uint32, offset uint64) *Batch {
	return b.expect(condition{kind: expectNextOffset, stream: stream, partition: partition, number: offset})
}

// Read returns the key's row in [Receipt.Reads].
func (b *Batch) Read(key Key) *Batch {
	b.reads = append(b.reads, key)
	return b
}

// Put sets the key's value, and removes any TTL that it had. A batch may write each key once.
func (b *Batch) Put(key Key, value []byte) *Batch {
	return b.write(write{kind: writePut, key: key, value: value})
}

// PutWithTTL sets the key's value. The key lives at least this long, and is removed soon after.
func (b *Batch) PutWithTTL(key Key, value []byte, ttl time.Duration) *Batch {
	return b.write(write{kind: writePutWithTTL, key: key, value: value, ttl: ttl})
}

// Delete removes the key.
func (b *Batch) Delete(key Key) *Batch { return b.write(write{kind: writeDelete, key: key}) }

// Add adds to a counter, which is a decimal integer, or 0 if the key is absent. It runs concurrently
// with other such adds, and so returns no sum.
func (b *Batch) Add(key Key, delta int64) *Batch { return b.AddWithin(key, delta, Bounds{}) }

// AddWithin adds to a counter and returns the sum. It aborts the batch if the sum is out of bounds.
func (b *Batch) AddWithin(key Key, delta int64, bounds Bounds) *Batch {
	return b.write(write{kind: writeAdd, key: key, delta: delta, bounds: bounds})
}

// Escrow adds to a counter, and aborts the batch if the sum is out of bounds. Unlike AddWithin it runs
// concurrently with other adds, and so returns no sum. Use it for a balance that many batches change.
func (b *Batch) Escrow(key Key, delta int64, bounds Bounds) *Batch {
	return b.write(write{kind: writeEscrow, key: key, delta: delta, bounds: bounds})
}

// Append publishes an event on the stream partition of its key.
func (b *Batch) Append(stream string, event Event) *Batch {
	b.events = append(b.events, appended{stream: stream, event: event})
	return b
}

// AppendTo publishes an event on the given partition.
func (b *Batch) AppendTo(stream string, partition uint32, event Event) *Batch {
	b.events = append(b.events, appended{stream, partition, true, event})
	return b
}

// WithTraceparent gives each event this W3C traceparent as a header, unless it has its own. A retry
// may have another one, and is still the same batch.
func (b *Batch) WithTraceparent(traceparent string) *Batch {
	b.trace = strings.ToValidUTF8(traceparent, "?")
	return b
}

func (b *Batch) expect(c condition) *Batch {
	if b.conditions == nil {
		b.conditions = make([]condition, 0, 2)
	}
	b.conditions = append(b.conditions, c)
	return b
}

func (b *Batch) write(w write) *Batch {
	if b.writes == nil {
		b.writes = make([]write, 0, 2)
	}
	b.writes = append(b.writes, w)
	return b
}

func (b *Batch) isReadOnly() bool {
	return len(b.writes) == 0 && len(b.events) == 0 && b.offsets == nil
}

// elements counts what a node counts before it decodes a request.
func (b *Batch) elements() int {
	count := len(b.conditions) + len(b.reads) + len(b.writes) + len(b.offsets.GetPartitions()) + 2
	for i := range b.events {
		count += 2 + len(b.events[i].event.Headers)
	}
	return count
}

// Receipt is the result of a batch that committed. It has one entry for each read, write and event,
// in the batch's order.
type Receipt struct {
	// ID is the batch's request ID. A batch that only reads needs none.
	ID RequestID
	// Replayed is set if an earlier copy with this ID had committed already, so that this one changed
	// nothing. That copy may have been sent by this same call.
	Replayed bool
	// Reads has nil for a key that is absent. It is empty in a replay, if an operator has freed the values.
	Reads  []*Row
	Writes []WriteResult
	Events []EventOffset
}

// WriteResult is the result of one write. It is zero for an add with no bounds.
type WriteResult struct {
	// Version is the key's new version.
	Version uint64
	// Sum is the counter's new value, if HasSum.
	Sum    int64
	HasSum bool
}

// EventOffset is where an event was put in its stream.
type EventOffset struct {
	Partition uint32
	Offset    uint64
}
