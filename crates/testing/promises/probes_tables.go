package main

// The probes and episodes that judge scans and request IDs on tables of their own.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync"
	"time"

	pb "example.com/kore/sdk/go/korepb"
)

func (l *Load) newTable(ctx context.Context) (table string, isMade bool) {
	table = "probe-" + padding(8)
	isMade, _ = l.alter(ctx, &pb.AlterClusterRequest{Change: &pb.AlterClusterRequest_CreateTable{CreateTable: table}})
	return table, isMade
}

// withTable gives the probe a new table, and drops that afterwards.
func (l *Load) withTable(probe func(table string)) {
	if table, isMade := l.newTable(l.writing); isMade {
		probe(table)
		l.alter(l.writing, &pb.AlterClusterRequest{Change: &pb.AlterClusterRequest_DropTable{DropTable: table}})
	}
}

// probeCursor changes one digit of a cursor.
func (l *Load) probeCursor() {
	rule, path := "garbled-cursor", "tables/"+seats+"/rows?limit=2&lease=10s"
	if chance(0.5) {
		rule, path = "garbled-live-cursor", path+"&live=true"
	}
	cursor := []byte(l.askWeb(path, nil).Cursor)
	if len(cursor) == 0 {
		return
	}
	at := rand.IntN(len(cursor))
	cursor[at] = map[bool]byte{true: '1', false: '0'}[cursor[at] == '0']
	answer := l.askWeb(path+"&cursor="+url.QueryEscape(string(cursor)), nil)
	l.h.expect(rule, answer.Status != 200 && answer.Status != 410, "the garbled cursor %s got %s", cursor, answer.Text)
}

// probePageSize scans rows that come to more than a page.
func (l *Load) probePageSize() {
	const pageBytes, valueBytes = 256 << 10, 8 << 10
	l.withTable(func(table string) {
		var parts []object
		for range 2 * pageBytes / valueBytes {
			parts = append(parts, object{"put": object{"table": table, "key": padding(8), "value": strings.Repeat("x", valueBytes)}})
		}
		if l.commitOverWeb(table, parts).Status != 200 {
			return
		}
		if page := l.askWeb("tables/"+table+"/rows?limit=1000&lease=10s", nil); page.Status == 200 {
			l.h.expect("page-size", len(page.Rows) <= pageBytes/valueBytes, "a page has %d rows of %d bytes", len(page.Rows), valueBytes)
		}
	})
}

// probeLiveSums has each counter go from 0 to 1 and back, one acknowledged add after the other, beside live scans.
func (l *Load) probeLiveSums() {
	l.withTable(func(table string) {
		ctx, cancel := context.WithTimeout(l.writing, 5*second)
		defer cancel()
		count := func() {
			key := padding(8)
			for delta := 1; rest(ctx, upTo(10*time.Millisecond)); delta = -delta {
				if l.commitOverWeb(table+padding(12), addingFromAnyHome(table, key, delta)).Status != 200 {
					return
				}
			}
		}
		scan := func() {
			for rest(ctx, 10*time.Millisecond) {
				for _, row := range l.askWeb("tables/"+table+"/rows?live=true&routing_key=till", nil).Rows {
					l.h.expect("live-sum", row.Value == "0" || row.Value == "1", "a live scan shows a counter at %s", row.Value)
				}
			}
		}
		each([]func(){count, count, scan}, func(work func()) { work() })
	})
}

// probeVersions reads a counter by gets and by snapshots, while adds share its lock. One version must mean one sum.
func (l *Load) probeVersions() {
	l.withTable(func(table string) {
		ctx, cancel := context.WithTimeout(l.writing, 5*second)
		defer cancel()
		var sums sync.Map
		see := func(row jsonRow) {
			first, _ := sums.LoadOrStore(row.Version, row.Value)
			l.h.expect("version-of-two-sums", first == row.Value, "version %d of a counter is both %s and %s", row.Version, first, row.Value)
		}
		add := func() { l.askWeb("batch", addingFromAnyHome(table, "counter", 1+rand.IntN(1000))) }
		get := func() {
			if answer := l.askWeb("tables/"+table+"/keys/counter?routing_key=till", nil); answer.Status == 200 {
				see(answer.jsonRow)
			}
		}
		scan := func() {
			for _, row := range l.askWeb("tables/"+table+"/rows?lease=10s", nil).Rows {
				see(row)
			}
			rest(ctx, 200*time.Millisecond)
		}
		each([]func(){add, add, add, get, scan}, func(step func()) {
			for rest(ctx, upTo(20*time.Millisecond)) {
				step()
			}
		})
	})
}

// addingFromAnyHome begins with a delete of no row, which gives the batch its home.
func addingFromAnyHome(table, key string, delta int) []object {
	return []object{{"delete": object{"table": table, "key": padding(4)}}, {"add": object{"table": table, "key": key, "routing_key": "till", "delta": delta}}}
}

