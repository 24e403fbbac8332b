package kore

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

func TestARetryKeepsItsCoordinatorUnlessThatWasBusy(t *testing.T) {
	client, node := connectScriptedOf(t, 8, time.Minute, timedOut, busy, timedOut, malformed)
	m := client.router.clusterMap.Load()
	batch := NewBatch().Append("s", Event{})
	for n := range 20 {
		batch.Put(Key{Table: "t", Name: strconv.Itoa(n)}, nil)
	}
	home, _ := m.groupOfPartition("s", 0)
	client.router.hotHomes.learn([]uint32{uint32(home)})
	_, _ = client.Commit(t.Context(), batch)

	node.mu.Lock()
	defer node.mu.Unlock()
	first, last := node.coordinators[0], node.coordinators[len(node.coordinators)-1]
	if first == last || slices.Contains(node.coordinators, uint32(home)) || !slices.Equal(node.coordinators, []uint32{first, first, last, last}) {
		t.Errorf("the copies named %v", node.coordinators)
	}
}
