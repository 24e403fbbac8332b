# Bug 9600: an upgrade killed nodes with SIGPIPE

**A node calls `execve` itself, and so ignores SIGPIPE throughout.**

**Found by** an independent test of upgrades.

**How it showed.** A client hung up as a node switched programs, and the node died. systemd counts that signal as a clean exit, so the node stayed down.

**Cause.** Rust's `Command::exec` resets SIGPIPE before it replaces the program, while the other threads still write to sockets. A `pre_exec` hook runs after the reset, so it would only narrow the gap.

**Fix.** Every start in place goes through `execve`. The unit has `Restart=always`. A node of 0.3.0 makes its own switch, so the changelog has the operator install that unit first.

**Test.** `a_node_ignores_sigpipe_throughout_a_switch` switches to a script, and reads which signals it has inherited as ignored.

**Cost.** The unit also restarts a node that somebody stops with `kill`.
