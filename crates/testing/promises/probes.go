package main

// Probes run beside the load, through all the faults. Each has names of its own and judges its answers at
// once, so it needs no final replay. An answer that a fault can explain ends it with no verdict.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	pb "example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

const probeTimeout = 2 * second

func (l *Load) beginProbes() {
	// They take every acknowledgement at its word, which a disaster does not allow.
	if l.era != "" {
		return
	}
	for _, probe := range []func(){l.probeQuota, l.probeTraces, l.probeOccupiedGroup, l.probeCursor, l.probePageSize, l.probeLiveSums, l.probeVersions, l.probeQueries,
		l.probeKeyPlacement, l.probeSequences, l.probeKafkaLimits, l.probeNewProtocol,
		l.probeRetainedBytes, l.probeRetainedAge, l.probeLiveKeys, l.probeLiveKeys, l.probeConditionOrder} {
		l.writer(1, 3*second, probe)
	}
	if l.rig.has(withCerts) {
		l.writer(1, 5*second, l.probeBlindAdd)
	}
}

// withStream gives the probe a new stream, and drops that afterwards.
func (l *Load) withStream(partitions uint32, settings *pb.TopicConfigs, probe func(stream string)) {
	create := &pb.AlterClusterRequest_CreateStream{Name: "probe-" + padding(8), Partitions: proto.Uint32(partitions), Configs: settings}
	isDone, last := l.alter(l.writing, &pb.AlterClusterRequest{Change: &pb.AlterClusterRequest_CreateStream_{CreateStream: create}})
	if l.h.expect("map-change", last.GetNotAttempted().GetInvalid() == nil, "%v got %v", create, last); isDone {
		probe(create.Name)
		l.alter(l.writing, &pb.AlterClusterRequest{Change: &pb.AlterClusterRequest_DropStream{DropStream: create.Name}})
	}
}

// webAnswer has the fields of all the HTTP responses that probes read.
type webAnswer struct {
	jsonRow
	Status          int // It is 0 if no response came.
	Text            string
	Outcome, Reason string
	Replayed        bool
	Rows            []jsonRow
	Cursor          string
	Events          []webEvent
}

type webEvent struct {
	Partition, Offset int
	Key               string
	Headers           []struct{ Name, Value string }
}

