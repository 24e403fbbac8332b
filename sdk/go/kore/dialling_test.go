package kore

import "testing"

func TestASeedIsNeverDialledAtARememberedAddress(t *testing.T) {
	// The name is malformed, so each look-up fails before it asks a name server.
	earlier := &lookup{done: make(chan struct{}), found: []string{"127.0.0.1"}}
	close(earlier.done)
	lookups.Lock()
	lookups.byHost["a..b"] = earlier
	lookups.Unlock()
	if ips, err := resolve(t.Context(), "a..b:1"); err != nil || len(ips) != 1 {
		t.Fatalf("a member's name gave %v, %v", ips, err)
	}
	if ips, err := resolveSeed(t.Context(), "a..b:1"); err == nil {
		t.Fatalf("a seed's name gave %v", ips)
	}
}
