package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"kore/compare/job"
)

//go:embed schema.sql
var schema string

// connections are shared by all clients, as if through a pooler that cost nothing.
const connections = 128

const (
	read = `SELECT version, status FROM orders WHERE key = $1`

	// A commit is one prepared statement, so that no lock is held while the client thinks. Each
	// write feeds on the status's row, and so happens only if the compare-and-set held.
	create = `WITH status AS (
		INSERT INTO orders VALUES ($1, $2::bigint + 1, $3) ON CONFLICT DO NOTHING RETURNING 1)`
	swap = `WITH status AS (
		UPDATE orders SET version = $2 + 1, status = $3 WHERE key = $1 AND version = $2 RETURNING 1)`
	claim = `, claim AS (INSERT INTO claims SELECT $4, $5 FROM status)`
	add   = `, balance AS (INSERT INTO balances SELECT $7, $8 FROM status
		ON CONFLICT (merchant) DO UPDATE SET amount = balances.amount + $8)`
	publish = ` INSERT INTO outbox SELECT $6, $7::text FROM status`
)

type store struct {
	cluster *Cluster
	relay   *relay

	// A failover holds this, so that clients wait for it and do not storm a dead address.
	mu   sync.RWMutex
	pool *pgxpool.Pool
}

func (c *Cluster) Open(ctx context.Context) (job.Store, error) {
	primary := c.servers[0]
	if err := errors.Join(primary.do(ctx, schema), c.rest(ctx)); err != nil {
		return nil, err
	}
	pool, err := newPool(primary)
	if err != nil {
		return nil, err
	}
	s := &store{cluster: c, pool: pool}
	if s.relay, err = newRelay(ctx, primary, s.primary); err != nil {
		pool.Close()
		return nil, err
	}
	return s, nil
}

func newPool(primary server) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(primary.url())
	if err != nil {
		return nil, err
	}
	config.MinConns, config.MaxConns = connections, connections
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	// The tables are empty when the statements are planned, and would be scanned for ever after.
	config.ConnConfig.RuntimeParams["enable_seqscan"] = "off"
	config.ConnConfig.RuntimeParams["plan_cache_mode"] = "force_generic_plan"
	return pgxpool.NewWithConfig(context.Background(), config)
}

func (s *store) current() *pgxpool.Pool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.pool
}

func (s *store) primary() server {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.cluster.servers[0]
}

func (s *store) Apply(ctx context.Context, u *job.Update) error {
	conn, err := s.current().Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	return apply(context.WithoutCancel(ctx), conn.Conn(), u)
}

func apply(ctx context.Context, conn *pgx.Conn, u *job.Update) error {
	var version int64
	var status []byte
	order := u.OrderKey()
	err := conn.QueryRow(ctx, read, order).Scan(&version, &status)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	if landed, err := u.Landed(status); landed || err != nil {
		return err
	}
	statement := swap + claim
	if status == nil {
		statement = create + claim
	}
	args := []any{order, version, u.Status(), u.ClaimKey(), u.Claim(), u.Event(), u.Merchant.Key()}
	if u.Amount != 0 {
		statement, args = statement+add, append(args, u.Amount)
	}
	done, err := conn.Exec(ctx, statement+publish, args...)
	if err == nil && done.RowsAffected() == 0 {
		return job.ErrRejected
	}
	return err
}

// Consumers has only the relay. The broker that it would feed, and so the groups, are left out.
func (s *store) Consumers() []job.Consumer { return []job.Consumer{s.relay.run} }

func (s *store) Contents(ctx context.Context) (job.Contents, error) {
	statuses, err1 := gather[[]byte](ctx, s.current(), "SELECT key, status FROM orders")
	balances, err2 := gather[int64](ctx, s.current(), "SELECT merchant, amount FROM balances")
	return job.Contents{Statuses: statuses, Balances: balances}, errors.Join(err1, err2)
}

func gather[V any](ctx context.Context, pool *pgxpool.Pool, query string) (map[string]V, error) {
	var key string
	var value V
	all := map[string]V{}
	rows, _ := pool.Query(ctx, query) // Its error comes with the rows.
	_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
		all[key] = value
		return nil
	})
	return all, err
}

func (s *store) KillWriter(ctx context.Context, u *job.Update) error {
	conn, err := pgx.Connect(ctx, s.primary().url())
	if err != nil {
		return err
	}
	defer conn.PgConn().Conn().Close()
	if _, err := conn.Begin(ctx); err != nil {
		return err
	}
	return apply(ctx, conn, u)
}

func (s *store) KillLeader(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.cluster.failOver(ctx); err != nil {
		return fmt.Errorf("fail over: %w", err)
	}
	pool, err := newPool(s.cluster.servers[0])
	if err == nil {
		go s.pool.Close()
		s.pool = pool
	}
	return err
}

func (s *store) Close() { s.current().Close() }
