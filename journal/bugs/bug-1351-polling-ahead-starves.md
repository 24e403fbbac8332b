# Bug 1351: a TypeScript program that polled ahead got no events

**Of the results that offer the same events, the first to be read has them.**

**Who found it.** An independent test of the fix of [bug 1318](bug-1318-raced-poll.md), which caused it.

**How it showed.** A program polled a tail through an `async` function, and started each poll before it read the last one's result. Every result was empty.

**Cause.** Each poll emptied the result before it, if that had not been read.

**Fix.** A result is emptied only once another has delivered its events, or the member has begun to read anew.

**Cost.** None.

**Test.** "a program that polls ahead gets each event once, from the result that it reads first", in `node.test.ts`.
