//! Says why a batch was rejected in the user's terms: by key, where the cluster gives an index.

use kore_model::{Batch, Condition, Expect, Found, Key, Rejection};
use serde_json::json;

use crate::data::Data;
use crate::failure::{Failure, Kind};

pub fn explain(batch: &Batch, rejection: Rejection) -> Failure {
    let what = describe(batch, &rejection).unwrap_or_else(|| rejection.to_string());
    let failure = Failure::new(Kind::Rejected, what)
        .advise("Nothing was written, and nothing ever will be under this request ID.")
        .advise("To try again, send the corrected batch under a new ID.");
    let (reason, found) = match rejection {
        Rejection::ConditionFailed { found, .. } => (
            "condition_failed",
            match found {
                Found::Absent => json!(null),
                Found::Present { version, value } => {
                    json!({ "version": version, "value": value.map(Data) })
                }
                Found::NextOffset(offset) => json!({ "next_offset": offset }),
            },
        ),
        Rejection::OutOfBounds { current, .. } => ("out_of_bounds", json!({ "sum": current })),
        Rejection::Overflow { current, .. } => ("overflow", json!({ "sum": current })),
        Rejection::NotACounter { .. } => ("not_a_counter", json!(null)),
        Rejection::ReadsTooLarge => ("reads_too_large", json!(null)),
        Rejection::Dropped => ("dropped", json!(null)),
    };
    failure.with_fact("reason", reason).with_fact("found", found)
}

fn describe(batch: &Batch, rejection: &Rejection) -> Option<String> {
    let written = |write: &u32| batch.writes.get(*write as usize).map(|write| name(&write.key));
    Some(match rejection {
        Rejection::ConditionFailed { condition, found } => {
            let expected = expectation(batch.conditions.get(*condition as usize)?);
            match found {
                Found::Present { value: Some(value), .. } => {
                    format!("{expected}, but {found} and holds `{}`", Data(value.clone()))
                }
                _ => format!("{expected}, but {found}"),
            }
        }
        Rejection::OutOfBounds { write, current } => {
            format!("{} is {current}, and the add would take it out of bounds", written(write)?)
        }
        Rejection::Overflow { write, current } => {
            format!("{} is {current}, and the add would overflow 64 bits", written(write)?)
        }
        Rejection::NotACounter { write } => {
            format!("{} does not hold a 64-bit decimal integer", written(write)?)
        }
        Rejection::ReadsTooLarge | Rejection::Dropped => return None,
    })
}

fn expectation(condition: &Condition) -> String {
    match condition {
        Condition::Key { key, expect } => {
            let state = match expect {
                Expect::Absent => "be absent".into(),
                Expect::Present => "be present".into(),
                Expect::Version(version) => format!("be at version {version}"),
                Expect::Value(value) => format!("hold `{}`", Data(value.clone())),
            };
            format!("{} had to {state}", name(key))
        }
        Condition::NextOffset { stream, partition, offset } => {
            format!("partition {partition} of {stream} had to end at offset {offset}")
        }
    }
}

fn name(key: &Key) -> String {
    format!("`{}` in {}", Data(key.bytes.clone()), key.table)
}
