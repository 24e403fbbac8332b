package kore

import (
	"context"
	"encoding/json"

	"example.com/kore/sdk/go/korepb"
)

// Predicate compares a field of a row's JSON value with a literal.
type Predicate struct {
	// Path is a JSON Pointer, such as "/card/country".
	Path string
	// Comparison is "=", "!=", "<", "<=", ">" or ">=".
	Comparison string
	// Value must marshal to a JSON string, number, boolean or null.
	Value any
}

// Totals says how many rows match a scan, and what their fields add up to.
type Totals struct {
	Rows uint64
	// LeftOut counts the rows that could not be judged: the value is not JSON, or a field of the
	// scan's Where is missing or cannot be compared.
	LeftOut uint64
	// Sums are in the order of the paths that were given.
	Sums []Sum
}

// Sum is the exact sum of one field.
type Sum struct {
	// Total may have a fraction, or be beyond 64 bits.
	Total json.Number
	// LeftOut counts the matching rows that have no number there.
	LeftOut uint64
}

// Totals counts the selected rows, and adds up the fields at these JSON Pointers, on the nodes. It is of
// one instant, unless the scan is Live.
func (c *Client) Totals(ctx context.Context, scan Scan, sums ...string) (Totals, error) {
	message, err := scan.message()
	if err != nil {
		return Totals{}, err
	}
	if message.Query == nil {
		message.Query = &korepb.Query{}
	}
	message.Detail, message.Query.Sums = korepb.Scan_DETAIL_TOTALS, sums
	var last *korepb.Totals
	for page, err := range c.scanPages(ctx, message) {
		if err != nil {
			return Totals{}, err
		}
		last = page.Totals
	}
	if last == nil {
		return Totals{}, unexpectedResponse(RequestID{})
	}
	totals := Totals{Rows: last.Rows, LeftOut: last.LeftOut}
	for _, it := range last.Sums {
		totals.Sums = append(totals.Sums, Sum{json.Number(it.Total), it.LeftOut})
	}
	return totals, nil
}

func predicateMessages(where []Predicate) ([]*korepb.Predicate, error) {
	var messages []*korepb.Predicate
	for _, it := range where {
		literal, err := json.Marshal(it.Value)
		if err != nil {
			return nil, invalid(Malformed, "the value for %s: %v", it.Path, err)
		}
		messages = append(messages, &korepb.Predicate{Path: it.Path, Comparison: it.Comparison, Value: string(literal)})
	}
	return messages, nil
}
