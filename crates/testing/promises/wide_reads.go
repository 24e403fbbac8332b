package main

// The wide load's reads of its tables, and the judge that holds each answer to one instant.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"example.com/kore/sdk/go/kore"
)

// A span is a stretch of time in which the instant of an answer may lie.
type span struct{ from, to T }

type seenRow struct {
	crc     uint32
	version uint64
	expires int64
}

type seenRows map[int]*[slots]seenRow

func (s seenRows) add(f, slot int, row kore.Row) (isNew bool) {
	if s[f] == nil {
		s[f] = new([slots]seenRow)
	}
	isNew = s[f][slot].version == 0
	s[f][slot] = seenRow{crcOf(row.Value), row.Version, max(0, row.Expires.UnixMilli())}
	return isNew
}

func placeOf(key kore.Key) (f, slot int) {
	f, _ = strconv.Atoi(key.Name[1:8])
	return f, int(key.Name[9] - '0')
}

// judge looks for an instant between start and end at which these families had exactly the rows that were seen.
func (w *Wide) judge(rule, what string, fams []int, seen seenRows, start, end T, covers func(f, slot int, row *wrow) bool) bool {
	spans, narrowedBy := []span{{start, end}}, []int{}
	var certain []*wop
	for _, f := range fams {
		fam := &w.fams[f]
		fam.mu.Lock()
		states := fam.states
		fam.mu.Unlock()
		got := seen[f]
		if got == nil {
			got = new([slots]seenRow)
		}
		var fitting []span
		var oldest *wstate
		for i := len(states) - 1; i >= 0; i-- {
			it := span{states[i].op.sent, never}
			if i+1 < len(states) && states[i+1].op.known.Load() > 0 {
				it.to = T(states[i+1].op.known.Load())
			}
			if it.to < start {
				break
			}
			fits := it.from <= end
			for slot, row := range states[i].rows {
				if row == nil || !covers(f, slot, row) {
					fits = fits && got[slot].version == 0
				} else {
					version := row.version.Load()
					fits = fits && got[slot].version > 0 && got[slot].crc == row.crc && (version == 0 || version == got[slot].version) && row.hasTTL == (got[slot].expires > 0)
				}
			}
			if fits {
				if last := len(fitting) - 1; last >= 0 && it.to >= fitting[last].from {
					fitting[last].from = min(it.from, fitting[last].from)
				} else {
					fitting = append(fitting, it)
				}
				oldest = states[i]
			}
		}
		var left []span
		for _, a := range spans {
			for _, b := range fitting {
				if both := (span{max(a.from, b.from), min(a.to, b.to)}); both.from <= both.to {
					left = append(left, both)
				}
			}
		}
		if len(left) == 0 {
			return w.must(rule, false, func() string {
				text := fmt.Sprintf("%s at %v-%v: family %d fits %v, and the others %v (narrowed by %v). It showed %v. Its last states:", what, start, end, f, fitting, spans, narrowedBy[max(0, len(narrowedBy)-4):], *got)
				for i, shown := len(states)-1, 0; i >= 0 && shown < 6; i-- {
					if s := states[i]; s.op.sent <= end {
						shown++
						text += fmt.Sprintf("\n    op %d sent %v known %v:", s.op.n, s.op.sent, T(s.op.known.Load()))
						for slot, row := range s.rows {
							if row != nil && covers(f, slot, row) {
								text += fmt.Sprintf(" %d={%d %d}", slot, row.crc, row.version.Load())
							}
						}
					}
				}
				return text
			})
		}
		if !slices.Equal(left, spans) {
			narrowedBy = append(narrowedBy, f)
		}
		if spans = left; oldest.op.known.Load() == 0 {
			certain = append(certain, oldest.op)
		}
		for slot, row := range oldest.rows {
			if row != nil && got[slot].expires > 0 && w.h.hasNTP() && !row.expires.CompareAndSwap(0, got[slot].expires) && row.expires.Load() != got[slot].expires {
				w.count("(wide expiry times that moved)", 1)
			}
		}
	}
	for _, op := range certain {
		w.saw(op, what)
	}
	return w.must(rule, true, nil)
}

