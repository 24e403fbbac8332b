# A replay stuck at a large dead letter

**A replay adds a letter to a batch only if the batch still fits with it.**

**Who found it.** An independent test of the libraries.

**How it showed.** One poll had 200 KB of letters and then one of 4,000,000 bytes. `kore stream replay` failed, and a rerun often built the same batch.

**Cause.** It added letters while the batch was under 2 MiB, which was safe while an event had at most 1 MiB.

**Fix.** It measures the batch with the next letter. Only the Rust client replays.

**Test.** `a_replay_sends_a_large_letter_apart_from_those_before_it`, in `crates/tools/cli/tests/cluster/dead_letters.rs`.
