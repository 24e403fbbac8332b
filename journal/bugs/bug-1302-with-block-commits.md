# Bug 1302: the end of a Python block committed unhandled events

**Only an explicit `leave` commits the last poll.**

**Who found it.** An independent test of the libraries.

**How it showed.** With `auto_commit`, a `return` after three of ten events moved the group to 10.

**Cause.** `__aexit__` took an exit without an exception for a finished poll.

**Fix.** It leaves the last poll out, as Java and TypeScript did.

**Cost.** A program that does not call `leave` gets its last poll again after a restart.

**Test.** The conformance case "a block's end commits no unfinished poll".
