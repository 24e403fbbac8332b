# Bug 132: an original could undo what its clone wrote

**A copy voids its original's [flush record](../flush-record.md) where it can reach it. Where it cannot, it passes over no peer that the
original could go on with, and `trust-disk` needs `--original-is-gone`.**

**How it showed.** A is killed, and a copy of its disk starts elsewhere. An operator trusts it while C is away, and it commits with
B. The copy ends, and the original starts again on its own machine, which has not rebooted. It meets C while B is away, and the two
go on without those writes. It needed no operator if an empty disk answered the copy at C's address.

**Cause.** To A and C this is exactly the restart for which the flush record exists. Neither was told anything, so only the copy
can hold back. It took part without C in two ways: by trust, and by passing over a voter that is retired or whose volume is late.

**Fix.**

- A record's name begins with the disk's ID. At its start, and again when it is trusted, a process deletes the records of that disk at
  other paths. It leaves one that a running process holds, since a stray clone must not cost a sound node its record.
- The `epochs` file ends with the machine on which the disk last ran. A disk that starts on another *has moved*, and stays so across
  restarts until a process has been past probation in every group. The peers have then saved an epoch that exposes the original.
- A disk that has moved, or whose other copy runs on the same machine, may have an original. It passes over no voters that would be
  a quorum with that original, and its status names them.
- `trust-disk` refuses such a disk, unless the operator also states that no other copy runs or will ever be started.

A machine is known by `/etc/machine-id`, its host name and its first network card, and by the runtime directory and the user, since
those decide which records a process can see. A container that has only a name counts each boot of its host as another machine.
Within one boot, [the file system of the records](bug-201-two-containers-of-one-name.md) counts too.

**The other option** was a lease on the record, which a trust would outwait. It must last as long as any restart that should need no
operator, so every trust would take that long. And an original that starts within its lease goes on with C, which the copy cannot know.

**Test.** In `sim/tests/sim/cloned_disk.rs`: `an_original_undoes_nothing_that_its_trusted_clone_wrote` and
`an_original_undoes_nothing_that_its_clone_wrote_while_a_volume_was_late`. The first used to expect the trust to succeed. On real processes, in
`cli/tests/cluster/restarts.rs`: `an_original_undoes_nothing_that_its_trusted_copy_on_the_same_machine_wrote` and
`a_disk_from_another_machine_is_trusted_only_if_its_original_is_gone`.

**Cost.** Trusting a disk that has moved takes one more flag. A disk that moves while another replica of three is lost waits for an
operator. Starting a copy on the same machine makes the stopped original wait for all its peers.

**What it rests on.** The operator's word, and that two machines differ in one of those names. The word is that a disk is the one that
its node last wrote to. The model shows that this matters even if the later copy wrote nothing: if the original is trusted after that
copy has run, the copy can go on by its own flush record. The original does not refuse. It would learn of that run from its first peer, but that
looks like any old copy, which `trust-disk` exists to overrule.
