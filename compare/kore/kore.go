// Package kore makes Kore's trials, with its own generator and verifier and a fresh cluster each.
package kore

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"

	"kore/compare/trial"
)

type Bench struct{ Binary, Dir string }

func (b Bench) Try(ctx context.Context, plan trial.Plan) (trial.Figures, error) {
	// The peers' tables start empty too.
	args := []string{"bench", "orders", "--local=3", "--preload=0", "--json", "--dir=" + b.Dir,
		fmt.Sprint("--rate=", plan.Rate),
		fmt.Sprintf("--warm-up=%dms", plan.WarmUp.Milliseconds()),
		fmt.Sprintf("--duration=%dms", plan.Duration.Milliseconds()),
	}
	if plan.HotBalance {
		args = append(args, "--hot-balance")
	}
	if plan.Fault == trial.KillLeader {
		args = append(args, "--fault=kill-hot-leader", fmt.Sprint("--fault-after=", trial.FaultAfter))
	}
	var progress bytes.Buffer
	bench := exec.CommandContext(ctx, b.Binary, args...)
	bench.Stderr = &progress
	bench.Cancel = func() error { return bench.Process.Signal(os.Interrupt) } // It then cleans up.

	// A run that is not verified fails, but still has a report.
	output, err := bench.Output()
	figures := trial.Failed
	if json.Unmarshal(lastLine(output), &figures) != nil {
		return figures, fmt.Errorf("%w: %s", err, lastLine(progress.Bytes()))
	}
	return figures, nil
}

func (b Bench) Version() string {
	output, _ := exec.Command(b.Binary, "--version").Output() // A trial will say what is wrong.
	return string(bytes.TrimPrefix(lastLine(output), []byte("kore ")))
}

func lastLine(text []byte) []byte {
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:]
}
