package kore

import (
	"time"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

func decodeResponse(message []byte) (uint64, result, error) {
	response := new(korepb.CallResponse)
	err := proto.Unmarshal(message, response)
	return response.CorrelationId, result{response: response}, err
}

func decodePush(message []byte) (*korepb.Push, error) {
	push := new(korepb.Push)
	return push, proto.Unmarshal(message, push)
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
