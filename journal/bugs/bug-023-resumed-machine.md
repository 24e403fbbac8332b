# Bug 23: a machine that is resumed from a snapshot of its memory undoes writes

**A process starts again, on probation, if a peer echoes a stamp that its machine has forgotten, if its clock or its kernel has stood still, or if
the hypervisor has counted a resume. With none of those signs, no code can tell a resume from a short pause or a restart.**

**How it showed.** A and B commit a write that C misses. B goes away, and A's machine is resumed from before the write. A and C
go on without it.

**Cause.** Only a start begins probation, and such a process never starts again. The [flush record](../flush-record.md) goes back with
the memory.

**Fix.**

- Neighbours put a *stamp* on each of their connections, ten times a second while it is in use. Each side of a handshake echoes the last
  that it heard from the other. A machine that never sent that one has gone back. Its process leaves a flush record that no log reaches,
  so that its disk counts as old, and starts again in place. The check is in the handshake because refusing votes is not enough: a
  resumed leader needs none.
- A stamp has the time at which it was sent, and a process remembers half an hour of those. It also has a *round*, which ends only when the
  peer echoes it. So a resumed machine cannot count past the echo, however long it is cut off.
- The rounds, and what a node has heard, are kept beside its flush record. So a node that restarts either remembers them, or has to hear
  every replica. See [bug 200](bug-200-resumed-and-restarted.md).
- A resume breaks every connection that has carried a byte since the snapshot, because TCP's sequence numbers go back too. So an idle
  connection between neighbours carries a stamp every second. If the two are cut off, that ends it within about 5 s.
- The echo says how long ago the stamp was heard. If that is 3 s and 0.1% more than the sender's clock has run since, that clock has stood
  still or gone back. The peer needs to have heard nothing since the snapshot for that. A pause of a virtual machine looks the same,
  as a reboot looks like an old disk, and so it counts as a reboot. Only a handshake checks this: a pause that the connections
  have survived was no resume, and one clock that jumps must not restart all its peers.
- A clock that has run while the kernel has not counts as a reboot too: see below.
- Linux keeps ACPI's generation ID from processes, but `/dev/vmclock0` has a count of resumes where the hypervisor offers one. A node
  reads it for each handshake and heartbeat, and a new count is a new boot. That also voids the record of a process that had ended before
  the snapshot. The layout is from the kernel's header.

None of this has been tried under a hypervisor. What TCP and the clocks do there is argued.

**A resume that moves the clock on.** Suppose that the hypervisor says nothing and moves the clock on, and that C has heard
nothing from A or B since before the snapshot. Take two runs that are the same until then. In the first, A's whole machine is paused at that
moment, B dies, and A wakes with its clock moved on and reaches C. In the second, A and B commit a write, B dies, and A is resumed from that
moment and reaches C. A has the same memory in both, its kernel's too, and the same disk and clocks. C has had the same messages. So they act the
same in both. In the first they are a sound majority after a pause, a cut and one death. Any code that keeps the write in the second run
waits in the first. Kore waits, as a lost write is worse.

It does not wait after less than about 5 s, as a live migration looks like that. Word from B would not change
what can be promised, since the network may lose that too.

**The kernel's keepalives.** A pause of the *process* differs, since the kernel runs meanwhile. A node keeps an idle loopback
connection with a keepalive each second, and reads the count from `TCP_INFO` each second, and at each stamp and handshake. If, between two readings, the raw monotonic clock has run 3 s more than
the count allows, at 1.25 s for each and one to spare, that counts as a reboot. A connection that has ended, or has never counted, gives no sign.

The count of segments *sent* showed no false sign. That of segments received would have. These are single runs of the connection alone, on Linux 7.3, at a load of 60 to 120 on 32 cores:

