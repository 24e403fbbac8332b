# Bug 322: in Go, Java and Python, a call whose undated copy was lost never gets a date

**This is open. The call ends as unknown at its timeout, though no copy has run. Nothing is lost or doubled, and a new call with the same ID commits.**

**How it shows.** A client has [no date yet](bug-290-no-date-yet.md), and sends a batch with a chosen ID. The connection is lost before the refusal arrives.
The client then learns the date, but every later copy of that call is refused as too old.

**Cause.** Later copies are dated from the first that may have run. These libraries count the undated copy as that one, though its date is always too old.

**What is left to try.** The Rust client keeps only a date that it knew. The others need the same condition where they choose a copy's date.

**Test.** `test_a_call_takes_a_date_though_its_undated_copy_was_lost`, in `sdk/python/tests/test_retries.py`, is expected to fail. Go does the same against a scripted node, and Java has the same code.
