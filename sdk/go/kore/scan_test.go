package kore

import (
	"testing"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

func TestAnEntrySaysWhetherItsExpiryIsInDoubt(t *testing.T) {
	doubted, timed := &korepb.ScanPage{ExpiriesInDoubt: true}, &korepb.Row{ExpiresMs: proto.Uint64(1)}
	isInDoubt := func(page *korepb.ScanPage, row *korepb.Row) bool {
		return Scan{}.entry(page, &korepb.ScannedRow{Row: row}).ExpiryInDoubt
	}
	if !isInDoubt(doubted, timed) || isInDoubt(doubted, &korepb.Row{}) || isInDoubt(&korepb.ScanPage{}, timed) {
		t.Error("exactly the rows with a TTL in such a page are in doubt")
	}
}
