# A sender kept an ever longer file for a transfer that could not catch up

**Fixed. A peer that is too far from the end of a file gets a new one, even if it asks to keep the old.**

**Who found it.** A sweep of fresh seeds: 96121733 with `--snapshots`, on `7709f332`. It has not been shown on real processes.

**How it showed.** A follower was still restoring 30 s after the faults. It had read 12 MB of a checkpoint file, for a state of 79 KB. Nothing was lost.

**Cause.** Two rules met. A receiver whose sender has replaced its file [asks it to keep the next](bug-243-senders-in-turn.md), and a sender's restart counts as that.
A receiver that the writes have outrun [gets a new file](bug-3000-fetched-file-outgrows-its-state.md), but the request to keep the file overruled that. The request stops the file's growth only
near the disk limit, and this sender had room. So the file grew for as long as the receiver kept its pace.

**Fix.** The sender honours the request only from a peer that is not too far from the end. The last one then lapses after five seconds, and the file is rewritten.

**Cost.** None.

**Test.** `a_file_is_not_kept_for_a_transfer_that_the_writes_have_outrun`. The seed passes with the fix switched on in the middle of that transfer, so that the run is the same until then.
