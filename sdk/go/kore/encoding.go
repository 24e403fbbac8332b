package kore

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// This file encodes gets and batches directly, without the generated messages, which would take a
// score of allocations for each. The numbers are those of the fields in batch.proto and call.proto.
// The test vectors check the bytes. See journal/client-libraries.md.

var errNotUTF8 = errors.New("the name of a table, a stream or a header is not UTF-8")

// callOptions are the options of one copy of a request. Every call is direct.
type callOptions struct {
	timeout time.Duration
	// coordinator is noGroup unless a hot home's batch goes to another partition's leader.
	coordinator group
	// ticket is 0 unless a share limits the call.
	ticket uint32
	// isUnconfirmed is set for a get that the client will confirm itself.
	isUnconfirmed bool
}

func (o callOptions) timeoutMs() uint32 { return uint32(min(max(o.timeout.Milliseconds(), 1), 60_000)) }

// encoder appends Protobuf fields whose numbers are below 16.
type encoder struct {
	out []byte
	// err is set for a request that a node could not decode, and would close the connection for.
	err error
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func newEncoder() *encoder { return encoders.Get().(*encoder) }

func (e *encoder) release() {
	if cap(e.out) <= keptBytesMax {
		e.out, e.err = e.out[:0], nil
		encoders.Put(e)
	}
}

// appendCall appends the frame of a Call. The body is its request field, already encoded.
func appendCall(out []byte, correlationID uint64, options callOptions, body []byte) []byte {
	e := encoder{out: append(out, 0, 0, 0, 0)}
	e.varint(1, correlationID)
	start := e.begin(2)
	e.varint(1, uint64(options.timeoutMs()))
	e.varint(2, 1)
	if options.coordinator != noGroup {
		e.varint(3, uint64(options.coordinator))
	}
	if options.isUnconfirmed {
		e.varint(4, 1)
	}
	if options.ticket != 0 {
		e.varint(7, uint64(options.ticket))
	}
	e.end(start)
	e.out = append(e.out, body...)
	binary.BigEndian.PutUint32(e.out[len(out):], uint32(len(e.out)-len(out)-4))
	return e.out
}

func (e *encoder) get(key Key) { e.key(4, key) }

func (e *encoder) batch(b *Batch, id RequestID) {
	start := e.begin(3)
	if id.isChosen {
		e.message(1, id.message())
	} else if !id.IsZero() {
		outer := e.begin(1)
		inner := e.begin(1)
		e.out = protowire.AppendFixed64(append(e.out, 1<<3|byte(protowire.Fixed64Type)), id.high)
		e.out = protowire.AppendFixed64(append(e.out, 2<<3|byte(protowire.Fixed64Type)), id.low)
		e.end(inner)
		e.end(outer)
	}
	for i := range b.conditions {
		e.condition(3, &b.conditions[i])
	}
	for _, key := range b.reads {
		e.key(4, key)
	}
	for i := range b.writes {
		e.write(5, &b.writes[i])
	}
	for i := range b.events {
		e.appended(6, &b.events[i])
	}
	if b.offsets != nil {
		e.message(7, b.offsets)
	}
	putUnlessEmpty(e, 8, b.trace)
	e.end(start)
}

func (e *encoder) key(field byte, key Key) {
	start := e.begin(field)
	e.name(1, key.Table)
	putUnlessEmpty(e, 2, key.Name)
	putUnlessEmpty(e, 3, key.RoutingKey)
	e.end(start)
}

func (e *encoder) condition(field byte, c *condition) {
	defer e.end(e.begin(field))
	if c.kind == expectNextOffset {
		defer e.end(e.begin(2))
		e.name(1, c.stream)
		e.varintUnlessZero(2, uint64(c.partition))
		e.varintUnlessZero(3, c.number)
		return
	}
	defer e.end(e.begin(1))
	e.key(1, c.key)
	switch c.kind {
	case expectAbsent:
		e.begin(2)
	case expectPresent:
		e.begin(3)
	case expectVersion:
		e.varint(4, c.number)
	case expectValue:
		putBytes(e, 5, c.value)
	}
}

func (e *encoder) write(field byte, w *write) {
	defer e.end(e.begin(field))
	e.key(1, w.key)
	switch w.kind {
	case writePut, writePutWithTTL:
		defer e.end(e.begin(2))
		putUnlessEmpty(e, 1, w.value)
		if w.kind == writePutWithTTL {
			e.varint(2, millis(w.ttl))
		}
	case writeDelete:
		e.begin(3)
	case writeAdd, writeEscrow:
		defer e.end(e.begin(4))
		e.varintUnlessZero(1, protowire.EncodeZigZag(w.delta))
		if w.bounds.Floor != nil {
			e.varint(2, protowire.EncodeZigZag(*w.bounds.Floor))
		}
		if w.bounds.Ceiling != nil {
			e.varint(3, protowire.EncodeZigZag(*w.bounds.Ceiling))
		}
		if w.kind == writeEscrow {
			e.varint(4, 1)
		}
	}
}

func (e *encoder) appended(field byte, a *appended) {
	defer e.end(e.begin(field))
	e.name(1, a.stream)
	if a.hasPartition {
		e.varint(2, uint64(a.partition))
	}
	defer e.end(e.begin(3))
	e.bytesUnlessNil(1, a.event.Key)
	e.bytesUnlessNil(2, a.event.Value)
	for _, header := range a.event.Headers {
		start := e.begin(3)
		e.name(1, header.Name)
		e.bytesUnlessNil(2, header.Value)
		e.end(start)
	}
	if !a.event.Created.IsZero() {
		e.varint(4, uint64(a.event.Created.UnixMilli()))
	}
}

// begin starts a message, which is empty unless end is called with the result.
func (e *encoder) begin(field byte) int {
	e.out = append(e.out, field<<3|byte(protowire.BytesType), 0)
	return len(e.out)
}

// end writes a message's length, and moves the message if that takes more than one byte.
func (e *encoder) end(start int) {
	length := len(e.out) - start
	if extra := protowire.SizeVarint(uint64(length)) - 1; extra > 0 {
		e.out = append(e.out, make([]byte, extra)...)
		copy(e.out[start+extra:], e.out[start:start+length])
	}
	binary.PutUvarint(e.out[start-1:], uint64(length))
}

func (e *encoder) message(field byte, m proto.Message) {
	start := e.begin(field)
	if out, err := (proto.MarshalOptions{}).MarshalAppend(e.out, m); err != nil {
		e.err = err
	} else {
		e.out = out
	}
	e.end(start)
}

func (e *encoder) varint(field byte, value uint64) {
	e.out = protowire.AppendVarint(append(e.out, field<<3|byte(protowire.VarintType)), value)
}

func (e *encoder) varintUnlessZero(field byte, value uint64) {
	if value != 0 {
		e.varint(field, value)
	}
}

func (e *encoder) name(field byte, name string) {
	if !utf8.ValidString(name) {
		e.err = errNotUTF8
	}
	putUnlessEmpty(e, field, name)
}

func (e *encoder) bytesUnlessNil(field byte, value []byte) {
	if value != nil {
		putBytes(e, field, value)
	}
}

func putUnlessEmpty[T string | []byte](e *encoder, field byte, value T) {
	if len(value) > 0 {
		putBytes(e, field, value)
	}
}

func putBytes[T string | []byte](e *encoder, field byte, value T) {
	e.out = append(protowire.AppendVarint(append(e.out, field<<3|byte(protowire.BytesType)), uint64(len(value))), value...)
}

// millis rounds up, so that a key never lives less than its TTL.
func millis(d time.Duration) uint64 {
	if d <= 0 {
		return 0
	}
	return uint64((d-1)/time.Millisecond) + 1
}
