# Bug 1318: a TypeScript poll that lost a race skipped events

**Unless a poll is awaited directly, its events count as delivered only once the program reads its result.**

**Who found it.** A review of the documented limits.

**How it showed.** A poll lost a `Promise.race`, went on, and took events that the next commit passed.

**Cause.** A promise cannot tell that it has lost.

**Fix.** A race calls the promise's `then`, and `await` does not. Such a poll returns a proxy that delivers at its first read. The next poll empties one that was not read.

**Cost.** Such a result must be copied before `structuredClone` or `postMessage`.

**Test.** "a poll that loses a race delivers nothing", in `node.test.ts`.
