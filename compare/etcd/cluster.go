// Package etcd is the order update on etcd: a get and then one Txn, with watchers as consumers.
package etcd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"kore/compare/daemon"
)

const members = 3

var settings = []string{
	// Half the defaults, as suits a fast network.
	"--heartbeat-interval=50",
	"--election-timeout=500",
	// Applying stops while the tree is written out. Often and little makes for a shorter tail.
	"--backend-batch-interval=10ms",
	"--quota-backend-bytes=8589934592",
	"--snapshot-count=1000000",
	"--log-level=error",
}

// Cluster is made anew for each trial, which is quicker than deleting and compacting.
type Cluster struct {
	binary, dir string
	addresses   []string
	daemons     daemon.Group
	leader      int
	version     string
}

func Start(ctx context.Context, binary, dir string) (*Cluster, error) {
	c := &Cluster{binary: binary, dir: dir}
	if err := c.renew(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) Version() string { return c.version }
func (c *Cluster) Stop()           { c.daemons.Kill() }

func (c *Cluster) renew(ctx context.Context) error {
	c.Stop()
	addresses, err := daemon.FreeAddresses(2 * members)
	if err != nil {
		return err
	}
	c.addresses, c.daemons = addresses[:members], nil
	var initialCluster []string
	for i, address := range addresses[members:] {
		initialCluster = append(initialCluster, fmt.Sprintf("%d=http://%s", i, address))
	}
	for i := range members {
		data := filepath.Join(c.dir, fmt.Sprint(i))
		if err := os.RemoveAll(data); err != nil {
			return err
		}
		clients, peers := "http://"+addresses[i], "http://"+addresses[members+i]
		member := exec.Command(c.binary, slices.Concat(settings, []string{
			fmt.Sprint("--name=", i), "--data-dir=" + data, "--initial-cluster=" + strings.Join(initialCluster, ","),
			"--listen-client-urls=" + clients, "--advertise-client-urls=" + clients,
			"--listen-peer-urls=" + peers, "--initial-advertise-peer-urls=" + peers,
		})...)
		// Memory for time: its collector is a large part of its tail.
		member.Env = append(os.Environ(), "GOGC=800")
		d, err := daemon.Start(member, data+".log", syscall.SIGKILL)
		if err != nil {
			return err
		}
		c.daemons = append(c.daemons, d)
	}
	return c.daemons.Await(ctx, c.findLeader)
}

func (c *Cluster) findLeader(ctx context.Context) error {
	client, err := connect(c.addresses...)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, attemptWithin/4)
	defer cancel()
	for i, address := range c.addresses {
		status, err := client.Status(ctx, address)
		if err != nil {
			return err
		}
		if status.Leader == status.Header.MemberId {
			c.leader, c.version = i, status.Version
			return nil
		}
	}
	return errors.New("no member leads")
}

func (c *Cluster) followers() []string {
	return slices.Delete(slices.Clone(c.addresses), c.leader, c.leader+1)
}

func connect(addresses ...string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: addresses, Logger: zap.NewNop()})
}
