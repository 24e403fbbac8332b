package kore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"example.com/kore/sdk/go/korepb"
)

const recordBatchHeaderBytes = 61

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record is an event as a reader gets it. Its bytes share memory with the other records that arrived
// with it, so copy those that you keep for long.
type Record struct {
	Partition uint32
	Offset    uint64
	// Time is when the event committed.
	Time time.Time
	Event
	// Attempt is set for a [Handler], and counts from 1. An outage raises it too, and a restart or a
	// rebalance resets it.
	Attempt int
	// LastError is what the handler returned in the last attempt, or the error of its batch.
	LastError error
}

// cloneRecords returns records that share no memory with these.
func cloneRecords(records []Record) []Record {
	records = slices.Clone(records)
	for i := range records {
		r := &records[i]
		r.Key, r.Value, r.Headers = slices.Clone(r.Key), slices.Clone(r.Value), slices.Clone(r.Headers)
		for j, header := range r.Headers {
			r.Headers[j].Value = slices.Clone(header.Value)
		}
	}
	return records
}

// appendRecords decodes a page of Kafka record batches. It fails unless the page has exactly its
// offsets, less any that compaction has removed, and then appends nothing.
func appendRecords(records []Record, page *korepb.Page) ([]Record, error) {
	before, next, rest := len(records), page.FirstOffset, page.Batches
	damaged := func(what string) ([]Record, error) {
		return records[:before], fmt.Errorf("%w: partition %d, offset %d: %s", ErrDamaged, page.Partition, next, what)
	}
	for next < page.NextOffset {
		if len(rest) < recordBatchHeaderBytes {
			return damaged("the page is cut short")
		}
		size := 12 + uint64(binary.BigEndian.Uint32(rest[8:]))
		if size < recordBatchHeaderBytes || size > uint64(len(rest)) {
			return damaged("a record batch is cut short")
		}
		batch := rest[:size]
		rest = rest[size:]
		if batch[16] != 2 || binary.BigEndian.Uint16(batch[21:]) != 0 {
			return damaged("a record batch has an unknown format")
		}
		if crc32.Checksum(batch[21:], castagnoli) != binary.BigEndian.Uint32(batch[17:]) {
			return damaged("a record batch does not match its checksum")
		}
		first, committedMs := binary.BigEndian.Uint64(batch), int64(binary.BigEndian.Uint64(batch[27:]))
		end, count := first+uint64(binary.BigEndian.Uint32(batch[23:]))+1, binary.BigEndian.Uint32(batch[57:])
		isCompacted := int64(binary.BigEndian.Uint64(batch[43:])) < -1 && first <= next
		reader := recordReader{rest: batch[recordBatchHeaderBytes:]}
		for range count {
			record, ok := reader.record(first, committedMs)
			if isCompacted && record.Offset < end {
				next = max(next, record.Offset)
			}
			if !ok || record.Offset > next && next < page.NextOffset {
				return damaged("a record is malformed or missing")
			}
			if record.Offset == next && next < page.NextOffset {
				record.Partition = page.Partition
				records = append(records, record)
				next++
			}
		}
		if isCompacted {
			next = max(next, end)
		}
	}
	return records, nil
}

// recordReader reads the fields of records. After a malformed one it returns zeros.
type recordReader struct {
	rest     []byte
	isBroken bool
}

func (r *recordReader) record(first uint64, committedMs int64) (Record, bool) {
	body := r.bytes()
	if len(body) == 0 {
		return Record{}, false
	}
	fields := recordReader{rest: body[1:]}
	record := Record{Time: time.UnixMilli(committedMs)}
	record.Created = time.UnixMilli(committedMs + fields.varint())
	record.Offset = first + uint64(fields.varint())
	record.Key = fields.bytes()
	record.Value = fields.bytes()
	for count := fields.varint(); count > 0 && !fields.isBroken; count-- {
		name := string(fields.bytes())
		record.Headers = append(record.Headers, Header{name, fields.bytes()})
	}
	return record, !fields.isBroken
}

func (r *recordReader) varint() int64 {
	value, size := binary.Varint(r.rest)
	if size <= 0 {
		r.isBroken = true
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

// bytes returns nil for an absent field.
func (r *recordReader) bytes() []byte {
	size := r.varint()
	if size < 0 || size > int64(len(r.rest)) {
		r.isBroken = r.isBroken || size != -1
		return nil
	}
	field := r.rest[:size:size]
	r.rest = r.rest[size:]
	return field
}
