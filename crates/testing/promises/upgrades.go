package main

// `kore cluster upgrade`, to releases that are copies of the program under test.

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

const (
	// program is the symbolic link by which everything runs Kore.
	program = "/run/kore"
	// The byte after stamp is the program's cluster version.
	stamp = "Kore cluster version:"
)

// linkProgram installs the first release.
func linkProgram() {
	sh(`ln -s "$(realpath "$KORE")" %s`, program)
	os.Setenv("KORE", program)
}

// install replaces the program with a copy whose cluster version is higher by so much, and returns that.
func (r *Rig) install(higher byte) string {
	content, err := os.ReadFile(program)
	if err != nil || bytes.Count(content, []byte(stamp)) != 1 {
		abort("the program's cluster version is not in one place: %v", err)
	}
	at := bytes.Index(content, []byte(stamp)) + len(stamp)
	earlier, _ := filepath.Glob(program + ".*")
	release, version := fmt.Sprint(program, ".", now().Milliseconds()), content[at]+higher
	r.fault("install a release with cluster version %d", version)
	// A file cannot be run while it is open for writing, as it may be in any child of ours.
	sh(`cp %[1]s %[2]s; printf '\%[3]o' | dd of=%[2]s bs=1 seek=%[4]d conv=notrunc; ln -s %[2]s %[1]s.link; mv -T %[1]s.link %[1]s`,
		program, release, version, at)
	for _, it := range earlier {
		os.Remove(it)
	}
	return release
}

// upgrade repeats the command until it succeeds, mostly beside other harm. Every node must then run the release.
func (m *Nemesis) upgrade(higher byte) {
	release := m.rig.install(higher)
	if higher > 0 && m.follower != nil {
		m.expectFollowers()
		m.rig.fault("restart kore backup follow and any standby with that release")
		if m.standby != nil {
			m.standby.end()
			m.standBy()
		}
		m.follower.end()
		m.follow()
	}
	var meddling sync.WaitGroup
	if m.flip(0.7) {
		meddling.Go(m.meddle)
	}
	m.command("cluster", "upgrade", "--yes", "--max-pause="+serveLimit.String())
	meddling.Wait()
	m.recover()
	for _, n := range m.rig.members() {
		running, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", n.process.Load().Process.Pid))
		m.h.expect("not-upgraded", running == release, "%v runs %s after an upgrade to %s", n, running, release)
	}
}
