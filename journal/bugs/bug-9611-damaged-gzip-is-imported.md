# Bug 9611: an import of a damaged gzip file stored wrong values

**A gzip file is read to its checksum before anything is written.**

**Found by** an independent test of the clients.

**How it showed.** One flipped bit changed five amounts. The import failed at its end, and the second run that it advised kept them.

**Cause.** gzip's checksum comes last.

**Fix.** The file is checked whole first. A pipe cannot be, so its failure says that any row may be wrong.

**Test.** `no_row_of_a_damaged_gzip_file_is_imported`.

**Cost.** Such a file is parsed twice. One that is cut short now imports nothing.
