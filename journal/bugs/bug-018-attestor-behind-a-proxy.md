# Bug 18: behind a proxy or a firewall, an old disk was attested

**Attestors are removed, and a record in the machine's memory shows that a disk is complete.**

**How it showed.** Two TCP proxies were down for some seconds. A peer took that for the end of a node that was still
committing, and later attested an old copy of its disk.

**Cause.** A closed connection and a refused one were taken for proof that no process ran.

**Fix.** See [flush-record](../flush-record.md).

**Test.** `a_refused_connection_does_not_show_that_no_process_ran`, in `sim/tests/sim/old_disk.rs`.

**Cost.** After a crash, a node waits for an absent replica if its container has a new `/dev/shm`, or its data directory
another path. `--runtime-dir` names another place for the record.