func everyRow(int, int, *wrow) bool { return true }

func numbers(from, count int) (all []int) {
	for i := range count {
		all = append(all, from+i)
	}
	return all
}

// readFamilies reads some or all keys of these families in one batch, or with one get.
func (w *Wide) readFamilies(fams []int, isWhole bool) (seenRows, bool) {
	batch, asked, seen := kore.NewBatch(), [][2]int{}, seenRows{}
	for _, f := range fams {
		count := slots
		if !isWhole {
			count = 1 + rand.IntN(4)
		}
		for _, slot := range rand.Perm(slots)[:count] {
			batch.Read(rowKey(f, slot))
			asked = append(asked, [2]int{f, slot})
		}
	}
	start, rows := now(), []*kore.Row{nil}
	var err error
	if len(asked) == 1 {
		rows[0], err = w.client().Get(w.readCtx, rowKey(asked[0][0], asked[0][1]))
	} else if receipt, failure := w.client().Commit(w.readCtx, batch); failure == nil {
		rows = receipt.Reads
	} else if err = failure; errors.Is(err, kore.Reason("reads_too_large")) || errors.Is(err, kore.TooLarge) {
		return nil, false
	}
	if w.failed("reads", err) {
		return nil, false
	}
	end := now()
	for i, row := range rows {
		if row != nil {
			seen.add(asked[i][0], asked[i][1], *row)
		}
	}
	w.judge("wide-reads", fmt.Sprint("a read of ", asked[:min(len(asked), 20)]), fams, seen, start, end, func(f, slot int, _ *wrow) bool { return slices.Contains(asked, [2]int{f, slot}) })
	return seen, true
}

func (w *Wide) readSome() {
	fams := []int{w.someFamily()}
	for len(fams) < 40 && chance(pick([]float64{0.3, 0.5, 0.7})) {
		fams = append(fams, w.someFamily())
	}
	slices.Sort(fams)
	w.readFamilies(slices.Compact(fams), false)
}

// lookUp reads a range of an index, page by page.
func (w *Wide) lookUp() {
	first, clans := w.someFamily()/clan, 1
	from, to := first*4+rand.IntN(4), 0
	scan := kore.Scan{Table: wideTable, Index: pick([]string{"by-g", "by-g", "open", "passing"}), Reverse: chance(0.5)}
	if to = from; chance(0.5) {
		scan.Where = []kore.Predicate{{Path: "/g", Comparison: "=", Value: from}}
	} else {
		clans = min(1+rand.IntN(3), len(w.fams)/clan-first)
		to = max(from, (first+clans)*4-1-rand.IntN(3))
		scan.Where = []kore.Predicate{{Path: "/g", Comparison: ">=", Value: from}, {Path: "/g", Comparison: "<=", Value: to}}
	}
	least := int32(pick([]int{0, 0, 100 * rand.IntN(2000)}))
	if least > 0 {
		scan.Where = append(scan.Where, kore.Predicate{Path: "/amt", Comparison: ">=", Value: least / 100})
	}
	if scan.Index == "open" {
		scan.Where = append(scan.Where, kore.Predicate{Path: "/open", Comparison: "=", Value: true})
	}
	if first%5 == 4 && clans == 1 && chance(0.5) {
		scan.RoutingKey = rowKey(first*clan, 0).RoutingKey
	}
	type place struct{ g, cents, f, slot int }
	compare := func(a, b place) int {
		order := cmp.Or(a.g-b.g, a.cents-b.cents, a.f-b.f, a.slot-b.slot)
		return map[bool]int{false: order, true: -order}[scan.Reverse]
	}
	var last *place
	for cursor, limit, pages := "", pick([]int{1, 5, 20, 1000, 1000}), 0; pages < 4; pages++ {
		start := now()
		entries, next, err := w.client().ScanPage(w.readCtx, scan, limit, cursor)
		end := now()
		if scan.Index == "passing" && err != nil && !kore.IsRetryable(err) || w.failed("look-up", err) {
			return
		}
		what := fmt.Sprintf("page %d of %d rows (limit %d, more %v) of the look-up %+v", pages, len(entries), limit, next != "", scan)
		seen, places := seenRows{}, []place{}
		for _, entry := range entries {
			var at place
			var op, whole, part int
			fmt.Sscanf(string(entry.Value[:min(90, len(entry.Value))]), `{"op":%d,"f":%d,"g":%d,"amt":%d.%d`, &op, &at.f, &at.g, &whole, &part)
			at.cents = whole*100 + part
			at.f, at.slot = placeOf(entry.Key)
			isInOrder := last == nil || compare(*last, at) < 0
			w.must("wide-look-up", seen.add(at.f, at.slot, entry.Row) && isInOrder && at.f/clan >= first && at.f/clan < first+clans, func() string { return fmt.Sprintf("%s has %v after %v", what, at, last) })
			places, last = append(places, at), &at
		}
		if len(places) > 0 || pages == 0 && next == "" {
			w.judge("wide-look-up", what, numbers(first*clan, clans*clan), seen, start, end, func(f, slot int, row *wrow) bool {
				at := place{f/clan*4 + int(row.g), int(row.cents), f, slot}
				return at.g >= from && at.g <= to && row.cents >= least && (row.isOpen || scan.Index != "open") &&
					(pages == 0 || compare(places[0], at) <= 0) && (next == "" || compare(at, *last) <= 0)
			})
		}
		if cursor = next; next == "" {
			return
		}
	}
}

