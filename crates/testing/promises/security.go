package main

// A secured cluster. The load is a user with every right. A guest may only read one table, and its
// tokens are revoked one after the other.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	pb "example.com/kore/sdk/go/korepb"
	"google.golang.org/grpc/metadata"
)

const certs, revocationLimit = "/run/certs", 15 * second

func (r *Rig) environment(servers []*Node) []string {
	env := []string{"NO_COLOR=1", "KORE_SERVERS=" + addresses(servers)}
	if r.has(withCerts) {
		env = append(env, "KORE_CA="+certs+"/ca.crt", "KORE_TOKEN_FILE="+certs+"/root.token")
	}
	return env
}

func (r *Rig) secure() {
	sh("$KORE certs create %s %s", certs, strings.NewReplacer(":7420", "", ",", " ").Replace(addresses(r.nodes)))
	authority, _ := os.ReadFile(certs + "/ca.crt")
	r.authority = x509.NewCertPool()
	r.authority.AppendCertsFromPEM(authority)
}

// renewKey is for a machine that becomes a new member, since its old key is revoked.
func (n *Node) renewKey() {
	if n.rig.has(withCerts) {
		sh("rm -rf %[1]s/%[2]s; $KORE certs issue %[1]s %[2]s; cp %[1]s/root.hash %[1]s/%[2]s", certs, n.ip)
	}
}

// asNode is for a command to a node that has no users yet.
func (n *Node) asNode(words ...string) []string {
	if n.rig.has(withCerts) {
		return append(words, "--certs="+certs+"/"+n.ip)
	}
	return words
}

func (r *Rig) createUser(name, grant string) (token string, ok bool) {
	output, ok := r.cli(serveLimit, "user", "create", name, "--grant", grant)
	for _, word := range strings.Fields(output) {
		if strings.HasPrefix(word, "kore_"+name+"_") {
			return word, ok
		}
	}
	return output, false
}

// connect is dial, with TLS on a secured cluster.
func (r *Rig) connect(ctx context.Context, address string, protocols ...string) (net.Conn, error) {
	conn, err := dial(ctx, address)
	if err != nil || r.authority == nil {
		return conn, err
	}
	host, _, _ := net.SplitHostPort(address)
	secured := tls.Client(conn, &tls.Config{RootCAs: r.authority, ServerName: host, NextProtos: protocols, MinVersion: tls.VersionTLS13})
	ctx, cancel := context.WithTimeout(ctx, second)
	defer cancel()
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return secured, nil
}

func (r *Rig) logIn(conn net.Conn) error {
	if r.authority == nil {
		return nil
	}
	conn.SetDeadline(time.Now().Add(second))
	defer conn.SetDeadline(time.Time{})
	conn.Write(append(binary.BigEndian.AppendUint16([]byte("\x03login1"), uint16(len(r.token))), r.token...))
	if answer, err := readFrame(conn); err != nil || len(answer) > 0 {
		conn.Close()
		return errors.New("the login failed")
	}
	return nil
}

func bearing(ctx context.Context, token string) context.Context {
	if token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

type bearer struct {
	rig *Rig
	*http.Transport
}

func (b bearer) RoundTrip(request *http.Request) (*http.Response, error) {
	if b.rig.token != "" {
		request.Header.Set("Authorization", "Bearer "+b.rig.token)
	}
	return b.Transport.RoundTrip(request)
}

// probeBlindAdd has a user who may only write try an add, which would tell it what the counter holds.
func (l *Load) probeBlindAdd() {
	l.withTable(func(table string) {
		name := "clerk" + padding(8)
		token, ok := l.rig.createUser(name, "write:table:"+table)
		if !ok {
			return
		}
		defer l.rig.cli(serveLimit, "user", "drop", name)
		commits := func(kind string) bool {
			batch := l.batch(&Op{Writes: []Write{{Kind: kind, Key: Key{Table: table, Name: "counter"}, Value: "1", Delta: 1}}})
			return l.rpcAs(token, l.anyNode(), "Batch", &pb.BatchRequest{Batch: batch, Options: options(second)}, &pb.CallResponse{}, second+grace) == nil
		}
		if commits("put") {
			l.h.expect("blind-add", !commits("add"), "%s added to a counter that it may not read", name)
		}
	})
}

// beGuest is one user's life. It ends with its deletion, after which its token is tried for the rest of the run.
func (l *Load) beGuest() {
	const timeout = 500 * time.Millisecond
	name := "guest" + padding(8)
	token, ok := l.rig.createUser(name, "read:table:"+l.name(logged))
	if !ok {
		return
	}
	reads := func(node int, token string, key Key) bool {
		return l.rpcAs(token, node, "Get", &pb.GetRequest{Key: l.key(key), Options: options(timeout)}, &pb.CallResponse{}, 5*second) == nil
	}
	for end := now() + upTo(15*second); now() < end && rest(l.writing, 200*time.Millisecond); {
		if reads(l.anyNode(), token, hotBalance) {
			l.h.expect("(reads by guests)", true, "")
		}
		l.h.expect("no-token", !reads(l.anyNode(), pick([]string{"", token[:len(token)-1]}), hotBalance), "a get with no valid token was served")
		l.h.expect("rights", !reads(l.anyNode(), token, seat(0)), "%s read another table", name)
		op := l.h.newOp("forbidden")
		op.Reads = []Key{hotBalance}
		l.publish(op, pay, -1, padding(3))
		l.generateID(op, 0)
		note(l.h, &op.Tries, Try{Verb: "send", Route: viaGRPC, Node: -1, Start: now(), End: now(), Out: notAttempted, Reason: "forbidden"})
		err := l.rpcAs(token, l.anyNode(), "Batch", &pb.BatchRequest{Batch: l.batch(op), Options: options(timeout)}, &pb.CallResponse{}, timeout+grace)
		l.h.expect("rights", err != nil, "%s appended an event", name)
		err = l.rpcAs(token, l.anyNode(), "Inspect", &pb.InspectRequest{Id: requestID(&Op{Chosen: "open" + l.era}), Options: options(timeout)}, &pb.CallResponse{}, timeout+grace)
		l.h.expect("private-ids", err != nil, "%s learned the outcome of another user's ID", name)
	}
	for isGone := false; !isGone; {
		output, ok := l.rig.cli(serveLimit, "user", "drop", name)
		if isGone = ok; !ok && (strings.Contains(output, "no user") || !rest(l.writing, second)) {
			return
		}
	}
	revoked := now()
	l.writers.Go(func() {
		for pause := revocationLimit + clockSlack; rest(l.writing, pause); pause = upTo(min(2*second, (now()-revoked)/50)) {
			node, start := pick(l.rig.members()).index, now()
			l.writers.Go(func() {
				l.h.expect("revoked-token", !reads(node, token, hotBalance), "%s", fmt.Sprintf("n%d served %s %v after its deletion", node, name, start-revoked))
			})
		}
	})
}
