package main

// Kafka's transactions. Each is recorded as a batch that is sent by its first EndTxn, so every rule
// for batches holds it. Half of them also commit their number as an offset of their till's group.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const tills = 3

func tillName(till int) string { return fmt.Sprint("till-", till) }
func tillKey(till int) Key     { return Key{Table: offsets, Name: tillName(till)} }

func (l *Load) kafkaRecord(e *Event) *kgo.Record {
	e.Created = uint64(time.Now().UnixMilli())
	record := &kgo.Record{Topic: l.name(e.At.Stream), Key: []byte(e.Key), Value: []byte(e.Value), Partition: int32(e.At.Part), Timestamp: time.UnixMilli(int64(e.Created))}
	if e.Header != "" {
		record.Headers = []kgo.RecordHeader{{Key: "h", Value: []byte(e.Header)}}
	}
	return record
}

// openTill returns a producer that has replaced all earlier ones of its ID, or nil.
func (l *Load) openTill(till int, timeout T) *kgo.Client {
	client := l.kafkaClient(kgo.TransactionalID(l.name(tillName(till))), kgo.TransactionTimeout(timeout), kgo.ProducerBatchCompression(pick(codecs)),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProduceRequestTimeout(time.Second), kgo.UnknownTopicRetries(-1), kgo.ProducerLinger(time.Millisecond))
	ctx, cancel := context.WithTimeout(context.Background(), 5*second)
	defer cancel()
	if _, _, err := client.ProducerID(ctx); err != nil {
		client.Close()
		return nil
	}
	return client
}

// beTill is one transactional producer's life, which ends at its first error.
func (l *Load) beTill(till int) {
	timeout := pick([]T{2 * second, 10 * second, 10 * second})
	if client := l.openTill(till, timeout); client != nil {
		for rest(l.writing, upTo(150*time.Millisecond)) && l.transact(client, till, timeout) {
		}
		client.Close()
	}
}

func (l *Load) transact(client *kgo.Client, till int, timeout T) (goesOn bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 12*second)
	defer cancel()
	if client.BeginTransaction() != nil {
		return false
	}
	op, begun := l.h.newOp("transaction"), now()
	t := Try{Verb: "send", Route: viaKafka, Node: -1, Start: now(), Out: notAttempted, Reason: "not ended"}
	defer func() { t.End = now(); note(l.h, &op.Tries, t) }()
	for range 1 + rand.IntN(2) {
		count, key, from := 1+rand.IntN(3), "", len(op.Events)
		if chance(0.02) {
			count, key = 120, padding(3) // A bundle.
		} else if chance(0.002) {
			count, key = 4500, padding(3) // It is published in steps.
		}
		for range count {
			if key != "" {
				l.publish(op, pay, -1, key)
			} else {
				l.publish(op, pick([]string{pay, pay, ledger}), -1, pick([]string{"merchant/hot", padding(3), padding(3)}))
			}
		}
		var records []*kgo.Record
		for i := range op.Events[from:] {
			records = append(records, l.kafkaRecord(&op.Events[from+i]))
		}
		l.calls.Add(1)
		results := make(chan kgo.ProduceResults, 1)
		go func() { results <- client.ProduceSync(ctx, records...) }()
		select {
		case result := <-results:
			if result.FirstErr() != nil {
				return false
			}
			l.h.expect("staged-offset", records[0].Offset < 0, "a record of the open transaction %d was told offset %d", op.N, records[0].Offset)
		case <-ctx.Done():
			return false
		}
	}
	if chance(0.5) {
		op.Till = till
		if !l.stageOffset(ctx, client, till, op.N) {
			return false
		}
	}
	// After any of these it must never commit, which is recorded as "not attempted".
	doom := ""
	switch roll := rand.IntN(100); {
	case roll < 12:
		t.Reason = "given up"
		return client.EndTransaction(ctx, kgo.TryAbort) == nil
	case roll < 13:
		return false
	case roll < 15:
		successor := l.openTill(till, timeout)
		if successor == nil {
			return false
		}
		successor.Close()
		doom = "replaced"
	case roll < 16 && timeout < 5*second:
		time.Sleep(timeout + 2*clockSlack)
		doom = "timed out"
	}
	t.Start = now()
	l.calls.Add(1)
	err := client.EndTransaction(ctx, kgo.TryCommit)
	// No stop of the machines ages a transaction.
	if doom == "timed out" && slices.ContainsFunc(l.rig.nodes, func(n *Node) bool { return T(n.rebooted.Load()) > begun }) {
		doom = ""
	}
	switch {
	case doom != "" && l.h.expect("zombie-commits", err != nil, "transaction %d committed after its producer was %s", op.N, doom):
		t.Reason = doom
	case err == nil:
		t.Out, t.Reason = committed, ""
		for _, e := range op.Events {
			t.Events = append(t.Events, Placed{e.At.Part, -1})
		}
		l.commits.Add(1)
		l.writers.Go(func() { time.Sleep(time.Millisecond); l.endOffset(l.anyNode(), pick(op.Events).At, second) })
	case errors.Is(err, kerr.ProducerFenced) || errors.Is(err, kerr.TransactionAbortable):
		t.Reason = "fenced"
	default:
		t.Out = unknown
		t.Reason, _, _ = strings.Cut(err.Error(), ":")
		t.Reason = "transaction " + t.Reason[:min(len(t.Reason), 24)]
	}
	return err == nil
}

