package main

// Kafka's side: franz-go's idempotent producer, consumer and group, and bare requests to each broker.

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	saslplain "github.com/twmb/franz-go/pkg/sasl/plain"
)

const mailer, marker = "mailer", "marker" // A group of Kafka's consumers, and a group with no members.

func (l *Load) kafkaClient(more ...kgo.Opt) *kgo.Client {
	var seeds []string
	for _, n := range l.rig.nodes {
		seeds = append(seeds, n.ip+":9092")
	}
	if l.rig.has(withCerts) {
		more = append(more, kgo.SASL(saslplain.Auth{User: "load", Pass: l.rig.token}.AsMechanism()))
	}
	// These only shorten the client's waits.
	client, err := kgo.NewClient(append(more, kgo.SeedBrokers(seeds...), kgo.MetadataMinAge(200*time.Millisecond), kgo.MetadataMaxAge(5*time.Second),
		kgo.RequestTimeoutOverhead(2*time.Second), kgo.RetryBackoffFn(func(int) T { return 150 * time.Millisecond }),
		kgo.Dialer(func(ctx context.Context, _, host string) (net.Conn, error) { return l.rig.connect(ctx, host) }))...)
	if err != nil {
		abort("%v", err)
	}
	return client
}

var codecs = []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()}

func (l *Load) beginKafka() {
	for till := 1; till <= tills; till++ {
		l.writer(1, 100*time.Millisecond, func() { l.beTill(till) })
	}
	for producer := 1; producer <= 2; producer++ {
		l.writers.Go(func() { l.produce(producer, pick(codecs)) })
	}
	l.reader(1, time.Second, l.consume)
	l.reader(2, 500*time.Millisecond, l.consumeInGroup)
	for _, n := range l.rig.nodes {
		broker := l.broker(n)
		l.writer(1, 15*time.Millisecond, func() { l.questionBroker(n, broker) })
	}
	var markers, trimmers, auditors []*broker
	for _, n := range l.rig.nodes {
		markers, trimmers, auditors = append(markers, l.broker(n)), append(trimmers, l.broker(n)), append(auditors, l.broker(n))
	}
	l.writer(1, 15*time.Millisecond, func() { l.readTill(auditors[l.anyNode()]) })
	next := int64(0)
	l.writer(1, 15*time.Millisecond, func() { next++; l.mark(markers[l.anyNode()], next) })
	l.writer(1, 50*time.Millisecond, func() { l.appendAndTrim(trimmers[l.anyNode()]) })
}

func (l *Load) produce(producer int, codec kgo.CompressionCodec) {
	client := l.kafkaClient(kgo.DefaultProduceTopic(l.name(pay)), kgo.ProducerBatchCompression(codec), kgo.ProducerLinger(5*time.Millisecond),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProduceRequestTimeout(time.Second), kgo.UnknownTopicRetries(-1),
		kgo.StopProducerOnDataLossDetected(), kgo.MaxBufferedRecords(2000))
	var pending sync.WaitGroup
	for burst, key := 0, ""; burst > 0 || rest(l.writing, upTo(20*time.Millisecond)); burst-- {
		if client.BufferedProduceRecords() > 1500 {
			continue
		}
		// A burst for one partition makes a record batch of over 8 KiB, which is stored as a bundle.
		if burst <= 0 {
			if key = pick([]string{"merchant/hot", padding(3), padding(3)}); chance(0.005) {
				burst = 80 + rand.IntN(100)
			}
		}
		op := l.h.newOp("record")
		op.Producer = producer
		l.publish(op, pay, -1, key)
		record := l.kafkaRecord(&op.Events[0])
		t := Try{Verb: "send", Route: viaKafka, Node: -1, Start: now()}
		pending.Add(1)
		l.calls.Add(1)
		client.Produce(context.Background(), record, func(record *kgo.Record, err error) {
			defer pending.Done()
			if t.End = now(); err == nil {
				t.Out, t.Events = committed, []Placed{{int(record.Partition), record.Offset}}
				l.commits.Add(1)
			} else {
				t.Reason = err.Error()
			}
			note(l.h, &op.Tries, t)
		})
	}
	ctx, cancel := context.WithTimeout(context.Background(), 60*time.Second)
	defer cancel()
	if err := client.Flush(ctx); l.isCalm.Load() {
		l.h.expect("producer-stuck", err == nil, "a producer still has %d records a minute after the faults ended", client.BufferedProduceRecords())
	}
	client.Close()
	pending.Wait()
}

