//! Explains why a batch was aborted. It names the key, where the cluster gives only an index.

use kore_model::{AbortReason, Batch, Condition, Expect, FoundState, Key};
use serde_json::json;

use crate::data::JsonBytes;
use crate::failure::{Failure, Kind};

/// Explains the abort of a batch that has just been sent.
pub fn explain(batch: &Batch, abort_reason: AbortReason) -> Failure {
    failure(batch, abort_reason)
        .advise("Nothing was written, and nothing ever will be under this request ID.")
        .advise("To try again, send the corrected batch under a new ID.")
}

fn failure(batch: &Batch, abort_reason: AbortReason) -> Failure {
    let what = describe(batch, &abort_reason).unwrap_or_else(|| abort_reason.to_string());
    let failure = Failure::new(Kind::Aborted, what);
    let (reason, found) = match abort_reason {
        AbortReason::ConditionFailed { found, .. } => (
            "condition_failed",
            match found {
                FoundState::Absent => json!(null),
                FoundState::Present { version, value } => {
                    json!({ "version": version, "value": value.map(JsonBytes) })
                }
                FoundState::NextOffset(offset) => json!({ "next_offset": offset }),
            },
        ),
        AbortReason::OutOfBounds { current, .. } => ("out_of_bounds", json!({ "sum": current })),
        AbortReason::Overflow { current, .. } => ("overflow", json!({ "sum": current })),
        AbortReason::NotACounter { .. } => ("not_a_counter", json!(null)),
        AbortReason::ReadsTooLarge => ("reads_too_large", json!(null)),
        AbortReason::Dropped => ("dropped", json!(null)),
        AbortReason::Cancelled => ("cancelled", json!(null)),
        AbortReason::Fenced { .. } => ("fenced", json!(null)),
        AbortReason::OffsetMoved { found, .. } => ("moved", json!({ "position": found })),
    };
    failure.with_fact("reason", reason).with_fact("found", found)
}

fn describe(batch: &Batch, abort_reason: &AbortReason) -> Option<String> {
    let written = |write: &u32| batch.writes.get(*write as usize).map(|write| name(&write.key));
    Some(match abort_reason {
        AbortReason::ConditionFailed { condition, found } => {
            let expected = expectation(batch.conditions.get(*condition as usize)?);
            match found {
                FoundState::Present { value: Some(value), .. } => {
                    format!("{expected}, but {found} and holds `{}`", JsonBytes(value.clone()))
                }
                _ => format!("{expected}, but {found}"),
            }
        }
        AbortReason::OutOfBounds { write, current } => {
            format!("{} is {current}, and the add would take it out of bounds", written(write)?)
        }
        AbortReason::Overflow { write, current } => {
            format!("{} is {current}, and the add would overflow 64 bits", written(write)?)
        }
        AbortReason::NotACounter { write } => {
            format!("{} does not hold a 64-bit decimal integer", written(write)?)
        }
        AbortReason::ReadsTooLarge
        | AbortReason::Dropped
        | AbortReason::Cancelled
        | AbortReason::Fenced { .. }
        | AbortReason::OffsetMoved { .. } => return None,
    })
}

fn expectation(condition: &Condition) -> String {
    match condition {
        Condition::Key { key, expect } => {
            let state = match expect {
                Expect::Absent => "be absent".into(),
                Expect::Present => "be present".into(),
                Expect::Version(version) => format!("be at version {version}"),
                Expect::Value(value) => format!("hold `{}`", JsonBytes(value.clone())),
            };
            format!("{} had to {state}", name(key))
        }
        Condition::NextOffset { stream, partition, offset } => {
            format!("partition {partition} of {stream} had to end at offset {offset}")
        }
    }
}

fn name(key: &Key) -> String {
    format!("`{}` in {}", JsonBytes(key.bytes.clone()), key.table)
}
