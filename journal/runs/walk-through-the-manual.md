# A cluster's life, by the manual alone

**Result. The manual took a cluster through founding, securing, growing, an upgrade, a backup and a restore, and nothing was lost. Four
commands failed as the docs or the help led to them, and six more things misled. All ten are corrected.**

The walker was a model that had read the README, the changelog and `docs/`, and no source. To found the old cluster, it read that release's `running.md`. Nodes were real
processes on 10.0.0.1 to 10.0.0.7, in one network namespace, on a machine whose clock is not synchronised. The releases were `7e9ce451` (0.1.0) and `5e9d2a8b`.

## The walk

1. Three new nodes were founded with `--insecure`, given a batch, stopped, and started with `--certs`. A user was created, and a fourth node joined.
2. Three secured nodes of 0.1.0 took 200 batches with chosen IDs, a key with a TTL and a user. They grew to four, and were backed up.
3. All were stopped, and started with the new release and their old flags. One started 3 s late. The 200 events and a scan's first page of rows were unchanged, and a retry of an old batch was a replay.
4. A user with only `read:backup` took an incremental backup on the old release's, and then a full one, which verified.
5. That was restored to three new addresses, with 48 Raft groups. The 201 rows and 200 events were equal, and the old token worked. The one expiry time was 4.3 s later, as `clocks.md` allows without synchronised clocks.
6. Release 0.1.0 refused an upgraded directory, and wrote a new one from its own backup.

## What stopped it

| what happened | the mend |
|---|---|
| "`--insecure` can take the place of `--certs`", but `kore cluster init` has no such flag. | `running.md` says that only the nodes take it. |
| `kore cluster status` refused the `--certs` that `init` had just needed, and the page did not say how else to log in. | The page shows both commands, and why they differ. |
| The usage line of `kore restore` had the backup's name before its location. That order fails. | The line is right, and a test checks every command's. |
| The recipe for systemd installed no certificates, and a node's user cannot read the key that root creates. This was tried with `setpriv`, not systemd. | The recipe installs them for that user. |

## What misled it

| what happened | the mend |
|---|---|
| The example of adding a node had `--rack b`, and that of founding had no racks. Pasted, the fourth node took a replica of every partition, and a rack cannot be changed. | The example has no rack, and founding mentions racks. |
| The status then said "48 replicas each", under a table that said 512. | It says "Raft groups". |
| An `init` timed out for a missing seed, and took effect when that seed started. The next said that the cluster "exists already". | `running.md` says so. |
| `kore cluster version` showed the new version for a node that had yet to run the new release. | `operating.md` says that the status tells when an upgrade is done. |
| The restored cluster was unhealthy because "every machine has rebooted", and none had. | The message names a restore too, and `backup.md` gives the command. |
| Nothing said that a restore to new addresses needs new certificates. A node starts with another's, and only clients fail, with a clear error. | `backup.md` says so. |
