# Bug 2470: an ID that an earlier Java or Python library had serialized could not be used

**It is read as an ID with no first send.**

**Who found it.** A review of the fix of [bug 1111](bug-1111-late-retry-runs-again.md).

**How it showed.** A commit raised `AttributeError` in Python, and Java threw `NullPointerException`. No release had the bug.

**Cause.** The ID gained fields, which deserialization left unset.

**Fix.** Java's `readResolve` and Python's `__setstate__` fill them in.

**Cost.** Python's `ChosenId` has no slots, because early releases of 3.11 then replace `__setstate__`.

**Test.** `idThatWasStoredWithoutFirstSendCanBeUsed` and `test_an_id_that_was_pickled_without_a_first_send_commits`.
