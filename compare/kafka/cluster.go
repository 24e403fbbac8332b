// Package kafka is the order update as a Kafka transaction over three topics.
//
// Kafka can neither read by key nor check a condition. So it is spared the read, and writes its
// three records blindly.
package kafka

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"kore/compare/daemon"
)

//go:embed server.properties
var settings string

const (
	brokers   = 3
	clusterID = "a29yZS1jb21wYXJpc29uLg"

	claims, orders, payments = "claims", "orders", "payments"
)

// partitions is for each topic.
const partitions = 3

// Cluster lasts through all trials, as its JVMs are slow until they have run for a while.
type Cluster struct {
	jars, dir string
	addresses []string
	daemons   daemon.Group
	admin     *kadm.Client
	producers chan *producer
}

// Start takes the directory of the broker's jars, and an empty one. Without fsync, which is how
// Kafka is usually run, a power cut can lose what was acknowledged.
func Start(ctx context.Context, jars, dir string, fsync bool) (*Cluster, error) {
	c := &Cluster{jars: jars, dir: dir, producers: make(chan *producer, producers)}
	if err := c.start(ctx, fsync); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) Version() string {
	jars, _ := filepath.Glob(filepath.Join(c.jars, "kafka-clients-*.jar"))
	return strings.TrimSuffix(strings.TrimPrefix(filepath.Base(jars[0]), "kafka-clients-"), ".jar")
}

func (c *Cluster) Stop() {
	for range len(c.producers) {
		(<-c.producers).Close()
	}
	if c.admin != nil {
		c.admin.Close()
	}
	c.daemons.Kill()
}

func (c *Cluster) start(ctx context.Context, fsync bool) error {
	addresses, err := daemon.FreeAddresses(2 * brokers)
	if err != nil {
		return err
	}
	c.addresses = addresses[:brokers]
	var voters []string
	for id, address := range addresses[brokers:] {
		voters = append(voters, fmt.Sprintf("%d@%s", id, address))
	}
	shared := []string{settings, "controller.quorum.voters=" + strings.Join(voters, ",")}
	if fsync {
		shared = append(shared, "log.flush.interval.messages=1")
	}
	for id := range brokers {
		listeners := fmt.Sprintf("listeners=PLAINTEXT://%s,CONTROLLER://%s", addresses[id], addresses[brokers+id])
		if err := c.add(id, append(shared, listeners)); err != nil {
			return err
		}
	}
	client, err := c.connect()
	if err != nil {
		return err
	}
	c.admin = kadm.NewClient(client)
	if err := c.daemons.Await(ctx, c.createTopics); err != nil {
		return err
	}
	return c.startProducers(ctx)
}

func (c *Cluster) add(id int, properties []string) error {
	data := filepath.Join(c.dir, fmt.Sprint(id))
	file := data + ".properties"
	properties = append(properties, fmt.Sprint("node.id=", id), "log.dirs="+data)
	if err := os.WriteFile(file, []byte(strings.Join(properties, "\n")), 0o644); err != nil {
		return err
	}
	if err := daemon.Run(c.java("kafka.tools.StorageTool", "format", "-t", clusterID, "-c", file)); err != nil {
		return err
	}
	broker := c.java("-XX:+UseZGC", "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch", "kafka.Kafka", file)
	d, err := daemon.Start(broker, data+".log", syscall.SIGKILL)
	if err == nil {
		c.daemons = append(c.daemons, d)
	}
	return err
}

func (c *Cluster) java(args ...string) *exec.Cmd {
	return exec.Command("java", append([]string{"-cp", filepath.Join(c.jars, "*")}, args...)...)
}

func (c *Cluster) createTopics(ctx context.Context) error {
	if up, err := c.admin.ListBrokers(ctx); err != nil || len(up) < brokers {
		return errors.Join(err, errors.New("some brokers are not up"))
	}
	created, err := c.admin.CreateTopics(ctx, partitions, brokers, nil, claims, orders, payments)
	return errors.Join(err, created.Error())
}

// connect makes a client that is quick to look for a new leader.
func (c *Cluster) connect(options ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(append(options,
		kgo.SeedBrokers(c.addresses...),
		kgo.MetadataMinAge(250*time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }),
		kgo.RequestRetries(300),
		kgo.DisableClientMetrics(),
	)...)
}
