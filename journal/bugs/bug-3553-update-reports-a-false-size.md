# Bug 3553: an update reports a false `reads_too_large`

**Open. Nothing is written, but the reason is wrong.**

**Who found it.** An attack on the fix of bug 3510.

**How it showed.** A value was large only while a hold was present. An update that found the hold absent read that value in its batch. In all five libraries, 18% to 33% of such updates got `reads_too_large`.

**Cause.** That abort blames no key, so it is not judged again when an absent key may have come and gone. That fix also adds the blamed key to the confirming read, which can then pass 4 MiB: with five values of 1 MB, Python reported this in place of a failed condition.

**Fix.** One was written, and not kept. It judged the abort by a read of only the absent keys and the blamed key, or all of the batch's reads. It compared those reads with 64 KiB, but a node's limit is that plus the batch's own size, which each library would have to compute. If the reads pass 4 MiB, no one read can show them with the absent keys.

**Test.** `test_an_update_reports_no_past_size_of_its_reads` is expected to fail.
