# An import over a slow link stopped halfway

**An import's own queue made each batch take over a second, so it corrected its expiry times in vain, and gave up. It now slows down.**

- **Found by** an independent test of the fix of bug 1106, which caused it. No release had it.
- **It showed** at 40 Mbit/s, as a failure with 11,567 of 16,000 rows after 19 s. The same import had taken 4 s.
- **Cause.** Up to 8 MiB were in flight, and each correction went to the end of that queue.
- **Fix.** A late batch halves the number in flight, and is put again in two halves. A quick one adds one to that number. If corrections still fail, the rest of the file is imported without them, and the command fails only then.
- **Cost.** None while commits take under a second.
- **Test.** `an_import_over_a_slow_link_is_whole_and_keeps_its_expiry_times`.
