package kore

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kore/sdk/go/korepb"
)

// seedsPeriod is the least time between two rounds of asking the seeds.
const seedsPeriod = time.Second

// router caches the map and each Raft group's leader, and owns the pipelines. Any of its beliefs may
// be stale. A wrong one costs a refusal or a wait, but never a wrong result.
//
// Its lock is taken before a pipeline's.
type router struct {
	config *Config
	// ctx ends when the client is closed.
	ctx        context.Context
	clusterMap atomic.Pointer[clusterMap]
	clock      idClock
	monitor    monitor
	hotHomes   hotHomes
	shares     shares

	mu sync.RWMutex
	// routes has the control group, and then each partition.
	routes []route
	nodes  map[uint32]*node
	// changed is closed, and replaced, when a call that waits should look again.
	changed chan struct{}
	// refusedBy has the nodes that have refused the token since any node last accepted it.
	refusedBy map[uint32]bool
	// lastFailure is why a node last could not be reached. It only explains errors.
	lastFailure   error
	isAskingSeeds bool
	isSearching   bool
	// Each search that finds no detour puts searchesPaidAt off by vainPeriod.
	searchesPaidAt time.Duration
}

type route struct {
	// leader is 0 if none is known.
	leader uint32
	// term is the highest in which a leader is known.
	term uint64
}

// node is the client's view of one member. The router's lock guards all but isSuspect's reads.
type node struct {
	id uint32
	// isSuspect is set from when the node goes silent or its connection fails, until it responds.
	isSuspect atomic.Bool
	pipeline  *pipeline
	// dialingSince and refreshingSince are 0 unless that is under way.
	dialingSince    time.Duration
	refreshingSince time.Duration
	lastAsked       time.Duration
	way             *way
	// searchDue is when a search for a detour may next begin. It is 0 once the node has answered.
	searchDue time.Duration
}

func newRouter(ctx context.Context, config *Config, description *korepb.ClusterDescription) *router {
	r := &router{config: config, ctx: ctx, nodes: map[uint32]*node{}, changed: make(chan struct{}), refusedBy: map[uint32]bool{}}
	r.monitor.wake, r.monitor.requested = make(chan struct{}, 1), map[uint32]bool{}
	r.monitor.nextRound = monotonic() - backoffResetAfter
	r.setMap(newClusterMap(description.Map))
	r.applyDescription(description, 0)
	return r
}

// connection returns the leader's pipeline, if the leader is usable and connected.
func (r *router) connection(g group) (uint32, *pipeline) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if n := r.leader(g); n != nil {
		return n.id, n.pipeline
	}
	return 0, nil
}

// seek sets about finding and connecting to the group's leader, and returns a channel that closes
// when it is worth another look. It fails if the token has been refused.
func (r *router) seek(g group) (changed <-chan struct{}, hasLeader bool, refusal *NotAttemptedError) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.leader(g)
	switch {
	case n == nil:
		r.requestRefresh(g)
	case n.pipeline != nil:
		return alreadyClosed, true, nil
	default:
		r.dial(n)
	}
	return r.changed, n != nil, r.checkLogin()
}

var alreadyClosed = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// checkLogin needs two refusals, because one node may be cut off and not know of a new token.
func (r *router) checkLogin() *NotAttemptedError {
	if len(r.refusedBy) < max(min(len(r.nodes), 2), 1) {
		return nil
	}
	// A refresh will show if the token is valid after all.
	r.requestRefresh(controlGroup)
	return invalid(Unauthenticated, "the token is missing, wrong or revoked")
}

// leader returns nil if the group's leader is unknown, retired or suspected.
func (r *router) leader(g group) *node {
	if route := r.route(g); route != nil {
		if n := r.nodes[route.leader]; n != nil && !n.isSuspect.Load() {
			return n
		}
	}
	return nil
}

func (r *router) route(g group) *route {
	if g < controlGroup || int(g)+1 >= len(r.routes) {
		return nil
	}
	return &r.routes[g+1]
}

