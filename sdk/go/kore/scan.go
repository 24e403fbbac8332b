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
	// From and To, if set, select the keys from From on and below To, whichever way the scan goes.
	From, To string
	// Reverse begins with the highest key.
	Reverse bool
	// RoutingKey, if set, selects the keys that have it. They are on one partition, and so in order.
	RoutingKey string
	// Where selects the rows whose JSON values meet all of these. The nodes test them.
	Where []Predicate
	// Select, if set, replaces each value by a JSON object with only the fields at these JSON Pointers.
	Select []string
	// Index, if set, names the secondary index that finds the rows of Where. They are then in its order,
	// and only each page is of one instant.
	Index string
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
	// ExpiryInDoubt is set if Expires may be far from the true time. Do not copy such a row.
	ExpiryInDoubt bool
}

// TableSize is how many rows a scan selects, and what they take on one replica.
type TableSize struct {
	Rows, StoredBytes uint64
}

// Scan yields the selected rows, or an error last. They are all of one instant, unless the scan is
// Live. They are in key order if the table is ordered, or if the scan has a RoutingKey, From, To or
// Reverse. If the snapshot is lost, the error's reason is [SnapshotExpired].
func (c *Client) Scan(ctx context.Context, scan Scan) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		message, err := scan.message()
		if err != nil {
			yield(Entry{}, err)
			return
		}
		for page, err := range c.scanPages(ctx, message) {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, it := range page.Rows {
				if !yield(scan.entry(page, it), nil) {
					return
				}
			}
		}
	}
}

// ScanPage returns up to limit of the selected rows in key order, and the cursor of the next page.
// The cursor is empty at the start and after the last page. It is safe in a URL, and works in any
// process, with the same scan. A page of an index is in its order, and may be short though it is not the last.
func (c *Client) ScanPage(ctx context.Context, scan Scan, limit int, cursor string) ([]Entry, string, error) {
	if limit < 1 || limit > math.MaxInt32 {
		return nil, "", invalid(Malformed, "a page's limit must be from 1 to 2147483647")
	}
	message, err := scan.message()
	if err != nil {
		return nil, "", err
	}
	message.Span, message.Limit, message.Continuation = korepb.Scan_SPAN_TABLE, uint32(limit), cursor
	var entries []Entry
	for page, err := range c.scanPages(ctx, message) {
		if err != nil {
			return nil, "", err
		}
		for _, it := range page.Rows {
			entries = append(entries, scan.entry(page, it))
		}
		if cursor, message.Limit = page.Continuation, uint32(limit-len(entries)); len(entries) >= limit || scan.Index != "" {
			break
		}
	}
	return entries, cursor, nil
}

// Count counts the selected rows as of one instant, unless the scan is Live. For a whole table it reads none.
// [Client.Totals] counts those of a scan that has a Where.
func (c *Client) Count(ctx context.Context, scan Scan) (TableSize, error) {
	var size TableSize
	message, err := scan.message()
	if err != nil {
		return size, err
	}
	message.Detail = korepb.Scan_DETAIL_COUNT
	for page, err := range c.scanPages(ctx, message) {
		if err != nil {
			return TableSize{}, err
		}
		size.Rows += page.Count
		size.StoredBytes += page.StoredBytes
	}
	return size, nil
}

func (s Scan) message() (*korepb.Scan, error) {
	message := &korepb.Scan{
		Table: s.Table, Prefix: []byte(s.Prefix), FromKey: []byte(s.From), Reverse: s.Reverse, Span: korepb.Scan_SPAN_AUTOMATIC,
	}
	if s.To != "" {
		message.ToKey = []byte(s.To)
	}
	if s.RoutingKey != "" {
		message.RoutingKey = []byte(s.RoutingKey)
	}
	if s.KeysOnly {
		message.Detail = korepb.Scan_DETAIL_KEYS
	}
	if !s.Live {
		message.View = &korepb.Scan_NewSnapshot{NewSnapshot: &korepb.Unit{}}
		message.LeaseMs = uint32(min(max(s.Lease.Milliseconds(), 0), math.MaxUint32))
	}
	if len(s.Where) == 0 && len(s.Select) == 0 && s.Index == "" {
		return message, nil
	}
	message.Detail = korepb.Scan_DETAIL_QUERY_ROWS
	if s.KeysOnly {
		message.Detail = korepb.Scan_DETAIL_QUERY_KEYS
	}
	filter, err := predicateMessages(s.Where)
	message.Query = &korepb.Query{Filter: filter, Select: s.Select, Index: s.Index}
	return message, err
}

func (s Scan) entry(page *korepb.ScanPage, scanned *korepb.ScannedRow) Entry {
	entry := Entry{Key: Key{s.Table, string(scanned.Key), string(scanned.RoutingKey)}, ValueBytes: int(scanned.ValueBytes)}
	if row := rowFrom(scanned.Row); row != nil {
		entry.Row, entry.ExpiryInDoubt = *row, page.ExpiriesInDoubt && !row.Expires.IsZero()
	}
	return entry
}

// scanPages walks the partitions one at a time, unless the node merges them. A page may be empty and
// not the last.
func (c *Client) scanPages(ctx context.Context, message *korepb.Scan) iter.Seq2[*korepb.ScanPage, error] {
	return func(yield func(*korepb.ScanPage, error) bool) {
		m := c.router.clusterMap.Load()
		end := m.partitions
		if message.RoutingKey != nil {
			message.Partition = uint32(m.groupOfName(string(message.RoutingKey)))
			end = message.Partition + 1
		}
		route := func(*clusterMap) (group, *NotAttemptedError) { return group(message.Partition), nil }
		for message.Partition < end {
			r, err := c.ask(ctx, route, &korepb.Call{Request: &korepb.Call_Scan{Scan: message}})
			page := r.response.GetScan()
			isLast := page.GetDone() && (page.GetMerged() || message.Partition+1 == end)
			if err == nil && (page == nil || message.View != nil && page.Snapshot == nil && !isLast && !page.Merged) {
				err = unexpectedResponse(RequestID{})
			}
			if !yield(page, err) || err != nil || isLast {
				return
			}
			message.Continuation = ""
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