// poll records what a consumer is given, until the context ends. A consumer with no group must be
// given each offset in turn, from those in `due`.
func (l *Load) poll(ctx context.Context, client *kgo.Client, reader string, due map[int]uint64) {
	for start := now(); ctx.Err() == nil; {
		l.calls.Add(1)
		client.PollFetches(ctx).EachPartition(func(fetched kgo.FetchTopicPartition) {
			at := SP{pay, int(fetched.Partition)}
			if errors.Is(fetched.Err, kerr.OffsetOutOfRange) {
				note(l.h, &l.h.Lookups, Lookup{Kind: "out-of-range", Node: -1, At: at, Start: start, End: now(), Asked: due[at.Part]})
			}
			if len(fetched.Records) == 0 {
				return
			}
			p := Page{Reader: reader, Node: -1, At: at, Start: start, End: now(), From: "offset", First: uint64(fetched.Records[0].Offset)}
			for _, r := range fetched.Records {
				headers := headersOf(len(r.Headers), func(i int) (string, string) { return r.Headers[i].Key, string(r.Headers[i].Value) })
				p.Recs = append(p.Recs, newRec(uint64(r.Offset), 0, uint64(r.Timestamp.UnixMilli()), string(r.Key), string(r.Value), headers))
				p.Next = uint64(r.Offset + 1)
			}
			if p.Asked = p.First; due != nil {
				p.Asked, due[at.Part] = due[at.Part], p.Next
			}
			note(l.h, &l.h.Pages, p)
		})
	}
}

func (l *Load) consume() {
	ctx, cancel := context.WithTimeout(l.reading, upTo(40*time.Second))
	defer cancel()
	due, starts := map[int]uint64{}, map[int32]kgo.Offset{}
	for part, p := range l.nearEnd("", -1) {
		due[part], starts[int32(part)] = p.Asked, kgo.NewOffset().At(int64(p.Asked))
	}
	client := l.kafkaClient(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{l.name(pay): starts}),
		kgo.ConsumeResetOffset(kgo.NoResetOffset()), kgo.FetchMaxWait(500*time.Millisecond), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	l.poll(ctx, client, viaKafka, due)
	go client.Close()
}

func (l *Load) consumeInGroup() {
	ctx, cancel := context.WithCancel(l.reading)
	defer cancel()
	time.AfterFunc(5*time.Second+upTo(30*time.Second), func() {
		if !l.isCalm.Load() {
			cancel()
		}
	})
	settings := []kgo.Opt{kgo.ConsumerGroup(l.name(mailer)), kgo.ConsumeTopics(l.name(pay)), kgo.FetchMaxWait(500 * time.Millisecond),
		kgo.AutoCommitInterval(300 * time.Millisecond), kgo.SessionTimeout(6 * time.Second), kgo.HeartbeatInterval(500 * time.Millisecond), kgo.RebalanceTimeout(8 * time.Second)}
	if l.rig.has(withKIP848) {
		settings = append(settings, kgo.ServerSideBalancer())
	}
	client := l.kafkaClient(settings...)
	l.poll(ctx, client, mailer, nil)
	go client.Close()
}

func (c *Client) broker(n *Node) *broker { return &broker{rig: c.rig, address: n.ip + ":9092"} }

// broker is one connection, for bare requests.
type broker struct {
	rig     *Rig
	address string
	conn    net.Conn
}

func (b *broker) ask(request kmsg.Request, version int16) kmsg.Response {
	if b.conn == nil {
		conn, err := b.rig.connect(context.Background(), b.address)
		if err != nil {
			return nil
		}
		if b.conn = conn; b.rig.has(withCerts) && !b.logIn() {
			conn.Close()
			b.conn = nil
			return nil
		}
	}
	request.SetVersion(version)
	b.conn.SetDeadline(time.Now().Add(2 * time.Second))
	b.conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, request, 1))
	response := request.ResponseKind()
	header := map[bool]int{false: 4, true: 5}[request.IsFlexible()]
	if body, err := readFrame(b.conn); err != nil || len(body) < header || response.ReadFrom(body[header:]) != nil {
		b.conn.Close()
		b.conn = nil
		return nil
	}
	return response
}

