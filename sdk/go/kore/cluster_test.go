package kore_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kore/sdk/go/kore"
)

// These tests cover what the conformance suite, which every language shares, does not.

func value(text string) kore.Event { return kore.Event{Value: []byte(text)} }

func publish(ctx context.Context, client *kore.Client, stream string, partition uint32, values ...string) {
	batch := kore.NewBatch()
	for _, text := range values {
		batch.AppendTo(stream, partition, value(text))
	}
	must(client.Commit(ctx, batch))
}

type poller interface {
	Poll(context.Context) ([]kore.Record, error)
}

// take polls until it has as many events as are expected, which must be those.
func take(ctx context.Context, t *testing.T, reader poller, expected ...string) {
	t.Helper()
	var got []string
	for len(got) < len(expected) {
		for _, record := range must(reader.Poll(ctx)) {
			got = append(got, string(record.Value))
		}
	}
	equal(t, got, expected)
}

func is(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("got %v, and expected %v", err, expected)
	}
}

func concurrently(count int, work func(int)) {
	var running sync.WaitGroup
	for i := range count {
		running.Add(1)
		go func() {
			defer running.Done()
			work(i)
		}()
	}
	running.Wait()
}

func TestConcurrentUpdatesLoseNothing(t *testing.T) {
	ctx, client, name := connect(t)
	key := kore.Key{Table: name, Name: "n"}
	mark := func(rows []*kore.Row) (*kore.Batch, error) {
		if rows[0] == nil {
			return kore.NewBatch().Put(key, []byte("x")), nil
		}
		return kore.NewBatch().Put(key, append(rows[0].Value, 'x')), nil
	}
	concurrently(20, func(int) {
		// A node with a slow disk sheds calls. If one of those applied, the count would show it.
		eventually(t, "an update is not shed", func() bool {
			_, err := client.Update(ctx, []kore.Key{key}, mark)
			if refusal := (*kore.NotAttemptedError)(nil); errors.As(err, &refusal) && refusal.Reason == kore.Busy {
				return false
			}
			check(err)
			return true
		})
	})
	equal(t, len(must(client.Get(ctx, key)).Value), 20)
}

func TestAFailedLookUpIsNeverTakenForTheBatchsFate(t *testing.T) {
	ctx, client, _ := connect(t)
	_, err := client.Inspect(ctx, kore.ChosenID("", time.Now(), time.Minute))
	if !errors.Is(err, kore.ErrUnknownOutcome) || errors.Is(err, kore.ErrNotAttempted) || kore.IsRetryable(err) {
		t.Errorf("got %v", err)
	}
}

func TestAChosenIDWithTheZeroTimeIsRefused(t *testing.T) {
	ctx, client, name := connect(t)
	batch := kore.NewBatch().Put(kore.Key{Table: name, Name: "order"}, []byte("paid"))
	_, err := client.Commit(ctx, batch.WithID(kore.ChosenID(name, time.Time{}, time.Hour)))
	is(t, err, kore.Malformed)
}

func TestScansPageAndSelect(t *testing.T) {
	ctx, client, name := connect(t)
	batch := kore.NewBatch().Put(kore.Key{Table: name, Name: "other"}, nil)
	for i := range 2500 {
		batch.Put(kore.Key{Table: name, Name: fmt.Sprintf("k%04d", i), RoutingKey: "m"}, []byte("abc"))
	}
	must(client.Commit(ctx, batch))
	count := 0
	for entry, err := range client.Scan(ctx, kore.Scan{Table: name, RoutingKey: "m", KeysOnly: true}) {
		check(err)
		equal(t, entry.Key, kore.Key{Table: name, Name: fmt.Sprintf("k%04d", count), RoutingKey: "m"})
		equal(t, [2]int{len(entry.Value), entry.ValueBytes}, [2]int{0, 3})
		count++
	}
	equal(t, count, 2500)
	equal(t, must(client.Count(ctx, kore.Scan{Table: name})).Rows, 2501)
	equal(t, must(client.Count(ctx, kore.Scan{Table: name, Prefix: "k1"})).Rows, 1000)
}

func TestOnlyALiveScanShowsLaterWrites(t *testing.T) {
	ctx, client, name := connect(t)
	putAll := func(text string) {
		batch := kore.NewBatch()
		for i := range 1001 {
			batch.Put(kore.Key{Table: name, Name: strconv.Itoa(i)}, []byte(text))
		}
		must(client.Commit(ctx, batch))
	}
	for live, expected := range map[bool]string{false: "old", true: "new"} {
		putAll("old")
		var values []string
		for entry, err := range client.Scan(ctx, kore.Scan{Table: name, Live: live, Lease: 10 * time.Minute}) {
			check(err)
			if values = append(values, string(entry.Value)); len(values) == 1 {
				putAll("new")
			}
		}
		equal(t, values[1000:], []string{expected})
	}
}

func TestAScansLeaseHasALimit(t *testing.T) {
	ctx, client, name := connect(t)
	_, err := client.Count(ctx, kore.Scan{Table: name, Lease: 11 * time.Minute})
	is(t, err, kore.TooLarge)
}

