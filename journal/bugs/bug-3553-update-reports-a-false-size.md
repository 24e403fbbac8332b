# Bug 3553: an update reports a false `reads_too_large`

**That abort is judged again too, and the read that confirms an abort may be of any size.**

**Who found it.** An attack on the fix of bug 3510.

**How it showed.** A value was large only while a hold was present. An update that found the hold absent read that value in its batch. In all five libraries, 18% to 33% of such updates got `reads_too_large`.

**Cause.** That abort blames no key, so it was not judged again when an absent key may have come and gone. That fix also added the blamed key to the confirming read, which could then pass 4 MiB: with five values of 1 MB, Python reported this in place of a failed condition.

**Fix.** `reads_too_large` blames all of the batch's reads. The library reads them with its keys, and compares their size with a node's limit, which it computes from the batch's own size.

If the confirming read passes 4 MiB, the library reads the keys four at a time. It then sends one batch that expects the versions of the values over 1 KiB, and reads the other keys again. That shows all the rows at one instant, and a hot counter does not fail it.

An earlier attempt compared the reads with 64 KiB alone, and still reported the abort if they passed 4 MiB.

**Cost.** If a key was absent, a true `reads_too_large` comes only once those values have been read. In Python, one over 300 values of 1 MiB now takes 344 MB and 1.9 s, against 41 MB and 0.03 s. If the values pass 4 MiB, and one of over 1 KiB changes during every such read, the update ends as `unavailable`.

**Test.** The conformance case *an update confirms the size of its reads*, which tries both sides of both limits, and Python's `test_update.py`.
