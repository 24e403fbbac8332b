# Bug 3510: an update reported a false abort when an absent key came and went

**The confirming read also has the blamed key, and the abort is judged again by its row.**

**Who found it.** An independent test of the libraries.

**How it showed.** Two workers took a hold with `update`, and debited a balance in the same batch. The money was there whenever the hold was absent, yet about 1% of updates ended as `out_of_bounds`, in all five libraries.

**Cause.** A node gives any one of a batch's reasons to abort. The library read its keys again and compared versions, but an absent key has none.

**Fix.** If a key was absent, the library reads the blamed key with the others, and evaluates the condition or the add on that row. It reports what that gives, with that row's details, or starts again. Comparing the blamed key's versions instead would never report a hot counter that is below its floor.

An abort that blames no key is not judged again. By argument, a failed `next_offset` held at one of the two reads, because offsets only rise, and a drop or a fence lasts. `reads_too_large` could still come from the moment in between, which was [bug 3553](bug-3553-update-reports-a-false-size.md).

**Cost.** One more key in the read after an abort.

**Test.** The conformance case *an update confirms its abort*.
