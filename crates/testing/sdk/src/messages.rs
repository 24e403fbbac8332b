//! The JSON that the suite and a driver exchange. `sdk/README.md` is the contract.

use serde::{Deserialize, Serialize};

/// One line of a driver's input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub tag: u64,
    #[serde(flatten)]
    pub op: Op,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Op {
    Get {
        key: Key,
    },
    EndOffset {
        stream: String,
        partition: u32,
    },
    GenerateId {
        batch: Batch,
    },
    Commit {
        batch: Batch,
        reader: Option<String>,
    },
    Tail {
        reader: String,
        stream: String,
    },
    Join {
        reader: String,
        stream: String,
        group: String,
        session_timeout_ms: u64,
        #[serde(default)]
        from_end: bool,
        #[serde(flatten)]
        options: MemberOptions,
    },
    Seek {
        reader: String,
        partition: u32,
        offset: u64,
    },
    Pause {
        reader: String,
        partition: u32,
        paused: bool,
    },
    Rewind {
        reader: String,
    },
    ExitBlock {
        reader: String,
    },
    Update {
        key: Key,
        batch: Batch,
        wait_ms: u64,
    },
    Poll {
        reader: String,
        wait_ms: u64,
    },
    AbandonCommit {
        reader: String,
        batch: Batch,
    },
    CommitOffsets {
        reader: String,
    },
    Process(ProcessorJob),
    Close {
        reader: String,
    },
    Orders(OrdersJob),
    Inspect {
        id: Id,
    },
    Cancel {
        id: Id,
    },
    Scan(Selection),
    Totals(Selection),
    /// The index's fields are in `select`.
    CreateIndex(Selection),
    DropIndex(Selection),
    CreateOrderedTable {
        table: String,
    },
    PageBack {
        #[serde(flatten)]
        of: Selection,
        from: String,
        to: String,
        limit: u32,
        cursor: String,
    },
}

/// The settings of an [`Op::Join`] that have the library's defaults if they are missing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemberOptions {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub instance: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub release_timeout_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub auto_commit_ms: Option<u64>,
}

/// The rows that a scan or its totals are of.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Selection {
    pub table: String,
    pub prefix: String,
    /// Each is a path, a comparison and a value.
    pub r#where: Vec<(String, String, serde_json::Value)>,
    pub select: Vec<String>,
    pub sums: Vec<String>,
    pub index: String,
}

impl Selection {
    pub fn new(table: &str, prefix: &str) -> Self {
        Self { table: table.into(), prefix: prefix.into(), ..Self::default() }
    }
}

/// The answer to [`Op::Totals`]. Each sum is its text, and the rows that it left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summed {
    pub rows: u64,
    pub left_out: u64,
    pub sums: Vec<(String, u64)>,
}

/// The answer to [`Op::PageBack`]. Its cursor is empty after the last page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Paged {
    pub rows: Vec<ScannedRow>,
    pub cursor: String,
}

/// One line of a driver's output. It has either `ok` or `error`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response<T> {
    pub tag: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ok: Option<T>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Failure>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub table: String,
    pub key: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub routing_key: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub value: String,
    pub version: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Batch {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<Id>,
    pub conditions: Vec<Condition>,
    pub reads: Vec<Key>,
    pub writes: Vec<Write>,
    pub events: Vec<Event>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub traceparent: Option<Box<str>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Id {
    Generated {
        generated: String,
    },
    Chosen {
        chosen: String,
        keep_ms: u64,
        /// Without it, the ID is undated.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        first_sent_ms: Option<u64>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Condition {
    Absent { key: Key },
    Present { key: Key },
    Version { key: Key, version: u64 },
    Value { key: Key, value: String },
    NextOffset { stream: String, partition: u32, offset: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Write {
    Put { key: Key, value: String, ttl_ms: Option<u64> },
    Delete { key: Key },
    Add { key: Key, delta: i64, floor: Option<i64>, ceiling: Option<i64> },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Event {
    pub stream: String,
    pub partition: Option<u32>,
    pub key: Option<String>,
    pub value: Option<String>,
    pub headers: Vec<Header>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub name: String,
    pub value: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Receipt {
    #[serde(deserialize_with = "list")]
    pub reads: Vec<Option<Row>>,
    #[serde(deserialize_with = "list")]
    pub writes: Vec<WriteResult>,
    #[serde(deserialize_with = "list")]
    pub events: Vec<EventOffset>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replayed: Option<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteResult {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sum: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventOffset {
    pub partition: u32,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub partition: u32,
    pub offset: u64,
    pub time_ms: u64,
    pub key: Option<String>,
    pub value: Option<String>,
    #[serde(default, deserialize_with = "list")]
    pub headers: Vec<Header>,
}

/// The `ok` of a `get`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    pub row: Option<Row>,
}

/// The `ok` of an `end_offset` or a `seek`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct End {
    pub offset: u64,
}

/// The `ok` of a `generate_id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Generated {
    pub id: String,
}

/// The `ok` of a `poll`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Polled {
    #[serde(default, deserialize_with = "list")]
    pub records: Vec<Record>,
}

/// The `ok` of a `scan`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scanned {
    #[serde(default, deserialize_with = "list")]
    pub rows: Vec<ScannedRow>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScannedRow {
    pub key: String,
    pub value: String,
}

/// The `ok` of a request that returns nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Done {}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Failure {
    pub kind: FailureKind,
    pub reason: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub found: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub current: Option<i64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    Aborted,
    NotAttempted,
    Unknown,
    #[default]
    Other,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessorJob {
    pub stream: String,
    pub group: String,
    pub table: String,
    pub dead_letters: String,
    /// The handler declares an event a dead letter at this attempt, or never if it is 0.
    pub gives_up_at: u32,
    pub session_timeout_ms: u64,
    pub has_outage: bool,
    pub stops: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrdersJob {
    pub table: String,
    pub stream: String,
    pub workers: usize,
    pub groups: usize,
    pub duration_ms: u64,
}

/// The `ok` of an `orders`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OrdersResult {
    pub updates: u64,
    pub elapsed_us: u64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub delivery_p99_us: u64,
}

/// Reads `null` as an empty list.
fn list<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(
    json: D,
) -> Result<Vec<T>, D::Error> {
    Ok(Option::deserialize(json)?.unwrap_or_default())
}
