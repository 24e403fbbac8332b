// Package postgres is the outbox pattern on PostgreSQL: a primary, two standbys of which one must
// sync each commit, and a relay that decodes the log.
package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"

	"kore/compare/daemon"
)

//go:embed postgresql.conf
var settings string

// logFiles of 16 MB are more than a trial fills.
const logFiles = 48

// server is an address.
type server string

// Cluster has its primary first.
type Cluster struct {
	bin, dir string
	owner    *syscall.Credential
	servers  []server
	daemons  daemon.Group
	version  string
}

// Start takes the directory of PostgreSQL's programs, and an empty one.
func Start(ctx context.Context, bin, dir string) (*Cluster, error) {
	c := &Cluster{bin: bin, dir: dir}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) Version() string { return c.version }
func (c *Cluster) Stop()           { c.daemons.Kill() }

func (c *Cluster) start(ctx context.Context) error {
	addresses, err := daemon.FreeAddresses(3)
	if err := errors.Join(err, c.disown()); err != nil {
		return err
	}
	for _, address := range addresses {
		if err := c.add(ctx, server(address)); err != nil {
			return err
		}
	}
	// Making a file for the log stalls commits. A server that has run for long reuses old ones.
	age := slices.Repeat([]string{"SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()"}, logFiles)
	return errors.Join(
		c.servers[0].do(ctx, age...),
		c.servers[0].ask(ctx, "SELECT split_part(version(), ' ', 2)", &c.version),
	)
}

// rest leaves every server with nothing to replay or to write, and its log's files free for reuse.
func (c *Cluster) rest(ctx context.Context) error {
	var end string
	err := errors.Join(
		c.servers[0].do(ctx, "CHECKPOINT"),
		c.servers[0].ask(ctx, "SELECT pg_current_wal_flush_lsn()::text", &end),
	)
	for _, standby := range c.servers[1:] {
		if err == nil {
			replayed := fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", end)
			err = errors.Join(c.await(ctx, standby, replayed), standby.do(ctx, "CHECKPOINT"))
		}
	}
	return err
}

// disown gives the directory to the package's user if we are root, as whom PostgreSQL will not run.
func (c *Cluster) disown() error {
	if os.Geteuid() != 0 {
		return nil
	}
	owner, err := user.Lookup("postgres")
	if err != nil {
		return err
	}
	uid, _ := strconv.Atoi(owner.Uid)
	gid, _ := strconv.Atoi(owner.Gid)
	c.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return os.Chown(c.dir, uid, gid)
}

func (c *Cluster) add(ctx context.Context, s server) error {
	_, port, _ := net.SplitHostPort(string(s))
	data := filepath.Join(c.dir, port)
	prepare := c.program("initdb", "-D", data, "--username=postgres", "--auth=trust", "--locale=C", "--no-sync")
	if len(c.servers) > 0 {
		prepare = c.program("pg_basebackup", "-D", data, "-d", c.servers[0].url(),
			"--write-recovery-conf", "--checkpoint=fast")
	}
	if err := daemon.Run(prepare); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(data, "postgresql.conf"), []byte(settings), 0); err != nil {
		return err
	}
	// SIGQUIT is a crash of the whole server. SIGKILL would reach only the first of its processes.
	d, err := daemon.Start(c.program("postgres", "-D", data, "-p", port), data+".log", syscall.SIGQUIT)
	if err != nil {
		return err
	}
	c.servers, c.daemons = append(c.servers, s), append(c.daemons, d)
	return c.await(ctx, s, "SELECT true")
}

func (c *Cluster) program(name string, args ...string) *exec.Cmd {
	program := exec.Command(filepath.Join(c.bin, name), args...)
	program.Dir, program.SysProcAttr = c.dir, &syscall.SysProcAttr{Credential: c.owner}
	return program
}

// failOver kills the primary and promotes a standby. PostgreSQL leaves that to a manager, and this
// is the best conceivable: it knows at once.
func (c *Cluster) failOver(ctx context.Context) error {
	c.daemons[0].Kill()
	c.servers, c.daemons = c.servers[1:], c.daemons[1:]

	// Only the standby with more of the log is sure to have every acknowledged commit.
	var received [2]int64
	for i, standby := range c.servers {
		err := errors.Join(
			c.await(ctx, standby, "SELECT count(*) = 0 FROM pg_stat_wal_receiver WHERE status = 'streaming'"),
			standby.ask(ctx, "SELECT (pg_last_wal_receive_lsn() - '0/0')::bigint", &received[i]),
		)
		if err != nil {
			return err
		}
	}
	if received[1] > received[0] {
		c.servers[0], c.servers[1] = c.servers[1], c.servers[0]
		c.daemons[0], c.daemons[1] = c.daemons[1], c.daemons[0]
	}
	promoted, other := c.servers[0], c.servers[1]
	follow := fmt.Sprintf("ALTER SYSTEM SET primary_conninfo = '%s'", promoted.url())
	return errors.Join(
		promoted.ask(ctx, "SELECT pg_promote(wait => false)", nil),
		c.await(ctx, promoted, "SELECT NOT pg_is_in_recovery()"),
		other.do(ctx, follow, "SELECT pg_reload_conf()"),
	)
}

func (c *Cluster) await(ctx context.Context, s server, condition string) error {
	return c.daemons.Await(ctx, func(ctx context.Context) error {
		var holds bool
		if err := s.ask(ctx, condition, &holds); err != nil || holds {
			return err
		}
		return fmt.Errorf("not yet true: %s", strings.TrimPrefix(condition, "SELECT "))
	})
}

func (s server) url() string {
	return fmt.Sprintf("postgres://postgres@%s/postgres?sslmode=disable", s)
}

func (s server) ask(ctx context.Context, query string, answer any) error {
	return s.connected(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, query).Scan(answer) })
}

func (s server) do(ctx context.Context, statements ...string) error {
	return s.connected(ctx, func(conn *pgx.Conn) error {
		for _, statement := range statements {
			if _, err := conn.Exec(ctx, statement); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s server) connected(ctx context.Context, use func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(ctx, s.url())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(conn)
}
