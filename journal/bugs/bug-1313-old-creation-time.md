# Bug 1313: an odd creation time stopped a processor

**A dead letter carries any creation time, modulo 2⁶⁴.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** A Python processor exited at every start, at an event from before 1970.

**Cause.** It put a negative number in an unsigned field. Java overflowed at the lowest time, and TypeScript left such a time out.

**Fix.** Each wraps the number.

**Cost.** None.

**Test.** The conformance case "any event can be a dead letter, and be replayed".
