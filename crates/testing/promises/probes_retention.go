package main

// The probes that judge what retention and compaction delete. Each stream has one writer, which sends an event
// until it commits. So the probe knows every offset's event, and reads while nothing is in flight.

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	pb "example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

const (
	dayMs     = 86_400_000
	keptBytes = 256 << 10
	// No compression shrinks a value, and an event takes at most this much more when stored.
	noiseBytes, overheadBytes = 2 << 10, 160
)

// sentEvent has no value if it is a tombstone.
type sentEvent struct {
	key, value string
	sent       T
}

// soleWriter is the only client that appends to its stream.
type soleWriter struct {
	*Load
	stream string
	events []sentEvent
}

// withSoleWriter plays rounds on one stream for as long as the load runs.
func (l *Load) withSoleWriter(retention *pb.Retention, round func(*soleWriter)) {
	create := &pb.AlterClusterRequest_CreateStream{Name: "probe-" + padding(8), Partitions: proto.Uint32(1), Retention: retention}
	isMade, _ := l.alter(l.writing, &pb.AlterClusterRequest{Change: &pb.AlterClusterRequest_CreateStream_{CreateStream: create}})
	for w := (&soleWriter{Load: l, stream: create.Name}); isMade && rest(l.writing, upTo(200*time.Millisecond)); {
		round(w)
	}
}

func (w *soleWriter) append(key string, isTombstone bool) bool {
	event, part := sentEvent{key: key, sent: now()}, object{"stream": w.stream, "partition": 0, "key": key}
	if !isTombstone {
		noise := make([]byte, noiseBytes)
		rand.Read(noise)
		event.value, part["value"] = string(noise), object{"base64": base64.StdEncoding.EncodeToString(noise)}
	}
	answer := w.commitOverWeb(fmt.Sprint(w.stream, len(w.events)), []object{{"append": part}})
	if w.writing.Err() != nil {
		return false
	}
	w.events = append(w.events, event)
	return w.h.expect("sole-writer", len(answer.Events) == 1 && answer.Events[0].Offset == len(w.events)-1, "event %d of %s got %s", len(w.events)-1, w.stream, answer.Text)
}

// read returns a page from any node, and holds its events to those that were sent.
func (w *soleWriter) read(from string, at uint64, maxBytes int) *pb.Page {
	node := w.anyNode()
	page := w.fetchRaw(&Page{Node: node, At: SP{w.stream, 0}, From: from, Asked: at}, maxBytes, 0).GetPage()
	if page == nil {
		return nil
	}
	w.h.expect("sole-writer", page.EndOffset == uint64(len(w.events)), "n%d ends %s at %d, after %d receipts", node, w.stream, page.EndOffset, len(w.events))
	for _, it := range page.Records {
		isRight := it.Offset < uint64(len(w.events)) && w.events[it.Offset].key == string(it.Event.GetKey()) && w.events[it.Offset].value == string(it.Event.GetValue())
		if !w.h.expect("sole-writer", isRight, "n%d has another event at offset %d of %s", node, it.Offset, w.stream) {
			return nil
		}
	}
	return page
}

// oldestAfterAppends returns 0 if it could not find out.
func (w *soleWriter) oldestAfterAppends() int {
	for range 5 {
		if !w.append("key", false) {
			return 0
		}
	}
	return min(len(w.events), int(w.read("time", 0, 1).GetFirstOffset()))
}

func (l *Load) probeRetainedBytes() {
	l.withSoleWriter(&pb.Retention{AgeMs: dayMs, Bytes: proto.Uint64(keptBytes)}, func(w *soleWriter) {
		if oldest := w.oldestAfterAppends(); oldest > 0 {
			l.h.expect("retained-bytes", (len(w.events)-oldest)*(noiseBytes+overheadBytes) >= keptBytes, "%s keeps only offsets %d to %d", w.stream, oldest, len(w.events))
		}
	})
}

func (l *Load) probeRetainedAge() {
	const age = 12 * second
	l.withSoleWriter(&pb.Retention{AgeMs: uint64(age.Milliseconds())}, func(w *soleWriter) {
		if oldest := w.oldestAfterAppends(); oldest > 0 {
			lived := now() - w.events[oldest-1].sent
			l.h.expect("retained-age", lived >= age, "offset %d of %s is gone after %v", oldest-1, w.stream, lived)
		}
	})
}

// probeLiveKeys replays a compacted stream whose live keys take several times its limit, and whose tombstones are purged.
func (l *Load) probeLiveKeys() {
	const keys, hotKeys, tombstoneAge = keptBytes / (noiseBytes + overheadBytes), 10, 2 * second
	compaction := &pb.Compaction{TombstoneAgeMs: uint64(tombstoneAge.Milliseconds()), MaxLagMs: pick([]uint64{2000, dayMs})}
	live := map[string]uint64{}
	fold := func(into map[string]uint64, event sentEvent, offset uint64) {
		if into[event.key] = offset; event.value == "" {
			delete(into, event.key)
		}
	}
	l.withSoleWriter(&pb.Retention{AgeMs: dayMs, Bytes: proto.Uint64(keptBytes / 8), Compaction: compaction}, func(w *soleWriter) {
		for range 10 {
			offset, key := len(w.events), int(upTo(hotKeys))
			if offset < keys {
				key = offset
			} else if chance(0.05) {
				key = int(upTo(keys - hotKeys))
			}
			if !w.append(fmt.Sprint(key), offset >= keys && chance(0.25)) {
				return
			}
			fold(live, w.events[offset], uint64(offset))
		}
		// A slower reader may miss a tombstone.
		began, replayed := now(), map[string]uint64{}
		for page := w.read("time", 0, 64<<10); page != nil && now()-began < tombstoneAge; page = w.read("offset", page.NextOffset, 64<<10) {
			for _, it := range page.Records {
				fold(replayed, w.events[it.Offset], it.Offset)
			}
			if page.NextOffset >= uint64(len(w.events)) {
				l.h.expect("live-keys", maps.Equal(replayed, live), "a replay of %s to %d gives the offsets %v, not %v", w.stream, len(w.events), replayed, live)
				return
			}
		}
	})
}

// probeConditionOrder closes an account while others pay on condition that it is open. All publish away from home.
func (l *Load) probeConditionOrder() {
	l.withTable(func(table string) {
		l.withStream(3, nil, func(stream string) {
			ctx, cancel := context.WithTimeout(l.writing, 20*second)
			defer cancel()
			for rest(ctx, 100*time.Millisecond) {
				key, ledger := padding(8), int(upTo(3))
				commit := func(kind, value string) (offset int64) {
					answer := l.commitOverWeb(padding(16), []object{{kind: object{"table": table, "key": key, "value": value}},
						{"append": object{"stream": stream, "partition": int(upTo(3)), "value": "audit"}}, {"append": object{"stream": stream, "partition": ledger, "value": kind}}})
					if answer.Status != 200 {
						return -1
					}
					return int64(answer.Events[1].Offset)
				}
				if commit("put", "open") < 0 {
					return
				}
				var paid, closed atomic.Int64
				pay := func() {
					for offset := int64(0); offset >= 0 && l.writing.Err() == nil; offset = commit("if_value", "open") {
						paid.Store(offset)
					}
				}
				shut := func() { time.Sleep(upTo(100 * time.Millisecond)); closed.Store(commit("put", "closed")) }
				if each([]func(){pay, shut}, func(work func()) { work() }); closed.Load() >= 0 {
					l.h.expect("condition-order", paid.Load() < closed.Load(), "%s has a payment at %d, after the closing at %d", stream, paid.Load(), closed.Load())
				}
			}
		})
	})
}
