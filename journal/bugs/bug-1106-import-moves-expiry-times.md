# An import moved expiry times, and refused common ones

**An outage during an import made the rows in flight expire late by as long. The rows of a slow batch are now put again, if they still have the versions that it gave them.**

- **Found by** an independent test of tables.
- **It showed** as a row that was found 3.7 s after the file's time, after a majority was paused for 3 s. An expiry in 2999 was also cut to 100 years in silence, and `9999-12-31 23:59:59+00`, `10:00:00 +0000` and `10:00:00 UTC` were refused.
- **Cause.** The time becomes a TTL once, and that counts from the commit.
- **Fix.** A batch that took over a second is corrected, up to ten times. If that fails, so does the import. A put with an expiry time would have gone by cluster time, which can be in doubt, and not by the importer's clock. An expiry beyond the longest TTL counts as none, and the import says so. Times are read in the forms of PostgreSQL and of spreadsheets that have the year first, with `--time-zone` for those that name no zone. `--ttl 100y` is accepted.
- **Cost.** A corrected row is in its change stream twice, and is late until its correction commits.
- **Tests.** `an_outage_during_an_import_moves_no_expiry`, `an_expiry_beyond_the_longest_ttl_is_not_cut_short`, and `crates/tools/import/tests/expiries.rs`. Of 204 variants of four sample files, none was misread in silence.
