package kore

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

// These tests need responses in an order that a real node cannot be made to give.

// step is what a scripted node does with one call. A nil response is none.
type step struct {
	response *korepb.CallResponse
	isHangUp bool
}

var (
	committed = step{response: &korepb.CallResponse{Response: &korepb.CallResponse_Committed{Committed: &korepb.Receipt{
		Writes: []*korepb.WriteResult{{Kind: &korepb.WriteResult_Version{Version: 1}}},
	}}}}
	timedOut    = step{response: &korepb.CallResponse{Response: &korepb.CallResponse_Unknown{Unknown: korepb.UnknownOutcome_UNKNOWN_OUTCOME_TIMED_OUT}}}
	tooOld      = step{response: &korepb.CallResponse{Response: &korepb.CallResponse_Unknown{Unknown: korepb.UnknownOutcome_UNKNOWN_OUTCOME_TOO_OLD}}}
	ofNewerKind = step{response: &korepb.CallResponse{}}
	busy        = refuse(&korepb.NotAttempted{Reason: &korepb.NotAttempted_Busy_{Busy: &korepb.NotAttempted_Busy{}}})
	malformed   = refuse(&korepb.NotAttempted{Reason: &korepb.NotAttempted_Invalid{Invalid: &korepb.Invalid{Reason: &korepb.Invalid_Malformed{}}}})
	fromFuture  = refuse(&korepb.NotAttempted{Reason: &korepb.NotAttempted_Invalid{Invalid: &korepb.Invalid{Reason: &korepb.Invalid_IdFromFuture{}}}})
	hangUp      = step{isHangUp: true}
	ignore      = step{}
)

func refuse(why *korepb.NotAttempted) step {
	return step{response: &korepb.CallResponse{Response: &korepb.CallResponse_NotAttempted{NotAttempted: why}}}
}

// scriptedNode is a cluster of one. It follows its steps, and then repeats the last.
type scriptedNode struct {
	listener net.Listener
	steps    []step
	mu       sync.Mutex
	batches  []*korepb.Batch
}

func connectScripted(t *testing.T, timeout time.Duration, steps ...step) (*Client, *scriptedNode) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := &scriptedNode{listener: listener, steps: steps}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go n.serve(socket)
		}
	}()
	client, err := Connect(t.Context(), Config{Servers: []string{listener.Addr().String()}, Timeout: timeout})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), listener.Close() })
	return client, n
}

func (n *scriptedNode) serve(socket net.Conn) {
	defer socket.Close()
	opening := make([]byte, len(pipelineOpening))
	if _, _ = io.ReadFull(socket, opening); opening[0] == 2 {
		_, _ = io.CopyN(io.Discard, socket, int64(len(encodeDestination(0, 0))))
	}
	for {
		var call korepb.Call
		if readMessage(socket, &call) != nil {
			return
		}
		next := n.next(&call)
		if next.isHangUp {
			return
		}
		if next.response != nil {
			response := proto.CloneOf(next.response)
			response.CorrelationId = call.CorrelationId
			frame, _ := appendFrame(nil, response)
			_, _ = socket.Write(frame)
		}
	}
}

