package kore

import (
	"context"
	"iter"
	"math"
	"strconv"
	"time"

	"example.com/kore/sdk/go/korepb"
)

// Scan selects rows of a table.
type Scan struct {
	Table string
	// Prefix selects the keys whose Name begins with it.
	Prefix string
	// RoutingKey, if set, selects the keys that have it. They are on one partition, and so in order.
	RoutingKey string
	// KeysOnly leaves the values out.
	KeysOnly bool
	// Live reads each row as it then is, and takes no snapshot. Such a scan may show one write of a
	// batch and not another, but it never expires.
	Live bool
	// Lease is how long the snapshot lasts while no page is read, from 10 seconds to 10 minutes. Zero
	// means a minute. A page has up to 1,000 rows.
	Lease time.Duration
}

// Entry is a row with its key.
type Entry struct {
	Key Key
	Row
	// ValueBytes is the size of the value, even if that is left out.
	ValueBytes int
}

// TableSize is how many rows a scan selects, and what they take on one replica.
type TableSize struct {
	Rows, StoredBytes uint64
}

// Scan yields the selected rows, or an error last. They are all of one instant, unless the scan is
// Live, and keys are in order only within a partition. If the snapshot is lost, the error's reason is
// [SnapshotExpired].
func (c *Client) Scan(ctx context.Context, scan Scan) iter.Seq2[Entry, error] {
	detail := korepb.Scan_DETAIL_ROWS
	if scan.KeysOnly {
		detail = korepb.Scan_DETAIL_KEYS
	}
	return func(yield func(Entry, error) bool) {
		for page, err := range c.scanPages(ctx, scan, detail) {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, it := range page.Rows {
				entry := Entry{Key: Key{scan.Table, string(it.Key), string(it.RoutingKey)}, ValueBytes: int(it.ValueBytes)}
				if row := rowFrom(it.Row); row != nil {
					entry.Row = *row
				}
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// Count counts the selected rows as of one instant, unless the scan is Live. For a whole table it reads none.
func (c *Client) Count(ctx context.Context, scan Scan) (TableSize, error) {
	var size TableSize
	for page, err := range c.scanPages(ctx, scan, korepb.Scan_DETAIL_COUNT) {
		if err != nil {
			return TableSize{}, err
		}
		size.Rows += page.Count
		size.StoredBytes += page.StoredBytes
	}
	return size, nil
}

// scanPages walks the partitions one at a time. A page may be empty and not the last.
func (c *Client) scanPages(ctx context.Context, scan Scan, detail korepb.Scan_Detail) iter.Seq2[*korepb.ScanPage, error] {
	return func(yield func(*korepb.ScanPage, error) bool) {
		m := c.router.clusterMap.Load()
		message, end := &korepb.Scan{Table: scan.Table, Prefix: []byte(scan.Prefix), Detail: detail}, m.partitions
		if scan.RoutingKey != "" {
			message.RoutingKey, message.Partition = []byte(scan.RoutingKey), uint32(m.groupOfName(scan.RoutingKey))
			end = message.Partition + 1
		}
		if !scan.Live {
			message.View = &korepb.Scan_NewSnapshot{NewSnapshot: &korepb.Unit{}}
			message.LeaseMs = uint32(min(max(scan.Lease.Milliseconds(), 0), math.MaxUint32))
		}
		route := func(*clusterMap) (group, *NotAttemptedError) { return group(message.Partition), nil }
		for message.Partition < end {
			r, err := c.ask(ctx, route, &korepb.Call{Request: &korepb.Call_Scan{Scan: message}})
			page := r.response.GetScan()
			// A node from before snapshots would answer with a live page.
			isLast := page.GetDone() && message.Partition+1 == end
			if err == nil && (page == nil || !scan.Live && page.Snapshot == nil && !isLast) {
				err = unexpectedResponse(RequestID{})
			}
			if !yield(page, err) || err != nil {
				return
			}
			if page.Snapshot != nil {
				message.View = &korepb.Scan_Snapshot{Snapshot: *page.Snapshot}
			}
			if message.Cursor = page.Cursor; page.Done {
				message.Partition, message.Cursor = message.Partition+1, nil
			}
		}
	}
}

// ChangeOp is what happened to a row.
type ChangeOp string

// An add is a put of the sum.
const (
	ChangePut    ChangeOp = "put"
	ChangeDelete ChangeOp = "delete"
	ChangeExpire ChangeOp = "expire"
)

// Change is one event of a table's change stream.
type Change struct {
	Op ChangeOp
	// Name and RoutingKey are those of the row's [Key].
	Name, RoutingKey string
	// Row is the new row after a put. After an expiry it is the row that expired, with its value if
	// that had at most 4 KiB. After a delete it has only the delete's version.
	Row
}

// ParseChange reads an event of a change stream. It reports false for any other event.
func ParseChange(event Event) (Change, bool) {
	change := Change{Name: string(event.Key), Row: Row{Value: event.Value}}
	for _, header := range event.Headers {
		switch text := string(header.Value); header.Name {
		case "kore.op":
			change.Op = ChangeOp(text)
		case "kore.routing_key":
			change.RoutingKey = text
		case "kore.version":
			change.Version, _ = strconv.ParseUint(text, 10, 64)
		case "kore.expired_value":
			change.Value = header.Value
		case "kore.expires":
			ms, _ := strconv.ParseInt(text, 10, 64)
			change.Expires = time.UnixMilli(ms)
		}
	}
	return change, change.Op != ""
}
