package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kore/sdk/go/internal/contract"
	"example.com/kore/sdk/go/kore"
)

const (
	ordersPerWorker = 16
	states          = 4
	ttl             = 30 * time.Second
	drainTimeout    = 30 * time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// job is the main job in a closed loop, as sdk/README.md defines it.
type job struct {
	client        *kore.Client
	table, stream string
	origin        time.Time
	// total is how many events were committed, once that is known.
	total atomic.Uint64
}

type order struct {
	key      kore.Key
	merchant []byte
	state    int
	version  uint64
	status   []byte
}

// tally counts the events that a worker committed, or that a member got.
type tally struct {
	events, digest uint64
	latenciesUs    []uint32
	err            error
}

func runOrders(ctx context.Context, client *kore.Client, r request) (object, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	j := &job{client: client, table: r.Table, stream: r.Stream, origin: time.Now()}
	j.total.Store(math.MaxUint64)
	writing, endWriting := context.WithCancel(ctx)
	defer endWriting()
	members, workers := make(chan tally, r.Groups), make(chan tally, r.Workers)
	for group := range r.Groups {
		config := kore.GroupConfig{Group: fmt.Sprintf("%s-%d", j.stream, group), Stream: j.stream, AutoCommitInterval: time.Second}
		consumer, err := client.Join(ctx, config)
		if err != nil {
			return nil, fmt.Errorf("join: %v", err)
		}
		go func() { members <- j.consume(ctx, writing, consumer) }()
	}
	time.Sleep(time.Second)

	began := time.Now()
	for range r.Workers {
		go func() { workers <- j.work(began.Add(contract.Millis(r.DurationMs))) }()
	}
	var sent, delivered tally
	for range r.Workers {
		sent.merge(<-workers)
	}
	elapsed := time.Since(began)
	if sent.err != nil {
		return nil, fmt.Errorf("an update failed: %v", sent.err)
	}
	j.total.Store(sent.events)
	endWriting()
	defer time.AfterFunc(drainTimeout, cancel).Stop()
	for range r.Groups {
		got := <-members
		if got.err != nil || got.events != sent.events || got.digest != sent.digest {
			return nil, fmt.Errorf("a group got %d of %d events, or others than were sent: %v", got.events, sent.events, got.err)
		}
		delivered.merge(got)
	}
	return object{
		"updates": sent.events, "elapsed_us": elapsed.Microseconds(),
		"p50_us": sent.quantile(0.5), "p99_us": sent.quantile(0.99), "delivery_p99_us": delivered.quantile(0.99),
	}, nil
}

func (j *job) work(end time.Time) (t tally) {
	random := rand.NewPCG(rand.Uint64(), rand.Uint64())
	var orders [ordersPerWorker]order
	for t.err == nil && time.Now().Before(end) {
		o := &orders[t.events%ordersPerWorker]
		if o.merchant == nil || o.state == states {
			merchant := int(math.Pow(100_000, rand.Float64()))
			if rand.Float64() < 0.3 {
				merchant = 0
			}
			*o = order{key: kore.Key{Table: j.table, Name: string(randomBytes(random, 40))}, merchant: fmt.Appendf(nil, "merchant-%d", merchant)}
		}
		t.err = j.update(context.Background(), o, randomBytes(random, 600), &t)
	}
	return t
}

func (j *job) update(ctx context.Context, o *order, random []byte, t *tally) error {
	beganUs := j.nowUs()
	found, err := j.client.Get(ctx, o.key)
	if err != nil {
		return err
	}
	if (found == nil) != (o.status == nil) || found != nil && (found.Version != o.version || !slices.Equal(found.Value, o.status)) {
		return errors.New("a get did not find the order's last commit")
	}

	claim, status, event := kore.Key{Table: j.table, Name: string(random[:40])}, random[100:300], random[300:]
	binary.BigEndian.PutUint64(event, beganUs)
	batch := kore.NewBatch().ExpectAbsent(claim).ExpectUnchanged(o.key, found).PutWithTTL(claim, random[40:100], ttl)
	if o.state++; o.state == states {
		batch.PutWithTTL(o.key, status, ttl)
	} else {
		batch.Put(o.key, status)
	}
	batch.Append(j.stream, kore.Event{Key: o.merchant, Value: event})
	isRepeated := rand.IntN(100) == 0
	if isRepeated {
		batch.WithID(j.client.GenerateID(batch))
	}
	first, err := j.client.Commit(ctx, batch)
	if err != nil {
		return err
	}
	t.add(event, first.Events[0].Partition, first.Events[0].Offset)
	t.latenciesUs = append(t.latenciesUs, uint32(j.nowUs()-beganUs))
	o.version, o.status = first.Writes[1].Version, status
	if !isRepeated {
		return nil
	}
	second, err := j.client.Commit(ctx, batch)
	if err == nil && !(slices.Equal(first.Writes, second.Writes) && slices.Equal(first.Events, second.Events)) {
		err = errors.New("a batch that was sent again got another receipt")
	}
	return err
}

// consume reads until it has every event. The end of writing interrupts a poll, in case it has.
func (j *job) consume(ctx, writing context.Context, consumer *kore.Consumer) (t tally) {
	defer func() { t.err = errors.Join(t.err, consumer.Leave(context.Background())) }()
	partitions, err := j.client.Partitions(ctx, j.stream)
	next := make([]uint64, partitions)
	for t.err = err; t.err == nil && t.events < j.total.Load(); {
		records, err := consumer.Poll(writing)
		if errors.Is(err, context.Canceled) && writing != ctx {
			writing = ctx
			continue
		}
		t.err = err
		nowUs := j.nowUs()
		for i := range records {
			r := &records[i]
			if r.Offset != next[r.Partition] {
				t.err = errors.New("a member's offsets skipped or went back")
			}
			next[r.Partition]++
			if t.add(r.Value, r.Partition, r.Offset); t.events%16 == 0 {
				t.latenciesUs = append(t.latenciesUs, uint32(nowUs-binary.BigEndian.Uint64(r.Value)))
			}
		}
	}
	return t
}

func (j *job) nowUs() uint64 { return uint64(time.Since(j.origin).Microseconds()) }

func randomBytes(random *rand.PCG, count int) []byte {
	bytes := make([]byte, count)
	for i := 0; i < count; i += 8 {
		binary.LittleEndian.PutUint64(bytes[i:], random.Uint64())
	}
	return bytes
}

func (t *tally) add(value []byte, partition uint32, offset uint64) {
	t.events++
	t.digest += (uint64(crc32.Checksum(value, castagnoli)) + uint64(partition)) * (offset + 1)
}

func (t *tally) merge(other tally) {
	t.events += other.events
	t.digest += other.digest
	t.latenciesUs = append(t.latenciesUs, other.latenciesUs...)
	if t.err == nil {
		t.err = other.err
	}
}

func (t *tally) quantile(q float64) uint32 {
	if len(t.latenciesUs) == 0 {
		return 0
	}
	slices.Sort(t.latenciesUs)
	return t.latenciesUs[int(q*float64(len(t.latenciesUs)))]
}
