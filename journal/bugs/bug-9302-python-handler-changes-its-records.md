# A Python handler's change to a record reached its retries and its dead letter

**A handler gets copies of the records, in every library whose records can change.**

**Who found it.** An independent test of the libraries.

**How it showed.** A handler unzipped each value in place, and one event of the poll was bad. Each half then got the unzipped values, so seven sound events became dead letters, which held the changed values.

**Cause.** The processor copied the list, and not the records.

**Fix.** It copies each record and its list of headers. Every driver's handler now overwrites what it was given, so each case of a processor checks this.

**Cost.** One copy of each record's fields, but not of its bytes. It was not timed.

**Test.** "a declared letter has its original", in `crates/testing/sdk/src/conformance/verdicts.rs`, on every library.
