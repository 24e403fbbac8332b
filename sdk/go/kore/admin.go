package kore

import (
	"cmp"
	"context"
	"time"

	"example.com/kore/sdk/go/korepb"
)

const defaultRetention = 7 * 24 * time.Hour

// StreamConfig holds the settings of a new stream.
type StreamConfig struct {
	// Partitions is by default the cluster's number.
	Partitions uint32
	// Retention is how long events are kept. The default is 7 days. A negative one is refused.
	Retention time.Duration
	// RetentionBytes, if set, limits the size of each partition.
	RetentionBytes uint64
}

func (s StreamConfig) retention() *korepb.Retention {
	retention := &korepb.Retention{AgeMs: millis(cmp.Or(s.Retention, defaultRetention))}
	if s.RetentionBytes > 0 {
		retention.Bytes = &s.RetentionBytes
	}
	return retention
}

// CreateTable fails with [AlreadyExists] if there is a table of that name.
func (c *Client) CreateTable(ctx context.Context, name string) error {
	return c.change(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_CreateTable{CreateTable: name}})
}

// CreateOrderedTable creates a table that keeps its keys in order, so that a scan of any range is quick.
func (c *Client) CreateOrderedTable(ctx context.Context, name string) error {
	create := &korepb.AlterClusterRequest_CreateOrderedTable{Table: name}
	return c.change(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_CreateOrderedTable_{CreateOrderedTable: create}})
}

// CreateTableWithChanges creates a table together with a stream that gets an event for each put, add,
// delete and expiry, in the same commit. The stream spans all partitions. See [ParseChange].
func (c *Client) CreateTableWithChanges(ctx context.Context, table, stream string, config StreamConfig) error {
	if config.Partitions != 0 {
		return invalid(Malformed, "a change stream has the cluster's number of partitions")
	}
	create := &korepb.AlterClusterRequest_CreateTableWithChanges{Table: table, Stream: stream, Retention: config.retention()}
	return c.change(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_CreateTableWithChanges_{CreateTableWithChanges: create}})
}

// DropTable removes a table and its rows.
func (c *Client) DropTable(ctx context.Context, name string) error {
	return c.change(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_DropTable{DropTable: name}})
}

// CreateIndex defines a secondary index on the fields at these JSON Pointers, for the rows that meet all of
// where. Look-ups wait until it is built. It fails with [AlreadyExists] if the table has one of that name.
func (c *Client) CreateIndex(ctx context.Context, table, name string, fields []string, where ...Predicate) error {
	filter, err := predicateMessages(where)
	if err != nil {
		return err
	}
	create := &korepb.AlterClusterRequest_CreateIndex{Table: table, Index: &korepb.Index{Name: name, Fields: fields, Filter: filter}}
	return c.change(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_CreateIndex_{CreateIndex: create}})
}

// DropIndex removes a secondary index, and no row.
func (c *Client) DropIndex(ctx context.Context, table, name string) error {
	drop := &korepb.AlterClusterRequest_DropIndex{Table: table, Name: name}
	return c.change(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_DropIndex_{DropIndex: drop}})
}

// CreateStream fails with [AlreadyExists] if there is a stream of that name.
func (c *Client) CreateStream(ctx context.Context, name string, config StreamConfig) error {
	create := &korepb.AlterClusterRequest_CreateStream{Name: name, Retention: config.retention()}
	if config.Partitions > 0 {
		create.Partitions = &config.Partitions
	}
	return c.change(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_CreateStream_{CreateStream: create}})
}

// DropStream removes a stream, its events and its groups' offsets.
func (c *Client) DropStream(ctx context.Context, name string) error {
	return c.change(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_DropStream{DropStream: name}})
}

// Partitions returns how many partitions the stream has. It needs the control group.
func (c *Client) Partitions(ctx context.Context, stream string) (uint32, error) {
	info, _, err := c.streamWith(ctx, stream, everyPartition)
	return info.GetPartitions(), err
}

func (c *Client) change(ctx context.Context, change *korepb.AlterClusterRequest) error {
	// With the version from before its first send, no retry is applied again.
	sent, err := c.alterCluster(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_Barrier{Barrier: &korepb.Unit{}}})
	if err != nil {
		return err
	}
	change.MapVersion = sent
	version, err := c.alterCluster(ctx, change)
	if err != nil {
		return err
	}
	// The change has been made. A later call that finds the map stale refreshes it again.
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	_, _ = c.router.awaitMap(ctx, version)
	return nil
}

// stream looks a stream up in the latest map, because a cached one could have a stream that has been
// dropped and created again. The cached map serves while the control group has no quorum.
func (c *Client) stream(ctx context.Context, name string) (*korepb.StreamInfo, error) {
	info, _, err := c.streamWith(ctx, name, 0)
	return info, err
}

// everyPartition asks streamWith for all of a stream's partitions, which no cached map is sure to have.
const everyPartition = ^uint32(0)

// streamWith is like stream, but the cached map serves only if it has this partition.
func (c *Client) streamWith(ctx context.Context, name string, partition uint32) (info *korepb.StreamInfo, mayBeStale bool, err error) {
	cached := c.router.clusterMap.Load().streams[name]
	if partition >= cached.GetPartitions() {
		cached = nil
	}
	barrier, cancel := ctx, context.CancelFunc(func() {})
	if cached != nil {
		barrier, cancel = context.WithTimeout(ctx, silenceTimeout)
	}
	defer cancel()
	m, err := c.latestMap(barrier)
	switch {
	case err != nil && cached != nil && IsRetryable(err):
		return cached, true, nil
	case err != nil:
		return nil, false, err
	case m.streams[name] == nil:
		return nil, false, invalid(UnknownStream, "%s", name)
	}
	return m.streams[name], false, nil
}
