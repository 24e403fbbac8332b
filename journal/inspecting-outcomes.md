# Inspecting and cancelling a request ID

**The decision.** `Inspect` reads an ID's stored outcome, and its "no" is never final. `Cancel` stores an abort
under an ID that has no outcome, and so makes "no" final.

## The problem

An independent review restarted a caller in the middle of a payment. The caller read its order again, so its
batch differed, and its chosen ID got `id_reused` for a payment that had committed. Nothing could look the
outcome up.

## The options

These were argued, and the last was built.

| option | |
|---|---|
| A lookup alone | A copy of the batch may be in a socket's buffer, and commit just after the answer "no". |
| Call "no" final once a generated ID is too old to run | By then its outcome has been forgotten, if it had one. Keeping outcomes for a second window would double their memory, and do nothing for chosen IDs. |
| Every lookup aborts the ID | An operator who only looks would fail a payment that is under way. |
| **Two calls** | Looking is harmless, and a caller that must decide asks for that. CockroachDB's `PushTxn` and Percolator's rollback record do the same. |

A cancellation is a batch with no parts, whose fingerprint matches every other. It takes the ID's lock and
stores its abort by the existing rules, so the protocol has no new message or command.

A lookup must wait for an intent that holds the ID's lock. The ID may be on a participant, which stores the
outcome only after the caller has been told that the batch committed.

## Replays

An outcome is marked as a replay unless this very request brought it about. Copies that join a batch in flight
are marked too, so that at most one response for an ID is unmarked. There may be none, if that response is lost.
