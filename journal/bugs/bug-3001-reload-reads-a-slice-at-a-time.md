# Bug 3001: a survivor loaded its old state a slice at a time

**Fixed. It reads eight slices at a time, as a transfer can.**

**Who found it.** Seed 93005853 with `--mixed`, on `ccc60db2`.

**How it showed.** `recover` had not ended after a minute. The survivor had unloaded three states, and was still reading them back.

**Cause.** Each read took one slice, and waited for the disk.

**Fix.** A reload, for which the whole group waits, takes the largest chunk.

**Cost.** A shard loads up to 2 MiB in one step, only during `recover`.

**Test.** `a_survivor_with_a_slow_disk_loads_its_old_state_in_few_reads`.
