package kore

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

func marshal(m proto.Message) []byte {
	out, _ := proto.Marshal(m)
	return out
}

func TestARefusalForClocksInDoubtHasTheNodesAdvice(t *testing.T) {
	inDoubt := &korepb.NotAttempted_Unavailable{ClocksInDoubt: "run accept-clocks"}
	refusal := refusalFrom(&korepb.NotAttempted{Reason: &korepb.NotAttempted_Unavailable_{Unavailable: inDoubt}})
	if refusal.Reason != Unavailable || refusal.Invalid || refusal.Detail != inDoubt.ClocksInDoubt {
		t.Error(refusal)
	}
}

// FuzzDirectDecoding checks that whatever is decoded directly means the same to the generated code.
func FuzzDirectDecoding(f *testing.F) {
	row := &korepb.Row{Value: []byte("v"), Version: 7, ExpiresMs: proto.Uint64(9)}
	receipt := &korepb.Receipt{Writes: committed.response.GetCommitted().Writes, Events: []*korepb.EventOffset{{}, {Partition: 3, Offset: 300}}}
	f.Add(marshal(&korepb.CallResponse{CorrelationId: 5, Response: &korepb.CallResponse_Read{Read: &korepb.ReadResult{Row: row}}}))
	f.Add(marshal(&korepb.CallResponse{CorrelationId: 5, Response: &korepb.CallResponse_Read{Read: &korepb.ReadResult{}}}))
	f.Add(marshal(&korepb.CallResponse{CorrelationId: 500, Response: &korepb.CallResponse_Committed{Committed: receipt}}))
	f.Add(marshal(&korepb.CallResponse{Replayed: true, Response: &korepb.CallResponse_Committed{Committed: receipt}}))
	f.Add(marshal(&korepb.Push{Pages: []*korepb.Page{{}, {Partition: 1, FirstOffset: 2, NextOffset: 3, EndOffset: 4, Batches: []byte("b")}}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		if direct, ok := decodeUsualPush(message); ok {
			if push := new(korepb.Push); proto.Unmarshal(message, push) != nil || !proto.Equal(push, direct) {
				t.Errorf("%v is not %v", direct, push)
			}
		}
		correlationID, direct, ok := decodeUsualResponse(message)
		if !ok {
			return
		}
		response := new(korepb.CallResponse)
		isSame := proto.Unmarshal(message, response) == nil && correlationID == response.CorrelationId && !response.Replayed
		if direct.isRead {
			a, b := direct.row, rowFrom(response.GetRead().GetRow())
			isSame = isSame && response.GetRead() != nil && (a == nil) == (b == nil) &&
				(a == nil || bytes.Equal(a.Value, b.Value) && a.Version == b.Version && a.Expires.Equal(b.Expires))
		} else if isSame = isSame && response.GetCommitted() != nil; isSame {
			a, b := direct.receipt, receiptFrom(response.GetCommitted())
			isSame = len(b.Reads) == 0 && slices.Equal(a.Writes, b.Writes) && slices.Equal(a.Events, b.Events)
		}
		if !isSame {
			t.Errorf("%+v is not %v", direct, response)
		}
	})
}

// The vectors' messages are short. These sizes cross each length that needs one more byte.
func TestMessagesOfEverySizeAreEncodedWhole(t *testing.T) {
	created := time.UnixMilli(1234)
	for _, edge := range []int{128, 1 << 14, 1 << 21} {
		for size := edge - 64; size <= edge; size++ {
			value := bytes.Repeat([]byte{byte(size)}, size)
			var e encoder
			e.batch(NewBatch().Put(Key{Table: "t", Name: "k"}, value).Append("s", Event{Value: value, Created: created}), RequestID{})
			var call korepb.Call
			err := proto.Unmarshal(e.out, &call)
			batch := call.GetBatch()
			if err != nil || !bytes.Equal(batch.Writes[0].GetPut().Value, value) || !bytes.Equal(batch.Events[0].Event.Value, value) ||
				batch.Events[0].Event.GetCreatedMs() != 1234 {
				t.Fatalf("%d bytes: %v", size, err)
			}
		}
	}
}

func TestANameThatWouldCloseTheConnectionIsRefused(t *testing.T) {
	var e encoder
	if e.get(Key{Table: "\xff", Name: "k"}); e.err == nil {
		t.Error("it was encoded")
	}
}
