// Package contract translates the JSON values of sdk/README.md, for the driver and the test vectors.
package contract

import (
	"errors"
	"log"
	"time"

	"example.com/kore/sdk/go/kore"
)

// Object is a JSON object of a response.
type Object = map[string]any

type Key struct {
	Table, Key string
	RoutingKey string `json:"routing_key"`
}

type RequestID struct {
	Generated, Chosen string
	KeepMs            int64  `json:"keep_ms"`
	FirstSentMs       *int64 `json:"first_sent_ms"`
}

type Batch struct {
	Traceparent string
	ID          *RequestID
	Conditions  []struct {
		Kind, Value, Stream string
		Key                 Key
		Version, Offset     uint64
		Partition           uint32
	}
	Reads  []Key
	Writes []struct {
		Kind, Value    string
		Key            Key
		TTLMs          *int64 `json:"ttl_ms"`
		Delta          int64
		Floor, Ceiling *int64
	}
	Events []struct {
		Stream     string
		Partition  *uint32
		Key, Value *string
		Headers    []struct {
			Name  string
			Value *string
		}
	}
}

func (k Key) Build() kore.Key { return kore.Key{Table: k.Table, Name: k.Key, RoutingKey: k.RoutingKey} }

func (id *RequestID) Build() kore.RequestID {
	if id == nil {
		return kore.RequestID{}
	}
	if id.FirstSentMs != nil {
		return kore.ChosenID(id.Chosen, time.UnixMilli(*id.FirstSentMs), Millis(id.KeepMs))
	}
	if id.Generated == "" {
		return kore.UndatedID(id.Chosen, Millis(id.KeepMs))
	}
	generated, err := kore.ParseGeneratedID(id.Generated)
	if err != nil {
		log.Fatal(err)
	}
	return generated
}

func (b Batch) Build() *kore.Batch {
	built := kore.NewBatch().WithID(b.ID.Build()).WithTraceparent(b.Traceparent)
	for _, c := range b.Conditions {
		switch c.Kind {
		case "absent":
			built.ExpectAbsent(c.Key.Build())
		case "present":
			built.ExpectPresent(c.Key.Build())
		case "version":
			built.ExpectVersion(c.Key.Build(), c.Version)
		case "value":
			built.ExpectValue(c.Key.Build(), []byte(c.Value))
		case "next_offset":
			built.ExpectNextOffset(c.Stream, c.Partition, c.Offset)
		}
	}
	for _, key := range b.Reads {
		built.Read(key.Build())
	}
	for _, w := range b.Writes {
		switch {
		case w.Kind == "add":
			built.AddWithin(w.Key.Build(), w.Delta, kore.Bounds{Floor: w.Floor, Ceiling: w.Ceiling})
		case w.Kind == "delete":
			built.Delete(w.Key.Build())
		case w.TTLMs != nil:
			built.PutWithTTL(w.Key.Build(), []byte(w.Value), Millis(*w.TTLMs))
		default:
			built.Put(w.Key.Build(), []byte(w.Value))
		}
	}
	for _, e := range b.Events {
		event := kore.Event{Key: bytes(e.Key), Value: bytes(e.Value)}
		for _, header := range e.Headers {
			event.Headers = append(event.Headers, kore.Header{Name: header.Name, Value: bytes(header.Value)})
		}
		if e.Partition != nil {
			built.AppendTo(e.Stream, *e.Partition, event)
		} else {
			built.Append(e.Stream, event)
		}
	}
	return built
}

func RowObject(row *kore.Row) Object {
	if row == nil {
		return nil
	}
	return Object{"value": string(row.Value), "version": row.Version}
}

func ReceiptObject(receipt *kore.Receipt, err error) (Object, error) {
	if err != nil {
		return nil, err
	}
	write := func(w kore.WriteResult) Object {
		result := Object{}
		if w.Version != 0 {
			result["version"] = w.Version
		}
		if w.HasSum {
			result["sum"] = w.Sum
		}
		return result
	}
	event := func(e kore.EventOffset) Object { return Object{"partition": e.Partition, "offset": e.Offset} }
	return Object{"reads": Each(receipt.Reads, RowObject), "writes": Each(receipt.Writes, write), "events": Each(receipt.Events, event), "replayed": receipt.Replayed}, nil
}

func RecordObject(r kore.Record) Object {
	header := func(h kore.Header) Object { return Object{"name": h.Name, "value": text(h.Value)} }
	return Object{
		"partition": r.Partition, "offset": r.Offset, "time_ms": r.Time.UnixMilli(),
		"key": text(r.Key), "value": text(r.Value), "headers": Each(r.Headers, header),
	}
}

func ErrorObject(err error) Object {
	var (
		aborted      *kore.AbortedError
		notAttempted *kore.NotAttemptedError
		unknown      *kore.UnknownOutcomeError
	)
	result := Object{"kind": "other", "reason": "error", "message": err.Error()}
	switch {
	case errors.As(err, &notAttempted):
		result["kind"], result["reason"] = "not_attempted", string(notAttempted.Reason)
	case errors.As(err, &unknown):
		result["kind"], result["reason"] = "unknown", string(unknown.Reason)
	case errors.As(err, &aborted):
		result["kind"], result["reason"], result["index"] = "aborted", string(aborted.Reason), aborted.Index
		switch {
		case aborted.Reason != kore.ConditionFailed:
			result["current"] = aborted.Current
		case aborted.NextOffset != nil:
			result["found"], result["offset"] = "next_offset", *aborted.NextOffset
		case aborted.Found != nil:
			result["found"], result["version"], result["value"] = "present", aborted.Found.Version, text(aborted.Found.Value)
		default:
			result["found"] = "absent"
		}
	}
	return result
}

func Each[T any](items []T, convert func(T) Object) []Object {
	objects := make([]Object, len(items))
	for i, item := range items {
		objects[i] = convert(item)
	}
	return objects
}

func bytes(text *string) []byte {
	if text == nil {
		return nil
	}
	return append([]byte{}, *text...)
}

func text(bytes []byte) any {
	if bytes == nil {
		return nil
	}
	return string(bytes)
}

func Millis(count int64) time.Duration { return time.Duration(count) * time.Millisecond }