// scanRange reads a snapshot of these families, with a filter or without.
func (w *Wide) scanRange(client *kore.Client, first, count int, rule string, at *span) bool {
	scan, covers := kore.Scan{Table: wideTable, Lease: 20 * second}, everyRow
	if count < len(w.fams) {
		if chance(0.5) {
			scan.From, scan.To, scan.Reverse = fmt.Sprintf("f%07d", first), fmt.Sprintf("f%07d", first+count), chance(0.5)
		} else {
			scan.Where = []kore.Predicate{{Path: "/f", Comparison: ">=", Value: first}, {Path: "/f", Comparison: "<", Value: first + count}}
		}
	} else if rule == "wide-scan" && chance(0.7) {
		scan.Where = []kore.Predicate{{Path: "/open", Comparison: "=", Value: true}, {Path: "/amt", Comparison: ">", Value: 1000}}
		covers = func(_, _ int, row *wrow) bool { return row.isOpen && row.cents > 100_000 }
	}
	start, last, end, seen := now(), now(), never, seenRows{}
	for entry, err := range client.Scan(w.readCtx, scan) {
		if errors.Is(err, kore.Reason("snapshot_expired")) {
			say("  a scan of %v ago has expired, %v after its last row", now()-start, now()-last)
			calm := T(calmSince.Load())
			w.must("snapshot-expires-early", calm == 0 || calm > start || now()-last > scan.Lease/2, func() string { return fmt.Sprintf("%+v, with no fault: %v", scan, err) })
		}
		if err != nil {
			return !w.failed("scan", err)
		}
		last = now()
		end = min(end, last)
		f, slot := placeOf(entry.Key)
		if !seen.add(f, slot, entry.Row) || f < first || f >= first+count {
			w.must(rule, false, func() string { return fmt.Sprintf("the scan %+v has %v twice, or wrongly", scan, entry.Key) })
		}
	}
	if end = min(end, now()); at != nil {
		start, end = at.from, at.to
	}
	w.failed(map[bool]string{true: "whole scan", false: "scan"}[count == len(w.fams)], nil)
	w.judge(rule, fmt.Sprintf("the scan %+v", scan), numbers(first, count), seen, start, end, covers)
	return true
}

func (w *Wide) scanSome() {
	if chance(0.3) {
		w.scanRange(w.client(), 0, len(w.fams), "wide-scan", nil)
	} else {
		first := w.someFamily()
		w.scanRange(w.client(), first, min(len(w.fams)-first, 1+rand.IntN(1000)), "wide-scan", nil)
	}
}