func (n *scriptedNode) next(call *korepb.Call) step {
	if call.GetDescribe() != nil {
		placement := &korepb.Placement{Replicas: []uint32{1}}
		return step{response: &korepb.CallResponse{Response: &korepb.CallResponse_Description{Description: &korepb.ClusterDescription{
			Node: 1, TimeMs: proto.Uint64(uint64(time.Now().Add(-time.Hour).UnixMilli())),
			Map: &korepb.ClusterMap{
				Version: 1, Settings: &korepb.ClusterSettings{Partitions: 1}, Control: placement, Partitions: []*korepb.Placement{placement},
				Members: []*korepb.Member{{Node: 1, Address: n.listener.Addr().String()}},
				Streams: []*korepb.StreamInfo{{Name: "s", Id: 1, Partitions: 1}},
			},
		}}}}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.batches = append(n.batches, call.GetBatch())
	return n.steps[min(len(n.batches), len(n.steps))-1]
}

func (n *scriptedNode) received() []*korepb.Batch {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.batches
}

func put(ctx context.Context, client *Client) error {
	_, err := client.Put(ctx, Key{Table: "t", Name: "k"}, nil)
	return err
}

func TestACallIsNotAttemptedOnlyIfNoCopyCanHaveRun(t *testing.T) {
	for name, it := range map[string]struct {
		steps    []step
		expected error
	}{
		"refusals alone":                     {[]step{busy, malformed}, ErrNotAttempted},
		"a refusal after an unknown outcome": {[]step{timedOut, malformed}, ErrUnknownOutcome},
		"a refusal after a lost connection":  {[]step{hangUp, malformed}, ErrUnknownOutcome},
		"a response of a newer kind":         {[]step{ofNewerKind}, ErrUnknownOutcome},
		"a commit after all of those":        {[]step{busy, timedOut, hangUp, committed}, nil},
	} {
		client, node := connectScripted(t, time.Minute, it.steps...)
		err := put(t.Context(), client)
		if !errors.Is(err, it.expected) || errors.Is(err, ErrNotAttempted) && errors.Is(err, ErrUnknownOutcome) {
			t.Errorf("%s: got %v", name, err)
		}
		copies := node.received()
		for _, batch := range copies {
			if len(copies) != len(it.steps) || batch.Id == nil || !proto.Equal(batch, copies[0]) {
				t.Errorf("%s: the copies were %v", name, copies)
			}
		}
		if unknown := (*UnknownOutcomeError)(nil); errors.As(err, &unknown) && !proto.Equal(unknown.ID.message(), copies[0].Id) {
			t.Errorf("%s: the error has the ID %v", name, unknown.ID)
		}
	}
}

func TestASlowLeaderGetsOneCopy(t *testing.T) {
	client, node := connectScripted(t, 4*silenceTimeout, ignore)
	if err := put(t.Context(), client); !errors.Is(err, ErrUnknownOutcome) || len(node.received()) != 1 {
		t.Errorf("got %v after %d copies", err, len(node.received()))
	}
}

func TestCancellingOrClosingEndsASentCallAsUnknown(t *testing.T) {
	for _, cause := range []error{context.Canceled, ErrClosed} {
		client, node := connectScripted(t, time.Minute, ignore)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for len(node.received()) == 0 {
				time.Sleep(time.Millisecond)
			}
			if cause == ErrClosed {
				client.Close()
			} else {
				cancel()
			}
		}()
		if err := put(ctx, client); !errors.Is(err, ErrUnknownOutcome) || !errors.Is(err, cause) {
			t.Errorf("got %v", err)
		}
		if err := put(ctx, client); !errors.Is(err, ErrNotAttempted) || !errors.Is(err, cause) {
			t.Errorf("a later call got %v", err)
		}
	}
}

func TestTheBudgetBoundsRetriesToABusyNode(t *testing.T) {
	const calls = 500
	client, node := connectScripted(t, time.Minute, busy)
	var (
		running sync.WaitGroup
		refused atomic.Int32
	)
	for range calls {
		running.Add(1)
		go func() {
			defer running.Done()
			if errors.Is(put(t.Context(), client), Busy) {
				refused.Add(1)
			}
		}()
	}
	running.Wait()
	if copies := len(node.received()); refused.Load() != calls || copies > calls+calls/callsPerRetry+retryBurst {
		t.Errorf("%d calls were busy, after %d copies", refused.Load(), copies)
	}
}

func TestIDsAreDatedByClusterTimeOnceOneIsRefused(t *testing.T) {
	client, node := connectScripted(t, time.Minute, fromFuture, committed)
	age := func() time.Duration {
		return time.Since(time.UnixMilli(int64(client.GenerateID(NewBatch()).high >> 16)))
	}
	if age := age(); age > time.Minute {
		t.Errorf("no ID has been refused, and a new one is %v old", age)
	}
	if err := put(t.Context(), client); err != nil {
		t.Fatal(err)
	}
	if copies := node.received(); len(copies) != 2 || proto.Equal(copies[0].Id, copies[1].Id) {
		t.Errorf("the node got %v", copies)
	}
	if age := age(); age < 59*time.Minute || age > 61*time.Minute {
		t.Errorf("the cluster's clock is an hour behind, and the ID is %v old", age)
	}
}

func TestAnIDFromTheFutureIsReplacedOnlyOnce(t *testing.T) {
	client, node := connectScripted(t, time.Minute, fromFuture)
	if err := put(t.Context(), client); !errors.Is(err, IDFromFuture) || len(node.received()) != 2 {
		t.Errorf("got %v after %d copies", err, len(node.received()))
	}
}

