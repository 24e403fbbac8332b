# Bug 23: a machine that is resumed from a snapshot of its memory undoes writes

**A process starts again, on probation, if a peer echoes a stamp that its machine has forgotten, if its clock has stood still, or if
the hypervisor has counted a resume. With none of those signs, no code can tell a resume from a pause of the whole machine.**

**How it showed.** A and B commit a write that C misses. B goes away, and A's machine is resumed from before the write. A and C
go on without it.

**Cause.** Only a start begins probation, and such a process never starts again. The [flush record](flush-record.md) goes back with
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
- Linux keeps ACPI's generation ID from processes, but `/dev/vmclock0` has a count of resumes where the hypervisor offers one. A node
  reads it for each handshake and heartbeat, and a new count is a new boot. That also voids the record of a process that had ended before
  the snapshot. The layout is from the kernel's header.

None of this has been tried under a hypervisor. What TCP and the clocks do there is argued.

**What remains.** Suppose that the hypervisor says nothing and moves the clock on, and that C has heard
nothing from A or B since before the snapshot. Take two runs that are the same until then. In the first, A's whole machine is paused at that
moment, B dies, and A wakes with its clock moved on and reaches C. In the second, A and B commit a write, B dies, and A is resumed from that
moment and reaches C. A has the same memory in both, its kernel's too, and the same disk and clocks. C has had the same messages. So they act the
same in both. In the first they are a sound majority after a pause, a cut and one death, and are promised to serve with no operator. So they serve in
the second, and the write is lost. Any code that keeps the write in the second run waits in the first.

A resume that goes back by less than about 5 s is in the same class, as a live migration looks like it. Word from B would not change
what can be promised, since the network may lose that too.

**Tried: the kernel's keepalives.** That argument does not hold for a pause of the *process*, during which the kernel runs. A prototype kept an idle loopback
connection with a keepalive each second, and read the count from `TCP_INFO` at each stamp and handshake. A raw monotonic clock that had run 3 s more than
the count, at 1.125 s for each, counted as a reboot. A connection that had ended, or had never counted, gave no sign.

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

| while C is cut off, and before B dies | runs | today | with the sign |
|---|--:|---|---|
| A is resumed | 3 | the write is lost | A and C wait for B, and the write is kept |
| A is resumed, and its process is restarted before it runs | 3 | not run | the write is lost |
| A's machine is paused for 12 s | 3 | A and C serve | **A and C wait for B** |
| A's process is paused for 12 s: alone, with loopback dropped, with `lo` down, or with a leap of 30 s by libfaketime | 1 each | not run | A and C serve |

So the sign does what the argument allows, and no more. It was left out for two reasons.

- It ends the promise that a sound majority serves, for any virtual machine that stands still for over about 5 s, as on a host that swaps or during a slow migration.
  With B dead, that needs `trust-disk`. A pause that stops the clock has this cost already, and the sign would extend it to all the others.
- It does not close the bug. The count ends with its process, so it misses a snapshot that was taken between two processes, and a restart just after the resume.
  It also misses a short resume, and a machine whose loopback has failed.

Any other sign in the kernel has the first fault too, by the argument above. Only the hypervisor knows which run it was.

**Test.** In `sim/tests/old_disk.rs`, `a_machine_that_is_resumed_from_a_snapshot_undoes_no_write` and those after it.
`a_resumed_machine_undoes_no_write_though_nobody_heard_it` is expected to fail. Any simulation fails if a node sees a sign with no cause.
On real processes, `a_node_that_has_forgotten_a_heartbeat_starts_again_and_waits_for_all_its_peers` and the three after it. Also
`a_resumed_machine_does_not_catch_up_however_long_it_is_cut_off`, and `an_idle_connection_between_neighbours_carries_rounds_of_stamps`.

**Cost.** About 80 bytes and one write to memory for each stamp, a packet a second each way on an idle connection, and 300 KB.
A virtual machine that is paused with its clock for over 3 s, and loses its connections, restarts its node. So does any resume where
they are counted. The node then waits as after a reboot: if another replica is down, for that one or for `trust-disk`.
Two nodes cannot tell whose clock is wrong. So a machine whose raw monotonic clock gains that much while it is cut off restarts the peers
that it then meets. Neither NTP nor setting the date moves that clock.

**Review.** The first fix echoed only heartbeats, by their time. It missed a restart after the resume, a peer that had heard other
messages, a cut of over an hour, and an idle connection. It also called every resume impossible to tell that no peer had heard, though
the clock shows it unless the hypervisor moves that on.