// askWeb posts the parts as a batch, or without any gets the path. Headers are names and values in turn.
func (c *Client) askWeb(path string, parts []object, headers ...string) (answer webAnswer) {
	method, body := "GET", []byte{}
	if parts != nil {
		method = "POST"
		body, _ = json.Marshal(object{"parts": parts})
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, c.url(c.anyNode(), path), bytes.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	c.calls.Add(1)
	response, err := c.web.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	var text json.RawMessage
	if json.NewDecoder(response.Body).Decode(&text) == nil && json.Unmarshal(text, &answer) == nil {
		answer.Status, answer.Text = response.StatusCode, string(text[:min(len(text), 400)])
	}
	return
}

// commitOverWeb sends a batch again for as long as a fault may be what stops it.
func (l *Load) commitOverWeb(id string, parts []object, headers ...string) webAnswer {
	for {
		answer := l.askWeb("batch", parts, append(headers, "Idempotency-First-Sent", firstSent(), "Idempotency-Keep", "24h", "Idempotency-Key", id)...)
		isPassing := slices.Contains([]int{0, 429, 503, 504, 507}, answer.Status) && answer.Reason != "stream_full"
		if !isPassing || !rest(l.writing, 100*time.Millisecond) {
			return answer
		}
	}
}

// probeQuota fills a stream, and then asks what a full stream must still do.
func (l *Load) probeQuota() {
	const quota, eventBytes = 256 << 10, 32 << 10
	settings := &pb.TopicConfigs{Entries: []*pb.TopicConfigs_Entry{{Name: "kore.quota.bytes", Value: fmt.Sprint(quota)}}}
	l.withStream(1, settings, func(stream string) {
		appending := func() []object {
			return []object{{"append": object{"stream": stream, "partition": 0, "value": padding(eventBytes)}}}
		}
		first := appending()
		if l.commitOverWeb(stream, first).Status != 200 {
			return
		}
		var id string
		var answer webAnswer
		for taken, last := 0, now(); answer.Reason != "stream_full"; {
			// A quota counts only what is on the disk, and a tier may take a slow writer's events away in time.
			if l.rig.has(withTier) && now()-last > 200*time.Millisecond {
				taken = 0
			}
			last = now()
			if !rest(l.writing, 100*time.Millisecond) || !l.h.expect("quota-ignored", taken < 40*quota, "%s has taken %d bytes", stream, taken) {
				return
			}
			id = stream + padding(8)
			if answer = l.askWeb("batch", appending(), "Idempotency-First-Sent", firstSent(), "Idempotency-Keep", "24h", "Idempotency-Key", id); answer.Status == 200 {
				taken += eventBytes
			}
		}
		l.h.expect("quota-error", answer.Status == 507 && answer.Outcome == "not_attempted" && strings.Contains(answer.Text, stream), "%+v", answer)
		outcome := l.askWeb("batch/outcome", nil, "Idempotency-First-Sent", firstSent(), "Idempotency-Keep", "24h", "Idempotency-Key", id)
		l.h.expect("quota-outcome", outcome.Status != 200 && outcome.Status != 409, "a batch that a full stream refused has the outcome %s", outcome.Text)
		retry := l.askWeb("batch", first, "Idempotency-First-Sent", firstSent(), "Idempotency-Keep", "24h", "Idempotency-Key", stream)
		l.h.expect("quota-outcome", retry.Reason != "stream_full", "the retry of a committed batch got %s", retry.Text)
		if page := l.askWeb("streams/"+stream+"/partitions/0/events?from=oldest&limit=1", nil); len(page.Events) > 0 {
			l.h.expect("quota-deletes", page.Events[0].Offset == 0, "the full stream %s begins at %d", stream, page.Events[0].Offset)
		}
	})
}

// probeTraces commits a traced batch, retries it under other traces, and then finds its events by their key.
func (l *Load) probeTraces() {
	trace := func(digit string) string {
		return "00-" + strings.Repeat(digit, 32) + "-" + strings.Repeat(digit, 16) + "-01"
	}
	l.withStream(3, nil, func(stream string) {
		parts := []object{
			{"append": object{"stream": stream, "key": "sought", "value": "plain"}},
			{"append": object{"stream": stream, "key": "other", "value": "plain"}},
			{"append": object{"stream": stream, "key": "sought", "value": "traced", "headers": []object{{"name": "traceparent", "value": trace("b")}}}},
		}
		if l.commitOverWeb(stream, parts, "traceparent", trace("a")).Status != 200 {
			return
		}
		retry := l.askWeb("batch", parts, "Idempotency-First-Sent", firstSent(), "Idempotency-Keep", "24h", "Idempotency-Key", stream, "traceparent", pick([]string{trace("c"), "invalid"}))
		l.h.expect("trace", !slices.Contains([]int{400, 409, 422}, retry.Status), "a retry with another trace got %s", retry.Text)

		// A replica may lag, and then has none of the batch's events.
		if found := l.askWeb("streams/"+stream+"/events?key=sought", nil); len(found.Events) > 0 {
			isWhole := len(found.Events) == 2 && found.Events[0].Key == "sought" && found.Events[1].Key == "sought"
			if l.h.expect("find-by-key", isWhole, "the search of %s gave %s", stream, found.Text) {
				headers := fmt.Sprint(found.Events[0].Headers, found.Events[1].Headers)
				l.h.expect("trace", headers == fmt.Sprintf("[{traceparent %s}] [{traceparent %s}]", trace("a"), trace("b")), "the events have the headers %s", headers)
			}
		}
		if answer := l.askWeb("streams/"+stream+"/events?key=%FF", nil); answer.Status != 0 {
			l.h.expect("find-by-key", answer.Status != 200, "a query that is not UTF-8 was served")
		}
	})
}

// probeOccupiedGroup tries what only an empty group allows, while a member is well within its session.
func (l *Load) probeOccupiedGroup() {
	const session = time.Minute
	name, member, joined := "probe-"+padding(8), padding(12), now()
	heartbeat := &pb.GroupHeartbeat{Member: member, Stream: pay, SessionTimeoutMs: uint32(session.Milliseconds()), ReleaseTimeoutMs: uint32(session.Milliseconds())}
	deletion := &pb.GroupRequest{Request: &pb.GroupRequest_Delete{Delete: &pb.Unit{}}}
	defer l.group(name, deletion, probeTimeout)
	defer l.group(name, &pb.GroupRequest{Request: &pb.GroupRequest_Leave{Leave: member}}, probeTimeout)
	if len(l.group(name, &pb.GroupRequest{Request: &pb.GroupRequest_Heartbeat{Heartbeat: heartbeat}}, probeTimeout).GetAssigned().GetPartitions()) == 0 {
		return
	}
	time.Sleep(upTo(2 * second)) // The coordinator may change meanwhile.
	refuses := func(what string, isDone bool) {
		l.h.expect("occupied-group", !isDone || now()-joined > session/2, "%s was %s while it had a native member", name, what)
	}
	offsets := &pb.CommittedOffsets{Offsets: []*pb.CommittedOffsets_Entry{{Partition: &pb.StreamPartitionRef{Stream: pay}}}}
	refuses("reset", l.group(name, &pb.GroupRequest{Request: &pb.GroupRequest_ResetOffsets{ResetOffsets: offsets}}, probeTimeout).GetDone() != nil)
	refuses("deleted", l.group(name, deletion, probeTimeout).GetDone() != nil)
	refuses("joined by a Kafka consumer", l.joinsAsKafka(name))
	refuses("given an offset by a Kafka consumer", l.commitsAsKafka(name))
}