// sumAll requires all the money, and a count of steps that was true during the call.
func (w *Wide) sumAll() {
	least, sentBefore := w.stepsAck.Load(), w.opCount()
	ctx, cancel := context.WithTimeout(w.readCtx, 60*second)
	defer cancel()
	totals, err := w.client().Totals(ctx, kore.Scan{Table: wideTable}, "/amt", "/n")
	if w.failed("sum", err) {
		return
	}
	steps, _ := totals.Sums[1].Total.Int64()
	isRight := totals.Rows == uint64(rowsEach*len(w.fams)) && isCents(string(totals.Sums[0].Total), int64(centsEach*len(w.fams))) && steps >= least && steps <= w.stepsSent.Load()
	w.must("wide-sum", isRight, func() string {
		return fmt.Sprintf("%+v of %d families, with steps from %d to %d, from batch %d on", totals, len(w.fams), least, w.stepsSent.Load(), sentBefore)
	})
}

func (w *Wide) opCount() int { w.opsMu.RLock(); defer w.opsMu.RUnlock(); return len(w.ops) }

func (w *Wide) readTally() {
	i := rand.IntN(len(w.tallyAck))
	least := w.tallyAck[i].Load()
	row, err := w.client().Get(w.readCtx, tallyKey(i))
	if !w.failed("get", err) {
		var sum int64
		if row != nil {
			sum, _ = strconv.ParseInt(string(row.Value), 10, 64)
		}
		w.must("wrong-sum", sum >= least && sum <= w.tallySent[i].Load(), func() string {
			return fmt.Sprint("wide tally ", i, " is ", sum, ", not ", least, " to ", w.tallySent[i].Load())
		})
	}
}

func (w *Wide) judgeClaim(op *wop, state int32, isThere bool, start, end T) {
	text := func() string {
		return fmt.Sprintf("claim %d, sent %v, known %v, with a TTL of %v, in state %d: there is %v at %v-%v", op.n, op.sent, T(op.known.Load()), op.claim, state, isThere, start, end)
	}
	switch {
	case state != op.claimState.Load() || state == 1:
	case op.isVoid.Load() || state == 2:
		w.must("wide-claim-returns", !isThere, text)
	case state == 3 || end < op.sent+op.claim-earlySlack:
		w.must("wide-claim-lost", isThere, text)
	case start > T(op.known.Load())+op.claim+clockSlack:
		w.must("wide-claim-late", !isThere, text)
	}
}

func (w *Wide) readClaim(op *wop, timeout T) *kore.Row {
	if !op.isDone.Load() && !op.isVoid.Load() || op.claim == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(w.readCtx, timeout)
	defer cancel()
	start, state := now(), op.claimState.Load()
	row, err := w.client().Get(ctx, claimKey(op))
	if err != nil && strings.Contains(err.Error(), "clocks") {
		say("  in doubt: claim %d, put at %.2f-%.2f, %.2f s after its end", op.n, op.sent.Seconds(), T(op.known.Load()).Seconds(), (start - op.sent - op.claim).Seconds())
		w.must("wide-doubt-early", now() > op.sent+op.claim-clockSlack, func() string { return fmt.Sprint("claim ", op.n, " is in doubt before its TTL has ended: ", err) })
	}
	if !w.failed("get", err) {
		w.judgeClaim(op, state, row != nil, start, now())
	}
	return row
}

// useClaim reads a key with a TTL, and sometimes deletes it or makes it last.
func (w *Wide) useClaim() {
	count := w.opCount()
	op := w.op(count - 1 - rand.IntN(pick([]int{count, min(count, 20000)})))
	row := w.readClaim(op, second)
	if row != nil && chance(0.4) && op.claimState.CompareAndSwap(0, 1) {
		batch, state := kore.NewBatch().Delete(claimKey(op)), int32(2)
		if chance(0.5) {
			batch, state = kore.NewBatch().Put(claimKey(op), []byte("lasting")), 3
		}
		if _, err, _ := w.settle(batch, fmt.Sprint("claim-", op.n), false); err == nil {
			op.claimState.Store(state)
		}
	}
}
