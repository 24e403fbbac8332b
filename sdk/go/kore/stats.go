package kore

import "sync/atomic"

// Stats counts what a client has done since it connected.
type Stats struct {
	// Calls includes the client's own, such as heartbeats.
	Calls uint64
	// Retries is how many further copies were sent.
	Retries uint64
	// RemotelyCoordinated is how many copies of batches went elsewhere, because their home was hot.
	RemotelyCoordinated uint64
	// FollowerReads is how many subscriptions went to followers.
	FollowerReads uint64
}

type counters struct {
	calls, retries, remotelyCoordinated, followerReads atomic.Uint64
}

// Stats returns the client's counters.
func (c *Client) Stats() Stats {
	n := &c.counters
	return Stats{n.calls.Load(), n.retries.Load(), n.remotelyCoordinated.Load(), n.followerReads.Load()}
}
