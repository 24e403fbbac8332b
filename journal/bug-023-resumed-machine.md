# Bug 23: a machine that is resumed from a snapshot of its memory undoes writes

**A process starts again, on probation, if a peer echoes a heartbeat that it never sent, or if the hypervisor has counted a resume.
With neither sign, no node can tell a resume from a pause.**

**How it showed.** A and B commit a write that C misses. B goes away, and A's machine is resumed from before the write. A and C
go on without it.

**Cause.** Only a start begins probation, and such a process never starts again. The [flush record](flush-record.md) goes back with
the memory.

**Fix.**

- Each side of a handshake echoes the last heartbeat that it heard from the other. A process that never sent that one has gone
  back. It leaves a flush record that no log reaches, so that its disk counts as old, and starts again in place. The check is in the
  handshake because refusing votes is not enough: a resumed leader needs none. A resume breaks every connection that has carried a
  byte since the snapshot, because TCP's sequence numbers go back too.
- A heartbeat is known by the microsecond at which it was sent. A count would not do, since a resumed process that is cut off counts
  past the echo. A process remembers an hour of them.
- What a node has heard is kept beside its flush record. So a peer that restarts either remembers it, or has to hear every replica.
- Linux keeps ACPI's generation ID from processes, but `/dev/vmclock0` has a count of resumes where the hypervisor offers one. A node
  reads it for each handshake and heartbeat, and a new count is a new boot. That also voids the record of a process that had ended before
  the snapshot. The layout is from the kernel's header, and has not been tried under a hypervisor.

**What remains, and why no code can fix it.** Suppose that the hypervisor says nothing, and that C has heard nothing from A or B since
before the snapshot. Take two runs that are the same until then. In the first, A's machine is paused at that moment, B dies, and A wakes
and reaches C. In the second, A and B commit a write, B dies, and A is resumed from that moment and reaches C. A has the same memory, disk
and clocks in both, and C has had the same messages, so they act the same in both. In the first they are a sound majority after a pause, a cut
and one death, and must serve with no operator. So they serve in the second, and the write is lost. To wait in both would be to need all
three replicas after every pause or cut.

Three narrower cases could be told, and are not. C has heard something since the snapshot, but no heartbeat. Or the resumed process is
cut off from C for over an hour. Or a connection that carried nothing since the snapshot survives, and is used before C has dialled again.

**Test.** In `sim/tests/old_disk.rs`, `a_machine_that_is_resumed_from_a_snapshot_undoes_no_write` and the three after it.
`a_resumed_machine_undoes_no_write_though_nobody_heard_it` is expected to fail. On real processes, a test plays the peer:
`a_node_that_has_forgotten_a_heartbeat_starts_again_and_waits_for_all_its_peers`.

**Cost.** One write to memory for each heartbeat that is heard, and 300 KB. Where resumes are counted, a harmless one restarts the node too,
which then waits as after a reboot.
