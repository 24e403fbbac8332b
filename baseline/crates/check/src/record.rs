//! The history's format: a file has one [`Record`] on each line, as JSON.

use derive_more::Display;
use serde::{Deserialize, Serialize};

pub type Text = smol_str::SmolStr;

/// A span of microseconds, or a time as the span since the Unix epoch.
pub type Micros = u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// The first record of each recorder.
    Terms(Terms),
    Call(Call),
    Delivery(Delivery),
    /// For people to read. No promise is excused by it.
    Fault(Fault),
    /// These partitions certainly had no majority, so they may commit nothing new.
    Outage(Spell),
    /// These partitions had a sound majority and were offered writes, so each must commit one.
    Service(Spell),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// How far this recorder's clock may be from the true time.
    pub clock_error: Micros,
    /// How far from the true time the cluster may put an expiry or the edge of the ID window.
    pub tolerance: Micros,
    /// How long the cluster remembers a minted request ID.
    pub id_window: Micros,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub client: Text,
    pub sent: Micros,
    pub answered: Micros,
    /// The call is late if it is answered after this.
    pub due: Micros,
    pub request: Request,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Batch(Box<Batch>),
    Get(Text),
    End(Log),
}

/// One partition of one stream.
#[derive(Clone, Debug, Display, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[display("{_0}/{_1}")]
pub struct Log(pub Text, pub u32);

/// A key's text includes the name of its table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Batch {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<Text>,
    /// The creation time that a minted ID carries.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub minted: Option<Micros>,
    /// The partitions of the cluster that its writes and events go to.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub partitions: Vec<u32>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub conditions: Vec<Condition>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reads: Vec<Text>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub writes: Vec<(Text, Change)>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<(Log, Event)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Absent(Text),
    Present(Text),
    Version(Text, u64),
    Value(Text, Text),
    NextOffset(Log, u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Put { value: Text, ttl: Option<Micros> },
    Delete,
    Add { delta: i64, floor: Option<i64>, ceiling: Option<i64> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub key: Text,
    pub value: Text,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Committed(Box<Receipt>),
    Rejected(Rejection),
    Row(Option<Row>),
    End(u64),
    /// This call changed nothing, for the reason given.
    Refused(Text),
    /// Refused, because another batch has the same ID.
    IdReused,
    /// Unknown, and the ID will not be run again.
    TooOld,
    Unknown,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Receipt {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reads: Vec<Option<Row>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub writes: Vec<Written>,
    /// The stream partition and the offset of each event.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<(u32, u64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub value: Text,
    pub version: u64,
}

/// An unbounded add learns neither; a put or a delete only its version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Written {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sum: Option<i64>,
}

/// Conditions and writes are counted from 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    Absent { condition: usize },
    Present { condition: usize, version: u64, value: Option<Text> },
    NextOffset { condition: usize, offset: u64 },
    OutOfBounds { write: usize, current: i64 },
    Other(Text),
}

/// Events that reached a reader together. Each reader starts each log at offset 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    pub reader: Text,
    pub received: Micros,
    pub log: Log,
    pub events: Vec<Delivered>,
}

/// The offset, the timestamp that the cluster gave, and the event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivered(pub u64, pub u64, pub Event);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub from: Micros,
    pub until: Micros,
    pub what: Text,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spell {
    pub from: Micros,
    pub until: Micros,
    pub partitions: Vec<u32>,
}
