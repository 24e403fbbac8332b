//! A batch in JSON. An unknown field is an error, because a misspelt condition must not be silently
//! ignored.

use std::fmt;
use std::marker::PhantomData;

use kore_model::{
    Add, Append, Batch, Condition, Event, Expect, Header, Key, Lifetime, Mutation, Name, Offset,
    PartitionId, StreamPartition, Version,
};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::data::JsonBytes;
use crate::codec::ELEMENTS_MAX;

/// A batch as it is written in JSON: a list of parts.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct JsonBatch {
    home: Option<PartitionId>,
    #[serde(deserialize_with = "bounded")]
    parts: Vec<Part>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Part {
    IfAbsent {
        table: Name,
        key: JsonBytes,
        routing_key: Option<JsonBytes>,
    },
    IfPresent {
        table: Name,
        key: JsonBytes,
        routing_key: Option<JsonBytes>,
    },
    IfVersion {
        table: Name,
        key: JsonBytes,
        routing_key: Option<JsonBytes>,
        version: Version,
    },
    IfValue {
        table: Name,
        key: JsonBytes,
        routing_key: Option<JsonBytes>,
        value: JsonBytes,
    },
    IfNextOffset {
        stream: Name,
        partition: StreamPartition,
        offset: Offset,
    },
    Get {
        table: Name,
        key: JsonBytes,
        routing_key: Option<JsonBytes>,
    },
    Put {
        table: Name,
        key: JsonBytes,
        routing_key: Option<JsonBytes>,
        value: JsonBytes,
        #[serde(default, deserialize_with = "super::duration::lifetime")]
        ttl: Option<Lifetime>,
    },
    Delete {
        table: Name,
        key: JsonBytes,
        routing_key: Option<JsonBytes>,
    },
    Add {
        table: Name,
        key: JsonBytes,
        routing_key: Option<JsonBytes>,
        delta: i64,
        floor: Option<i64>,
        ceiling: Option<i64>,
        #[serde(default)]
        escrow: bool,
    },
    Append {
        stream: Name,
        partition: Option<StreamPartition>,
        key: Option<JsonBytes>,
        value: Option<JsonBytes>,
        #[serde(default, deserialize_with = "bounded")]
        headers: Vec<EventHeader>,
    },
}

/// An event's header. It has the same form in a batch and in the output of
/// `kore stream fetch --json`.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct EventHeader {
    pub name: String,
    pub value: Option<JsonBytes>,
}

/// An element of a list, which may have a list of its own.
trait Element {
    fn nested(&self) -> usize {
        0
    }
}

impl Element for EventHeader {}

impl Element for Part {
    fn nested(&self) -> usize {
        if let Self::Append { headers, .. } = self { headers.len() } else { 0 }
    }
}

/// Reads a list, and stops as soon as it has too many elements. Each takes far more memory than text.
fn bounded<'de, D: Deserializer<'de>, T: Deserialize<'de> + Element>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    struct List<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de> + Element> Visitor<'de> for List<T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a sequence")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Vec<T>, A::Error> {
            let (mut list, mut count) = (Vec::new(), 0);
            while let Some(element) = elements.next_element::<T>()? {
                count += 1 + element.nested();
                if count > ELEMENTS_MAX {
                    return Err(A::Error::custom(format!(
                        "the batch has over {ELEMENTS_MAX} parts"
                    )));
                }
                list.push(element);
            }
            Ok(list)
        }
    }
    from.deserialize_seq(List(PhantomData))
}

impl From<JsonBatch> for Batch {
    fn from(JsonBatch { home, parts }: JsonBatch) -> Self {
        parts.into_iter().fold(Self { home, ..Self::new() }, with_part)
    }
}

pub fn table_key(table: Name, key: JsonBytes, routing_key: Option<JsonBytes>) -> Key {
    Key { table, bytes: key.into(), routing_key: routing_key.map(Into::into) }
}

fn with_part(mut batch: Batch, part: Part) -> Batch {
    match part {
        Part::IfAbsent { table, key, routing_key } => {
            batch.expect(table_key(table, key, routing_key), Expect::Absent)
        }
        Part::IfPresent { table, key, routing_key } => {
            batch.expect(table_key(table, key, routing_key), Expect::Present)
        }
        Part::IfVersion { table, key, routing_key, version } => {
            batch.expect(table_key(table, key, routing_key), Expect::Version(version))
        }
        Part::IfValue { table, key, routing_key, value } => {
            batch.expect(table_key(table, key, routing_key), Expect::Value(value.into()))
        }
        Part::IfNextOffset { stream, partition, offset } => {
            batch.conditions.push(Condition::NextOffset { stream, partition, offset });
            batch
        }
        Part::Get { table, key, routing_key } => batch.read(table_key(table, key, routing_key)),
        Part::Put { table, key, routing_key, value, ttl } => {
            let put = Mutation::Put { value: value.into(), ttl: ttl.map(Into::into) };
            batch.write(table_key(table, key, routing_key), put)
        }
        Part::Delete { table, key, routing_key } => {
            batch.delete(table_key(table, key, routing_key))
        }
        Part::Add { table, key, routing_key, delta, floor, ceiling, escrow } => {
            let add = Mutation::add(Add { delta, floor, ceiling }, escrow);
            batch.write(table_key(table, key, routing_key), add)
        }
        Part::Append { stream, partition, key, value, headers } => {
            let header =
                |EventHeader { name, value }| Header { name, value: value.map(Into::into) };
            let event = Event {
                key: key.map(Into::into),
                value: value.map(Into::into),
                headers: headers.into_iter().map(header).collect(),
                created: None,
            };
            batch.events.push(Append { stream, partition, event });
            batch
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The text is cut short, so only a parser that stops early complains of anything else.
    #[test]
    fn a_long_list_is_refused_before_it_is_read_to_its_end() {
        for (start, element, why) in [
            (r#"{"parts":[{"get":{"table":"t","key":["#, "[0],", "expected a string"),
            (r#"{"parts":["#, r#"{"append":{"stream":"s"}},"#, "parts"),
            (r#"{"parts":[{"append":{"headers":["#, r#"{"name":""},"#, "parts"),
        ] {
            let text = start.to_owned() + &element.repeat(ELEMENTS_MAX + 1);
            let error = serde_json::from_str::<JsonBatch>(&text).err().unwrap().to_string();
            assert!(error.contains(why), "{error}");
        }
    }
}
