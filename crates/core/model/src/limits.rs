//! Size limits on requests. They are checked before a request is proposed to Raft, because an entry
//! that harms one replica harms them all.

use std::time::Duration;

use crate::{
    Append, Batch, Condition, Event, Expect, Invalid, Key, Lifetime, Mutation, OffsetCommit,
    Request, RequestId, Scan, ScanDetail, ScanView, TotalsMerge, Write,
};

/// The longest name of a table, stream or group. It is Kafka's limit for a topic.
pub const NAME_BYTES: usize = 249;
/// The largest key, including its routing key.
pub const KEY_BYTES: usize = 4 << 10;
pub const VALUE_BYTES: usize = 1 << 20;
/// The largest event, including its key and headers. It leaves its batch room for a few other parts.
pub const EVENT_BYTES: usize = 4_000_000;
/// Spring's retry topics add three headers to a record at each attempt.
pub const EVENT_HEADERS: usize = 4096;
/// A dead letter is its event with headers added, from this one on. So that the largest event fits in
/// a letter, that many headers of that total size do not count towards an event's limits.
pub const DEAD_LETTER_FIRST_HEADER: &str = "kore.dead.stream";
pub const DEAD_LETTER_HEADERS: usize = 6;
pub const DEAD_LETTER_HEADER_BYTES: usize = 8 << 10;
/// The total size of a batch's keys, values and events.
pub const BATCH_BYTES: usize = 4 << 20;
/// The total number of a batch's conditions, reads, writes, events and committed offsets.
pub const BATCH_PARTS: usize = 4096;
/// The limit on events, in place of [`BATCH_PARTS`], if they all name one stream partition and so
/// take one lock. A Kafka producer sends such a record batch, and its events must get consecutive
/// offsets.
pub const SINGLE_PARTITION_EVENTS: usize = 16 * BATCH_PARTS;
/// The total number of headers in a batch's events. librdkafka fills a megabyte by default, and does
/// not split a record batch that is refused. This allows for headers of eight bytes.
pub const BATCH_HEADERS: usize = 32 * BATCH_PARTS;
/// The limit on parts, in place of [`BATCH_PARTS`], for a batch of a Kafka transaction.
pub const TRANSACTION_PARTS: usize = 5 * BATCH_PARTS;
/// The most record batches that a Kafka transaction may have for one stream partition. One command
/// checks that they all exist.
pub const STAGED_ROWS: usize = 1 << 17;
/// The total size of the values that a batch reads.
pub const READ_BYTES: usize = 4 << 20;
/// A final outcome is stored for as long as its request ID. So a batch that has an ID may read only
/// this much more than its own size, and a failed condition returns no value larger than this.
pub const STORED_OUTCOME_BYTES: usize = 64 << 10;
/// The most rows in one page of a scan.
pub const SCAN_ROWS: usize = 1000;
/// A page of a scan ends with the row that takes its keys and values to this size.
pub const SCAN_BYTES: usize = 256 << 10;
/// The most conditions that a query may have, and the most selected fields, and the most sums.
pub const QUERY_PATHS: usize = 16;
/// The total size of a query's paths and literals.
pub const QUERY_BYTES: usize = 4 << 10;
/// The longest path of a JSON field, and its most steps.
pub const PATH_BYTES: usize = 256;
pub const PATH_STEPS: usize = 8;
/// The most fields of a secondary index, and the most indexes of a table and of a cluster.
pub const INDEX_FIELDS: usize = 8;
pub const TABLE_INDEXES: usize = 8;
pub const CLUSTER_INDEXES: usize = 256;
/// How long a table snapshot lasts while none of its pages is read: by default, at least and at most.
pub const SNAPSHOT_LEASE: Duration = Duration::from_secs(60);
pub const SNAPSHOT_LEASE_MIN: Duration = Duration::from_secs(10);
pub const SNAPSHOT_LEASE_MAX: Duration = Duration::from_secs(600);
/// No table snapshot lasts longer than this, even while it is read.
pub const SNAPSHOT_AGE_MAX: Duration = Duration::from_secs(4 * 3600);
/// The most tables that one cut serves.
pub const SNAPSHOT_TABLES: usize = 64;
/// The largest chosen request ID, including its routing key.
pub const CHOSEN_ID_BYTES: usize = 256;
/// The longest retention, which stands for "for ever".
pub const LIFETIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
/// The longest TTL, and time to keep an ID: 100 years with their leap days, which is what `100y` means.
pub const TTL: Duration = Duration::from_secs(36_525 * 24 * 3600);
/// The most partitions in a cluster. A generated ID has 16 bits for its partition.
pub const PARTITIONS: u32 = 1 << 16;
/// The longest timeout. Longer ones are reduced to this, so that no request is held for ever.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// How late a copy of a request may arrive. It is TCP's maximum segment lifetime.
pub const COPY_DELAY: Duration = Duration::from_secs(120);
/// The shortest time to keep an undated ID. A call resends its batch for at most half of that time.
/// The other half covers [`COPY_DELAY`], and a node that holds the last copy for [`TIMEOUT`].
pub const UNDATED_KEEP_MIN: Duration = Duration::from_secs(600);
/// The time to keep an ID whose caller has left it out: a day. The last millisecond marks it as such on
/// every route. The caller may have given a shorter time before, so the ID does not run if one with its
/// first send may have been forgotten.
pub const KEEP_UNSTATED: Duration = Duration::from_millis(24 * 3_600_000 + 1);
/// How far a first send may be ahead of cluster time. A fast clock only keeps its IDs for longer, so
/// this is generous. It catches a wrong unit or year.
pub const FIRST_SEND_AHEAD_MAX: Duration = Duration::from_secs(24 * 3600);
/// How far a logged [`crate::CopyDate`] may be ahead of the log's time, and how old it may be however
/// briefly its ID is kept.
pub const DATE_TOLERANCE: Duration = Duration::from_secs(1);

