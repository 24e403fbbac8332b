package postgres

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"kore/compare/job"
)

// relay follows the outbox by logical decoding, which unlike polling gives commit order and waits
// for no open transaction.
//
// A slot does not survive a failover. So the relay remembers what it has passed on, makes a new
// slot on the new primary, and takes from the table whatever it missed in between.
type relay struct {
	primary func() server
	slot    slot
	seen    map[job.Label]bool
}

// slot lasts as long as its connection.
type slot struct {
	server server
	conn   *pgconn.PgConn
	pglogrepl.CreateReplicationSlotResult
}

func newRelay(ctx context.Context, first server, primary func() server) (*relay, error) {
	slot, err := newSlot(ctx, first)
	return &relay{primary, slot, map[job.Label]bool{}}, err
}

func newSlot(ctx context.Context, on server) (slot, error) {
	conn, err := pgconn.Connect(ctx, on.url()+"&replication=database")
	if err != nil {
		return slot{}, err
	}
	options := pglogrepl.CreateReplicationSlotOptions{Temporary: true, SnapshotAction: "EXPORT_SNAPSHOT"}
	name := fmt.Sprintf("relay_%x", rand.Uint32())
	made, err := pglogrepl.CreateReplicationSlot(ctx, conn, name, "pgoutput", options)
	return slot{on, conn, made}, err
}

func (r *relay) run(ctx context.Context, deliver func([]byte)) error {
	err := r.slot.follow(ctx, func(event []byte) {
		label, _ := job.LabelOf(event)
		r.seen[label] = true
		deliver(event)
	})
	if ctx.Err() != nil || r.primary() == r.slot.server {
		return err
	}
	if r.slot, err = newSlot(ctx, r.primary()); err != nil {
		return err
	}
	err = r.slot.earlier(ctx, func(event []byte) {
		if label, _ := job.LabelOf(event); !r.seen[label] {
			deliver(event)
		}
	})
	if err != nil {
		return err
	}
	return r.run(ctx, deliver)
}

// earlier gives the events from before the slot was made, in the order in which they were sent.
func (s slot) earlier(ctx context.Context, deliver func([]byte)) error {
	return s.server.connected(ctx, func(conn *pgx.Conn) error {
		const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'"
		_, err := conn.Exec(ctx, fmt.Sprintf(begin, s.SnapshotName))
		if err != nil {
			return err
		}
		var event []byte
		rows, _ := conn.Query(ctx, "SELECT event FROM outbox ORDER BY event") // Its error comes with the rows.
		_, err = pgx.ForEachRow(rows, []any{&event}, func() error {
			deliver(event)
			return nil
		})
		return err
	})
}

// follow never confirms a position. A trial is over before the primary would miss that.
func (s slot) follow(ctx context.Context, deliver func([]byte)) error {
	// Closing is cheaper than watching the context for each message.
	defer s.conn.Close(ctx)
	defer context.AfterFunc(ctx, func() { s.conn.Conn().Close() })()
	options := pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", "publication_names 'payments'", "binary 'true'"},
	}
	err := pglogrepl.StartReplication(ctx, s.conn, s.SlotName, 0, options)
	for err == nil {
		var event []byte
		if event, err = s.next(); event != nil {
			deliver(event)
		}
	}
	return err
}

// next gives nil for any message but an insert.
func (s slot) next() ([]byte, error) {
	message, err := s.conn.ReceiveMessage(context.Background())
	if failure, ok := message.(*pgproto3.ErrorResponse); ok {
		return nil, errors.New(failure.Message)
	}
	data, ok := message.(*pgproto3.CopyData)
	if !ok || data.Data[0] != pglogrepl.XLogDataByteID {
		return nil, err
	}
	record, err := pglogrepl.ParseXLogData(data.Data[1:])
	if err != nil {
		return nil, err
	}
	change, err := pglogrepl.Parse(record.WALData)
	if insert, ok := change.(*pglogrepl.InsertMessage); ok {
		return insert.Tuple.Columns[0].Data, nil
	}
	return nil, err
}
