package kore_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"reflect"
	"strconv"
	"testing"

	"example.com/kore/sdk/go/internal/contract"
	"example.com/kore/sdk/go/kore"
	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

type vectors struct {
	Hashes []struct {
		Bytes     hexBytes
		Murmur2   uint32
		Partition map[uint32]uint32
	}
	GeneratedIDs []struct {
		TimeMs       uint64 `json:"time_ms"`
		Partition    int32
		Random, Text string
	} `json:"generated_ids"`
	Openings map[string]struct {
		Cluster, Token string
		Node           uint32
		Bytes          hexBytes
	}
	Description struct{ Frame hexBytes }
	Batches     []struct {
		Batch contract.Batch
		Home  int
		Frame hexBytes
	}
	Responses []struct {
		Frame     hexBytes
		Ok, Error json.RawMessage
	}
	Verdicts []struct {
		Frame           hexBytes
		Reason, Verdict string
	}
	Pages []struct {
		Name    string
		Batches hexBytes
		First   uint64 `json:"first_offset"`
		Next    uint64 `json:"next_offset"`
		Records json.RawMessage
		Damaged bool
	}
}

func load(t testing.TB) (v vectors) {
	text, err := os.ReadFile("../../vectors.json")
	if errors.Is(err, fs.ErrNotExist) {
		t.Skip("the vectors are in Kore's repository, outside this module")
	}
	if err := errors.Join(err, json.Unmarshal(text, &v)); err != nil {
		t.Fatal(err)
	}
	return v
}

func TestHashesAndIDs(t *testing.T) {
	v := load(t)
	for _, it := range v.Hashes {
		equal(t, kore.Murmur2(it.Bytes), it.Murmur2)
		for count, partition := range it.Partition {
			equal(t, kore.PartitionOf(string(it.Bytes), count), partition)
		}
	}
	for _, it := range v.GeneratedIDs {
		id := kore.GeneratedID(it.TimeMs, it.Partition, must(strconv.ParseUint(it.Random, 16, 64)))
		equal(t, id.String(), it.Text)
		equal(t, must(kore.ParseGeneratedID(it.Text)), id)
	}
}

func TestOpenings(t *testing.T) {
	openings := load(t).Openings
	destination, login := openings["destination"], openings["login"]
	equal(t, kore.EncodeDestination(must(strconv.ParseUint(destination.Cluster, 16, 64)), destination.Node), destination.Bytes)
	equal(t, kore.AppendLogin(nil, login.Token), login.Bytes)
	equal(t, []byte(kore.PipelineOpening), openings["pipeline"].Bytes)
}

func TestBatchesAreRoutedAndEncodedAsTheServerExpects(t *testing.T) {
	v := load(t)
	var described korepb.CallResponse
	check(proto.Unmarshal(v.Description.Frame[4:], &described))
	for _, it := range v.Batches {
		equal(t, kore.Home(described.GetDescription().Map, it.Batch.Build()), it.Home)
		equal(t, hex.EncodeToString(kore.BatchFrame(it.Batch.Build())), hex.EncodeToString(it.Frame))
	}
}

func TestResponses(t *testing.T) {
	for _, it := range load(t).Responses {
		if ok, err := contract.ReceiptObject(kore.Outcome(it.Frame[4:])); err != nil {
			hasFields(t, contract.ErrorObject(err), it.Error)
		} else {
			hasFields(t, ok, it.Ok)
		}
	}
}

func TestVerdicts(t *testing.T) {
	for _, it := range load(t).Verdicts {
		_, err := kore.Outcome(it.Frame[4:])
		if err == nil || kore.IsFatal(err) != (it.Verdict == "stop") || kore.IsOvertaken(err) != (it.Verdict == "rewind") {
			t.Errorf("the verdict on %s is not to %s: %v", it.Reason, it.Verdict, err)
		}
	}
}

func TestPages(t *testing.T) {
	for _, it := range load(t).Pages {
		records, err := kore.AppendRecords(nil, &korepb.Page{FirstOffset: it.First, NextOffset: it.Next, Batches: it.Batches})
		if errors.Is(err, kore.ErrDamaged) != it.Damaged {
			t.Errorf("%s: %v", it.Name, err)
		}
		if !it.Damaged {
			equal(t, parse(must(json.Marshal(contract.Each(records, contract.RecordObject)))), parse(it.Records))
		}
	}
}

func FuzzPages(f *testing.F) {
	for _, it := range load(f).Pages {
		f.Add([]byte(it.Batches), it.First, it.Next)
	}
	f.Fuzz(func(t *testing.T, batches []byte, first, next uint64) {
		records, err := kore.AppendRecords(nil, &korepb.Page{FirstOffset: first, NextOffset: next, Batches: batches})
		if err == nil && first <= next {
			equal(t, uint64(len(records)), next-first)
		}
	})
}

func hasFields(t *testing.T, got contract.Object, expected json.RawMessage) {
	t.Helper()
	fields := parse(must(json.Marshal(got))).(map[string]any)
	for name, value := range parse(expected).(map[string]any) {
		equal(t, fields[name], value)
	}
}

// parse keeps all 64 bits of a number.
func parse(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	check(decoder.Decode(&value))
	return value
}

func equal[T any](t testing.TB, got, expected T) {
	t.Helper()
	if !reflect.DeepEqual(got, expected) {
		t.Errorf("got %v, and expected %v", got, expected)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
