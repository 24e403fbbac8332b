package kore

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"time"

	"example.com/kore/sdk/go/korepb"
)

// A leader that this client cannot reach is reached through another node, which copies the bytes. No
// dial waits for the search for such a detour, so a node's death shows as soon as ever.
const (
	detourOpening = "\x04detour1"
	claimOpening  = "\x05"
	nonceBytes    = 16

	// searchAfter is how long a leader is suspected, and sends nothing, before a search. An election takes less.
	searchAfter = time.Second
	searchPause = time.Second
	// A search that is overdue by searchLapse belongs to an earlier outage.
	searchLapse = 3 * time.Second
	// Searches that find no detour may come once in vainPeriod, after a burst of three. In an overloaded
	// cluster every client suspects many leaders.
	vainPeriod    = 10 * time.Second
	vainCredit    = 20 * time.Second
	viasPerSearch = 3
	probeTimeout  = 3 * time.Second
	// directTimeoutMin is the least time in which the direct link may show that it works after all.
	directTimeoutMin = 500 * time.Millisecond
	returnPeriod     = 5 * time.Second
)

// A way is how the client reaches one node. Its connections end with its context.
type way struct {
	// via is 0 for the direct link.
	via uint32
	ctx context.Context
	end context.CancelFunc
}

func (r *router) newWay(via uint32) *way {
	ctx, end := context.WithCancel(r.ctx)
	return &way{via, ctx, end}
}

// wayTo returns nil if the node is no member.
func (r *router) wayTo(id uint32) *way {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if n := r.nodes[id]; n != nil {
		return n.way
	}
	return nil
}

// dialBy opens a connection to a member, directly if via is 0.
func (r *router) dialBy(ctx context.Context, via, id uint32, opening []byte) (net.Conn, error) {
	m := r.clusterMap.Load()
	if via == 0 {
		return r.config.dial(ctx, m.addresses[id], encodeDestination(m.cluster, id), opening)
	}
	nonce := make([]byte, nonceBytes)
	rand.Read(nonce)
	request := slices.Concat(binary.BigEndian.AppendUint32([]byte(detourOpening), id), nonce)
	if err := r.exchange(ctx, 0, via, request, loginTimeout); err != nil {
		return nil, err
	}
	ips, err := resolve(ctx, m.addresses[via])
	if err != nil {
		return nil, err
	}
	tcp, err := connectAny(ctx, m.addresses[via], ips)
	if err != nil {
		return nil, err
	}
	if _, err := tcp.Write(append([]byte(claimOpening), nonce...)); err != nil {
		tcp.Close()
		return nil, err
	}
	return r.config.logIn(ctx, tcp, m.addresses[id], encodeDestination(m.cluster, id), opening)
}

// exchange sends a request on a connection of its own, and fails unless the member accepts it in time.
func (r *router) exchange(ctx context.Context, via, id uint32, request []byte, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	socket, err := r.dialBy(ctx, via, id, request)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	var response korepb.CallResponse
	if err := readMessage(socket, &response); err != nil {
		return err
	}
	if refusal := response.GetNotAttempted(); refusal != nil {
		return refusalFrom(refusal)
	}
	return nil
}

func (r *router) probe(ctx context.Context, via, id uint32, limit time.Duration) error {
	request, _ := appendFrame([]byte(pipelineOpening), describeCall(r.clusterMap.Load().version))
	return r.exchange(ctx, via, id, request, limit)
}

// seekDetours begins a search if one is due, and none is running. Each round of refreshes calls it.
func (r *router) seekDetours(now time.Duration) {
	for _, route := range r.routes {
		switch n := r.nodes[route.leader]; {
		case n == nil || !n.isSuspect.Load():
		case n.searchDue == 0 || now-n.searchDue > searchLapse:
			n.searchDue = now + searchAfter
		case now < n.searchDue:
		case r.isSearching || r.searchesPaidAt > now+vainCredit:
			// So no leader always takes the next turn.
			n.searchDue = now + mathrand.N(searchAfter)
		default:
			r.isSearching = true
			go r.search(n, r.chooseVias())
		}
	}
}

func (r *router) chooseVias() (vias []uint32) {
	for id, n := range r.nodes {
		if !n.isSuspect.Load() {
			vias = append(vias, id)
		}
	}
	mathrand.Shuffle(len(vias), func(i, j int) { vias[i], vias[j] = vias[j], vias[i] })
	return vias[:min(len(vias), viasPerSearch)]
}

// search takes a detour only if the node answers by it, and then does not answer directly.
func (r *router) search(n *node, vias []uint32) {
	began := monotonic()
	via, _ := firstSuccess(r.ctx, vias, func(ctx context.Context, via uint32) (uint32, error) {
		return via, r.probe(ctx, via, n.id, probeTimeout)
	})
	limit := max(directTimeoutMin, 2*(monotonic()-began))
	if via != 0 && n.isSuspect.Load() && r.probe(r.ctx, 0, n.id, limit) == nil {
		via = 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isSearching, n.searchDue = false, monotonic()+searchPause
	if via == 0 || n.way.via != 0 || !n.isSuspect.Load() {
		r.searchesPaidAt = max(r.searchesPaidAt, monotonic()) + vainPeriod
	}
	if n.isSuspect.Load() {
		r.changeWay(n, via)
	}
}

// changeWay closes the node's connections, so that its calls and tails all take the new way.
func (r *router) changeWay(n *node, via uint32) {
	if n.way.via == via || r.nodes[n.id] != n {
		return
	}
	n.way.end()
	if n.way = r.newWay(via); via != 0 {
		go r.awaitDirectLink(n, n.way)
	}
}

func (r *router) awaitDirectLink(n *node, detour *way) {
	for sleep(detour.ctx, returnPeriod); detour.ctx.Err() == nil; sleep(detour.ctx, returnPeriod) {
		if r.probe(detour.ctx, 0, n.id, probeTimeout) == nil {
			r.mu.Lock()
			r.changeWay(n, 0)
			r.mu.Unlock()
		}
	}
}
