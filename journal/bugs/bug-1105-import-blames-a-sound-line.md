# An import blamed a sound line

**An import named the line at which its parser stopped, and claimed every row before that. It now names the line on which the bad record began.**

- **Found by** an independent test of tables.
- **It showed** with line 2 of a file of JSON lines cut short after a colon. The import named line 4, so whoever went on from there lost two rows.
- **Cause.** A parser can read a cut record on into the next lines.
- **Fix.** The reader notes the first line of each record, for JSON and CSV alike. The message also has the line at which the fault was seen. A spreadsheet's line of sums, which was imported as a row, is refused, and its `sep=;` line is read.
- **Cost.** None.
- **Tests.** `a_bad_line_is_named_with_its_cause_after_the_rows_before_it` and `an_endless_record_is_refused`.
