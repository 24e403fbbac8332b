package main

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// save consumes, and commits its offsets on each line of input and at no other time.
func save(brokers, topic, group string) {
	if usesKip848 {
		shortenSession(brokers, group)
	}
	// Rebalances wait for the lines of a poll, so a grant is never followed by older records.
	client := connect(brokers, append(quickMember(),
		kgo.ConsumeTopics(topic), kgo.ConsumerGroup(group),
		kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(), kgo.OnPartitionsAssigned(sayGrants))...)
	defer client.CloseAllowingRebalance()
	for range lines() {
		commit(client)
		// With no context, it takes what has come and does not wait.
		client.PollFetches(nil).EachRecord(sayRecord)
		client.AllowRebalance()
	}
}

// quickMember has short timeouts. With the defaults a member would sit out one fault after another,
// and test nothing.
func quickMember() []kgo.Opt {
	return []kgo.Opt{
		kgo.SessionTimeout(3 * time.Second), kgo.HeartbeatInterval(300 * time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }),
		kgo.MetadataMinAge(250 * time.Millisecond), kgo.RequestTimeoutOverhead(2 * time.Second),
		kgo.RebalanceTimeout(5 * time.Second), kgo.FetchMaxWait(time.Second),
	}
}

// shortenSession gives the group the timing that a classic member asks for by itself.
func shortenSession(brokers, group string) {
	client := must(kgo.NewClient(connection(brokers)...))
	defer client.Close()
	request := kmsg.NewPtrIncrementalAlterConfigsRequest()
	request.Resources = []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeGroupConfig,
		ResourceName: group,
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{
			{Name: "consumer.session.timeout.ms", Value: kmsg.StringPtr("3000")},
			{Name: "consumer.heartbeat.interval.ms", Value: kmsg.StringPtr("300")},
		},
	}}
	for ; ; time.Sleep(100 * time.Millisecond) {
		soon, cancel := context.WithTimeout(forever, 2*time.Second)
		response, err := request.RequestWith(soon, client)
		cancel()
		if err == nil && response.Resources[0].ErrorCode == 0 {
			return
		}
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
