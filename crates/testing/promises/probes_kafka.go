package main

// The probes that send Kafka's requests bare, so that no client hides or retries a refusal.

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"time"

	pb "example.com/kore/sdk/go/korepb"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// noAnswer stands for an error code if no broker gave a final one.
const noAnswer int16 = -100

// askBrokers asks each node in turn, until one gives an error code that is not retriable.
func (c *Client) askBrokers(request kmsg.Request, version int16, codeOf func(kmsg.Response) int16) int16 {
	for _, n := range c.rig.awake() {
		b := c.broker(n)
		c.calls.Add(1)
		if response := b.ask(request, version); response != nil {
			b.conn.Close()
			if code := codeOf(response); !kerr.IsRetriable(kerr.ErrorForCode(code)) {
				return code
			}
		}
	}
	return noAnswer
}

// produceBare sends one record. A negative producer is not idempotent.
func (c *Client) produceBare(at SP, key string, producer int64, sequence int32) (code int16, offset int64) {
	const lengthEnd, checksumEnd = 12, 21
	record := kmsg.Record{Key: []byte(key), Value: []byte("bare")}
	record.Length = int32(len(record.AppendTo(nil)) - 1)
	header := kmsg.RecordBatch{Magic: 2, FirstTimestamp: 1, MaxTimestamp: 1, ProducerID: producer, ProducerEpoch: int16(min(producer, 0)),
		FirstSequence: sequence, NumRecords: 1, Records: record.AppendTo(nil)}
	batch := header.AppendTo(nil)
	binary.BigEndian.PutUint32(batch[lengthEnd-4:], uint32(len(batch)-lengthEnd))
	binary.BigEndian.PutUint32(batch[checksumEnd-4:], crc32.Checksum(batch[checksumEnd:], crc32.MakeTable(crc32.Castagnoli)))

	request := kmsg.NewPtrProduceRequest()
	request.Acks, request.TimeoutMillis = -1, 1500
	request.Topics = []kmsg.ProduceRequestTopic{{Topic: at.Stream, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: int32(at.Part), Records: batch}}}}
	code = c.askBrokers(request, 8, func(response kmsg.Response) int16 {
		part := response.(*kmsg.ProduceResponse).Topics[0].Partitions[0]
		offset = part.BaseOffset
		return part.ErrorCode
	})
	return code, offset
}

// probeKeyPlacement has a native batch and a Kafka producer race to put one key on two partitions.
func (l *Load) probeKeyPlacement() {
	const partitions = 3
	l.withStream(partitions, nil, func(stream string) {
		key := padding(6)
		parts := []object{{"append": object{"stream": stream, "key": key, "value": "native"}}}
		var hasNative, hasStray bool
		native := func() {
			answer := l.askWeb("batch", parts)
			l.h.expect("key-placement-undone", !hasNative || answer.Status != 400, "after a native event for its key, %s gave %s", stream, answer.Text)
			hasNative = hasNative || answer.Status == 200
		}
		stray := func() {
			code, _ := l.produceBare(SP{stream, (partition(key, partitions) + 1) % partitions}, key, -1, -1)
			hasStray = hasStray || code == 0
		}
		for range 3 {
			each([]func(){native, stray}, func(write func()) { time.Sleep(upTo(20 * time.Millisecond)); write() })
		}
		if hasNative || hasStray {
			l.h.expect("key-split", hasNative != hasStray, "%s has the key %s on two partitions", stream, key)
		}
		if hasStray {
			answer := l.askWeb("batch", []object{{"append": object{"stream": stream, "key": "other", "value": "native"}}})
			l.h.expect("stray-takes-stream", answer.Status != 400, "after one stray key, another key got %s", answer.Text)
		}
		growth := &pb.AlterClusterRequest_AlterStream{Name: stream, Partitions: new(uint32(l.h.Partitions))}
		if hasGrown, _ := l.alter(l.writing, &pb.AlterClusterRequest{Change: &pb.AlterClusterRequest_AlterStream_{AlterStream: growth}}); hasGrown && hasNative {
			if code, _ := l.produceBare(SP{stream, partition(key, partitions)}, key, -1, -1); code != noAnswer {
				l.h.expect("former-hash", code == 0, "a record that hashes by the former count of %s got error %d", stream, code)
			}
		}
	})
}

