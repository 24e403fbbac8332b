package kore

import (
	"time"

	"example.com/kore/sdk/go/korepb"
)

// These let the test vectors, which need a package that imports this one, reach its insides.

var (
	Murmur2           = murmur2[[]byte]
	PartitionOf       = partitionOf[string]
	EncodeDestination = encodeDestination
	AppendLogin       = appendLogin
	AppendRecords     = appendRecords
	IsFatal           = isFatal
	IsOvertaken       = isOvertaken
)

const PipelineOpening = pipelineOpening

func GeneratedID(timeMs uint64, partition int32, random uint64) RequestID {
	return generatedID(timeMs, group(partition), random)
}

func Home(m *korepb.ClusterMap, batch *Batch) int {
	home, _ := newClusterMap(m).home(batch)
	return int(home)
}

func BatchFrame(batch *Batch) []byte {
	var e encoder
	e.batch(batch, batch.id)
	return appendCall(nil, 1, callOptions{timeout: 4500 * time.Millisecond, coordinator: noGroup}, e.out)
}

// Outcome returns what a response means for a batch that gets no other.
func Outcome(message []byte) (*Receipt, error) {
	_, r, err := decodeResponse(message)
	if err != nil {
		return nil, err
	}
	if refusal := r.response.GetNotAttempted(); refusal != nil {
		return nil, refusalFrom(refusal)
	}
	if unknown, ok := r.response.GetResponse().(*korepb.CallResponse_Unknown); ok {
		return nil, &UnknownOutcomeError{Reason: unknownReason(unknown.Unknown)}
	}
	return r.outcome(&Batch{}, RequestID{})
}