/// About how much memory this many rows and request IDs take, with their indexes, if they have
/// `bytes` between them.
pub fn memory_bytes(bytes: u64, items: u64) -> u64 {
    const INDEX_BYTES: u64 = 32;
    bytes + bytes / 8 + INDEX_BYTES * items
}

/// Checks the name of a table or a stream against the rules for a Kafka topic.
pub fn check_name(name: &str) -> Result<(), Invalid> {
    check_name_size(name)?;
    let allowed = |c: char| c.is_ascii_alphanumeric() || matches!(c, '.' | '_' | '-');
    if matches!(name, "" | "." | "..") || !name.chars().all(allowed) {
        return malformed("a name is made of letters, digits, `.`, `_` and `-`");
    }
    Ok(())
}

/// Checks a key, and returns its size.
#[inline(always)]
pub fn check_key(key: &Key) -> Result<usize, Invalid> {
    check_name_size(&key.table)?;
    if key.bytes.is_empty() {
        return malformed("a key is empty");
    }
    let size = key.bytes.len() + check_routing_key(key.routing_key.as_deref())?;
    at_most("a key's size in bytes", size, KEY_BYTES)
}

/// Checks a routing key, and returns its size. An empty one is invalid, because it is too easily
/// mistaken for none.
#[inline]
fn check_routing_key(routing_key: Option<&[u8]>) -> Result<usize, Invalid> {
    match routing_key {
        Some([]) => malformed("a routing key is empty"),
        _ => Ok(routing_key.map_or(0, <[u8]>::len)),
    }
}

/// Checks a batch against every limit, and returns its size.
pub fn check_batch(batch: &Batch) -> Result<usize, Invalid> {
    if check_parts(batch)? == 0 {
        return malformed("the batch is empty");
    }
    batch.id.as_ref().map(check_id).transpose()?;
    let mut size = batch.bundle.as_ref().map_or(0, |it| it.bundle.records.len());
    for condition in &batch.conditions {
        size += check_condition(condition)?;
    }
    for key in &batch.reads {
        size += check_key(key)?;
    }
    for write in &batch.writes {
        size += check_key(&write.key)? + check_mutation(&write.mutation)?;
    }
    for append in &batch.events {
        check_name_size(&append.stream)?;
        size += check_event(&append.event)?;
    }
    for commit in &batch.offset_commits {
        size += check_offset_commit(commit)?;
    }
    at_most("a batch's number of headers", batch.headers(), BATCH_HEADERS)?;
    if writes_a_key_twice(&batch.writes) {
        return malformed("the batch writes one key twice");
    }
    at_most("a batch's size in bytes", size, BATCH_BYTES)
}

