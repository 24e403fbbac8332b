package main

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// save consumes, and commits its offsets on each line of input and at no other time.
func save(brokers, topic, group string) {
	// Rebalances wait for the lines of a poll, so a grant is never followed by older records.
	client := connect(brokers,
		kgo.ConsumeTopics(topic), kgo.ConsumerGroup(group),
		kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(), kgo.OnPartitionsAssigned(sayGrants),
		kgo.SessionTimeout(3*time.Second), kgo.HeartbeatInterval(300*time.Millisecond),
		// With the defaults it would sit out one fault after another, and test nothing.
		kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }),
		kgo.MetadataMinAge(250*time.Millisecond), kgo.RequestTimeoutOverhead(2*time.Second),
		kgo.RebalanceTimeout(5*time.Second), kgo.FetchMaxWait(time.Second))
	defer client.CloseAllowingRebalance()
	for range lines() {
		commit(client)
		// With no context, it takes what has come and does not wait.
		client.PollFetches(nil).EachRecord(sayRecord)
		client.AllowRebalance()
	}
}

func sayGrants(_ context.Context, client *kgo.Client, granted map[string][]int32) {
	member, generation := client.GroupMetadata()
	for _, partitions := range granted {
		for _, partition := range partitions {
			say("granted", member, generation, partition)
		}
	}
}

func commit(client *kgo.Client) {
	announcing := kgo.PreCommitFnContext(forever, func(request *kmsg.OffsetCommitRequest) error {
		for _, topic := range request.Topics {
			for _, it := range topic.Partitions {
				say("saving", request.MemberID, request.Generation, it.Partition, it.Offset)
			}
		}
		return nil
	})
	say("saved", client.CommitUncommittedOffsets(announcing) == nil)
}
