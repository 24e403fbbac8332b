# Turning compaction off deleted the keys of a busy stream within its limit

**The leader logs what a pass has freed before it measures new events.**

**Found by** an independent test of [logged sizes](../logged-sizes.md). No release had it.

**How it showed.** A stream took under 200 MiB of its 300 MiB. `--compact=false` then deleted its first 47,298 offsets, with 100 live keys.

**Cause.** A pass lowered the logged sizes only in a half second with no flush. A busy stream has none, so they counted all that was ever written.

**Fix.** The lower sizes come first.

**Cost.** After each pass, new events are measured half a second later.

**Test.** `a_pass_lowers_the_logged_sizes_of_a_stream_that_is_never_quiet`.
