# Python took a missing amount for 0

**A required number that is `None` raises `TypeError`.**

**Who found it.** An independent test of the clients and connectors, as a lead.

**How it showed.** `Batch.add(key, None)` committed an add of 0, so a payment with no amount passed in silence.

**Cause.** Protobuf's constructors take `None` for a field that is not set.

**Fix.** An add's amount, an expected version or offset, and a start's offset go through `operator.index`. The other libraries' types, or TypeScript's checks, refuse such a value already.

**Test.** `sdk/python/tests/test_batch.py`.
