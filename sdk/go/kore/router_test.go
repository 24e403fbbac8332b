package kore

import (
	"context"
	"testing"

	"example.com/kore/sdk/go/korepb"
)

func TestARefreshAsksASuspectedLeaderThatIsLeavingItsPartition(t *testing.T) {
	partition, leader := uint32(0), uint32(1)
	r := newRouter(context.Background(), &Config{}, &korepb.ClusterDescription{
		Node: 2,
		Map: &korepb.ClusterMap{
			Members:    []*korepb.Member{{Node: 1}, {Node: 2}},
			Partitions: []*korepb.Placement{{Replicas: []uint32{2}}},
		},
		Leaders: []*korepb.Leadership{{Partition: &partition, Leader: &leader, Term: 1}},
	})
	r.nodes[leader].isSuspect.Store(true)
	r.refreshFor(0)
	if !r.monitor.requested[leader] {
		t.Error("nothing would ever end the suspicion")
	}
}