fn writes_a_key_twice(writes: &[Write]) -> bool {
    /// To compare every pair of this many is quicker than to sort them.
    const FEW: usize = 6;
    if writes.len() <= FEW {
        let is_same = |a: &Write, b: &Write| a.key.bytes == b.key.bytes && a.key == b.key;
        return (1..writes.len())
            .any(|nth| writes[..nth].iter().any(|it| is_same(it, &writes[nth])));
    }
    let mut written = Vec::from_iter(writes.iter().map(|write| &write.key));
    written.sort_unstable();
    written.windows(2).any(|pair| pair[0] == pair[1])
}

/// Checks a request ID under which an outcome is to be stored.
pub fn check_id(id: &RequestId) -> Result<(), Invalid> {
    let RequestId::Chosen { keep, .. } = id else { return Ok(()) };
    check_id_name(id)?;
    Lifetime::try_from(*keep).map(drop)
}

/// Checks a request ID that is only looked up. An undated one's time to keep does not matter then.
pub fn check_inspected_id(id: &RequestId) -> Result<(), Invalid> {
    match id {
        RequestId::Chosen { first_sent: None, .. } => check_id_name(id),
        _ => check_id(id),
    }
}

/// Refuses a client's request whose undated ID could give a wrong answer.
pub fn check_undated(request: &Request) -> Result<(), Invalid> {
    match request {
        Request::Cancel(RequestId::Chosen { first_sent: None, .. }) => malformed(
            "to cancel a chosen ID, give the time of its first send: without it, a batch that never \
             ran cannot be told from one that committed and has been forgotten",
        ),
        // A Kafka producer's batch has a condition on its row, which only one copy can meet.
        Request::Batch(batch) if batch.is_of_producer() => Ok(()),
        Request::Batch(batch) if batch.undated_keep().is_some_and(|it| it < UNDATED_KEEP_MIN) => {
            malformed(
                "an undated ID must be kept for at least 10 minutes, or a delayed copy could be \
                 applied again: keep it for longer, or give the time of its first send",
            )
        }
        _ => Ok(()),
    }
}

fn check_id_name(id: &RequestId) -> Result<(), Invalid> {
    let RequestId::Chosen { name, routing_key, .. } = id else { return Ok(()) };
    let size = name.len() + check_routing_key(routing_key.as_deref())?;
    at_most("a request ID's size in bytes", size, CHOSEN_ID_BYTES)?;
    if name.is_empty() { malformed("the request ID is empty") } else { Ok(()) }
}

pub fn check_scan(scan: &Scan) -> Result<(), Invalid> {
    check_name_size(&scan.table)?;
    let size = scan.prefix.len() + check_routing_key(scan.routing_key.as_deref())?;
    at_most("a scan's prefix and routing key in bytes", size, KEY_BYTES)?;
    let to = scan.to.as_ref().unwrap_or(&scan.from);
    at_most("a scan's bound in bytes", scan.from.len().max(to.len()), KEY_BYTES)?;
    if scan.from > to {
        return malformed(
            "a scan's `from` is above its `to`; it is the lower key, even in reverse",
        );
    }
    scan.query.compile()?;
    check_query_fits_detail(scan)?;
    if let Some(index) = &scan.query.index {
        check_name_size(index)?;
        match (scan.view, scan.is_look_up()) {
            (ScanView::Live, _)
            | (ScanView::NewSnapshot, true)
            | (ScanView::Snapshot(_), false) => {}
            _ => {
                return malformed(
                    "each page of a look-up is of its own instant, and keeps no snapshot",
                );
            }
        }
    }
    let lease_ms = |lease: Duration| usize::try_from(lease.as_millis()).unwrap_or(usize::MAX);
    at_most("a snapshot's lease in ms", lease_ms(scan.lease), lease_ms(SNAPSHOT_LEASE_MAX))?;
    let is_new = matches!(scan.view, ScanView::NewSnapshot | ScanView::NewPartitionSnapshot);
    if is_new && !scan.cursor.is_empty() && scan.query.index.is_none() {
        return malformed("a scan with a cursor must name its first page's snapshot, or be live");
    }
    // A cursor is a stored key, which is a few bytes longer than the key. That of merged totals has one
    // for each group that is being read. An index's entry has its values, and each zero of its key twice.
    let keys = match scan.query.index {
        _ if scan.merges_totals() => 2 * TotalsMerge::WIDTH,
        Some(_) => 4,
        None => 2,
    };
    at_most("a cursor's size in bytes", scan.cursor.len(), keys * KEY_BYTES).map(drop)
}