| | seconds | sent | received |
|---|--:|--:|--:|
| no fault, or eight busy loops on the process's core for 20 s | 70 | 68 | 68 |
| `SIGSTOP`, or the cgroup freezer, for 60 s | 70 | 68 | 68 |
| `SIGSTOP` for 600 s | 610 | 595 | 595 |
| all packets dropped on input or on output, or `lo` down, for 60 s | 70 | 68 | 9 or 10 |
| all packets dropped for 150 s | 160 | 131, and it ends | 3 |
| packets rejected with a reset | 70 | 4, and it ends | 4 |

Then three real nodes ran the two runs above, with no hypervisor. A's machine stood still by `SIGSTOP`, with its keepalives turned off from outside. For a resume, a twin with A's
disk, flush record and address made the write meanwhile. That a real kernel sends just one keepalive after its clock has leapt is argued.

| while C is cut off, and before B dies | runs | without it | with the sign |
|---|--:|---|---|
| A is resumed | 3 | the write is lost | A and C wait for B, and the write is kept |
| A is resumed, and its process is restarted before it runs | 3 | not run | the write is lost |
| A's machine is paused for 12 s | 3 | A and C serve | **A and C wait for B** |
| A's process is paused for 12 s: alone, with loopback dropped, with `lo` down, or with a leap of 30 s by libfaketime | 1 each | not run | A and C serve |

**What remains.** The count ends with its process. So it misses a snapshot that was taken between two processes, and a restart just after the resume. Those look like a node that was killed
and started, which must serve. It also misses a short resume, a snapshot in the first two seconds of a process, and a machine whose loopback has failed or whose kernel does not count. The simulator's machines have no keepalives.

**Test.** In `sim/tests/sim/resumed_machine.rs`, `a_machine_that_is_resumed_from_a_snapshot_undoes_no_write` and those after it.
`a_resumed_machine_undoes_no_write_though_nobody_heard_it` is expected to fail. Any simulation fails if a node sees a sign with no cause.
On real processes, `a_node_that_has_forgotten_a_heartbeat_starts_again_and_waits_for_all_its_peers` and the four after it. Also
`a_resumed_machine_does_not_catch_up_however_long_it_is_cut_off`, and `an_idle_connection_between_neighbours_carries_rounds_of_stamps`.

**Cost.** About 80 bytes and one write to memory for each stamp, a packet a second each way on an idle connection, and 300 KB. Two file descriptors, and a keepalive a second on loopback.
A virtual machine that is paused with its clock for over 3 s, and loses its connections, restarts its node. So does one that stands still for about 5 s while its clock runs. So does any resume where
they are counted. The node then waits as after a reboot: if another replica is down, for that one or for `trust-disk`.
Two nodes cannot tell whose clock is wrong. So a machine whose raw monotonic clock gains that much while it is cut off restarts the peers
that it then meets. Neither NTP nor setting the date moves that clock.

**Review.** The first fix echoed only heartbeats, by their time. It missed a restart after the resume, a peer that had heard other
messages, a cut of over an hour, and an idle connection. It also called every resume impossible to tell that no peer had heard, though
the clock shows it unless the hypervisor moves that on.

**Review of the keepalives.** It looked for false signs, since each restarts a node, and changed four things.

- A count that stopped while the process ran on was a sign, though a resume moves the clock in one leap. One stalled processor could have caused that. Now only the time between two readings counts.
- The allowance of 1.125 s had no room for NTP, which slows the kernel's timers but not the raw clock. That would have added up in a long pause of the process.
- A handshake was assumed to take two segments. Now they are counted.
- A node never started if a packet filter lost the last segment of that handshake. Now it goes on after a second, without the sign.

Real nodes then saw no sign in one run each of these: a count that stops; a reset during a pause; no file descriptors; a clock that libfaketime runs three times as fast;
no loopback address; loopback dropped; 150 s of pauses of up to 7 s; and a pause of 420 s. No sandbox such as gVisor was tried. A short or zero `TCP_INFO` gives no sign.
A count that stops *during* a pause of the process still does, as when the processor that has the timer stalls too.

**Closed.** What remains is a stated assumption, whose bound `a_resume_that_leaves_no_sign_loses_only_the_writes_since_its_snapshot` shows.
