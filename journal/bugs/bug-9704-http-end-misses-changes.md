# HTTP's end offset missed acknowledged changes

**A page `from=end` begins at the linearizable end offset.**

**Who found it.** An independent test of streams, scans and timers.

**How it showed.** After a batch's 200, the end of its table's change stream did not cover the change nine times in ten. So a copy of a table could not be kept over HTTP.

**Cause.** A fetch asks the leader only what it has published. That does not wait for the intents of batches whose home is elsewhere.

**Fix.** The route first asks for the end offset, as the native call does. Other pages do not, or an undecided batch would hold up reads of old events.

**Cost.** One more round trip for such a page.

**Test.** `the_end_over_http_covers_the_changes_of_every_acknowledged_batch`, in `crates/tools/cli/tests/cluster/streams.rs`.
