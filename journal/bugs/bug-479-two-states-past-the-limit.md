# Bug 479: a follower passes its memory limit while it holds two states

**This is open. It gives no wrong answer, and never takes more than the machine or the cgroup has free.**

**How it shows.** A follower that the log no longer reaches loads a partition's new state beside its old one. If the machine has room, it passes `--memory-limit` by up to the size of the old one until it is done.

**Cause.** It [unloads the old state](bug-248-too-large-to-hold-twice.md) only if the machine cannot hold both.

**What is left to try.** It could unload for the limit too. An unloaded state still counts against the limit, because a restart would load it, so the transfer would need an account of its own.

A replica also passes its limits if its partition has no majority without it. That is no bug: [the guarantees](../../docs/guarantees.md#what-is-not-promised) say why.

**Test.** `a_follower_keeps_to_its_memory_limit_while_it_replaces_a_state`, in `sim/tests/sim/catch_up_at_a_memory_limit.rs`, is expected to fail. It first shows that the follower does unload on a machine of that size.

**Fixed since.** While the old state can be unloaded, the new one must fit beside it below the limit, and the old one is unloaded if it does not.
