package kore_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/kore/sdk/go/kore"
)

// testTimeout is for a small, busy machine. No test asserts a speed.
const testTimeout = time.Minute

// servers are the nodes of the tests' cluster, if KORE_BIN names the kore program.
var servers []string

func TestMain(m *testing.M) {
	if os.Getenv("KORE_BIN") != "" {
		defer startCluster()()
	}
	m.Run()
}

// startCluster starts three real nodes. Their partitions are hot at a low rate, so that the tests
// reach remote coordinators.
func startCluster() (stop func()) {
	var listeners []net.Listener
	for range 3 {
		listeners = append(listeners, must(net.Listen("tcp", "127.0.0.1:0")))
		servers = append(servers, listeners[len(servers)].Addr().String())
	}
	check(os.Setenv("KORE_SERVERS", strings.Join(servers, ",")))
	for _, name := range []string{"KORE_CA", "KORE_TOKEN", "KORE_TOKEN_FILE"} {
		check(os.Unsetenv(name))
	}
	dir := must(os.MkdirTemp("", "kore-go-"))
	var nodes []*exec.Cmd
	for i, address := range servers {
		node := exec.Command(os.Getenv("KORE_BIN"), "serve", "--listen", address, "--seeds", strings.Join(servers, ","),
			"--data-dir", filepath.Join(dir, fmt.Sprint(i)), "--partitions=8", "--shards=1", "--hot-partition-rate=10",
			"--kafka-listen=off", "--http-listen=off")
		endWithParent(node)
		listeners[i].Close()
		check(node.Start())
		nodes = append(nodes, node)
	}
	check(exec.Command(os.Getenv("KORE_BIN"), "cluster", "init", "--timeout=60s").Run())
	return func() {
		for _, node := range nodes {
			_, _ = node.Process.Kill(), node.Wait()
		}
		os.RemoveAll(dir)
	}
}

// connect returns a client, and the name of a new table and of a new stream with two partitions.
func connect(t *testing.T) (context.Context, *kore.Client, string) {
	if servers == nil {
		t.Skip("set KORE_BIN to the kore program, or run `cargo xtask sdk`")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	var client *kore.Client
	eventually(t, "the cluster responds", func() bool {
		client, _ = kore.Connect(ctx, kore.Config{Servers: servers, Timeout: testTimeout})
		return client != nil
	})
	t.Cleanup(func() { client.Close() })
	check(client.CreateTable(ctx, t.Name()))
	check(client.CreateStream(ctx, t.Name(), kore.StreamConfig{Partitions: 2}))
	return ctx, client, t.Name()
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > testTimeout {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
