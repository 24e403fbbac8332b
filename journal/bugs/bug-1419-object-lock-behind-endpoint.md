# A bucket with Object Lock refused every write through an endpoint

**Only a location with no `endpoint` sent the checksum that such a bucket needs.**

- **Found by** a review of the code.
- **How it showed.** It was shown on the tests' server, which was made to refuse as S3 does. It was not run against Amazon.
- **Cause.** Some other servers refuse that checksum, so none of them got it.
- **Fix.** A write that is refused for that reason is sent again with a checksum, and so is each later one.
- **Cost.** One refused write for each process.
- **Test.** `a_bucket_with_object_lock_gets_checksums_though_the_location_names_its_endpoint`.
