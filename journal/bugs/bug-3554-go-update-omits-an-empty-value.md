# Bug 3554: Go's update left an empty value out of its abort

**It gives an empty slice, as a commit does.**

**Who found it.** A comparison of each library's `update` with a plain commit, after the fix of bug 3510.

**How it showed.** A key that was expected to be absent had an empty value. The abort's value was nil.

**Cause.** The abort took its value from a read, where an empty one is nil.

**Fix.** It copies the value.

**Test.** `TestAnEmptyValueIsShownWhenAnAbortIsJudgedAgain`.
