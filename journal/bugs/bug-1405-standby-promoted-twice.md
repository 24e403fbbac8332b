# `standby run` made the promoted cluster a second time

**On empty mount points it brought the cluster back at the old cut, with the same ID.**

- **Found by** an independent test of the second site.
- **How it showed.** The second site restarted with its volumes late, and a claim committed twice. With the volumes there the command failed, so the manual's supervisor never started the node.
- **Cause.** Nothing recorded that a node had been promoted.
- **Fix.** A directory gets a random token, which is stored once under the node's name before the identity is written. Any other directory is refused. A promoted one is accepted as it is.
- **Cost.** A standby needs the right to write under `log/standby/`. Nodes that an earlier release promoted have no such record.
- **Test.** `a_standby_that_runs_again_accepts_its_promoted_directory_and_refuses_an_empty_one`.
