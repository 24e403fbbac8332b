package main

// The probe of filters, sums and look-ups. Its table has one writer, so the table's states are known in order.
// Each answer must be exactly that of one state which was current during the call.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	pb "example.com/kore/sdk/go/korepb"
)

const saleCount, saleIndex = 16, "by-status"

// A sale with no status is stored as text that is not JSON.
type sale struct {
	key, status string
	cents       int
}

func (s sale) value() string {
	if s.status == "" {
		return "void"
	}
	return fmt.Sprintf(`{"status":%q,"amount":%d.%02d}`, s.status, s.cents/100, s.cents%100)
}

// sales has each state of a table. The last one's batch may be in flight.
type sales struct {
	table  string
	mu     sync.Mutex
	states []map[string]sale
	known  int // The newest state that was acknowledged or seen.
}

// change adds a state, and returns its number and the batch that leads to it.
func (s *sales) change() (int, []object) {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := maps.Clone(s.states[len(s.states)-1])
	var parts []object
	for _, number := range rand.Perm(saleCount)[:4] {
		row := sale{fmt.Sprint("sale/", number), pick([]string{"paid", "paid", "paid", "open", ""}), rand.IntN(100_000)}
		if chance(0.15) {
			delete(state, row.key)
			parts = append(parts, object{"delete": object{"table": s.table, "key": row.key}})
		} else {
			state[row.key] = row
			parts = append(parts, object{"put": object{"table": s.table, "key": row.key, "value": row.value()}})
		}
	}
	s.states = append(s.states, state)
	return len(s.states) - 1, parts
}

// learn notes that a state has committed, and returns the newest that is known to have.
func (s *sales) learn(state int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.known = max(s.known, state)
	return s.known
}

// since returns the states from one on.
func (s *sales) since(state int) []map[string]sale {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.states[state:])
}

// paidFrom gives the paid sales of at least some whole amount, in the order of the index, and counts the rows that are not JSON.
func paidFrom(state map[string]sale, amount int) (paid []sale, leftOut int) {
	for _, row := range state {
		if row.status == "" {
			leftOut++
		} else if row.status == "paid" && row.cents >= 100*amount {
			paid = append(paid, row)
		}
	}
	slices.SortFunc(paid, func(a, b sale) int { return cmp.Or(cmp.Compare(a.cents, b.cents), cmp.Compare(a.key, b.key)) })
	return paid, leftOut
}

type salesPage struct {
	Cursor string
	Rows   []struct{ Key, Value string }
}

func (p salesPage) lines() (lines []string) {
	for _, row := range p.Rows {
		lines = append(lines, row.Key+" "+row.Value)
	}
	return lines
}

func linesOf(rows []sale) (lines []string) {
	for _, row := range rows {
		lines = append(lines, row.key+" "+row.value())
	}
	return lines
}

// A question returns its answer, and a test of whether some matching rows would give that. The test is nil if no answer came.
type question func(table string, query url.Values) (answer any, fits func(paid []sale, leftOut int) bool)

func (l *Load) askSum(table string, query url.Values) (any, func([]sale, int) bool) {
	var answer struct {
		Rows    int
		LeftOut int `json:"left_out"`
		Sums    []struct{ Total string }
	}
	query.Set("sum", "/amount")
	if l.getJSON("count", Range{Table: table}, query, &answer) != 200 {
		return nil, nil
	}
	return answer, func(paid []sale, leftOut int) bool {
		cents := int64(0)
		for _, row := range paid {
			cents += int64(row.cents)
		}
		return answer.Rows == len(paid) && answer.LeftOut == leftOut && len(answer.Sums) == 1 && isCents(answer.Sums[0].Total, cents)
	}
}

func isCents(decimal string, cents int64) bool {
	number, isNumber := new(big.Rat).SetString(decimal)
	return isNumber && number.Cmp(big.NewRat(cents, 100)) == 0
}

func (l *Load) askFiltered(table string, query url.Values) (any, func([]sale, int) bool) {
	query.Set("limit", "4")
	query.Set("lease", "10s")
	var lines []string
	for isDone := false; !isDone; {
		var page salesPage
		if l.getJSON("rows", Range{Table: table}, query, &page) != 200 {
			return nil, nil
		}
		lines, isDone = append(lines, page.lines()...), page.Cursor == ""
		query.Set("cursor", page.Cursor)
	}
	slices.Sort(lines)
	return lines, func(paid []sale, _ int) bool { return slices.Equal(lines, slices.Sorted(slices.Values(linesOf(paid)))) }
}

func (l *Load) askIndex(table string, query url.Values) (any, func([]sale, int) bool) {
	isReversed := chance(0.5)
	query.Set("index", saleIndex)
	query.Set("reverse", strconv.FormatBool(isReversed))
	query.Set("limit", pick([]string{"3", "1000"}))
	var page salesPage
	if l.getJSON("rows", Range{Table: table}, query, &page) != 200 {
		return nil, nil
	}
	return page, func(paid []sale, _ int) bool {
		lines := linesOf(paid)
		if isReversed {
			slices.Reverse(lines)
		}
		// The next page would be of a later instant.
		if page.Cursor != "" {
			lines = lines[:min(len(lines), len(page.Rows))]
		}
		return slices.Equal(page.lines(), lines)
	}
}

// judgeQuery asks a question, and looks for the state that it was answered from.
func (l *Load) judgeQuery(s *sales, rule string, ask question) {
	amount, oldest := rand.IntN(500), s.learn(0)
	answer, fits := ask(s.table, url.Values{"where": {fmt.Sprintf(`/status = "paid" and /amount >= %d`, amount)}})
	if fits == nil {
		return
	}
	states := s.since(oldest)
	at := slices.IndexFunc(states, func(state map[string]sale) bool { return fits(paidFrom(state, amount)) })
	if l.h.expect(rule, at >= 0, "the paid sales of %s from %d on are %+v, in none of the states %v", s.table, amount, answer, states) {
		s.learn(oldest + at)
	}
	l.h.edit(func() { l.h.Tested["("+rule+" answers)"]++ })
}

// probeQueries creates its index while the writes go on. If they are fast, look-ups must take snapshots.
func (l *Load) probeQueries() {
	l.withTable(func(table string) {
		ctx, cancel := context.WithTimeout(l.writing, 10*second)
		defer cancel()
		s := &sales{table: table, states: []map[string]sale{{}}}
		write := func() {
			for pause := pick([]T{2, 30, 200}) * time.Millisecond; rest(ctx, upTo(pause)); {
				state, parts := s.change()
				if l.commitOverWeb(fmt.Sprint(table, "-", state), parts).Status != 200 {
					return
				}
				s.learn(state)
			}
		}
		index := func() {
			create := &pb.AlterClusterRequest_CreateIndex{Table: table, Index: &pb.Index{Name: saleIndex, Fields: []string{"/status", "/amount"}}}
			rest(ctx, upTo(second))
			_, last := l.alter(ctx, &pb.AlterClusterRequest{Change: &pb.AlterClusterRequest_CreateIndex_{CreateIndex: create}})
			l.h.expect("map-change", last.GetNotAttempted().GetInvalid() == nil, "%v got %v", create, last)
		}
		asking := func(rule string, pause T, ask question) func() {
			return func() {
				for rest(ctx, upTo(pause)) {
					l.judgeQuery(s, rule, ask)
				}
			}
		}
		each([]func(){write, index, asking("filter", second, l.askFiltered), asking("sum", second/2, l.askSum), asking("look-up", second/10, l.askIndex)}, func(work func()) { work() })
	})
}
