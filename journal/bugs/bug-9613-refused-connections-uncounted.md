# Bug 9613: connections that a quota refused reached no metric

**Each counts as a request that was not attempted.**

**Found by** an independent test that ran Kore as a payments network would.

**How it showed.** Every put failed as busy, and no counter moved.

**Cause.** The refusal went only to the audit log.

**Fix.** It counts as `busy`. Logins with a bad token still reach no metric.

**Test.** `connections_beyond_the_quota_are_refused_until_one_closes`.