func TestAChangeStreamShowsAnExpiry(t *testing.T) {
	ctx, client, name := connect(t)
	check(client.CreateTableWithChanges(ctx, name+".holds", name+".changes", kore.StreamConfig{}))
	key := kore.Key{Table: name + ".holds", Name: "hold", RoutingKey: "card"}
	must(client.Commit(ctx, kore.NewBatch().PutWithTTL(key, []byte("30"), time.Millisecond)))
	var ops []kore.ChangeOp
	for record, err := range must(client.Tail(ctx, name+".changes", kore.Oldest())).Records(ctx) {
		check(err)
		change, _ := kore.ParseChange(record.Event)
		equal(t, []string{change.Name, change.RoutingKey, string(change.Value)}, []string{"hold", "card", "30"})
		if ops = append(ops, change.Op); len(ops) == 2 {
			break
		}
	}
	equal(t, ops, []kore.ChangeOp{kore.ChangePut, kore.ChangeExpire})
}

func TestRemoteCoordinatorsApplyEachBatchOnce(t *testing.T) {
	ctx, client, name := connect(t)
	var sent atomic.Uint64
	concurrently(8, func(int) {
		for client.Stats().RemotelyCoordinated < 100 {
			key := kore.Key{Table: name, Name: strconv.FormatUint(sent.Add(1), 10)}
			must(client.Commit(ctx, kore.NewBatch().Put(key, nil).AppendTo(name, 0, value(key.Name))))
		}
	})
	equal(t, must(client.EndOffset(ctx, name, 0)), sent.Load())
	equal(t, must(client.Count(ctx, kore.Scan{Table: name})).Rows, sent.Load())
}

func TestAReplayGoesToAFollowerAndComesBack(t *testing.T) {
	// This is far more than sockets buffer, on top of what a node counts as a replay.
	const events = 200_000
	ctx, client, name := connect(t)
	thousand := slices.Repeat([]string{strings.Repeat("e", 200)}, 1000)
	for range events / len(thousand) {
		publish(ctx, client, name, 0, thousand...)
	}
	tail := must(client.Tail(ctx, name, kore.Oldest()))
	defer tail.Close()
	for next := uint64(0); next < events; {
		// The node reviews a subscription every 100 ms.
		if client.Stats().FollowerReads == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		for _, record := range must(tail.Poll(ctx)) {
			if next++; record.Offset != next-1 {
				t.Fatalf("got offset %d, and expected %d", record.Offset, next-1)
			}
		}
	}
	equal(t, client.Stats().FollowerReads > 0, true)
	time.Sleep(300 * time.Millisecond)
	publish(ctx, client, name, 0, "live")
	take(ctx, t, tail, "live")
}

func TestAGroupStartsAtTheEndOnceAndCommitsByItself(t *testing.T) {
	ctx, client, name := connect(t)
	publish(ctx, client, name, 0, "before")
	config := kore.GroupConfig{Group: name, Stream: name, Start: kore.End(), AutoCommitInterval: time.Hour}
	first := must(client.Join(ctx, config))
	eventually(t, "the start is committed", func() bool { return must(client.CommittedOffsets(ctx, name, name))[0] == 1 })
	publish(ctx, client, name, 0, "a")
	take(ctx, t, first, "a")
	check(first.Leave(ctx))
	publish(ctx, client, name, 0, "b")
	take(ctx, t, must(client.Join(ctx, config)), "b")
}

func TestAStaticMemberReplacesItsPredecessor(t *testing.T) {
	ctx, client, name := connect(t)
	config := kore.GroupConfig{Group: name, Stream: name, Instance: "pod-0", SessionTimeout: 10 * time.Minute}
	publish(ctx, client, name, 0, "a")
	old := must(client.Join(ctx, config))
	take(ctx, t, old, "a")
	take(ctx, t, must(client.Join(ctx, config)), "a")
	_, err := old.Commit(ctx, nil)
	is(t, err, kore.Fenced)
	for err = nil; err == nil; {
		_, err = old.Poll(ctx)
	}
	is(t, err, kore.InstanceReplaced)
}

func TestPauseAndSeek(t *testing.T) {
	ctx, client, name := connect(t)
	publish(ctx, client, name, 0, "a", "b", "c")
	consumer := must(client.Join(ctx, kore.GroupConfig{Group: name, Stream: name, MaxPollRecords: 1}))
	take(ctx, t, consumer, "a")
	consumer.Pause(0)
	publish(ctx, client, name, 1, "x")
	take(ctx, t, consumer, "x")
	consumer.Resume(0)
	take(ctx, t, consumer, "b")
	must(consumer.Commit(ctx, nil))

	equal(t, must(consumer.Seek(ctx, 0, kore.AtTime(time.Time{}))), 0)
	take(ctx, t, consumer, "a")
	must(consumer.Commit(ctx, nil))
	equal(t, must(client.CommittedOffsets(ctx, name, name)), map[uint32]uint64{0: 2, 1: 1})
	equal(t, must(consumer.Seek(ctx, 0, kore.End())), 3)
	must(consumer.Commit(ctx, nil))
	equal(t, must(client.CommittedOffsets(ctx, name, name))[0], 3)
}

