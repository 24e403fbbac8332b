# Bug 322: in Go, Java and Python, a call whose undated copy was lost never got a date

**A call keeps only a date that its client knew, as the Rust client's do. Nothing was lost or doubled: the call ended as unknown at its timeout, though no copy had run.**

**How it showed.** A client had [no date yet](bug-290-no-date-yet.md), and sent a batch with a chosen ID. The connection was lost before the refusal arrived.
The client then learned the date, but every later copy of that call was refused as too old.

**Cause.** Later copies are dated from the first that may have run. These libraries counted the undated copy as that one, though its date is always too old.

**Fix.** The first copy with a real date counts in its place. No earlier copy can have begun the ID's lifetime, so no later one outlives it. The call's deadline still counts from its start.
Each copy reads the clock once, so a date that arrives between two readings cannot make a copy that runs and is not remembered.

**Tests.** The conformance case "a call takes the first date that it learns", and `test_a_call_takes_a_date_though_its_undated_copy_was_lost` in Python. The fix costs nothing.
