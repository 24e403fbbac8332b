package kore

import (
	"encoding/binary"
	"time"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// callOptions are the options of one copy of a request. Every call is direct.
type callOptions struct {
	timeout time.Duration
	// coordinator is noGroup unless a hot home's batch goes to another partition's leader.
	coordinator group
}

func (o callOptions) message() *korepb.CallOptions {
	options := &korepb.CallOptions{TimeoutMs: uint32(min(max(o.timeout.Milliseconds(), 1), 60_000)), Direct: true}
	if o.coordinator != noGroup {
		options.Coordinator = proto.Uint32(uint32(o.coordinator))
	}
	return options
}

// appendCall appends the frame of a Call. The body is its request field, already encoded.
func appendCall(out []byte, correlationID uint64, options callOptions, body []byte) []byte {
	start := len(out)
	out, _ = proto.MarshalOptions{}.MarshalAppend(append(out, 0, 0, 0, 0), &korepb.Call{CorrelationId: correlationID, Options: options.message()})
	out = append(out, body...)
	binary.BigEndian.PutUint32(out[start:], uint32(len(out)-start-4))
	return out
}

var _ = protowire.AppendTag

func encodeGet(key Key) ([]byte, error) {
	return proto.Marshal(&korepb.Call{Request: &korepb.Call_Get{Get: keyMessage(key)}})
}

func keyMessage(key Key) *korepb.Key {
	m := &korepb.Key{Table: key.Table, Bytes: []byte(key.Name)}
	if key.RoutingKey != "" {
		m.RoutingKey = []byte(key.RoutingKey)
	}
	return m
}

func encodeBatch(b *Batch, id RequestID) ([]byte, error) {
	m := &korepb.Batch{Id: id.message()}
	for _, c := range b.conditions {
		if c.kind == expectNextOffset {
			next := &korepb.NextOffsetCondition{Stream: c.stream, Partition: c.partition, Offset: c.number}
			m.Conditions = append(m.Conditions, &korepb.Condition{Kind: &korepb.Condition_NextOffset{NextOffset: next}})
			continue
		}
		k := &korepb.KeyCondition{Key: keyMessage(c.key)}
		switch c.kind {
		case expectAbsent:
			k.Expect = &korepb.KeyCondition_Absent{Absent: &korepb.Unit{}}
		case expectPresent:
			k.Expect = &korepb.KeyCondition_Present{Present: &korepb.Unit{}}
		case expectVersion:
			k.Expect = &korepb.KeyCondition_Version{Version: c.number}
		case expectValue:
			k.Expect = &korepb.KeyCondition_Value{Value: c.value}
		}
		m.Conditions = append(m.Conditions, &korepb.Condition{Kind: &korepb.Condition_Key{Key: k}})
	}
	for _, key := range b.reads {
		m.Reads = append(m.Reads, keyMessage(key))
	}
	for _, w := range b.writes {
		write := &korepb.Write{Key: keyMessage(w.key)}
		switch w.kind {
		case writePut:
			write.Mutation = &korepb.Write_Put{Put: &korepb.Put{Value: w.value}}
		case writePutWithTTL:
			write.Mutation = &korepb.Write_Put{Put: &korepb.Put{Value: w.value, TtlMs: proto.Uint64(millis(w.ttl))}}
		case writeDelete:
			write.Mutation = &korepb.Write_Delete{Delete: &korepb.Unit{}}
		case writeAdd:
			write.Mutation = &korepb.Write_Add{Add: &korepb.Add{Delta: w.delta, Floor: w.bounds.Floor, Ceiling: w.bounds.Ceiling}}
		}
		m.Writes = append(m.Writes, write)
	}
	for _, a := range b.events {
		event := &korepb.Event{Key: a.event.Key, Value: a.event.Value}
		for _, header := range a.event.Headers {
			event.Headers = append(event.Headers, &korepb.Header{Name: header.Name, Value: header.Value})
		}
		if !a.event.Created.IsZero() {
			event.CreatedMs = proto.Uint64(uint64(a.event.Created.UnixMilli()))
		}
		appended := &korepb.Append{Stream: a.stream, Event: event}
		if a.hasPartition {
			appended.Partition = proto.Uint32(a.partition)
		}
		m.Events = append(m.Events, appended)
	}
	if b.offsets != nil {
		m.OffsetCommits = append(m.OffsetCommits, b.offsets)
	}
	return proto.Marshal(&korepb.Call{Request: &korepb.Call_Batch{Batch: m}})
}

// millis rounds up, so that a key never lives less than its TTL.
func millis(d time.Duration) uint64 {
	if d <= 0 {
		return 0
	}
	return uint64((d-1)/time.Millisecond) + 1
}
