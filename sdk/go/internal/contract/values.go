package main

import (
	"errors"
	"log"

	"example.com/kore/sdk/go/kore"
)

type key struct {
	Table, Key string
	RoutingKey string `json:"routing_key"`
}

type requestID struct {
	Generated, Chosen string
	KeepMs            int64 `json:"keep_ms"`
}

type batch struct {
	ID         *requestID
	Conditions []struct {
		Kind, Value, Stream string
		Key                 key
		Version, Offset     uint64
		Partition           uint32
	}
	Reads  []key
	Writes []struct {
		Kind, Value    string
		Key            key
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

func (k key) build() kore.Key { return kore.Key{Table: k.Table, Name: k.Key, RoutingKey: k.RoutingKey} }

func (id *requestID) build() kore.RequestID {
	if id == nil {
		return kore.RequestID{}
	}
	if id.Generated == "" {
		return kore.ChosenID(id.Chosen, millis(id.KeepMs))
	}
	generated, err := kore.ParseGeneratedID(id.Generated)
	if err != nil {
		log.Fatal(err)
	}
	return generated
}

func (b batch) build() *kore.Batch {
	built := kore.NewBatch().WithID(b.ID.build())
	for _, c := range b.Conditions {
		switch c.Kind {
		case "absent":
			built.ExpectAbsent(c.Key.build())
		case "present":
			built.ExpectPresent(c.Key.build())
		case "version":
			built.ExpectVersion(c.Key.build(), c.Version)
		case "value":
			built.ExpectValue(c.Key.build(), []byte(c.Value))
		case "next_offset":
			built.ExpectNextOffset(c.Stream, c.Partition, c.Offset)
		}
	}
	for _, key := range b.Reads {
		built.Read(key.build())
	}
	for _, w := range b.Writes {
		switch {
		case w.Kind == "add":
			built.AddWithin(w.Key.build(), w.Delta, kore.Bounds{Floor: w.Floor, Ceiling: w.Ceiling})
		case w.Kind == "delete":
			built.Delete(w.Key.build())
		case w.TTLMs != nil:
			built.PutWithTTL(w.Key.build(), []byte(w.Value), millis(*w.TTLMs))
		default:
			built.Put(w.Key.build(), []byte(w.Value))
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

func rowObject(row *kore.Row) object {
	if row == nil {
		return nil
	}
	return object{"value": string(row.Value), "version": row.Version}
}

func receiptObject(receipt *kore.Receipt, err error) (object, error) {
	if err != nil {
		return nil, err
	}
	write := func(w kore.WriteResult) object {
		result := object{}
		if w.Version != 0 {
			result["version"] = w.Version
		}
		if w.HasSum {
			result["sum"] = w.Sum
		}
		return result
	}
	event := func(e kore.EventOffset) object { return object{"partition": e.Partition, "offset": e.Offset} }
	return object{"reads": each(receipt.Reads, rowObject), "writes": each(receipt.Writes, write), "events": each(receipt.Events, event)}, nil
}

func recordObject(r kore.Record) object {
	header := func(h kore.Header) object { return object{"name": h.Name, "value": text(h.Value)} }
	return object{
		"partition": r.Partition, "offset": r.Offset, "time_ms": r.Time.UnixMilli(),
		"key": text(r.Key), "value": text(r.Value), "headers": each(r.Headers, header),
	}
}

func errorObject(err error) object {
	var (
		aborted      *kore.AbortedError
		notAttempted *kore.NotAttemptedError
		unknown      *kore.UnknownOutcomeError
	)
	result := object{"kind": "other", "reason": "error", "message": err.Error()}
	switch {
	case err == errUnsupported:
		result["kind"] = "unsupported"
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

func each[T any](items []T, convert func(T) object) []object {
	objects := make([]object, len(items))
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
