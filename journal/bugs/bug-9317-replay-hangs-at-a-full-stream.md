# A replay hung in silence while its target was full

**A replay fails with its last refusal once nothing has committed for its timeout.**

**Who found it.** An independent test of the clients and connectors.

**How it showed.** With `--timeout 2s`, it was still running after 40 s, and had printed nothing.

**Cause.** It retried every refusal that may pass, with no limit.

**Fix.** It notes when its offsets last moved. A rerun is safe.

**Test.** `a_replay_to_a_full_stream_fails_and_names_it`, in `crates/tools/cli/tests/cluster/replays.rs`.
