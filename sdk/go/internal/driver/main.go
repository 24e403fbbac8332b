// Driver lets the conformance suite make calls through this library. sdk/README.md has its contract.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"os"
	"sync"
	"time"

	"example.com/kore/sdk/go/internal/contract"
	"example.com/kore/sdk/go/kore"
)

type request struct {
	Tag              uint64
	Op               string
	Key              contract.Key
	ID               *contract.RequestID
	Prefix           string
	From, To, Cursor string
	Limit            int
	Where            [][3]any
	Select, Sums     []string
	Index            string
	Batch            contract.Batch
	Reader           string
	Table            string
	Stream           string
	Group            string
	Partition        uint32
	Offset           uint64
	Paused           bool
	Instance         string
	ReleaseTimeoutMs int64  `json:"release_timeout_ms"`
	AutoCommitMs     int64  `json:"auto_commit_ms"`
	SessionTimeoutMs int64  `json:"session_timeout_ms"`
	FromEnd          bool   `json:"from_end"`
	WaitMs           int64  `json:"wait_ms"`
	DeadLetters      string `json:"dead_letters"`
	GivesUpAt        int    `json:"gives_up_at"`
	HasOutage        bool   `json:"has_outage"`
	Stops            bool
	Workers          int
	Groups           int
	DurationMs       int64 `json:"duration_ms"`
}

func (r request) scan() kore.Scan {
	scan := kore.Scan{Table: r.Table, Prefix: r.Prefix, Select: r.Select, Index: r.Index}
	for _, it := range r.Where {
		scan.Where = append(scan.Where, kore.Predicate{Path: it[0].(string), Comparison: it[1].(string), Value: it[2]})
	}
	return scan
}

type object = contract.Object

type reader interface {
	Poll(context.Context) ([]kore.Record, error)
}

type driver struct {
	client  *kore.Client
	readers sync.Map
}

var outputMu sync.Mutex

