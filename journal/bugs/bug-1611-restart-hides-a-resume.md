# Bug 1611: a restart just after a resume hides it, and writes are lost

**This is open. It needs a resume from a snapshot of memory that the hypervisor does not count, a second replica that is cut off, and a third that is away.**

**Found by.** The trials of [bug 23](bug-023-resumed-machine.md), on real processes.

**How it shows.** A machine is resumed with its clock moved on, and its process is killed before it runs. The next process serves with the replica that was cut off, without the writes since the snapshot.

**Cause.** Only the kernel's count of keepalives shows such a resume, and that ends with the process.

**What was tried.** A process that starts over 5 s after the last one heard a peer took that for lost time, as after a reboot. The simulator's story then kept the write. But nine of the 83 other stories of restarts and old disks failed,
among them `a_restart_while_another_node_is_down_needs_no_operator`. A plain kill beside a dead node would need an operator.

**What is left to try.** Another process could hold the counting socket across the restart, such as systemd's store of file descriptors. A container has none. Quorums that overlap in two nodes need five replicas, or give up writes while one of three is down.

**Test.** `a_resumed_machine_undoes_no_write_if_its_process_is_killed_before_it_runs` is expected to fail.
