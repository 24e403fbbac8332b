package kafka

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"kore/compare/job"
)

// store is what has been written to the topics since their ends were at `from`.
type store struct {
	*Cluster
	from kadm.ListedOffsets
}

func (c *Cluster) Open(ctx context.Context) (job.Store, error) {
	ends, err := c.admin.ListEndOffsets(ctx, orders, payments)
	return &store{c, ends}, errors.Join(err, ends.Error())
}

func (s *store) Apply(ctx context.Context, u *job.Update) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case producer := <-s.producers:
		defer func() { s.producers <- producer }()
		return producer.transact(context.WithoutCancel(ctx), u)
	}
}

func (s *store) Consumers() (all []job.Consumer) {
	for range job.Groups {
		all = append(all, func(ctx context.Context, deliver func([]byte)) error {
			return s.read(ctx, payments, func(record *kgo.Record) bool {
				if !record.Attrs.IsControl() {
					deliver(record.Value)
				}
				return true
			})
		})
	}
	return all
}

// Contents folds the topic of statuses. Markers show how far it has come past what was aborted.
func (s *store) Contents(ctx context.Context) (job.Contents, error) {
	contents := job.Contents{Statuses: map[string][]byte{}}
	ends, err := s.admin.ListEndOffsets(ctx, orders)
	unread := ends[orders]
	maps.DeleteFunc(unread, func(partition int32, end kadm.ListedOffset) bool {
		return end.Offset == s.from[orders][partition].Offset
	})
	if err := errors.Join(err, ends.Error()); err != nil || len(unread) == 0 {
		return contents, err
	}
	return contents, s.read(ctx, orders, func(record *kgo.Record) bool {
		if !record.Attrs.IsControl() {
			contents.Statuses[string(record.Key)] = record.Value
		}
		if record.Offset+1 >= unread[record.Partition].Offset {
			delete(unread, record.Partition)
		}
		return len(unread) > 0
	})
}

// read shows committed records and transactions' markers, for as long as they are wanted.
func (s *store) read(ctx context.Context, topic string, wantsMore func(*kgo.Record) bool) error {
	consumer, err := s.connect(
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: s.from.KOffsets()[topic]}),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.FetchMaxWait(100*time.Millisecond),
		kgo.KeepControlRecords(),
	)
	if err != nil {
		return err
	}
	defer consumer.Close()
	for ctx.Err() == nil {
		// The client rides out errors by itself. What it loses, the audit will miss.
		for record := range consumer.PollFetches(ctx).RecordsAll() {
			if !wantsMore(record) {
				return nil
			}
		}
	}
	return ctx.Err()
}

func (s *store) KillWriter(ctx context.Context, u *job.Update) error {
	producer, err := s.newProducer("doomed")
	if err != nil {
		return err
	}
	defer producer.Close() // This aborts nothing.
	return producer.write(ctx, u)
}

func (s *store) KillLeader(ctx context.Context) error {
	topics, err := s.admin.ListTopics(ctx, payments)
	if err != nil {
		return err
	}
	partitioner := kgo.StickyKeyPartitioner(nil).ForTopic(payments)
	hot := partitioner.Partition(kgo.KeyStringRecord(job.Hot.Key(), ""), partitions)
	s.daemons[topics[payments].Partitions[int32(hot)].Leader].Kill()
	return nil
}

func (s *store) Close() {}
