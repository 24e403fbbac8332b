# One of S3's timeouts failed a backup

**A 400 `RequestTimeout` was not repeated.**

- **Found by** an independent test of the object store.
- **How it showed.** The backup ended at once.
- **Cause.** `object_store` repeats only 408, 429 and 5xx. After a timeout it repeats no delete and no conditional write.
- **Fix.** The transport reports all of those as failures that may be repeated.
- **Cost.** None.
- **Test.** `an_upload_that_stalled_or_failed_inside_a_200_is_repeated`.
