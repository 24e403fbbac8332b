package main

import (
	"errors"
	"net"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// transfers is a transactional producer, behind the lines that ../src/transactions.rs describes.
func transfers(brokers, topic string) {
	client := connect(brokers, kgo.TransactionalID(topic), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for fields := range lines() {
		switch line := fields[0]; line {
		case "commit", "abort":
			check(endTransaction(client, topic, line == "commit"))
		default:
			check(client.BeginTransaction())
			for partition := range int32(3) {
				record := &kgo.Record{Topic: topic, Partition: partition, Value: []byte(line)}
				check(client.ProduceSync(forever, record).FirstErr())
			}
		}
		say("done")
	}
}

// endTransaction sends the same EndTxn again if franz-go gives up on it. It does so when its search for
// the coordinator happens to dial a dead node twice, once as a broker and once as a seed.
func endTransaction(client *kgo.Client, name string, commits bool) error {
	id, epoch, err := client.ProducerID(forever)
	check(err)
	err = client.EndTransaction(forever, kgo.TransactionEndTry(commits))
	if !isUnreachable(err) {
		return err
	}
	request := kmsg.EndTxnRequest{TransactionalID: name, ProducerID: id, ProducerEpoch: epoch, Commit: commits}
	var response *kmsg.EndTxnResponse
	for isUnreachable(err) {
		response, err = request.RequestWith(forever, client)
	}
	check(err)
	check(kerr.ErrorForCode(response.ErrorCode))
	// The transaction has ended, so this only makes the client fetch its next epoch.
	return client.EndTransaction(forever, kgo.TryAbort)
}

func isUnreachable(err error) bool {
	_, is := errors.AsType[*net.OpError](err)
	return is
}
