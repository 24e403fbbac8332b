//! A batch's parts, given as flags.

use std::fmt::Display;
use std::str::FromStr;

use kore_model::{
    Add, Batch, Condition, Event, Expect, Key, Name, Offset, StreamPartition, Version,
};

use crate::data::JsonBytes;
use crate::failure::Failure;

/// Each flag may be repeated.
#[derive(clap::Args)]
pub struct Flags {
    /// The key must be absent
    #[arg(long, value_names = ["TABLE", "KEY"], help_heading = "Conditions")]
    if_absent: Vec<JsonBytes>,
    /// The key must be present
    #[arg(long, value_names = ["TABLE", "KEY"], help_heading = "Conditions")]
    if_present: Vec<JsonBytes>,
    /// The key must be at this version
    #[arg(long, value_names = ["TABLE", "KEY", "VERSION"], help_heading = "Conditions")]
    if_version: Vec<JsonBytes>,
    /// The key must hold this value
    #[arg(long, value_names = ["TABLE", "KEY", "VALUE"], help_heading = "Conditions")]
    #[arg(allow_negative_numbers = true)]
    if_value: Vec<JsonBytes>,
    /// The stream partition's next event must be due at this offset
    #[arg(long, value_names = ["STREAM", "PARTITION", "OFFSET"], help_heading = "Conditions")]
    if_next_offset: Vec<JsonBytes>,

    /// Read a key, as it is just before the batch's writes
    #[arg(long, value_names = ["TABLE", "KEY"], help_heading = "Parts")]
    get: Vec<JsonBytes>,
    /// Store a value
    #[arg(long, value_names = ["TABLE", "KEY", "VALUE"], help_heading = "Parts")]
    #[arg(allow_negative_numbers = true)]
    put: Vec<JsonBytes>,
    /// Store a value that expires
    #[arg(long, value_names = ["TABLE", "KEY", "VALUE", "TTL"], help_heading = "Parts")]
    #[arg(allow_negative_numbers = true)]
    put_for: Vec<JsonBytes>,
    /// Delete a key
    #[arg(long, value_names = ["TABLE", "KEY"], help_heading = "Parts")]
    delete: Vec<JsonBytes>,
    /// Add to a counter
    #[arg(long, value_names = ["TABLE", "KEY", "DELTA"], help_heading = "Parts")]
    #[arg(allow_negative_numbers = true)]
    add: Vec<JsonBytes>,
    /// Add to a counter that must stay within bounds, such as `0..`, `..100` or `-5..5`
    #[arg(long, value_names = ["TABLE", "KEY", "DELTA", "BOUNDS"], help_heading = "Parts")]
    #[arg(allow_hyphen_values = true)]
    add_within: Vec<JsonBytes>,
    /// Append an event to a stream
    #[arg(long, value_names = ["STREAM", "KEY", "VALUE"], help_heading = "Parts")]
    #[arg(allow_negative_numbers = true)]
    append: Vec<JsonBytes>,

    /// Give a routing key to a key, wherever the other flags name it
    #[arg(long, value_names = ["TABLE", "KEY", "ROUTING_KEY"], help_heading = "Routing")]
    routing_key: Vec<JsonBytes>,
}

impl Flags {
    pub fn add_to(&self, mut batch: Batch) -> Result<Batch, Failure> {
        let routed: Vec<Key> = uses(&self.routing_key)
            .map(|[table, bytes, routing_key]| Key::new(name(table), bytes).routed_by(routing_key))
            .collect();
        let key = |table: JsonBytes, bytes: JsonBytes| {
            let plain = Key::new(name(table), bytes);
            let is_same = |it: &&Key| (&it.table, &it.bytes) == (&plain.table, &plain.bytes);
            routed.iter().find(is_same).cloned().unwrap_or(plain)
        };
        for [table, bytes] in uses(&self.if_absent) {
            batch = batch.expect(key(table, bytes), Expect::Absent);
        }
        for [table, bytes] in uses(&self.if_present) {
            batch = batch.expect(key(table, bytes), Expect::Present);
        }
        for [table, bytes, version] in uses(&self.if_version) {
            let version = Version(parse(version, "a version")?);
            batch = batch.expect(key(table, bytes), Expect::Version(version));
        }
        for [table, bytes, value] in uses(&self.if_value) {
            batch = batch.expect(key(table, bytes), Expect::Value(value.into()));
        }
        for [stream, partition, offset] in uses(&self.if_next_offset) {
            batch.conditions.push(Condition::NextOffset {
                stream: name(stream),
                partition: StreamPartition(parse(partition, "a partition")?),
                offset: Offset(parse(offset, "an offset")?),
            });
        }
        for [table, bytes] in uses(&self.get) {
            batch = batch.read(key(table, bytes));
        }
        for [table, bytes, value] in uses(&self.put) {
            batch = batch.put(key(table, bytes), value);
        }
        for [table, bytes, value, ttl] in uses(&self.put_for) {
            let ttl = kore_wire::json::duration::parse(&ttl.to_string())
                .map_err(|why| Failure::usage(format!("`{ttl}` is not a TTL: {why}")))?;
            batch = batch.put_with_ttl(key(table, bytes), value, ttl);
        }
        for [table, bytes] in uses(&self.delete) {
            batch = batch.delete(key(table, bytes));
        }
        for [table, bytes, delta] in uses(&self.add) {
            batch = batch.add(key(table, bytes), Add::unbounded(parse(delta, "an integer")?));
        }
        for [table, bytes, delta, bounds] in uses(&self.add_within) {
            let Bounds { floor, ceiling } = parse(bounds, "a pair of bounds")?;
            let add = Add { delta: parse(delta, "an integer")?, floor, ceiling };
            batch = batch.add(key(table, bytes), add);
        }
        for [stream, key, value] in uses(&self.append) {
            batch = batch.append(name(stream), Event::new(key, value));
        }
        if let Some(unused) = routed.iter().find(|&it| !batch.keys().any(|key| key == it)) {
            let key = JsonBytes(unused.bytes.clone());
            let why = format!("--routing-key names `{key}` twice, or no other flag names it");
            return Err(Failure::usage(why));
        }
        Ok(batch)
    }
}

/// `FLOOR..CEILING`. Both are included, and either may be left out.
struct Bounds {
    floor: Option<i64>,
    ceiling: Option<i64>,
}

impl FromStr for Bounds {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "write FLOOR..CEILING, FLOOR.. or ..CEILING";
        let bound = |text: &str| (!text.is_empty()).then(|| text.parse()).transpose().or(Err(FORM));
        let (floor, ceiling) = text.split_once("..").ok_or(FORM)?;
        Ok(Self { floor: bound(floor)?, ceiling: bound(ceiling)? })
    }
}

/// The words of each use of a flag that takes `N`.
fn uses<const N: usize>(words: &[JsonBytes]) -> impl Iterator<Item = [JsonBytes; N]> {
    words.as_chunks().0.iter().cloned()
}

fn name(word: JsonBytes) -> Name {
    word.to_string().into()
}

fn parse<T: FromStr<Err: Display>>(word: JsonBytes, what: &str) -> Result<T, Failure> {
    word.to_string().parse().map_err(|why| Failure::usage(format!("`{word}` is not {what}: {why}")))
}