func (l *Load) stageOffset(ctx context.Context, client *kgo.Client, till, offset int) bool {
	id, epoch, err := client.ProducerID(ctx)
	if err != nil {
		return false
	}
	part := kmsg.NewTxnOffsetCommitRequestTopicPartition()
	part.Offset = int64(offset)
	request := kmsg.NewPtrTxnOffsetCommitRequest()
	request.TransactionalID, request.Group, request.ProducerID, request.ProducerEpoch = l.name(tillName(till)), l.name(tillName(till)), id, epoch
	request.Topics = []kmsg.TxnOffsetCommitRequestTopic{{Topic: l.name(pay), Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{part}}}
	for range 20 {
		b := l.broker(l.rig.nodes[l.anyNode()])
		l.calls.Add(1)
		response, _ := b.ask(request, 5).(*kmsg.TxnOffsetCommitResponse)
		if b.conn != nil {
			b.conn.Close()
		}
		if response == nil || len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
			continue
		}
		if err := kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode); !kerr.IsRetriable(err) && err != kerr.ConcurrentTransactions || !rest(ctx, 100*time.Millisecond) {
			return err == nil
		}
	}
	return false
}

// readTill reads a till's committed offset through either protocol, and records that as a get.
func (l *Load) readTill(b *broker) {
	till := 1 + rand.IntN(tills)
	op, t := l.h.newOp("get"), Try{Verb: "send", Route: "group", Node: -1, Start: now()}
	op.Reads = []Key{tillKey(till)}
	if chance(0.5) {
		if found, ok := l.committedOffsets(tillName(till), 0); ok {
			t.Out, t.Reads = committed, []Row{{Present: found[0] > 0, Version: found[0]}}
		}
	} else if offset, ok := l.fetchOffset(b, tillName(till)); ok {
		t.Route, t.Out, t.Reads = viaKafka, committed, []Row{{Present: offset > 0, Version: uint64(max(0, offset))}}
	}
	t.End = now()
	note(l.h, &op.Tries, t)
}

// closeTills ends every transaction that may still be open.
func (l *Load) closeTills() {
	for till := 1; till <= tills; till++ {
		var client *kgo.Client
		if l.h.expect("stuck", until(serveLimit, func() bool { client = l.openTill(till, second); return client != nil }), "%s cannot start on a healthy cluster", tillName(till)) {
			client.Close()
		}
	}
}
