# Bug 1350: a TypeScript tail's raced poll still skipped events

**Each poll knows for itself whether it may have been raced.**

**Who found it.** An independent test of the fix of [bug 1318](bug-1318-raced-poll.md).

**How it showed.** A tail's poll lost a `Promise.race`, and the program awaited its next polls directly. It got offsets 1 and 2, and never 0.

**Cause.** A tail's polls shared one flag. The later poll cleared it, so the loser delivered its events to nobody.

**Fix.** The flag belongs to the poll.

**Cost.** None.

**Test.** "a poll that has lost a race takes no events from a later poll that is awaited", in `node.test.ts`.