func main() {
	config, err := kore.ConfigFromEnv()
	if err != nil {
		log.Fatal(err)
	}
	if timeout := os.Getenv("KORE_DRIVER_TIMEOUT"); timeout == "Infinity" {
		config.Timeout = math.MaxInt64
	} else {
		config.Timeout, _ = time.ParseDuration(timeout + "s")
	}
	client, err := kore.Connect(context.Background(), config)
	if respond(0, object{}, err); err != nil {
		return
	}
	d := &driver{client: client}
	for input := json.NewDecoder(os.Stdin); ; {
		var r request
		if err := input.Decode(&r); err == io.EOF {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		go func() {
			ok, err := d.serve(context.Background(), r)
			respond(r.Tag, ok, err)
		}()
	}
}

func respond(tag uint64, ok object, err error) {
	response := object{"tag": tag, "ok": ok}
	if err != nil {
		response = object{"tag": tag, "error": contract.ErrorObject(err)}
	}
	outputMu.Lock()
	defer outputMu.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode(response); err != nil {
		log.Fatal(err)
	}
}

func (d *driver) serve(ctx context.Context, r request) (object, error) {
	open, _ := d.readers.Load(r.Reader)
	switch r.Op {
	case "get":
		row, err := d.client.Get(ctx, r.Key.Build())
		return object{"row": contract.RowObject(row)}, err
	case "end_offset":
		offset, err := d.client.EndOffset(ctx, r.Stream, r.Partition)
		return object{"offset": offset}, err
	case "generate_id":
		return object{"id": d.client.GenerateID(r.Batch.Build()).String()}, nil
	case "commit":
		if r.Reader != "" {
			return contract.ReceiptObject(open.(*kore.Consumer).Commit(ctx, r.Batch.Build()))
		}
		return contract.ReceiptObject(d.client.Commit(ctx, r.Batch.Build()))
	case "inspect":
		return contract.ReceiptObject(d.client.Inspect(ctx, r.ID.Build()))
	case "cancel":
		return contract.ReceiptObject(d.client.Cancel(ctx, r.ID.Build()))
	case "scan":
		rows := []object{}
		for entry, err := range d.client.Scan(ctx, r.scan()) {
			if err != nil {
				return nil, err
			}
			rows = append(rows, object{"key": entry.Key.Name, "value": string(entry.Value)})
		}
		return object{"rows": rows}, nil
	case "totals":
		totals, err := d.client.Totals(ctx, r.scan(), r.Sums...)
		sums := [][]any{}
		for _, it := range totals.Sums {
			sums = append(sums, []any{it.Total.String(), it.LeftOut})
		}
		return object{"rows": totals.Rows, "left_out": totals.LeftOut, "sums": sums}, err
	case "create_index":
		return object{}, d.client.CreateIndex(ctx, r.Table, r.Index, r.Select, r.scan().Where...)
	case "drop_index":
		return object{}, d.client.DropIndex(ctx, r.Table, r.Index)
	case "create_ordered_table":
		return object{}, d.client.CreateOrderedTable(ctx, r.Table)
	case "page_back":
		scan, rows := r.scan(), []object{}
		scan.From, scan.To, scan.Reverse = r.From, r.To, true
		entries, cursor, err := d.client.ScanPage(ctx, scan, r.Limit, r.Cursor)
		for _, entry := range entries {
			rows = append(rows, object{"key": entry.Key.Name, "value": string(entry.Value)})
		}
		return object{"rows": rows, "cursor": cursor}, err
	case "tail":
		tail, err := d.client.Tail(ctx, r.Stream, kore.Oldest())
		d.readers.Store(r.Reader, tail)
		return object{}, err
	case "join":
		config := kore.GroupConfig{Group: r.Group, Stream: r.Stream, SessionTimeout: contract.Millis(r.SessionTimeoutMs)}
		config.Instance = r.Instance
		config.ReleaseTimeout, config.AutoCommitInterval = contract.Millis(r.ReleaseTimeoutMs), contract.Millis(r.AutoCommitMs)
		if r.FromEnd {
			config.Start = kore.End()
		}
		consumer, err := d.client.Join(ctx, config)
		d.readers.Store(r.Reader, consumer)
		return object{}, err
	case "seek":
		offset, err := open.(*kore.Consumer).Seek(ctx, r.Partition, kore.AtOffset(r.Offset))
		return object{"offset": offset}, err
	case "pause":
		if r.Paused {
			open.(*kore.Consumer).Pause(r.Partition)
		} else {
			open.(*kore.Consumer).Resume(r.Partition)
		}
		return object{}, nil
	case "rewind":
		open.(*kore.Consumer).Rewind()
		return object{}, nil
	case "exit_block":
		d.readers.Delete(r.Reader)
		return object{}, open.(*kore.Consumer).Close()
	case "update":
		return contract.ReceiptObject(d.client.Update(ctx, []kore.Key{r.Key.Build()}, func(rows []*kore.Row) (*kore.Batch, error) {
			time.Sleep(contract.Millis(r.WaitMs))
			if rows[0] != nil {
				return kore.NewBatch(), nil
			}
			return r.Batch.Build(), nil
		}))
	case "poll":
		ctx, cancel := context.WithTimeout(ctx, contract.Millis(r.WaitMs))
		defer cancel()
		records, err := open.(reader).Poll(ctx)
		if errors.Is(err, context.DeadlineExceeded) {
			err = nil
		}
		return object{"records": contract.Each(records, contract.RecordObject)}, err
	case "abandon_commit":
		ctx, cancel := context.WithCancel(ctx)
		cancel()
		open.(*kore.Consumer).Commit(ctx, r.Batch.Build())
		return object{}, nil
	case "process":
		return object{}, d.process(ctx, r)
	case "commit_offsets":
		return object{}, open.(*kore.Consumer).CommitOffsets(ctx)
	case "close":
		d.readers.Delete(r.Reader)
		if consumer, ok := open.(*kore.Consumer); ok {
			return object{}, consumer.Leave(ctx)
		}
		return object{}, open.(*kore.Tail).Close()
	case "orders":
		return runOrders(ctx, d.client, r)
	}
	return nil, errors.ErrUnsupported
}

func (d *driver) process(ctx context.Context, r request) error {
	defer func() {
		if recover() != nil {
			os.Exit(1)
		}
	}()
	config := kore.GroupConfig{Group: r.Group, Stream: r.Stream, Instance: "only", SessionTimeout: contract.Millis(r.SessionTimeoutMs)}
	policy := kore.RetryPolicy{DeadLetters: r.DeadLetters, BackoffMax: 200 * time.Millisecond}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	err := d.client.Process(ctx, config, policy, func(ctx context.Context, records []kore.Record) (*kore.Batch, error) {
		defer overwrite(records)
		if first := records[0]; first.LastError != nil && first.Attempt == r.GivesUpAt {
			return nil, fmt.Errorf("%w: after %v", kore.ErrDeadLetter, first.LastError)
		}
		if r.Stops {
			stop()
			return nil, ctx.Err()
		}
		batch := kore.NewBatch()
		if r.HasOutage {
			_, err := d.client.Commit(ctx, batch.Add(kore.Key{Table: r.Table, Name: "outage"}, 1))
			return nil, errors.Join(err, errors.New("an outage"))
		}
		for _, record := range records {
			if string(record.Value) == "crash" {
				panic("a crash")
			}
			if string(record.Value) == "cancelled" && record.Attempt == 1 {
				return nil, context.Canceled
			}
			if string(record.Value) == "hopeless" {
				_, err := d.client.Get(ctx, kore.Key{Table: r.Table + ".missing", Name: "key"})
				return nil, fmt.Errorf("%w: %w", kore.ErrDeadLetter, err)
			}
			if string(record.Value) == "named" {
				batch.WithID(kore.UndatedID("named", 10*time.Minute))
			}
			if string(record.Value) == "wrapped" {
				d.client.Commit(ctx, kore.NewBatch().Add(kore.Key{Table: r.Table, Name: "calls"}, 1))
				if _, err := d.client.Get(ctx, kore.Key{Table: r.Table, Name: "unreachable"}); err != nil {
					return nil, fmt.Errorf("the lookup failed: %w", err)
				}
			}
			if string(record.Value) == "impatient" {
				d.client.Commit(ctx, kore.NewBatch().Add(kore.Key{Table: r.Table, Name: "calls"}, 1))
				if err := d.getImpatiently(ctx, kore.Key{Table: r.Table, Name: "unreachable"}); err != nil {
					return nil, err
				}
			}
			if string(record.Value) == "scanning" {
				d.client.Commit(ctx, kore.NewBatch().Add(kore.Key{Table: r.Table, Name: "calls"}, 1))
				row, err := d.client.Get(ctx, kore.Key{Table: r.Table, Name: "cursor"})
				if row != nil {
					_, _, err = d.client.ScanPage(ctx, kore.Scan{Table: "scanned", From: "a", To: "z", Reverse: true}, 1, string(row.Value))
				}
				if err != nil {
					return nil, err
				}
			}
			if string(record.Value) == "slow" {
				d.client.Commit(ctx, kore.NewBatch().Add(kore.Key{Table: r.Table, Name: "calls"}, 1))
				time.Sleep(2 * time.Second)
			}
			batch.Add(kore.Key{Table: r.Table, Name: string(record.Value)}, 1)
		}
		return batch, nil
	})
	if err == context.Canceled {
		return nil
	}
	return err
}

func overwrite(records []kore.Record) {
	for _, record := range records {
		clear(record.Key)
		clear(record.Value)
		for _, header := range record.Headers {
			clear(header.Value)
		}
		clear(record.Headers)
	}
}

func (d *driver) getImpatiently(ctx context.Context, key kore.Key) error {
	ended := make(chan error, 1)
	go func() {
		_, err := d.client.Get(ctx, key)
		ended <- err
	}()
	select {
	case err := <-ended:
		return err
	case <-time.After(time.Second):
		return errors.New("the lookup timed out")
	}
}