func TestAnIDFromTheFutureIsKeptIfACopyMayHaveRun(t *testing.T) {
	client, node := connectScripted(t, time.Minute, timedOut, fromFuture, committed)
	var unknown *UnknownOutcomeError
	if err := put(t.Context(), client); !errors.As(err, &unknown) || len(node.received()) != 2 {
		t.Errorf("got %v after %d copies", err, len(node.received()))
	}
}

func TestAnOversizedBatchIsNotSent(t *testing.T) {
	client, node := connectScripted(t, time.Minute, committed)
	_, err := client.Put(t.Context(), Key{Table: "t", Name: "k"}, make([]byte, messageBytesMax))
	if !errors.Is(err, TooLarge) || len(node.received()) > 0 {
		t.Errorf("got %v", err)
	}
}

func TestPartitionsAreNotCountedByAMapThatMayBeStale(t *testing.T) {
	client, _ := connectScripted(t, time.Second, busy)
	if count, err := client.Partitions(t.Context(), "s"); !IsRetryable(err) {
		t.Error(count, err)
	}
	if _, err := client.Tail(t.Context(), "s", AtTime(time.Now())); !IsRetryable(err) {
		t.Error(err)
	}
}

func TestATailCallsNoPartitionUnknownByAMapThatMayBeStale(t *testing.T) {
	client, _ := connectScripted(t, time.Second, busy)
	if _, err := client.TailFrom(t.Context(), "s", map[uint32]Start{1: Oldest()}); !IsRetryable(err) {
		t.Fatal(err)
	}
}

func TestACallerThatRepeatsARefusedCallAtOnceIsPaced(t *testing.T) {
	forLong := &korepb.NotAttempted_Busy{RetryAfterMs: 3_600_000}
	client, node := connectScripted(t, time.Minute, refuse(&korepb.NotAttempted{Reason: &korepb.NotAttempted_Busy_{Busy: forLong}}))
	began := time.Now()
	for range 15 {
		if err := put(t.Context(), client); !errors.Is(err, ErrNotAttempted) {
			t.Fatal(err)
		}
	}
	if took, copies := time.Since(began), len(node.received()); copies != 15 || took < 9*probeGap {
		t.Errorf("%d copies in %v", copies, took)
	}
}

func TestAServedRepeatGivesItsTurnToOneThatWaits(t *testing.T) {
	pacer := repeatPacer{nextProbe: monotonic() + time.Hour}
	if pacer.takeTurn(0, func(<-chan struct{}) {}) {
		t.Error("a repeat got a turn that nothing had earned")
	}
	if !pacer.takeTurn(0, func(<-chan struct{}) { pacer.noteServed(true, 0, 0) }) {
		t.Error("the turn was not passed on")
	}
}

func TestACallThatIsRefusedForLackOfRoomHasNoRepeat(t *testing.T) {
	full := &korepb.NotAttempted_NearLimit_{NearLimit: &korepb.NotAttempted_NearLimit{FullStream: "s"}}
	client, _ := connectScripted(t, time.Minute, refuse(&korepb.NotAttempted{Reason: full}))
	for client.budget.spend() {
	}
	if err := put(t.Context(), client); !errors.Is(err, ErrNotAttempted) || client.repeats.isActive.Load() {
		t.Errorf("%v left the failures %v", err, client.repeats.failures)
	}
}

func TestACallForAnotherRowOrStreamWithTheSameBytesIsNoRepeat(t *testing.T) {
	digests := map[uint64]bool{}
	for _, batch := range []*Batch{
		NewBatch().Put(Key{Table: "a", Name: "k"}, nil),
		NewBatch().Put(Key{Table: "b", Name: "k"}, nil),
		NewBatch().Put(Key{Table: "a", Name: "k", RoutingKey: "m"}, nil),
		NewBatch().Append("a", Event{Value: []byte("1")}),
		NewBatch().Append("b", Event{Value: []byte("1")}),
		NewBatch().Append("a", Event{Key: []byte("k"), Value: []byte("1")}),
	} {
		digests[(&request{batch: batch}).digest()] = true
	}
	if len(digests) != 6 {
		t.Errorf("six calls have %d digests", len(digests))
	}
}
