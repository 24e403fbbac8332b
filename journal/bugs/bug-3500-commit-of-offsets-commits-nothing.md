# Bug 3500: a commit of offsets succeeded and committed nothing

**It has the position since each partition was last assigned.**

**Who found it.** An independent test of the libraries.

**How it showed.** A member was removed with events uncommitted, joined again and was given them again. In all five libraries, `commit_offsets` then succeeded and sent nothing, so the next member got them a third time.

**Cause.** A partition keeps its old generation until it is committed, so that a batch with the old events' effects is fenced. New events joined that entry, and a commit of offsets alone left it out as lost.

**Fix.** Such a commit takes the partition's present position and generation. A batch is still fenced.

**Cost.** None.

**Test.** The conformance case *a rejoined member commits offsets*.
