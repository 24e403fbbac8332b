package main

// What a run may have besides: a tier, clocks that are not synchronised, a continuous backup, and a standby.

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	withTier    = "tier"
	withNoNTP   = "no-ntp"
	withCerts   = "certs"
	withKIP848  = "kip-848"
	withFollow  = "follow"
	withStandby = "standby" // It needs withFollow.

	tierStore, followStore, standbyDirs = "/run/tier", "/run/follow", "/run/standby"
)

var features = []string{withTier, withNoNTP, withCerts, withKIP848, withFollow, withStandby}

func (r *Rig) has(feature string) bool { return slices.Contains(r.features, feature) }

// background runs the kore command until it ends by itself or is stopped.
type background struct {
	*exec.Cmd
	ended chan struct{}
	log   string
}

func (r *Rig) spawn(name string, words ...string) *background {
	b := &background{exec.Command(os.Getenv("KORE"), words...), make(chan struct{}), filepath.Join(r.out, name+".log")}
	log, _ := os.OpenFile(b.log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	defer log.Close()
	fmt.Fprintf(log, "==== started at %.2f s of the run\n", now().Seconds())
	b.Env, b.Stdout, b.Stderr = r.environment(r.nodes), log, log
	if err := b.Start(); err != nil {
		abort("%v", err)
	}
	go func() { b.Wait(); close(b.ended) }()
	return b
}

func (b *background) hasEnded() bool {
	select {
	case <-b.ended:
		return true
	default:
		return false
	}
}

func (b *background) end() { b.Process.Kill(); <-b.ended }

func (b *background) said() string {
	log, _ := os.ReadFile(b.log)
	return string(log[max(0, len(log)-600):])
}

// The tier.

// takeTierAway makes the store a file, so that no node can write to it.
func (m *Nemesis) takeTierAway() {
	m.rig.fault("take the tier away")
	swap := func() {
		if err := unix.Renameat2(unix.AT_FDCWD, tierStore, unix.AT_FDCWD, tierStore+".away", unix.RENAME_EXCHANGE); err != nil {
			abort("%v", err)
		}
	}
	swap()
	m.wait(1, 3)
	m.expectService("tier-stops-writes", m.allParts(), m.rig.members())
	m.meddle()
	m.wait(0, 4)
	swap()
}

// countTierReads shows that readers were really served from the tier.
func (c *Client) countTierReads() {
	total := 0.0
	for _, n := range c.rig.members() {
		if response, err := c.web.Get(strings.TrimSuffix(c.url(n.index, ""), "v1/") + "metrics"); err == nil {
			text, _ := io.ReadAll(response.Body)
			response.Body.Close()
			for _, match := range regexp.MustCompile(`kore_tier_transferred_bytes_total\{[^}]*"in"[^}]*\} (\S+)`).FindAllSubmatch(text, -1) {
				bytes, _ := strconv.ParseFloat(string(match[1]), 64)
				total += bytes
			}
		}
	}
	say("the running nodes have served %.0f KiB from the tier", total/1024)
}

// Clocks that are not synchronised.

// acceptClocks is the operator's part after a stop of all machines, when the status says that nothing is served.
func (m *Nemesis) acceptClocks() {
	if m.rig.has(withNoNTP) {
		m.acceptClocksIfAsked()
	}
}

// wasCutWithWrongClocks says whether most clocks may not have been synchronised at the backup's cut. NTP then cannot give a restore the time.
func (m *Nemesis) wasCutWithWrongClocks(backup *Backup) bool {
	return slices.ContainsFunc(m.h.Episodes, func(e Episode) bool {
		isBeforeCut := func(lost T) bool { return e.Start <= lost && lost < min(e.End, backup.End) }
		return backup.Start < e.End && slices.ContainsFunc(m.clocksLost, isBeforeCut)
	})
}

func (m *Nemesis) acceptClocksIfAsked() {
	output, _ := m.rig.cli(20*second, "cluster", "status", "--json", "--timeout=3s")
	var status struct{ Problems []struct{ Kind string } }
	json.NewDecoder(strings.NewReader(output)).Decode(&status)
	if slices.ContainsFunc(status.Problems, func(p struct{ Kind string }) bool {
		return p.Kind == "clocks_disagree"
	}) {
		output, _ := m.rig.cli(serveLimit, "cluster", "accept-clocks", "--yes")
		m.rig.fault("kore cluster accept-clocks: %s", strings.ReplaceAll(output, "\n", " "))
	}
}

// The continuous backup, and the standby.

const siteLease = 20 * second

func (m *Nemesis) follow() {
	m.follower = m.rig.spawn("follow", "backup", "follow", followStore, "--every=500ms", "--base-every=1m")
}

func (m *Nemesis) standBy() {
	words := []string{"standby", "run", followStore, "--nodes", addresses(m.rig.nodes[:3]), "--replicas=3", "--lease=" + siteLease.String()}
	for _, n := range m.rig.nodes[:3] {
		words = append(words, "--into", fmt.Sprintf("%s=%s/%v", n.address(), standbyDirs, n))
	}
	m.standby = m.rig.spawn("standby", words...)
}

func (m *Nemesis) beginFollowing() {
	if !m.rig.has(withFollow) {
		return
	}
	m.initBackups(followStore)
	m.follow()
	verifies := func() bool { _, ok := m.rig.cli(serveLimit, "backup", "verify", followStore, "--at=latest"); return ok }
	hasBase := until(serveLimit, verifies)
	if !m.h.expect("follow-fails", hasBase, "there is no first base: %s", m.follower.said()) {
		panic(giveUp{})
	}
	if m.following = now(); m.rig.has(withStandby) {
		sh("mkdir -p %s", standbyDirs)
		m.standBy()
	}
}

func (m *Nemesis) expectFollowers() {
	m.h.expect("follow-fails", !m.follower.hasEnded(), "kore backup follow has ended: %s", m.follower.said())
	if m.standby != nil && !m.h.expect("standby-fails", !m.standby.hasEnded(), "kore standby run has ended: %s", m.standby.said()) {
		m.standBy()
	}
}

func (m *Nemesis) restartFollowers() {
	m.expectFollowers()
	m.rig.fault("kill kore backup follow")
	m.follower.end()
	m.meddle()
	if m.follow(); m.standby != nil && m.flip(0.5) {
		m.rig.fault("kill kore standby run")
		m.standby.end()
		m.standBy()
	}
}

// pauseFollower also asks for a promotion, which nothing can fence meanwhile, and withdraws it.
func (m *Nemesis) pauseFollower() {
	m.rig.fault("pause kore backup follow")
	m.follower.Process.Signal(unix.SIGSTOP)
	if m.standby != nil {
		time.Sleep(siteLease) // Only the standby renews the lease meanwhile.
	}
	m.wait(3, 6)
	m.expectService("follow-stops-writes", m.allParts(), m.rig.members())
	if m.standby != nil {
		output, ok := m.rig.cli(serveLimit, "standby", "promote", followStore, "--wait=1s", "--yes")
		m.h.expect("promoted-unfenced", !ok, "with no fence, kore standby promote said: %s", output)
		output, ok = m.rig.cli(serveLimit, "standby", "cancel", followStore)
		m.h.expect("promoted-unfenced", ok, "kore standby cancel: %s", output)
	}
	m.follower.Process.Signal(unix.SIGCONT)
}

var timeOfDay = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z`)

// restorePoints picks some times, and asks which cut each stands for. Then the standby is promoted.
func (m *Nemesis) restorePoints(end T) (points []*Backup) {
	if m.follower == nil {
		return nil
	}
	m.expectFollowers()
	defer m.follower.end()
	for tries := 0; tries < 6 && len(points) < 2; tries++ {
		asked := m.following + T(m.dice.Int64N(int64(end-m.following)))
		at := "--at=" + began.Add(asked).UTC().Format("2006-01-02T15:04:05.000Z")
		output, ok := m.rig.cli(3*time.Minute, "backup", "verify", followStore, at)
		say("kore backup verify at %.2f: %s", asked.Seconds(), strings.ReplaceAll(output, "\n", " "))
		cut, err := time.Parse(time.RFC3339Nano, timeOfDay.FindString(output))
		if m.h.expect("follow-fails", ok && err == nil || strings.Contains(output, "gap"), "kore backup verify %s: %s", at, output) && ok {
			// The cut is taken within its longest pause after the time that it shows.
			points = append(points, &Backup{Store: followStore, Name: at, Start: cut.Sub(began.Round(0)), End: cut.Sub(began.Round(0)) + 5*second})
		}
	}
	if m.standby != nil {
		defer m.standby.end()
		checkTimer := m.setTimerForFence()
		promotion := &Backup{Store: standbyDirs, Name: "standby", Start: now()}
		output, ok := m.rig.cli(3*time.Minute, "standby", "promote", followStore, "--yes")
		ok = m.h.expect("standby-fails", ok, "kore standby promote: %s", output) &&
			m.h.expect("standby-fails", until(healthLimit, m.standby.hasEnded) && m.standby.ProcessState.Success(), "after the promotion: %s", m.standby.said())
		if promotion.End = now(); ok {
			points = append(points, promotion)
			for _, part := range m.allParts() {
				op := &Op{Events: []Event{{At: SP{pay, part}, Named: true, Key: "late", Value: "late"}}}
				m.h.expect("fenced-commits", m.try(op, "send", viaGRPC, -1, 300*time.Millisecond).Out != committed, "partition %d commits after the promotion", part)
			}
			checkTimer()
		}
	}
	return points
}