// redirect handles a node's response that it does not lead the group. Leaderships tend to move
// together, so it refreshes from that node too.
func (r *router) redirect(from uint32, g group, hint uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if route := r.route(g); route != nil && route.leader == from {
		if route.leader = hint; hint == from {
			route.leader = 0
		}
		r.monitor.request(from)
		r.broadcast()
	}
}

func (r *router) suspect(id uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := r.nodes[id]; n != nil && !n.isSuspect.Swap(true) {
		r.monitor.request(id)
		r.broadcast()
	}
}

func (r *router) broadcast() {
	close(r.changed)
	r.changed = make(chan struct{})
}

func (r *router) dial(n *node) {
	if n.dialingSince == 0 && r.ctx.Err() == nil {
		n.dialingSince = monotonic()
		r.monitor.activate()
		go r.serve(n, n.way)
	}
}

// serve connects to the node, and reads its pipeline for as long as that lasts.
func (r *router) serve(n *node, by *way) {
	socket, err := r.dialBy(by.ctx, by.via, n.id, []byte(pipelineOpening))
	if err == nil {
		p := newPipeline(socket)
		// This runs after the node has been suspected, so that the lost calls look for another.
		defer p.close()
		defer context.AfterFunc(by.ctx, p.close)()
		go p.write()

		r.mu.Lock()
		n.pipeline, n.dialingSince = p, 0
		clear(r.refusedBy)
		r.refresh(n)
		r.broadcast()
		r.mu.Unlock()
		err = p.read(func() { r.heard(n) }, func(response *korepb.CallResponse) { r.learn(n, response) })
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	n.pipeline, n.dialingSince, n.refreshingSince = nil, 0, 0
	n.isSuspect.Store(true)
	if r.lastFailure = err; errors.Is(err, Unauthenticated) {
		r.refusedBy[n.id] = true
	}
	r.broadcast()
}

// refresh asks the node to describe the cluster, unless it has been asked and not responded.
func (r *router) refresh(n *node) {
	n.lastAsked = monotonic()
	if n.pipeline == nil {
		// A new pipeline begins with a refresh.
		r.dial(n)
	} else if n.refreshingSince == 0 {
		n.refreshingSince = n.lastAsked
		n.pipeline.describe(r.clusterMap.Load().version)
		r.monitor.activate()
	}
}

// askSeedsIfLost asks the seeds if every node of the map is suspected. A seed's name may lead to
// wherever they have gone.
func (r *router) askSeedsIfLost() {
	for _, n := range r.nodes {
		if r.isAskingSeeds || !n.isSuspect.Load() {
			return
		}
	}
	r.isAskingSeeds = true
	go func() {
		if description, err := describeAnySeed(r.ctx, r.config); err == nil {
			r.mu.Lock()
			r.applyDescription(description, 0)
			r.broadcast()
			r.mu.Unlock()
		}
		sleep(r.ctx, seedsPeriod)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.isAskingSeeds = false
	}()
}

func (r *router) heard(n *node) {
	if n.isSuspect.Load() {
		r.mu.Lock()
		defer r.mu.Unlock()
		n.isSuspect.Store(false)
		n.searchDue = 0
		r.broadcast()
	}
}

func (r *router) learn(from *node, response *korepb.CallResponse) {
	switch it := response.Response.(type) {
	case *korepb.CallResponse_Description:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.applyDescription(it.Description, from.refreshingSince)
		from.refreshingSince, r.lastFailure = 0, nil
		r.broadcast()
	case *korepb.CallResponse_LeaderUpdates:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.applyLeaderUpdates(it.LeaderUpdates.Leaders)
		r.hotHomes.learn(it.LeaderUpdates.HotPartitions)
		r.shares.learn(it.LeaderUpdates)
		r.broadcast()
	case *korepb.CallResponse_MapVersion:
		r.mu.Lock()
		defer r.mu.Unlock()
		if it.MapVersion > r.clusterMap.Load().version {
			r.refresh(from)
		}
	}
}

func (r *router) applyLeaderUpdates(updates []*korepb.Leadership) {
	for _, update := range updates {
		if known := r.route(groupOf(update.Partition)); known != nil && update.Leader != nil && update.Term > known.term {
			*known = route{update.GetLeader(), update.Term}
			// A node that has just won an election is alive.
			if n := r.nodes[known.leader]; n != nil {
				n.isSuspect.Store(false)
			}
		}
	}
}

// applyDescription takes a description that was asked for at askedAt, which is 0 if that is not known.
func (r *router) applyDescription(d *korepb.ClusterDescription, askedAt time.Duration) {
	current := r.clusterMap.Load()
	if d.Cluster != current.cluster {
		return
	}
	if d.Map.GetVersion() > current.version {
		r.setMap(newClusterMap(d.Map))
	}
	if d.TimeMs != nil {
		r.clock.observe(*d.TimeMs, askedAt)
	}
	for _, it := range d.Leaders {
		g, leader := groupOf(it.Partition), it.GetLeader()
		switch known := r.route(g); {
		case known == nil:
		// A follower's report counts only for a newer term, because it may not know that its leader
		// has died. A node's report about itself counts unless a better candidate is known.
		case leader != 0 && it.Term > known.term, leader == d.Node && r.leader(g) == nil:
			*known = route{leader, it.Term}
		case known.leader == d.Node && it.Term == known.term:
			known.leader = leader
		}
	}
}

func (r *router) setMap(m *clusterMap) {
	r.clusterMap.Store(m)
	for g := group(len(r.routes) - 1); int(g) < len(m.placements); g++ {
		var guess route
		if replicas := m.replicas(g); len(replicas) > 0 {
			guess.leader = replicas[0]
		}
		r.routes = append(r.routes, guess)
	}
	for id := range m.addresses {
		if r.nodes[id] == nil {
			r.nodes[id] = &node{id: id, way: r.newWay(0)}
		}
	}
	for id, n := range r.nodes {
		if _, isMember := m.addresses[id]; !isMember {
			delete(r.nodes, id)
			n.way.end()
		}
	}
}

// requestRefresh makes the group's replicas candidates for the next round of refreshes, or all nodes
// if every replica is suspected. A caller that still needs a refresh after that round asks again.
func (r *router) requestRefresh(g group) {
	isAnyHealthy := false
	for _, id := range r.clusterMap.Load().replicas(g) {
		if n := r.nodes[id]; n != nil {
			r.monitor.request(id)
			isAnyHealthy = isAnyHealthy || !n.isSuspect.Load()
		}
	}
	// A leader that is leaving the group is no replica, and only its own response ends a suspicion.
	if known := r.route(g); known != nil && r.nodes[known.leader] != nil {
		r.monitor.request(known.leader)
	}
	if !isAnyHealthy {
		for id := range r.nodes {
			r.monitor.request(id)
		}
	}
}

// awaitMap refreshes until the map has this version or a later one.
func (r *router) awaitMap(ctx context.Context, version uint64) (*clusterMap, error) {
	if err := r.refreshUntil(ctx, func() bool { return r.clusterMap.Load().version >= version }); err != nil {
		return nil, err
	}
	return r.clusterMap.Load(), nil
}

// refreshUntil asks the nodes for descriptions until the condition holds.
func (r *router) refreshUntil(ctx context.Context, holds func() bool) error {
	for {
		r.mu.Lock()
		isDone, changed := holds(), r.changed
		if !isDone {
			r.requestRefresh(controlGroup)
		}
		r.mu.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return &NotAttemptedError{Reason: Unavailable, Cause: ctx.Err()}
		case <-r.ctx.Done():
			return &NotAttemptedError{Reason: Unavailable, Cause: ErrClosed}
		}
	}
}

// refreshClock asks for cluster time again, after a sign that the estimate of it is wrong.
func (r *router) refreshClock() { r.refreshFor(controlGroup) }

// refreshFor asks the group's replicas for a description.
func (r *router) refreshFor(g group) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requestRefresh(g)
}

// explainUnavailable helps a client that reaches its seed, but not the addresses that nodes advertise.
func (r *router) explainUnavailable() string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.lastFailure == nil {
		return "no leader responded in time"
	}
	return "no leader responded in time, and the last connection failed: " + r.lastFailure.Error()
}
