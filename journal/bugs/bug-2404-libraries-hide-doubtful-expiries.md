# Bug 2404: four libraries hid that a scan's expiry times were in doubt

**Each entry says whether its expiry is in doubt.**

**Who found it.** A review of bug 1112.

**How it showed.** A program in Go, Python, Java or TypeScript could copy a row with too early an expiry, and had no way to know.

**Cause.** They dropped a page's `expiries_in_doubt`.

**Fix.** Their scans yield entries and no pages, so the entry has the flag.

**Cost.** Java's `Scan.Entry` has one more component.

**Test.** "an entry says whether its expiry is in doubt", in each library.