// probeSequences has an idempotent producer repeat a record batch, and then send another under its number.
func (l *Load) probeSequences() {
	var producer int64
	code := l.askBrokers(kmsg.NewPtrInitProducerIDRequest(), 1, func(response kmsg.Response) int16 {
		producer = response.(*kmsg.InitProducerIDResponse).ProducerID
		return response.(*kmsg.InitProducerIDResponse).ErrorCode
	})
	if code != 0 {
		return
	}
	l.withStream(1, nil, func(stream string) {
		const count = 3
		at := SP{stream, 0}
		for sequence := range int32(count) {
			if code, _ := l.produceBare(at, "sent", producer, sequence); code != 0 {
				return
			}
		}
		rest(l.writing, upTo(3*idWindow/2))
		sequence := rand.Int32N(count)
		if code, offset := l.produceBare(at, "sent", producer, sequence); code != noAnswer {
			l.h.expect("record-twice", code == 0 && offset == int64(sequence), "the retry of record batch %d got error %d and offset %d", sequence, code, offset)
		}
		if code, _ := l.produceBare(at, "forged", producer, sequence); code != noAnswer {
			l.h.expect("passed-sequence", code == kerr.OutOfOrderSequenceNumber.Code, "other records under sequence number %d got error %d", sequence, code)
		}
	})
}

func (l *Load) probeKafkaLimits() {
	start := kmsg.NewPtrInitProducerIDRequest()
	start.TransactionalID, start.TransactionTimeoutMillis = new("patient"), int32(time.Hour.Milliseconds()+1)
	if code := l.askBrokers(start, 1, func(r kmsg.Response) int16 { return r.(*kmsg.InitProducerIDResponse).ErrorCode }); code != noAnswer {
		l.h.expect("transaction-limit", code == kerr.InvalidTransactionTimeout.Code, "a timeout of over an hour got error %d", code)
	}
	create := kmsg.NewPtrCreateTopicsRequest()
	create.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: pick([]string{"__consumer_offsets", "__transaction_state"}), NumPartitions: 1, ReplicationFactor: -1}}
	if code := l.askBrokers(create, 4, func(r kmsg.Response) int16 { return r.(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode }); code != noAnswer {
		l.h.expect("internal-topic", code != 0, "%s was created", create.Topics[0].Topic)
	}
}

func (c *Client) joinsAsKafka(group string) bool {
	request := kmsg.NewPtrJoinGroupRequest()
	request.Group, request.ProtocolType, request.SessionTimeoutMillis, request.RebalanceTimeoutMillis = group, "consumer", 6000, 1000
	request.Protocols = []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: (&kmsg.ConsumerMemberMetadata{Topics: []string{pay}}).AppendTo(nil)}}
	return c.askBrokers(request, 2, func(r kmsg.Response) int16 { return r.(*kmsg.JoinGroupResponse).ErrorCode }) == 0
}

func (c *Client) commitsAsKafka(group string) bool {
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group = group
	request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: pay, Partitions: []kmsg.OffsetCommitRequestTopicPartition{kmsg.NewOffsetCommitRequestTopicPartition()}}}
	return c.askBrokers(request, 7, func(r kmsg.Response) int16 { return r.(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode }) == 0
}

// probeNewProtocol joins a KIP-848 group as a static member, whose pattern matches only part of a topic's name.
func (l *Load) probeNewProtocol() {
	const joining, leaving, session = 0, -1, 45 * second
	group, first, joined := "probe-"+padding(8), padding(22), now()
	heartbeat := func(member string, epoch int32) (code int16, hasTopics bool) {
		request := kmsg.NewPtrConsumerGroupHeartbeatRequest()
		request.Group, request.MemberID, request.MemberEpoch, request.InstanceID = group, member, epoch, new("static")
		request.RebalanceTimeoutMillis, request.SubscribedTopicRegex = int32(session.Milliseconds()), new(pay[:len(pay)-1])
		request.Topics = []kmsg.ConsumerGroupHeartbeatRequestTopic{}
		code = l.askBrokers(request, 1, func(r kmsg.Response) int16 {
			response := r.(*kmsg.ConsumerGroupHeartbeatResponse)
			hasTopics = response.Assignment != nil && len(response.Assignment.Topics) > 0
			return response.ErrorCode
		})
		return code, hasTopics
	}
	code, hasTopics := heartbeat(first, joining)
	if code != 0 {
		return
	}
	defer heartbeat(first, leaving)
	l.h.expect("partial-pattern", !hasTopics, "a pattern has matched part of the name %s", pay)
	time.Sleep(upTo(2 * second)) // The coordinator may change meanwhile.
	if code, _ := heartbeat(padding(22), joining); code != noAnswer && now()-joined < session/2 {
		l.h.expect("instance-taken", code == kerr.UnreleasedInstanceID.Code, "a second process with a member's instance ID got error %d", code)
	}
	l.h.expect("two-protocols", !l.joinsAsKafka(group) || now()-joined > session/2, "a classic consumer joined %s beside a new one", group)
}
