# Bug 1306: `update` reported an abort of a stale decision

**After an abort that is not its own conflict, `update` reads again, and reports the abort only if nothing has changed.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** The loser of two refunds got `out_of_bounds`, for an order that had been refunded.

**Cause.** A node gives any one of a batch's reasons to abort.

**Fix.** All five libraries compare the versions, and decide again if one differs.

**Cost.** One more read for an update that fails.

**Test.** The conformance case "an update that read old rows starts again".