func TestEachEventHasItsEffectOrItsDeadLetter(t *testing.T) {
	ctx, client, name := connect(t)
	dead, retried, sum := name+".dead", name+".retried", kore.Key{Table: name, Name: "sum"}
	check(client.CreateStream(ctx, dead, kore.StreamConfig{Partitions: 1}))
	check(client.CreateStream(ctx, retried, kore.StreamConfig{Partitions: 1}))
	publish(ctx, client, name, 0, "1", "flaky", "2", "poison", "4", "-100", "8")
	publish(ctx, client, name, 1, "16", "outage", "32")

	failures := map[string]int{"flaky": 4, "outage": 8}
	handler := func(_ context.Context, records []kore.Record) (*kore.Batch, error) {
		var total int64
		for _, record := range records {
			text := string(record.Value)
			// This must reach no retry and no dead letter.
			clear(record.Value)
			switch failures[text]--; {
			case record.Attempt == 3 && errors.Is(record.LastError, kore.ErrAborted):
				return nil, fmt.Errorf("%w: it overdraws", kore.ErrDeadLetter)
			case text == "poison":
				return nil, fmt.Errorf("%w: not a number", kore.ErrDeadLetter)
			case text == "flaky" && failures[text] >= 0:
				return nil, errors.New("not yet")
			case text == "outage" && failures[text] >= 0:
				return nil, errors.New("the bank is down")
			}
			amount, _ := strconv.ParseInt(text, 10, 64)
			total += amount
		}
		return kore.NewBatch().AddWithin(sum, total, kore.AtLeast(0)), nil
	}
	processing, stop := context.WithCancel(ctx)
	ended := make(chan error)
	policy := kore.RetryPolicy{DeadLetters: dead, Backoff: time.Millisecond, BackoffMax: 20 * time.Millisecond}
	go func() {
		ended <- client.Process(processing, kore.GroupConfig{Group: name, Stream: name}, policy, handler)
	}()
	eventually(t, "all are processed", func() bool {
		offsets := must(client.CommittedOffsets(ctx, name, name))
		return offsets[0] == 7 && offsets[1] == 3
	})
	stop()
	is(t, <-ended, context.Canceled)
	equal(t, string(must(client.Get(ctx, sum)).Value), "63")
	equal(t, must(client.EndOffset(ctx, dead, 0)), 2)

	// The command understands the letters' format.
	must(exec.CommandContext(ctx, os.Getenv("KORE_BIN"), "stream", "replay", dead, "--to", retried).Output())
	take(ctx, t, must(client.Tail(ctx, retried, kore.Oldest())), "poison", "-100")
}

func example(t *testing.T, name string, args ...string) *exec.Cmd {
	program := t.TempDir() + "/" + name
	if output, err := exec.Command("go", "build", "-o", program, "../examples/"+name).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	command := exec.CommandContext(t.Context(), program, args...)
	command.Stderr = os.Stderr
	endWithParent(command)
	return command
}

func TestTheOrderUpdateExample(t *testing.T) {
	connect(t)
	lines := strings.Split(string(must(example(t, "order_update").Output())), "\n")
	for i, start := range []string{"paid: partition", `a repeat of a request that was "paid"`, `a consumer got "order/`} {
		if !strings.HasPrefix(lines[i], start) {
			t.Fatalf("it printed %q", lines)
		}
	}
}

func TestTheLedgerExampleIsExactThroughAKill(t *testing.T) {
	ctx, client, name := connect(t)
	flags := []string{"-stream", name, "-table", name, "-group", name, "-session-timeout", "1s"}
	doomed, survivor := example(t, "ledger", flags...), example(t, "ledger", flags...)
	check(errors.Join(doomed.Start(), survivor.Start()))
	balance := func(account int) int {
		if row := must(client.Get(ctx, kore.Key{Table: name, Name: strconv.Itoa(account)})); row != nil {
			return must(strconv.Atoi(string(row.Value)))
		}
		return 0
	}
	publish(ctx, client, name, 0, "not a payment")
	for i := range 400 {
		must(client.Append(ctx, name, kore.Event{Key: []byte(strconv.Itoa(i % 4)), Value: []byte("5")}))
		if i == 200 {
			eventually(t, "the ledgers have begun", func() bool { return balance(0) > 0 })
			_, _ = doomed.Process.Kill(), doomed.Wait()
		}
	}
	eventually(t, "all are posted", func() bool {
		offsets := must(client.CommittedOffsets(ctx, name, name))
		return offsets[0]+offsets[1] == 401
	})
	equal(t, []int{balance(0), balance(1), balance(2), balance(3)}, []int{500, 500, 500, 500})
	equal(t, must(client.EndOffset(ctx, name+".dead", 0)), 1)
	check(errors.Join(survivor.Process.Signal(os.Interrupt), survivor.Wait()))
}
