package kore

import (
	"cmp"

	"example.com/kore/sdk/go/korepb"
)

// group is a Raft group: one of the cluster's partitions, or the control group.
type group int32

const (
	controlGroup group = -1
	noGroup      group = -2
)

func groupOf(partition *uint32) group {
	if partition == nil {
		return controlGroup
	}
	return group(*partition)
}

// clusterMap is what routing needs of one version of the cluster's metadata. It never changes.
type clusterMap struct {
	cluster    uint64
	version    uint64
	partitions uint32
	raftGroups uint32
	// addresses has the members that are not retired.
	addresses  map[uint32]string
	control    *korepb.Placement
	placements []*korepb.Placement
	tables     map[string]bool
	streams    map[string]*korepb.StreamInfo
}

func newClusterMap(m *korepb.ClusterMap) *clusterMap {
	cm := &clusterMap{
		cluster:    m.Cluster,
		version:    m.Version,
		partitions: max(m.Settings.GetPartitions(), 1),
		raftGroups: cmp.Or(m.Settings.GetRaftGroups(), m.Settings.GetPartitions(), 1),
		addresses:  map[uint32]string{},
		control:    m.Control,
		placements: m.Partitions,
		tables:     map[string]bool{},
		streams:    map[string]*korepb.StreamInfo{},
	}
	for _, member := range m.Members {
		if member.State != korepb.NodeState_NODE_STATE_RETIRED {
			cm.addresses[member.Node] = member.Address
		}
	}
	for _, table := range m.Tables {
		cm.tables[table.Name] = true
	}
	for _, stream := range m.Streams {
		cm.streams[stream.Name] = stream
	}
	return cm
}

// replicas is empty for a partition that has not been placed yet.
func (m *clusterMap) replicas(g group) []uint32 {
	switch {
	case g == controlGroup:
		return m.control.GetReplicas()
	case int(g) < len(m.placements):
		return m.placements[g].Replicas
	}
	return nil
}

func (m *clusterMap) groupOfName(name string) group { return group(partitionOf(name, m.partitions)) }

func (m *clusterMap) groupOfKey(key Key) group {
	if key.RoutingKey != "" {
		return m.groupOfName(key.RoutingKey)
	}
	return m.groupOfName(key.Name)
}

// groupOfID returns the partition that remembers a request ID.
func (m *clusterMap) groupOfID(id RequestID) (group, *NotAttemptedError) {
	if id.isChosen {
		return m.groupOfKey(Key{Name: id.name, RoutingKey: id.routing}), nil
	}
	if partition := uint32(uint16(id.high)); partition < m.partitions {
		return group(partition), nil
	}
	return noGroup, invalid(UnknownPartition, "the ID %v is of another cluster", id)
}

func (m *clusterMap) groupOfPartition(stream string, partition uint32) (group, *NotAttemptedError) {
	info := m.streams[stream]
	switch {
	case info == nil:
		return noGroup, invalid(UnknownStream, "%s", stream)
	case partition >= info.Partitions:
		return noGroup, invalid(UnknownPartition, "%s has %d partitions, and no partition %d", stream, info.Partitions, partition)
	}
	return group((info.First + partition) % m.partitions), nil
}

func (m *clusterMap) groupOfEvent(a *appended) (group, *NotAttemptedError) {
	partition := a.partition
	if info := m.streams[a.stream]; info != nil && !a.hasPartition {
		hashed := a.event.Key
		if hashed == nil {
			hashed = a.event.Value
		}
		partition = partitionOf(hashed, info.Partitions)
	}
	return m.groupOfPartition(a.stream, partition)
}

// home returns the partition that decides the batch.
func (m *clusterMap) home(b *Batch) (group, *NotAttemptedError) {
	switch {
	case len(b.events) > 0:
		return m.groupOfEvent(&b.events[0])
	case len(b.writes) > 0:
		return m.groupOfKey(b.writes[0].key), nil
	case len(b.reads) > 0:
		return m.groupOfKey(b.reads[0]), nil
	case b.offsets != nil:
		return m.groupOfName(b.offsets.Group), nil
	case len(b.conditions) == 0:
		return noGroup, invalid(Malformed, "the batch is empty")
	case b.conditions[0].kind == expectNextOffset:
		return m.groupOfPartition(b.conditions[0].stream, b.conditions[0].partition)
	}
	return m.groupOfKey(b.conditions[0].key), nil
}

// route returns the batch's home. If its stream is unknown it has none, and goes to its ID's partition:
// it may be the retry of one that committed before a drop.
func (m *clusterMap) route(b *Batch, id RequestID) (group, *NotAttemptedError) {
	home, refusal := m.home(b)
	if refusal != nil && !id.IsZero() {
		return m.groupOfID(id)
	}
	return home, refusal
}

// hasPartitions reports whether each partition that the batch names exists. Routing looks only at the
// first.
func (m *clusterMap) hasPartitions(b *Batch, id RequestID) bool {
	_, refusal := m.groupOfID(id)
	hasAll := refusal == nil
	check := func(stream string, partition uint32) {
		hasAll = hasAll && partition < m.streams[stream].GetPartitions()
	}
	for _, event := range b.events {
		check(event.stream, event.partition)
	}
	for _, condition := range b.conditions {
		if condition.kind == expectNextOffset {
			check(condition.stream, condition.partition)
		}
	}
	for _, commit := range b.offsets.GetPartitions() {
		check(b.offsets.Stream, commit.Partition)
	}
	return hasAll
}

// partitionOf is the default partitioner of Kafka's Java client.
func partitionOf[T string | []byte](key T, partitions uint32) uint32 {
	return (murmur2(key) & 0x7fffffff) % partitions
}

func murmur2[T string | []byte](data T) uint32 {
	const m = 0x5bd1e995
	h := 0x9747b28c ^ uint32(len(data))
	for ; len(data) >= 4; data = data[4:] {
		k := (uint32(data[0]) | uint32(data[1])<<8 | uint32(data[2])<<16 | uint32(data[3])<<24) * m
		h = h*m ^ (k^k>>24)*m
	}
	if len(data) > 0 {
		for i := range len(data) {
			h ^= uint32(data[i]) << (8 * i)
		}
		h *= m
	}
	h = (h ^ h>>13) * m
	return h ^ h>>15
}