/// No part of a query may be ignored.
fn check_query_fits_detail(Scan { query, detail, .. }: &Scan) -> Result<(), Invalid> {
    match detail {
        ScanDetail::Count if !query.is_empty() => {
            malformed("to count the rows that match a query, ask for its totals")
        }
        ScanDetail::Totals if !query.select.is_empty() || query.index.is_some() => {
            malformed("totals have no rows, so they select no fields and use no index")
        }
        ScanDetail::Rows | ScanDetail::Keys if !query.sums.is_empty() => {
            malformed("a scan that returns rows has no sums; ask for its totals")
        }
        _ => Ok(()),
    }
}

#[inline]
pub fn check_name_size(name: &str) -> Result<usize, Invalid> {
    at_most("a name's size in bytes", name.len(), NAME_BYTES)
}

fn check_parts(batch: &Batch) -> Result<usize, Invalid> {
    let (parts, events) = (batch.parts(), &batch.events);
    let is_single_partition = || {
        let is_same_partition =
            |a: &Append, b: &Append| (&a.stream, a.partition) == (&b.stream, b.partition);
        events.iter().all(|it| it.partition.is_some() && is_same_partition(it, &events[0]))
    };
    if parts > BATCH_PARTS && parts - events.len() < BATCH_PARTS && is_single_partition() {
        return at_most("a batch's number of events", events.len(), SINGLE_PARTITION_EVENTS);
    }
    at_most("a batch's number of parts", parts, BATCH_PARTS)
}

#[inline]
fn check_condition(condition: &Condition) -> Result<usize, Invalid> {
    match condition {
        Condition::Key { key, expect: Expect::Value(value) } => {
            Ok(check_key(key)? + check_value(value)?)
        }
        Condition::Key { key, .. } => check_key(key),
        Condition::NextOffset { stream, .. } => check_name_size(stream).and(Ok(0)),
    }
}

#[inline]
fn check_mutation(mutation: &Mutation) -> Result<usize, Invalid> {
    match mutation {
        Mutation::Put { value, ttl } => {
            ttl.map(Lifetime::try_from).transpose()?;
            check_value(value)
        }
        Mutation::Add(add) | Mutation::Escrow(add) if add.bounds().is_empty() => {
            malformed("a counter's floor is above its ceiling")
        }
        Mutation::Add(_) | Mutation::Escrow(_) | Mutation::Delete => Ok(0),
    }
}

#[inline]
fn check_value(value: &[u8]) -> Result<usize, Invalid> {
    at_most("a value's size in bytes", value.len(), VALUE_BYTES)
}

/// Checks an event, and returns its size.
#[inline]
pub fn check_event(event: &Event) -> Result<usize, Invalid> {
    let (size, mut headers) = (event.size(), &event.headers[..]);
    let mut counted = size;
    if let Some((original, added)) = headers.split_last_chunk::<DEAD_LETTER_HEADERS>()
        && added[0].name == DEAD_LETTER_FIRST_HEADER
    {
        let bytes =
            added.iter().map(|it| it.name.len() + it.value.as_ref().map_or(0, |it| it.len()));
        (counted, headers) = (size - bytes.sum::<usize>().min(DEAD_LETTER_HEADER_BYTES), original);
    }
    at_most("an event's number of headers", headers.len(), EVENT_HEADERS)?;
    at_most("an event's size in bytes", counted, EVENT_BYTES).map(|_| size)
}

fn check_offset_commit(
    OffsetCommit { group, member, stream, partitions }: &OffsetCommit,
) -> Result<usize, Invalid> {
    check_name_size(stream)?;
    if partitions.is_empty() {
        return malformed("an offset commit has no partitions");
    }
    if partitions.iter().any(|commit| commit.expected > Some(commit.offset)) {
        return malformed("a batch would move a committed offset back");
    }
    Ok(partitions.len() * (2 * check_name_size(group)? + check_name_size(member)?))
}

/// Returns `size` if it is within `limit`. `what` names the quantity in the error.
#[inline(always)]
pub fn at_most(what: &str, size: usize, limit: usize) -> Result<usize, Invalid> {
    #[cold]
    fn too_large(what: &str, size: usize, limit: usize) -> Invalid {
        Invalid::TooLarge { what: what.into(), size: size as u64, limit: limit as u64 }
    }
    if size > limit { Err(too_large(what, size, limit)) } else { Ok(size) }
}

#[cold]
fn malformed<T>(why: &str) -> Result<T, Invalid> {
    Err(Invalid::Malformed(why.into()))
}
