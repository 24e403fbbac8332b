//! The two final outcomes: receipts and rejections.

use kore_model::{
    Found, Invalid, Offset, Placed, Receipt, Rejection, Row, StreamPartition, Timestamp, Version,
    Written,
};

use crate::field::{each, required, try_each};
use crate::pb::rejection::{ConditionFailed, Counter, Present, Reason, condition_failed};
use crate::pb::{self, Unit, written};

impl From<Receipt> for pb::Receipt {
    fn from(Receipt { reads, writes, events }: Receipt) -> Self {
        Self { reads: each(reads), writes: each(writes), events: each(events) }
    }
}

impl TryFrom<pb::Receipt> for Receipt {
    type Error = Invalid;

    fn try_from(pb::Receipt { reads, writes, events }: pb::Receipt) -> Result<Self, Invalid> {
        Ok(Self { reads: each(reads), writes: try_each(writes)?, events: each(events) })
    }
}

impl From<Option<Row>> for pb::Lookup {
    fn from(row: Option<Row>) -> Self {
        let row = row.map(|row| pb::Row {
            value: row.value,
            version: row.version.0,
            expires_ms: row.expires.map(|time| time.0),
        });
        Self { row }
    }
}

impl From<pb::Lookup> for Option<Row> {
    fn from(lookup: pb::Lookup) -> Self {
        lookup.row.map(|row| Row {
            value: row.value,
            version: Version(row.version),
            expires: row.expires_ms.map(Timestamp),
        })
    }
}

impl From<Written> for pb::Written {
    fn from(written: Written) -> Self {
        let kind = match written {
            Written::Version(version) => written::Kind::Version(version.0),
            Written::Counter { version, value } => {
                written::Kind::Counter(written::Counter { version: version.0, value })
            }
            Written::Added => written::Kind::Added(Unit {}),
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::Written> for Written {
    type Error = Invalid;

    fn try_from(written: pb::Written) -> Result<Self, Invalid> {
        Ok(match required(written.kind, "a write's result")? {
            written::Kind::Version(version) => Self::Version(Version(version)),
            written::Kind::Counter(written::Counter { version, value }) => {
                Self::Counter { version: Version(version), value }
            }
            written::Kind::Added(_) => Self::Added,
        })
    }
}

impl From<Placed> for pb::Placed {
    fn from(placed: Placed) -> Self {
        Self { partition: placed.partition.0, offset: placed.offset.0 }
    }
}

impl From<pb::Placed> for Placed {
    fn from(placed: pb::Placed) -> Self {
        Self { partition: StreamPartition(placed.partition), offset: Offset(placed.offset) }
    }
}

impl From<Rejection> for pb::Rejection {
    fn from(rejection: Rejection) -> Self {
        let reason = match rejection {
            Rejection::ConditionFailed { condition, found } => {
                Reason::ConditionFailed(ConditionFailed { condition, found: Some(found.into()) })
            }
            Rejection::OutOfBounds { write, current } => {
                Reason::OutOfBounds(Counter { write, current })
            }
            Rejection::Overflow { write, current } => Reason::Overflow(Counter { write, current }),
            Rejection::NotACounter { write } => Reason::NotACounter(write),
            Rejection::ReadsTooLarge => Reason::ReadsTooLarge(Unit {}),
            Rejection::Dropped => Reason::Dropped(Unit {}),
        };
        Self { reason: Some(reason) }
    }
}

impl TryFrom<pb::Rejection> for Rejection {
    type Error = Invalid;

    fn try_from(rejection: pb::Rejection) -> Result<Self, Invalid> {
        Ok(match required(rejection.reason, "a rejection's reason")? {
            Reason::ConditionFailed(ConditionFailed { condition, found }) => {
                let found = required(found, "what a condition found")?.into();
                Self::ConditionFailed { condition, found }
            }
            Reason::OutOfBounds(Counter { write, current }) => Self::OutOfBounds { write, current },
            Reason::Overflow(Counter { write, current }) => Self::Overflow { write, current },
            Reason::NotACounter(write) => Self::NotACounter { write },
            Reason::ReadsTooLarge(_) => Self::ReadsTooLarge,
            Reason::Dropped(_) => Self::Dropped,
        })
    }
}

impl From<Found> for condition_failed::Found {
    fn from(found: Found) -> Self {
        match found {
            Found::Absent => Self::Absent(Unit {}),
            Found::Present { version, value } => {
                Self::Present(Present { version: version.0, value })
            }
            Found::NextOffset(offset) => Self::NextOffset(offset.0),
        }
    }
}

impl From<condition_failed::Found> for Found {
    fn from(found: condition_failed::Found) -> Self {
        match found {
            condition_failed::Found::Absent(_) => Self::Absent,
            condition_failed::Found::Present(Present { version, value }) => {
                Self::Present { version: Version(version), value }
            }
            condition_failed::Found::NextOffset(offset) => Self::NextOffset(Offset(offset)),
        }
    }
}