// scanAcross does something between two pages. The episode began in health, so every replica has the snapshot.
func (m *Nemesis) scanAcross(rule string, act func()) {
	path := "tables/" + seats + "/rows?limit=1&lease=5m"
	page := m.askWeb(path, nil)
	act()
	for end := now() + serveLimit; page.Cursor != "" && now() < end; {
		next := m.askWeb(path+"&cursor="+url.QueryEscape(page.Cursor), nil)
		if !m.h.expect(rule, next.Status != 410, "a scan got %s", next.Text) {
			return
		} else if next.Status == 200 {
			page = next
		}
	}
}

func (m *Nemesis) failOverDuringScan() {
	rule := map[bool]string{false: "failover-ends-scan", true: "move-ends-scan"}[m.rig.replacesSoon]
	m.scanAcross(rule, func() { n := m.victim(); n.kill(); m.expectAllWithout(n) })
}

func (m *Nemesis) moveDuringScan() {
	m.scanAcross("move-ends-scan", func() { m.addSpare(); m.wait(3, 5); m.recover() })
	m.remove(m.any(), false)
}

// forgetValues has the cluster forget what a batch read, and then retries it. The load's IDs are kept for too short a time to be touched.
func (m *Nemesis) forgetValues() {
	m.withTable(func(table string) {
		note, counter := object{"table": table, "key": "note"}, object{"table": table, "key": "counter", "delta": 1}
		m.commitOverWeb(table+"-note", []object{{"put": object{"table": table, "key": "note", "value": padding(100)}}})
		parts := []object{{"get": note}, {"add": counter}}
		m.commitOverWeb(table, parts)
		m.command("cluster", "forget", "values", fmt.Sprintf("--kept-longer-than=%dms", 2*keepMs), "--yes")
		m.meddle()
		retry := m.commitOverWeb(table, parts)
		m.h.expect("forgotten-values", retry.Status == 200 && retry.Replayed, "after `forget values`, a retry got %s", retry.Text)
	})
}

// forgetIDs retries payments whose IDs have expired, are undated, or have been given up. No other ID is kept for that long.
func (m *Nemesis) forgetIDs() {
	m.withTable(func(table string) {
		sent := time.Now().UTC().Format(time.RFC3339Nano)
		pay := func(name string, headers ...string) webAnswer {
			parts := []object{{"add": object{"table": table, "key": name, "delta": 1}}}
			return m.askWeb("batch", parts, append(headers, "Idempotency-Key", table+name)...)
		}
		ids := map[string][]string{
			"brief":   {"Idempotency-First-Sent", sent, "Idempotency-Keep", "2s"},
			"long":    {"Idempotency-First-Sent", sent, "Idempotency-Keep", "90d"},
			"undated": {"Idempotency-Keep", "1h"},
		}
		for name, headers := range ids {
			pay(name, headers...)
		}
		m.command("cluster", "forget", "ids", "--kept-longer-than=30d", "--yes")
		m.meddle()
		m.wait(3, 4)
		pay("brief", "Idempotency-First-Sent", sent)
		for name, headers := range ids {
			retry := pay(name, headers...)
			get := m.askWeb("tables/"+table+"/keys/"+name, nil)
			m.h.expect("forgotten-ids", get.Status != 200 || get.Value == "1", "the payment %s got %s, and left %s", name, retry.Text, get.Text)
		}
	})
}

// setTimerForFence puts a key that falls due after the promotion. It returns the check of the fenced cluster.
func (m *Nemesis) setTimerForFence() (check func()) {
	const ttl = 15 * second
	ctx, cancel := context.WithTimeout(context.Background(), serveLimit)
	defer cancel()
	table, _ := m.newTable(ctx)
	sent := now()
	put := m.askWeb("batch", []object{{"put": object{"table": table, "key": "timer", "value": "set", "ttl": ttl.String()}}})
	due := now() + ttl
	return func() {
		for _, path := range []string{"tables/" + table + "/keys/other?timeout=500ms", "tables/" + table + "/keys/timer?timeout=500ms"} {
			get := m.askWeb(path, nil)
			m.h.expect("fenced-reads", get.Status != 200 && get.Reason != "absent", "a fenced cluster answered a get with %s", get.Text)
		}
		if put.Status == 200 && now() < sent+ttl-clockSlack {
			time.Sleep(due + clockSlack - now())
			get := m.askWeb("tables/"+table+"/keys/timer?timeout=500ms", nil)
			m.h.expect("fenced-expires", get.Status != 200 && get.Reason != "absent", "a fenced cluster answered a get of an overdue key with %s", get.Text)
		}
	}
}
