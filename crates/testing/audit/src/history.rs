//! What clients sent and got back, and what the cluster held at the end.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch, which advance by this process's monotonic clock.
pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;
/// The timeout of every call.
pub const TIMEOUT: Micros = 2 * SECOND;

pub const ACCOUNTS: u64 = 6;
pub const OPENING_BALANCE: i64 = 50;

/// The bounds of an add to an account. They differ, so that one add could take the account past
/// another's, and they go by the delta, so that the change stream shows which applied.
pub fn bounds(delta: i64) -> RangeInclusive<i64> {
    if delta % 2 == 0 { 0..=100 } else { 30..=70 }
}

pub fn now() -> Micros {
    static ORIGIN: LazyLock<(Instant, SystemTime)> =
        LazyLock::new(|| (Instant::now(), SystemTime::now()));
    let wall = ORIGIN.1.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    (wall + ORIGIN.0.elapsed()).as_micros() as u64
}

#[derive(Default, Clone, Serialize, Deserialize)]
pub struct History {
    /// An operation's number is its index here.
    pub ops: Vec<Op>,
    pub deliveries: Vec<Delivery>,
    pub end_offsets: Vec<EndOffset>,
    pub outages: Vec<Outage>,
    pub faults: Vec<(Micros, String)>,
    /// How often a user tried what it has no right to do, and what it got away with.
    pub intrusions: u64,
    pub breaches: Vec<String>,
    /// For each stream partition, each replica's final replay.
    pub replays: Vec<Vec<Vec<Published>>>,
    /// The same for the table's change stream.
    pub changes: Vec<Vec<Vec<RowChange>>>,
    pub table: BTreeMap<Cell, Seen>,
    pub side_streams: BTreeMap<String, SideStream>,
}

/// A stream beside the main one. See [`crate::side`].
#[derive(Default, Clone, Serialize, Deserialize)]
pub struct SideStream {
    pub receipts: Vec<Receipt>,
    /// What its tail delivered from each partition, if it has a tail.
    pub deliveries: Option<Vec<(u32, SideEvent)>>,
    pub ends: Vec<ReplicaEnd>,
    /// For each stream partition, each replica's final replay.
    pub replays: Vec<Vec<Vec<SideEvent>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SideEvent {
    pub offset: u64,
    pub number: u64,
}

/// An event that was acknowledged. Kafka's answer to a retry may have no offset.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub partition: u32,
    pub offset: Option<u64>,
    pub number: u64,
}

/// The end that one replica gave, and an offset that was acknowledged before it was asked.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplicaEnd {
    pub partition: u32,
    pub acknowledged: u64,
    pub end: u64,
}

/// A key of the table. Its kind says how the workload uses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Cell {
    /// Put many times, and never deleted.
    Register(u64),
    /// Put only if it is absent.
    Claim(u64),
    /// Put once with a TTL, and perhaps deleted.
    Timer(u64),
    /// A bounded counter. Transfers conserve the accounts' sum.
    Account(u64),
    /// An unbounded counter.
    Total(u64),
}

/// A batch under one request ID, or a read.
#[derive(Default, Clone, Debug, Serialize, Deserialize)]
pub struct Op {
    /// The version that each key must have, or `None` if it must be absent.
    pub expects: Vec<(Cell, Option<u64>)>,
    pub reads: Vec<Cell>,
    pub writes: Vec<(Cell, Edit)>,
    /// The partition of each event. A batch that writes has at least one.
    pub events: Vec<u32>,
    pub calls: Vec<Call>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// The value is the operation's number.
    Put,
    PutFor(Micros),
    Delete,
    Add(i64),
    Bounded(i64),
    Escrow(i64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub verb: Verb,
    pub start: Micros,
    pub end: Micros,
    pub answer: Answer,
    pub is_replay: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verb {
    Commit,
    Get,
    Inspect,
    Cancel,
    /// Another batch under the ID of one that has committed.
    Reuse,
    /// A copy that names a remote coordinator.
    Remote,
    /// A copy that a node forwards.
    Forwarded,
    /// A get whose quorum the raw client counted.
    FastGet,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Committed {
        reads: Vec<Option<Seen>>,
        writes: Vec<Written>,
        offsets: Vec<(u32, u64)>,
    },
    ConditionFailed {
        condition: usize,
        found: Option<u64>,
    },
    OutOfBounds {
        write: usize,
    },
    Cancelled,
    /// Aborted for a reason that nothing in the workload gives.
    Inexplicable(String),
    Refused,
    NoOutcome,
    TooOld,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub version: Option<u64>,
    pub sum: Option<i64>,
}

/// A row. Its value is a counter's sum or the number of the operation that put it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub version: u64,
    pub value: i64,
}

/// An event. `op` is negative if its bytes are not those that were sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    pub offset: u64,
    pub time_ms: u64,
    pub op: i64,
    pub index: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowChange {
    pub offset: u64,
    pub time_ms: u64,
    pub cell: Cell,
    pub version: u64,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    Set(i64),
    Deleted,
    Expired,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub reader: usize,
    pub partition: u32,
    pub at: Micros,
    pub event: Published,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EndOffset {
    pub partition: u32,
    pub start: Micros,
    pub end: Micros,
    pub offset: u64,
}

/// A time in which these stream partitions certainly had no majority.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub start: Micros,
    pub end: Micros,
    pub partitions: Vec<u32>,
}

impl Answer {
    pub fn read(row: Option<Seen>) -> Self {
        Self::Committed { reads: vec![row], writes: Vec::new(), offsets: Vec::new() }
    }

    pub fn is_committed(&self) -> bool {
        matches!(self, Self::Committed { .. })
    }

    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Refused | Self::NoOutcome | Self::TooOld | Self::Unknown)
    }
}

impl Edit {
    pub fn delta(self) -> Option<i64> {
        match self {
            Self::Add(delta) | Self::Bounded(delta) | Self::Escrow(delta) => Some(delta),
            Self::Put | Self::PutFor(_) | Self::Delete => None,
        }
    }
}

impl Op {
    /// The call that first returned a final outcome.
    pub fn verdict(&self) -> Option<&Call> {
        let calls = self.calls.iter().filter(|it| it.verb != Verb::Reuse && it.answer.is_final());
        calls.min_by_key(|it| it.end)
    }

    /// When the first copy that can have run was sent.
    pub fn sent(&self) -> Option<Micros> {
        let copies = self
            .calls
            .iter()
            .filter(|it| !matches!(it.verb, Verb::Inspect | Verb::Cancel | Verb::Reuse));
        copies.filter(|it| it.answer != Answer::Refused).map(|it| it.start).min()
    }
}
