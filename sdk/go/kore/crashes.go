package kore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kore/sdk/go/korepb"
)

// lastAttemptDelay is how long a process must stay alive before an event's last attempt. One that is being
// killed again and again then dies in this wait, and not in the handler.
const lastAttemptDelay = 10 * time.Second

// crashError is the failure of events that the handler was not given, because of earlier crashes.
type crashError struct{ count int }

func (e crashError) Error() string { return fmt.Sprintf("the handler crashed %d times", e.count) }

// handle calls the handler, and tells the group's coordinator so that it can count a crash.
//
// A crash makes a partition change its owner, and the next owner meets the same events first. So a
// member announces calls only until it has committed events in each of their partitions.
func (p *processor) handle(ctx context.Context, records []Record) (batch *Batch, isSuspect bool, err error) {
	owned := &p.consumer.owned
	var crashes *korepb.Crashes
	if slices.ContainsFunc(records, func(r Record) bool { return !owned.partitions[r.Partition].isPastCrashes }) {
		p.caller = p.consumer.member
		if crashes, err = p.announce(ctx, records, false); err != nil {
			p.endCall(ctx)
			return nil, true, err
		}
	}
	count := int(crashes.GetCount())
	// One unrelated kill must not make a dead letter, and a coordinator keeps only so many.
	limit := min(max(p.policy.Attempts, 3), 100)
	if count >= limit || crashes.GetIsSuspect() && len(records) > 1 {
		p.caller = ""
		return nil, true, crashError{count}
	}
	if count+1 == limit {
		sleep(ctx, lastAttemptDelay)
	}
	var watch callWatch
	cancelled := turns.run(ctx, count > 0, func(hasTurn bool) {
		// Without this, a further crash does not count.
		if count > 0 && hasTurn {
			_, err = p.announce(ctx, records, true)
		}
		if err == nil {
			// The handler gets a copy, so that its changes reach no offset, retry or dead letter.
			p.consumer.client.watches.during(&watch, func() { batch, err = p.handler(ctx, cloneRecords(records)) })
		}
		// A panic must skip this.
		p.endCall(ctx)
	})
	if cancelled != nil {
		p.endCall(ctx)
		return nil, true, cancelled
	}
	return batch, crashes.GetIsSuspect(), watch.judge(err)
}

// endCall says that the last call has not crashed, unless the coordinator has heard so.
func (p *processor) endCall(ctx context.Context) {
	if p.caller == "" {
		return
	}
	if _, err := p.announce(context.WithoutCancel(ctx), nil, false); err == nil {
		p.caller = ""
	}
}

// announce says that the handler is about to get these events or, with none, that it has returned.
func (p *processor) announce(ctx context.Context, records []Record, isExclusive bool) (*korepb.Crashes, error) {
	c := p.consumer
	call := &korepb.HandlerCall{Member: p.caller, Stream: c.config.Stream, IsExclusive: isExclusive}
	ranges := map[uint32]*korepb.HandlerCall_Range{}
	for _, r := range records {
		if ranges[r.Partition] == nil {
			ranges[r.Partition] = &korepb.HandlerCall_Range{Partition: r.Partition, First: r.Offset}
			call.Events = append(call.Events, ranges[r.Partition])
		}
		ranges[r.Partition].Last = r.Offset
	}
	response, err := c.client.callGroup(ctx, &korepb.GroupRequest{Group: c.config.Group, Request: &korepb.GroupRequest_HandlerCall{HandlerCall: call}}, 0)
	if errors.Is(err, unknownMember) {
		return nil, Fenced
	}
	return response.GetCrashes(), err
}
