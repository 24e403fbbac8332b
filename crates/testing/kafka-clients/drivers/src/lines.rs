//! What passes between us and a client: lines of fields, with tabs between.
//!
//! ```text
//! to a producer     NUMBER  TIME  HEADERS  KEY  VALUE
//! from a producer   acked   NUMBER  PARTITION  OFFSET
//!                   failed  NUMBER  WHY
//! from a consumer   record  TIME  PARTITION  OFFSET  HEADERS  KEY  VALUE
//! from a saver too  granted MEMBER  GENERATION  PARTITION
//!                   saving  MEMBER  GENERATION  PARTITION  OFFSET
//!                   saved   true|false
//! ```
//!
//! Bytes are escaped as in a URL's query, or are `NULL`. Headers are `name=value`, with commas
//! between. A driver ends when its input does.
//!
//! The tools come as near to this as their flags allow. They escape nothing, take no number or
//! time, and acknowledge nothing.

use std::str::FromStr;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use itertools::Itertools;
use kore_model::{Event, Header, Offset, StreamPartition, Timestamp};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};

use crate::Client;

pub(crate) const NULL: &str = "NULL";

#[derive(Clone, Debug, PartialEq)]
pub enum Said {
    /// With no offset, if it was known for a duplicate only by its sequence number.
    Acked {
        number: u64,
        partition: StreamPartition,
        offset: Option<Offset>,
    },
    Failed {
        number: u64,
        why: String,
    },
    Record(Record),
    Granted(Seat),
    /// This is about to be committed.
    Saving(Seat, Offset),
    /// Whether all that it was saving has been acknowledged.
    Saved(bool),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Seat {
    pub member: String,
    pub generation: u64,
    pub partition: StreamPartition,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    pub partition: StreamPartition,
    pub offset: Offset,
    pub time: Timestamp,
    pub event: Event,
}

/// The line that has this client's producer send the event.
pub fn send(client: Client, number: u64, time: Timestamp, event: &Event) -> String {
    let header = |it: &Header| format!("{}={}", it.name, encode(&it.value));
    let headers = event.headers.iter().map(header).join(",");
    let (key, value) = (encode(&event.key), encode(&event.value));
    match client {
        Client::Kcat => format!("{key}\t{value}").replace(NULL, ""),
        Client::Console => format!("{headers}\t{key}\t{value}"),
        _ => format!("{number}\t{}\t{headers}\t{key}\t{value}", time.0),
    }
}

impl FromStr for Said {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> Result<Self> {
        Ok(match line.split('\t').collect::<Vec<_>>()[..] {
            ["acked", number, partition, offset] => Self::Acked {
                number: number.parse()?,
                partition: StreamPartition(partition.parse()?),
                offset: offset.parse::<i64>()?.try_into().ok().map(Offset),
            },
            ["failed", number, why] => Self::Failed { number: number.parse()?, why: why.into() },
            ["granted", member, generation, partition] => {
                Self::Granted(seat(member, generation, partition)?)
            }
            ["saving", member, generation, partition, offset] => {
                Self::Saving(seat(member, generation, partition)?, Offset(offset.parse()?))
            }
            ["saved", is_saved] => Self::Saved(is_saved.parse()?),
            ["record", time, partition, offset, headers, key, value]
            | [time, partition, offset, headers, key, value] => Self::Record(Record {
                partition: StreamPartition(unlabelled(partition).parse()?),
                offset: Offset(unlabelled(offset).parse()?),
                time: Timestamp(unlabelled(time).parse()?),
                event: Event {
                    key: decode(key),
                    value: decode(value),
                    headers: decode_headers(headers)?,
                    created: None,
                },
            }),
            _ => bail!("no client should say {line:?}"),
        })
    }
}

/// A member that has lost its place says that its generation is -1, which becomes 0.
fn seat(member: &str, generation: &str, partition: &str) -> Result<Seat> {
    let generation = generation.parse::<i64>()?.try_into().unwrap_or(0);
    Ok(Seat { member: member.into(), generation, partition: StreamPartition(partition.parse()?) })
}

/// The console consumer writes `Offset:7`.
fn unlabelled(field: &str) -> &str {
    field.split_once(':').map_or(field, |(_, number)| number)
}

fn decode_headers(field: &str) -> Result<Vec<Header>> {
    let header = |pair: &str| {
        let (name, value) = pair.split_once(['=', ':']).context("a header has no value")?;
        Ok(Header { name: name.into(), value: decode(value) })
    };
    field.split(',').filter(|pair| !["", "NO_HEADERS"].contains(pair)).map(header).collect()
}

fn encode(bytes: &Option<Bytes>) -> String {
    bytes.as_ref().map_or(NULL.into(), |bytes| percent_encode(bytes, NON_ALPHANUMERIC).to_string())
}

fn decode(field: &str) -> Option<Bytes> {
    (field != NULL).then(|| percent_decode_str(&field.replace('+', " ")).collect())
}
