package main

// Episodes inside one machine: calls to the disk that fail now and then, slow shards, and changed settings.

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
)

// The calls that shim.c can make fail, in the order of their bits.
var failable = []string{"read", "write", "open", "create", "rename", "unlink", "truncate", "writeback"}

// failCalls makes some of these calls fail on the node's disk, until the next heal.
func (m *Nemesis) failCalls(n *Node, cause syscall.Errno, calls ...string) {
	var mask int64
	for _, call := range calls {
		mask |= 1 << slices.Index(failable, call)
	}
	perMille := []int64{20, 200, 1000}[m.dice.IntN(3)]
	folder := m.dice.IntN(len(folders))
	m.rig.fault("%v: %d in 1000 of %v under /%s fail with %q", n, perMille, calls, folders[folder], cause)
	n.turn(knobErrno, int64(cause))
	n.turn(knobPerMille, perMille)
	n.turn(knobFolder, int64(folder))
	n.turn(knobCalls, mask)
}

// The parts of a data directory to which shim.c can confine failures. The first is all of it.
var folders = []string{"", "wal", "checkpoints", "events"}

// failDisk gives one node errors of its device. It may stop for those, but must lose and invent nothing.
func (m *Nemesis) failDisk() {
	n := m.victim()
	for range 3 {
		n.mayExit.Store(true)
		m.failCalls(n, syscall.EIO, failable[m.dice.IntN(3)], failable[m.dice.IntN(len(failable))])
		m.wait(1, 3)
		m.expectService("stuck", m.allParts(), m.rig.except(n))
		n.turn(knobCalls, 0)
		m.wait(0.5, 1)
		n.start()
		until(serveLimit, n.isReady)
	}
	// As in damageOne, it must find its damage before another node is harmed.
	[]func(){n.kill, n.cutPower}[m.dice.IntN(2)]()
	m.recover()
	m.replayAll([]*Node{n})
}

// flickerRoom is another program that fills and frees every disk, so that a write may fail at any step.
func (m *Nemesis) flickerRoom() {
	for _, n := range m.rig.members() {
		m.failCalls(n, syscall.ENOSPC, "write", "create", "rename")
	}
	m.wait(2, 5)
	m.rig.heal()
	m.wait(0, 2)
	each(m.rig.members(), []func(*Node){(*Node).kill, (*Node).cutPower, func(*Node) {}}[m.dice.IntN(3)])
}

// slowShards slows one shard after another, so that Raft groups move between shards, and then does other harm.
func (m *Nemesis) slowShards() {
	moves := func() (count int) {
		for _, n := range m.rig.members() {
			count += strings.Count(n.said(), "migrated a partition")
		}
		return count
	}
	before := moves()
	for range 3 {
		for _, n := range m.rig.members() {
			shard := 1 + m.dice.Int64N(3)
			m.rig.fault("slow shard %d of %v", shard, n)
			n.turn(knobSlowShard, shard)
		}
		m.wait(1, 2.5)
	}
	for range moves() - before {
		m.h.expect("(moves between shards)", true, "")
	}
	[]func(){m.meddle, m.killAll, m.cutPowerOfAll, m.drainNode, m.backUp}[m.dice.IntN(5)]()
}

// changeSettings restarts nodes with settings of their own, which they keep. Their shards replay a log that other
// shards wrote, and a node that is further away has its messages overtaken.
func (m *Nemesis) changeSettings() {
	nodes := m.shuffled(m.rig.members())
	nodes = nodes[:1+m.dice.IntN(len(nodes))]
	each(nodes, []func(*Node){(*Node).kill, (*Node).stop, (*Node).cutPower}[m.dice.IntN(3)])
	for _, n := range nodes {
		n.settings = []string{fmt.Sprint("--shards=", 1+m.dice.IntN(4)), fmt.Sprintf("--network-delay=%dms", 10*m.dice.IntN(2)), fmt.Sprint("--compress-events=", m.flip(0.5))}
		m.rig.fault("give %v %v", n, n.settings)
		n.boot()
	}
}
