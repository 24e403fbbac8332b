// Compare measures one system at the order update, and prints its result as a line of JSON.
//
// `cargo xtask compare` installs the systems, runs this for each, and draws the results.
// README.md has the method, and the ways in which it is uneven.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"kore/compare/etcd"
	"kore/compare/job"
	"kore/compare/kafka"
	"kore/compare/kore"
	"kore/compare/postgres"
	"kore/compare/study"
	"kore/compare/trial"
)

var (
	system    = flag.String("system", "", "kore, postgres, etcd, kafka or kafka-no-fsync")
	installed = flag.String("installed", "", "its binary, or the directory of PostgreSQL's or of Kafka's jars")
	parent    = flag.String("dir", os.TempDir(), "where data is kept while it runs")
	ceiling   = flag.Int("ceiling", math.MaxInt, "the highest rate to try")
	warmUp    = flag.Duration("warm-up", 2*time.Second, "of each trial")
	duration  = flag.Duration("duration", 8*time.Second, "of each trial's measurement")
)

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmsgprefix)
	log.SetPrefix(*system + ": ")
	// So that the generator's own collector seldom adds to a peer's tail.
	debug.SetGCPercent(800)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp(*parent, "kore-compare-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	subject := study.Subject{Name: *system, FirstRate: 1000, Ceiling: *ceiling}
	var cluster job.Cluster
	switch *system {
	case "kore":
		bench := kore.Bench{Binary: *installed, Dir: dir}
		subject.Try, subject.Version, subject.HasNoWriterToKill = bench.Try, bench.Version(), true
		return report(ctx, subject)
	case "postgres":
		cluster, err = postgres.Start(ctx, *installed, dir)
	case "etcd":
		cluster, err = etcd.Start(ctx, *installed, dir)
	case "kafka", "kafka-no-fsync":
		subject.FirstRate, subject.CannotAdd = 125, true
		cluster, err = kafka.Start(ctx, *installed, dir, *system == "kafka")
	default:
		err = errors.New("there is no such system")
	}
	if err != nil {
		return fmt.Errorf("start: %w", err)
	}
	defer cluster.Stop()
	subject.Version = cluster.Version()
	subject.Try = func(ctx context.Context, plan trial.Plan) (trial.Figures, error) {
		return trial.Run(ctx, cluster, plan)
	}
	return report(ctx, subject)
}

func report(ctx context.Context, subject study.Subject) error {
	result, err := study.Run(ctx, subject, trial.Plan{WarmUp: *warmUp, Duration: *duration})
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
