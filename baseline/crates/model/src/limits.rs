//! How large things may be. Checked before a request comes near a log, because an entry that
//! hurts one replica hurts them all.

use std::time::Duration;

use crate::{Batch, Change, Condition, Event, Expect, Invalid, Key, RequestId};

pub const NAME_BYTES: usize = 249;
pub const KEY_BYTES: usize = 4 << 10;
pub const VALUE_BYTES: usize = 1 << 20;
/// Key, value and headers together.
pub const EVENT_BYTES: usize = 1 << 20;
pub const EVENT_HEADERS: usize = 128;
/// All keys, values and events of a batch together.
pub const BATCH_BYTES: usize = 4 << 20;
/// Conditions, reads, writes and events together.
pub const BATCH_PARTS: usize = 4096;
/// All values that a batch reads, together.
pub const READ_BYTES: usize = 4 << 20;
pub const CHOSEN_ID_BYTES: usize = 256;
/// For a TTL, and for how long a chosen ID is kept.
pub const LIFETIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
/// A minted ID has 16 bits for its partition.
pub const PARTITIONS: u32 = 1 << 16;
/// Longer timeouts are cut to this, so that no request is held for ever.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A table's or a stream's name follows the rules for a Kafka topic.
pub fn check_name(name: &str) -> Result<(), Invalid> {
    check_name_size(name)?;
    let allowed = |c: char| c.is_ascii_alphanumeric() || matches!(c, '.' | '_' | '-');
    if matches!(name, "" | "." | "..") || !name.chars().all(allowed) {
        return malformed("a name is made of letters, digits, `.`, `_` and `-`");
    }
    Ok(())
}

/// Returns the key's size.
pub fn check_key(key: &Key) -> Result<usize, Invalid> {
    check_name_size(&key.table)?;
    if key.bytes.is_empty() {
        return malformed("a key is empty");
    }
    at_most("a key's size in bytes", key.bytes.len(), KEY_BYTES)
}

/// Returns the batch's size.
pub fn check_batch(batch: &Batch) -> Result<usize, Invalid> {
    let parts =
        batch.conditions.len() + batch.reads.len() + batch.writes.len() + batch.events.len();
    if at_most("a batch's number of parts", parts, BATCH_PARTS)? == 0 {
        return malformed("the batch is empty");
    }
    if let Some(RequestId::Chosen { name, keep }) = &batch.id {
        if at_most("a request ID's size in bytes", name.len(), CHOSEN_ID_BYTES)? == 0 {
            return malformed("the request ID is empty");
        }
        check_lifetime(*keep)?;
    }
    let mut size = 0;
    for condition in &batch.conditions {
        size += check_condition(condition)?;
    }
    for key in &batch.reads {
        size += check_key(key)?;
    }
    for write in &batch.writes {
        size += check_key(&write.key)? + check_change(&write.change)?;
    }
    for append in &batch.events {
        check_name_size(&append.stream)?;
        size += check_event(&append.event)?;
    }
    let mut written: Vec<&Key> = batch.writes.iter().map(|write| &write.key).collect();
    written.sort_unstable();
    if written.windows(2).any(|pair| pair[0] == pair[1]) {
        return malformed("the batch writes one key twice");
    }
    at_most("a batch's size in bytes", size, BATCH_BYTES)
}

fn check_name_size(name: &str) -> Result<usize, Invalid> {
    at_most("a name's size in bytes", name.len(), NAME_BYTES)
}

fn check_condition(condition: &Condition) -> Result<usize, Invalid> {
    match condition {
        Condition::Key { key, expect: Expect::Value(value) } => {
            Ok(check_key(key)? + check_value(value)?)
        }
        Condition::Key { key, .. } => check_key(key),
        Condition::NextOffset { stream, .. } => check_name_size(stream).and(Ok(0)),
    }
}

fn check_change(change: &Change) -> Result<usize, Invalid> {
    match change {
        Change::Put { value, ttl } => {
            ttl.map(check_lifetime).transpose()?;
            check_value(value)
        }
        Change::Add(add) if add.floor.zip(add.ceiling).is_some_and(|(low, high)| low > high) => {
            malformed("a counter's floor is above its ceiling")
        }
        Change::Add(_) | Change::Delete => Ok(0),
    }
}

fn check_value(value: &[u8]) -> Result<usize, Invalid> {
    at_most("a value's size in bytes", value.len(), VALUE_BYTES)
}

fn check_event(event: &Event) -> Result<usize, Invalid> {
    at_most("an event's number of headers", event.headers.len(), EVENT_HEADERS)?;
    at_most("an event's size in bytes", event.size(), EVENT_BYTES)
}

fn check_lifetime(lifetime: Duration) -> Result<(), Invalid> {
    if lifetime < Duration::from_millis(1) || lifetime > LIFETIME {
        return malformed("a TTL or a time to keep an ID is between 1 ms and 100 years");
    }
    Ok(())
}

fn at_most(what: &str, size: usize, limit: usize) -> Result<usize, Invalid> {
    if size > limit {
        return Err(Invalid::TooLarge {
            what: what.into(),
            size: size as u64,
            limit: limit as u64,
        });
    }
    Ok(size)
}

fn malformed<T>(why: &str) -> Result<T, Invalid> {
    Err(Invalid::Malformed(why.into()))
}
