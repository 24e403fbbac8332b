# Throttled reads of the tier kept a Kafka consumer from a healthy topic

**A fetch reads in the background whatever its node lacks.**

**Found by** an independent test of stores.

**How it showed.** While one topic's objects got 503, Java's consumer got none of another topic's 300 records in 75 s.

**Cause.** A fetch read its partitions in turn. The first used up its time, so the rest got errors. A slow peer could do the same.

**Fix.** A session has up to eight reads of the tier or of peers under way, which may outlast a fetch. A page is dropped if its offset has been deleted,
or the map or a leader has changed, since its read began. It counts towards the memory for waiting fetches, and is kept for at most a minute.

**Cost.** A fetch may return before such a read has ended, and the next one has the page.

**Test.** `a_kafka_fetch_gets_its_other_partitions_while_the_objects_of_one_hang`.
