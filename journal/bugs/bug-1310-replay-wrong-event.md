# Bug 1310: a replay published another event in a letter's place

**A letter that omits its original says when that committed, and a replay checks it.**

**Who found it.** An independent test of the libraries.

**How it showed.** After a stream was dropped and created again, a replay published the new stream's event.

**Cause.** The original was fetched by name and offset alone.

**Fix.** The header `kore.dead.time`. For a letter without it, the event must not be newer than the letter. A letter whose original is lost is passed, so that it holds up no other, and the replay then fails.

**Cost.** One header.

**Test.** The conformance case "any event can be a dead letter, and be replayed".
