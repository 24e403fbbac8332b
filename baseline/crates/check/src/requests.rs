//! The promises about answers and request IDs that can be judged one ID at a time.

use crate::operations::{Fate, Operation, Operations};
use crate::record::{Answer, Batch, Change, Condition, Rejection, Terms};
use crate::report::{Findings, found};

pub fn check(operations: &Operations, terms: &Terms, findings: &Findings) {
    for (_, op, batch) in operations.batches() {
        if let Some(other) = op.verdicts().find(|call| Some(&call.answer) != op.answer()) {
            found!(findings, RetriesDisagree, "{op}: {:?}, then {:?}", op.answer(), other.answer);
        }
        if let Some(Answer::Rejected(rejection)) = op.answer()
            && !is_reason(rejection, batch)
        {
            found!(findings, FalseRejection, "{op}: {rejection:?}");
        }
        if let Some(minted) = batch.minted {
            check_window(op, minted + terms.id_window, terms, findings);
        }
    }
    for bodies in operations.by_id.values() {
        let mut decided = bodies.iter().map(|&op| &operations[op]).filter(|op| is_decided(op));
        if let (Some(first), Some(second)) = (decided.next(), decided.next()) {
            found!(findings, IdReused, "{first} and {second} differ, and both were run");
        }
        let op = &operations[bodies[0]];
        if bodies.len() == 1 && op.calls.iter().any(|call| call.answer == Answer::IdReused) {
            found!(findings, IdReused, "{op} was the only batch with its ID");
        }
    }
}

fn is_decided(op: &Operation) -> bool {
    op.happened() || op.fate == Fate::Rejected
}

fn check_window(op: &Operation, closes: u64, terms: &Terms, findings: &Findings) {
    if is_decided(op) && op.sent > closes + terms.tolerance {
        found!(findings, Window, "{op} was run, though its window had closed at {closes}");
    }
    for call in op.calls.iter().filter(|call| call.answer == Answer::TooOld) {
        if call.answered + terms.tolerance < closes {
            found!(findings, Window, "{op} was too old at {}, before {closes}", call.answered);
        }
    }
}

/// Whether what the rejection reports would, if true, stop the batch.
fn is_reason(rejection: &Rejection, batch: &Batch) -> bool {
    match *rejection {
        Rejection::Absent { condition } => {
            !matches!(batch.conditions[condition], Condition::Absent(_) | Condition::NextOffset(..))
        }
        Rejection::Present { condition, version, ref value } => match batch.conditions[condition] {
            Condition::Absent(_) => value.is_some(),
            Condition::Version(_, expected) => version != expected,
            Condition::Value(..) => true,
            Condition::Present(_) | Condition::NextOffset(..) => false,
        },
        Rejection::NextOffset { condition, offset } => {
            matches!(batch.conditions[condition], Condition::NextOffset(_, n) if n != offset)
        }
        Rejection::OutOfBounds { write, current } => match batch.writes[write].1 {
            Change::Add { delta, floor, ceiling } => {
                let sum = current.saturating_add(delta);
                sum < floor.unwrap_or(i64::MIN) || sum > ceiling.unwrap_or(i64::MAX)
            }
            _ => false,
        },
        // Overflows, dropped tables and the like: a history of the kind asked for has none.
        Rejection::Other(_) => false,
    }
}
