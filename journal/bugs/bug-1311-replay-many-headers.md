# Bug 1311: letters with many headers could not be replayed

**A replay bounds each batch's headers.**

**Who found it.** An independent test of the libraries.

**How it showed.** Each replay of 100 letters with 2,000 headers failed.

**Cause.** Batches were bounded only by bytes.

**Fix.** They are bounded by both.

**Cost.** None.

**Test.** `a_replay_passes_many_headers_and_a_lost_original`.
