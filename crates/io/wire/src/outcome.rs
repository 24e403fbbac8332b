//! Translates the two final outcomes: committed and aborted.

use kore_model::{
    AbortReason, EventOffset, FoundState, Invalid, Offset, Receipt, Row, StreamPartition,
    Timestamp, Version, WriteResult,
};

use crate::field::{each, required, try_each};
use crate::pb::abort_reason::{
    ConditionFailed, Counter, OffsetMoved, Present, Reason, condition_failed,
};
use crate::pb::{self, Unit, write_result};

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

impl From<Option<Row>> for pb::ReadResult {
    fn from(row: Option<Row>) -> Self {
        let row = row.map(|row| pb::Row {
            value: row.value,
            version: row.version.0,
            expires_ms: row.expires.map(|time| time.0),
        });
        Self { row }
    }
}

impl From<pb::ReadResult> for Option<Row> {
    fn from(lookup: pb::ReadResult) -> Self {
        lookup.row.map(|row| Row {
            value: row.value,
            version: Version(row.version),
            expires: row.expires_ms.map(Timestamp),
        })
    }
}

impl From<WriteResult> for pb::WriteResult {
    fn from(written: WriteResult) -> Self {
        let kind = match written {
            WriteResult::Version(version) => write_result::Kind::Version(version.0),
            WriteResult::Counter { version, value } => {
                write_result::Kind::Counter(write_result::Counter { version: version.0, value })
            }
            WriteResult::Added => write_result::Kind::Added(Unit {}),
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::WriteResult> for WriteResult {
    type Error = Invalid;

    fn try_from(written: pb::WriteResult) -> Result<Self, Invalid> {
        Ok(match required(written.kind, "a write's result")? {
            write_result::Kind::Version(version) => Self::Version(Version(version)),
            write_result::Kind::Counter(write_result::Counter { version, value }) => {
                Self::Counter { version: Version(version), value }
            }
            write_result::Kind::Added(_) => Self::Added,
        })
    }
}

impl From<EventOffset> for pb::EventOffset {
    fn from(event: EventOffset) -> Self {
        Self { partition: event.partition.0, offset: event.offset.0 }
    }
}

impl From<pb::EventOffset> for EventOffset {
    fn from(event: pb::EventOffset) -> Self {
        Self { partition: StreamPartition(event.partition), offset: Offset(event.offset) }
    }
}

impl From<AbortReason> for pb::AbortReason {
    fn from(aborted: AbortReason) -> Self {
        let reason = match aborted {
            AbortReason::ConditionFailed { condition, found } => {
                Reason::ConditionFailed(ConditionFailed { condition, found: Some(found.into()) })
            }
            AbortReason::OutOfBounds { write, current } => {
                Reason::OutOfBounds(Counter { write, current })
            }
            AbortReason::Overflow { write, current } => {
                Reason::Overflow(Counter { write, current })
            }
            AbortReason::NotACounter { write } => Reason::NotACounter(write),
            AbortReason::ReadsTooLarge => Reason::ReadsTooLarge(Unit {}),
            AbortReason::Dropped => Reason::Dropped(Unit {}),
            AbortReason::Cancelled => Reason::Cancelled(Unit {}),
            AbortReason::Fenced { index } => Reason::Fenced(index),
            AbortReason::OffsetMoved { index, found } => {
                Reason::OffsetMoved(OffsetMoved { index, found: found.0 })
            }
        };
        Self { reason: Some(reason) }
    }
}

impl TryFrom<pb::AbortReason> for AbortReason {
    type Error = Invalid;

    fn try_from(aborted: pb::AbortReason) -> Result<Self, Invalid> {
        Ok(match required(aborted.reason, "an abort's reason")? {
            Reason::ConditionFailed(ConditionFailed { condition, found }) => {
                let found = required(found, "what a condition found")?.into();
                Self::ConditionFailed { condition, found }
            }
            Reason::OutOfBounds(Counter { write, current }) => Self::OutOfBounds { write, current },
            Reason::Overflow(Counter { write, current }) => Self::Overflow { write, current },
            Reason::NotACounter(write) => Self::NotACounter { write },
            Reason::ReadsTooLarge(_) => Self::ReadsTooLarge,
            Reason::Dropped(_) => Self::Dropped,
            Reason::Cancelled(_) => Self::Cancelled,
            Reason::Fenced(index) => Self::Fenced { index },
            Reason::OffsetMoved(OffsetMoved { index, found }) => {
                Self::OffsetMoved { index, found: Offset(found) }
            }
        })
    }
}

impl From<FoundState> for condition_failed::Found {
    fn from(found: FoundState) -> Self {
        match found {
            FoundState::Absent => Self::Absent(Unit {}),
            FoundState::Present { version, value } => {
                Self::Present(Present { version: version.0, value })
            }
            FoundState::NextOffset(offset) => Self::NextOffset(offset.0),
        }
    }
}

impl From<condition_failed::Found> for FoundState {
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
