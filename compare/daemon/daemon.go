// Package daemon runs servers as processes that cannot outlive this one.
package daemon

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const (
	startsWithin = 90 * time.Second
	pollEvery    = 5 * time.Millisecond
)

type Daemon struct {
	process *os.Process
	crash   syscall.Signal
	log     string
	ended   chan struct{}
}

// Start sends the server's output to a log. The signal is the one that ends it at once, with
// nothing saved and nothing handed over.
func Start(server *exec.Cmd, log string, crash syscall.Signal) (*Daemon, error) {
	output, err := os.Create(log)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	server.Stdout, server.Stderr = output, output
	if server.SysProcAttr == nil {
		server.SysProcAttr = &syscall.SysProcAttr{}
	}
	server.SysProcAttr.Pdeathsig = crash
	if err := server.Start(); err != nil {
		return nil, err
	}
	d := &Daemon{server.Process, crash, log, make(chan struct{})}
	go func() {
		_ = server.Wait() // It only ever ends badly.
		close(d.ended)
	}()
	return d, nil
}

// Kill may be repeated.
func (d *Daemon) Kill() {
	_ = d.process.Signal(d.crash)
	<-d.ended
}

// Group is the servers of one cluster.
type Group []*Daemon

func (g Group) Kill() {
	for _, d := range g {
		d.Kill()
	}
}

// Await asks until the answer is no error. If one of the group ends first, it quotes its log.
func (g Group) Await(ctx context.Context, ask func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startsWithin)
	defer cancel()
	for {
		err := ask(ctx)
		if err == nil || ctx.Err() != nil {
			return err
		}
		for _, d := range g {
			select {
			case <-d.ended:
				log, _ := os.ReadFile(d.log)
				return fmt.Errorf("a server ended, saying:\n%s", log[max(0, len(log)-1000):])
			default:
			}
		}
		time.Sleep(pollEvery)
	}
}

// Run is for the programs that prepare a server's directory.
func Run(tool *exec.Cmd) error {
	if output, err := tool.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", tool.Path, err, output)
	}
	return nil
}

// FreeAddresses are on loopback, and all different.
func FreeAddresses(count int) (addresses []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}
