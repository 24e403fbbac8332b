# DeleteRecords was refused near the disk limit

**A put of a stream's start offset does not count as adding data.**

**How it showed.** Near the limit, Kafka's DeleteRecords failed with `KAFKA_STORAGE_ERROR`, though it would have freed the disk.

**Cause.** It is a put to a built-in table, and every put was refused.

**Fix.** `BatchPart::adds` leaves that table out, and the outcome may be stored as that of a delete is. It has one small row for each partition of a stream.

**Test.** `records_can_be_deleted_near_the_disk_limit`, in `cli/tests/cluster/kafka/admin.rs`.

**Cost.** None.
