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

## A cancellation that comes too late

**The cancellation of a chosen ID is reported as an abort only if the caller gives the time of the first send, and that is within the ID's time to keep. Otherwise it is "too old".**

An add of 30 committed, its ID was forgotten, and `cancel` then said that nothing was written. The first fix changed only the words, and made the time an option. But programs read the kind of the outcome,
and every library's table of errors tells them to follow an abort with a new batch. A filter of forgotten IDs on each partition was argued: at a payments network's rate it fills, and then gives the same answer.
The rule is in the libraries, the command and HTTP. At first the protocol still said `cancelled`, which misled plain gRPC callers and older libraries. Now the node
says "too old" too, unless the call has `checks_id_age`. The check itself stays with the caller, because only it knows the age when the response arrives.
