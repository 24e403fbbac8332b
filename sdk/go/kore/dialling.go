package kore

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupTimeout is how long a look-up may take before the name's last addresses are used.
	lookupTimeout = 100 * time.Millisecond
	// firstLookupTimeout is the limit for a name with no addresses yet. A resolver waits 5 s for each
	// silent server.
	firstLookupTimeout = 30 * time.Second
	// nextAttemptDelay is how long to wait for one seed or address before trying the next as well.
	nextAttemptDelay = 250 * time.Millisecond
	// connectTimeout is long enough for one lost SYN.
	connectTimeout = 1500 * time.Millisecond
)

// A lookup outlives its callers, so that the next one has its answer.
type lookup struct {
	began time.Time
	done  chan struct{}
	// last is the name's previous answer, if any. found and err are set once done is closed, and after
	// an error found is last.
	last, found []string
	err         error
}

// lookups has the latest look-up of each host that this process has dialled.
var lookups = struct {
	sync.Mutex
	byHost map[string]*lookup
}{byHost: map[string]*lookup{}}

// lookUp returns the host's running look-up, or begins one.
func lookUp(host string) *lookup {
	lookups.Lock()
	defer lookups.Unlock()
	l := &lookup{began: time.Now(), done: make(chan struct{})}
	if previous := lookups.byHost[host]; previous != nil {
		select {
		case <-previous.done:
			l.last = previous.found
		default:
			return previous
		}
	}
	lookups.byHost[host] = l
	go func() {
		defer close(l.done)
		ctx, cancel := context.WithTimeout(context.Background(), firstLookupTimeout)
		defer cancel()
		if l.found, l.err = net.DefaultResolver.LookupHost(ctx, host); l.err != nil {
			l.found = l.last
		}
	}()
	return l
}

// resolve returns the IP addresses of a host:port. If the look-up is slow or fails, they are the last
// that it had. An old one is safe, because a connection names the node that it is meant for.
func resolve(ctx context.Context, address string) ([]string, error) { return find(ctx, address, true) }

// resolveSeed waits for a look-up. The name's last addresses may belong to another cluster by now.
func resolveSeed(ctx context.Context, address string) ([]string, error) {
	return find(ctx, address, false)
}

func find(ctx context.Context, address string, mayRemember bool) ([]string, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	l := lookUp(host)
	var late <-chan time.Time
	mayRemember = mayRemember && l.last != nil
	if mayRemember {
		late = time.After(lookupTimeout - time.Since(l.began))
	}
	select {
	case <-l.done:
		if l.err != nil && !mayRemember {
			return nil, l.err
		}
		return l.found, nil
	case <-late:
		return l.last, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// resolveAll looks the names up ahead, because a name's first look-up can take longer than a call may.
func resolveAll(ctx context.Context, addresses map[uint32]string) {
	var all sync.WaitGroup
	for _, address := range addresses {
		all.Add(1)
		go func() {
			defer all.Done()
			_, _ = resolve(ctx, address)
		}()
	}
	all.Wait()
}

// connectAny connects to the port of a host:port, at whichever of these IP addresses accepts first.
func connectAny(ctx context.Context, address string, ips []string) (net.Conn, error) {
	_, port, _ := net.SplitHostPort(address)
	dialer := net.Dialer{Timeout: connectTimeout}
	return firstSuccess(ctx, ips, func(ctx context.Context, ip string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
	})
}

// firstSuccess tries the candidates in a random order. The next begins when one fails or is slow. The
// first success ends the others, and a later one is closed if it is a connection.
func firstSuccess[C, T any](ctx context.Context, candidates []C, attempt func(context.Context, C) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		value T
		err   error
	}
	replies, ended, untried := make(chan reply), make(chan struct{}), rand.Perm(len(candidates))
	defer close(ended)
	var failures []error
	for len(failures) < len(candidates) {
		if len(untried) > 0 {
			go func(candidate C) {
				value, err := attempt(ctx, candidate)
				select {
				case replies <- reply{value, err}:
				case <-ended:
					if socket, ok := any(value).(net.Conn); ok {
						socket.Close()
					}
				}
			}(candidates[untried[0]])
			untried = untried[1:]
		}
		select {
		case reply := <-replies:
			if reply.err == nil {
				return reply.value, nil
			}
			failures = append(failures, reply.err)
		case <-time.After(nextAttemptDelay):
		}
	}
	var none T
	return none, errors.Join(failures...)
}
