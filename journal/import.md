# Import

**The contents of a file show its format, and nothing else is guessed. A bad line stops the import, after exactly the rows before it.**

An import read only Kore's own exports. A byte-order mark, a blank line or a number as a value gave a parser's error, and after a bad line nobody could say what had been imported.
Only the chosen options were built. The others are argued.

| question | chosen | not chosen |
|---|---|---|
| Which format? | The first byte that is not blank. | The file's extension, which a pipe lacks. |
| Which delimiter? | The one with which the header has the key's column. | Counting them in the rows, which decimal commas mislead. |
| Which types, in a CSV? | Every field is a string. | Guessing, which turns `007` into 7. |
| How is JSON stored? | As written, less its white space. | Parsed and printed, which rounds long numbers. |
| A time with no zone? | An error. | UTC or the local zone. Either can end a key hours early. |
| A bad line? | Stop, and count. `--dry-run` finds it first. | Skipping it, which loses a row quietly. |
| `--if-absent`? | A condition on each row. After an abort, one read finds the others that exist. | Reading first, which doubles the calls for an empty table. |

The `csv` crate lets the end of the file close an open quote, so one stray quote in a last column would swallow every later row. A marker after the file shows that.

Trying 166 variants of three small files found three faults. An expiry could come out just early, because a TTL and its start are each cut to a millisecond.
A header in capitals was refused. And a space after each delimiter became part of the values. Titles above the header are refused by name. A row of totals is imported like any other.
