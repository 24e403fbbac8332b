# Bug 1611: a restart just after a resume hides it, and writes are lost

**This is open. It needs a resume from a snapshot of memory that the hypervisor does not count, a second replica that is cut off, and a third that is away.**

**Found by.** The trials of [bug 23](bug-023-resumed-machine.md), on real processes.

**How it shows.** A machine is resumed with its clock moved on, and its process is killed before it runs. The next process serves with the replica that was cut off, without the writes since the snapshot.

**Cause.** Only the kernel's count of keepalives shows such a resume, and that ends with the process.

**What was tried.** A process that starts over 5 s after the last one heard a peer took that for lost time, as after a reboot. The simulator's story then kept the write. But nine of the 83 other stories of restarts and old disks failed,
among them `a_restart_while_another_node_is_down_needs_no_operator`. A plain kill beside a dead node would need an operator.

**Why it cannot be fixed.** C is cut off in both of these runs. In the first, A's memory is saved, A and B commit a write, B dies, and A is resumed and its node is restarted. In the second, A's node freezes at the moment of the snapshot, B dies,
and a supervisor kills A's node and starts it. The new process has the same disk, flush record, boot ID, clocks and messages in both. In the second run it must serve: a node that is killed and started while another is down needs no operator.
The runs differ only in whether the kernel ran meanwhile, and nothing that a node can rely on records that.

| lead | why it fails |
|---|---|
| A second process holds the counting socket. | A container's restart, or a kill of its control group, ends both. And a snapshot can be taken while neither runs. |
| The kernel's time of the old process's death, as System V's shared memory keeps it. | It is the same in both runs. |
| The kernel's counts of interrupts or context switches. | An idle kernel has no least rate, and the restart itself adds to them. |
| Quorums that overlap in two nodes. | They need five replicas, or give up writes while one of three is down. |

**Test.** `a_resumed_machine_undoes_no_write_if_its_process_is_killed_before_it_runs` is expected to fail.