func (b *broker) logIn() bool {
	if b.ask(&kmsg.SASLHandshakeRequest{Mechanism: "PLAIN"}, 1) == nil {
		return false
	}
	response, _ := b.ask(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00load\x00" + b.rig.token)}, 1).(*kmsg.SASLAuthenticateResponse)
	return response != nil && response.ErrorCode == 0
}

func (l *Load) questionBroker(n *Node, b *broker) {
	if !n.isMember.Load() {
		return
	}
	l.calls.Add(1)
	at := SP{pay, rand.IntN(l.h.Partitions)}
	lookup := Lookup{Kind: pick([]string{"latest", "latest", "earliest", "time", "fetch"}), Node: n.index, At: at, Start: now()}
	if lookup.Kind == "fetch" {
		known := l.knownOffset(at)
		lookup.Asked = pick([]uint64{known, rand.Uint64N(known + 1)})
		part := kmsg.NewFetchRequestTopicPartition()
		part.Partition, part.FetchOffset, part.PartitionMaxBytes = int32(at.Part), int64(lookup.Asked), 1
		request := kmsg.NewPtrFetchRequest()
		request.MaxBytes, request.SessionEpoch = 1, -1
		request.Topics = []kmsg.FetchRequestTopic{{Topic: l.name(pay), Partitions: []kmsg.FetchRequestTopicPartition{part}}}
		response, _ := b.ask(request, 11).(*kmsg.FetchResponse)
		if response != nil && len(response.Topics) == 1 && len(response.Topics[0].Partitions) == 1 {
			if lookup.End = now(); response.Topics[0].Partitions[0].ErrorCode == kerr.OffsetOutOfRange.Code {
				lookup.Kind = "out-of-range"
			}
			note(l.h, &l.h.Lookups, lookup)
			if it := response.Topics[0].Partitions[0]; it.ErrorCode == 0 {
				l.h.expect("last-stable-offset", it.LastStableOffset == it.HighWatermark, "%v is stable to %d, and ends at %d", at, it.LastStableOffset, it.HighWatermark)
			}
		}
		return
	}
	part := kmsg.NewListOffsetsRequestTopicPartition()
	lookup.Asked = uint64(time.Now().Add(-upTo(pick([]T{time.Second, now()}))).UnixMilli())
	part.Partition, part.Timestamp = int32(at.Part), map[string]int64{"latest": -1, "earliest": -2, "time": int64(lookup.Asked)}[lookup.Kind]
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: l.name(pay), Partitions: []kmsg.ListOffsetsRequestTopicPartition{part}}}
	response, _ := b.ask(request, 4).(*kmsg.ListOffsetsResponse)
	if response == nil || len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 || response.Topics[0].Partitions[0].ErrorCode != 0 {
		return
	}
	if lookup.End, lookup.Offset = now(), response.Topics[0].Partitions[0].Offset; lookup.Kind == "latest" {
		note(l.h, &l.h.EndReads, EndRead{viaKafka, n.index, at, lookup.Start, lookup.End, uint64(lookup.Offset)})
	} else {
		note(l.h, &l.h.Lookups, lookup)
	}
}

// mark commits a number as an offset, or reads the committed one back.
func (l *Load) mark(b *broker, number int64) {
	l.calls.Add(1)
	mark := Mark{IsCommit: chance(0.4), Start: now(), Offset: number}
	if mark.IsCommit {
		part := kmsg.NewOffsetCommitRequestTopicPartition()
		part.Offset = number
		request := kmsg.NewPtrOffsetCommitRequest()
		request.Group, request.Topics = l.name(marker), []kmsg.OffsetCommitRequestTopic{{Topic: l.name(pay), Partitions: []kmsg.OffsetCommitRequestTopicPartition{part}}}
		response, _ := b.ask(request, 7).(*kmsg.OffsetCommitResponse)
		mark.Acked = response != nil && len(response.Topics) == 1 && len(response.Topics[0].Partitions) == 1 && response.Topics[0].Partitions[0].ErrorCode == 0
	} else {
		if mark.Offset, mark.Acked = l.fetchOffset(b, marker); !mark.Acked {
			return
		}
	}
	mark.End = now()
	note(l.h, &l.h.Marks, mark)
}

func (l *Load) fetchOffset(b *broker, group string) (int64, bool) {
	request := kmsg.NewPtrOffsetFetchRequest()
	request.Group, request.Topics = l.name(group), []kmsg.OffsetFetchRequestTopic{{Topic: l.name(pay), Partitions: []int32{0}}}
	response, _ := b.ask(request, 5).(*kmsg.OffsetFetchResponse)
	if response == nil || response.ErrorCode != 0 || len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 || response.Topics[0].Partitions[0].ErrorCode != 0 {
		return 0, false
	}
	return response.Topics[0].Partitions[0].Offset, true
}
