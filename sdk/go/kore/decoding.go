package kore

import (
	"slices"
	"time"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// This file decodes the usual responses and pushes directly, without the generated messages. Anything
// else, such as an unknown field, is left to the generated code. A fuzz test compares the two.

func decodeResponse(message []byte) (uint64, result, error) {
	if correlationID, r, ok := decodeUsualResponse(message); ok {
		return correlationID, r, nil
	}
	response := new(korepb.CallResponse)
	err := proto.Unmarshal(message, response)
	return response.CorrelationId, result{response: response}, err
}

// decodeUsualResponse handles a row, and a receipt that has no reads and no sums.
func decodeUsualResponse(message []byte) (correlationID uint64, r result, ok bool) {
	d := decoder(message)
	correlationID, _ = d.varint(1)
	if receipt, isCommitted := d.message(3); isCommitted {
		r.receipt, ok = decodeReceipt(receipt)
	} else if read, isRead := d.message(5); isRead {
		r.isRead, ok = true, true
		if row, isPresent := read.message(1); isPresent {
			value, _ := row.message(1)
			r.row = &Row{Value: slices.Clone(value)}
			r.row.Version, _ = row.varint(2)
			if expiresMs, hasTTL := row.varint(3); hasTTL {
				r.row.Expires = time.UnixMilli(int64(expiresMs))
			}
			ok = len(row) == 0
		}
		ok = ok && len(read) == 0
	}
	return correlationID, r, ok && len(d) == 0
}

func decodeReceipt(d decoder) (*Receipt, bool) {
	// One allocation holds the receipt of an order update.
	whole := new(struct {
		Receipt
		writes [2]WriteResult
		events [1]EventOffset
	})
	whole.Writes, whole.Events = whole.writes[:0], whole.events[:0]
	for write, more := d.message(2); more; write, more = d.message(2) {
		version, _ := write.varint(1)
		if len(write) > 0 {
			return nil, false
		}
		whole.Writes = append(whole.Writes, WriteResult{Version: version})
	}
	for event, more := d.message(3); more; event, more = d.message(3) {
		partition, _ := event.varint(1)
		offset, _ := event.varint(2)
		if len(event) > 0 {
			return nil, false
		}
		whole.Events = append(whole.Events, EventOffset{uint32(partition), offset})
	}
	return &whole.Receipt, len(d) == 0
}

// decodePush returns pages that may share the message's memory.
func decodePush(message []byte) (*korepb.Push, error) {
	if push, ok := decodeUsualPush(message); ok {
		return push, nil
	}
	push := new(korepb.Push)
	return push, proto.Unmarshal(message, push)
}

// decodeUsualPush handles a push that has only pages.
func decodeUsualPush(message []byte) (*korepb.Push, bool) {
	count, d := 0, decoder(message)
	for _, more := d.message(1); more; _, more = d.message(1) {
		count++
	}
	if len(d) > 0 {
		return nil, false
	}
	push, pages := &korepb.Push{Pages: make([]*korepb.Page, count)}, make([]korepb.Page, count)
	d = message
	for i := range pages {
		page := &pages[i]
		fields, _ := d.message(1)
		partition, _ := fields.varint(1)
		page.Partition = uint32(partition)
		page.FirstOffset, _ = fields.varint(2)
		page.NextOffset, _ = fields.varint(3)
		page.EndOffset, _ = fields.varint(4)
		if page.Batches, _ = fields.message(5); len(fields) > 0 {
			return nil, false
		}
		push.Pages[i] = page
	}
	return push, true
}

// decoder is the unread part of a message. A field that is not the expected one stays unread.
type decoder []byte

func (d *decoder) varint(field byte) (uint64, bool) {
	if len(*d) > 0 && (*d)[0] == field<<3|byte(protowire.VarintType) {
		if value, size := protowire.ConsumeVarint((*d)[1:]); size > 0 {
			*d = (*d)[1+size:]
			return value, true
		}
	}
	return 0, false
}

func (d *decoder) message(field byte) (decoder, bool) {
	if len(*d) > 0 && (*d)[0] == field<<3|byte(protowire.BytesType) {
		if value, size := protowire.ConsumeBytes((*d)[1:]); size > 0 {
			*d = (*d)[1+size:]
			return value, true
		}
	}
	return nil, false
}

func rowFrom(m *korepb.Row) *Row {
	if m == nil {
		return nil
	}
	row := &Row{Value: m.Value, Version: m.Version}
	if m.ExpiresMs != nil {
		row.Expires = time.UnixMilli(int64(*m.ExpiresMs))
	}
	return row
}

func receiptFrom(m *korepb.Receipt) *Receipt {
	receipt := &Receipt{
		Reads:  make([]*Row, len(m.Reads)),
		Writes: make([]WriteResult, len(m.Writes)),
		Events: make([]EventOffset, len(m.Events)),
	}
	for i, read := range m.Reads {
		receipt.Reads[i] = rowFrom(read.Row)
	}
	for i, write := range m.Writes {
		receipt.Writes[i].Version = write.GetVersion()
		if counter := write.GetCounter(); counter != nil {
			receipt.Writes[i] = WriteResult{Version: counter.Version, Sum: counter.Value, HasSum: true}
		}
	}
	for i, event := range m.Events {
		receipt.Events[i] = EventOffset{event.Partition, event.Offset}
	}
	return receipt
}
