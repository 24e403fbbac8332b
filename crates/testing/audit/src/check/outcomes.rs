//! What callers were told, against what happened.

use super::{Broken, Findings, Truth};
use crate::history::{Answer, History, Outage, SECOND, TIMEOUT, Verb};

/// How long a busy machine may keep the recorder itself from running.
const LATENESS: u64 = SECOND;

pub fn check(history: &History, truth: &Truth, findings: &mut Findings) {
    for (number, op) in history.ops.iter().enumerate() {
        let mut report = |broken| findings.add(broken, format!("operation {number}: {op:?}"));
        // The first operation opens the accounts, and has a longer timeout.
        if number > 0 && op.calls.iter().any(|it| it.end - it.start > TIMEOUT + LATENESS) {
            report(Broken::Late);
        }
        if op.events.is_empty() {
            continue;
        }
        let has_committed = truth.has_committed(number);
        if has_committed && op.sent().is_none() {
            report(Broken::RolledBack);
        }
        if op.calls.iter().any(|it| it.verb == Verb::Reuse && it.answer.is_final()) {
            report(Broken::IdReused);
        }
        let known = truth.known[number];
        if op.calls.iter().any(|it| it.answer == Answer::NoOutcome && it.start > known) {
            report(Broken::Forgot);
        }
        let Some(verdict) = op.verdict() else { continue };
        let finals = || op.calls.iter().filter(|it| it.answer.is_final());
        if finals().any(|it| it.answer != verdict.answer)
            || finals().filter(|it| !it.is_replay).count() > 1
        {
            report(Broken::RetriesDisagree);
        }
        let was_cancelled =
            op.calls.iter().any(|it| it.verb == Verb::Cancel && it.start < verdict.end);
        match &verdict.answer {
            Answer::Committed { .. } if !has_committed => report(Broken::Lost),
            Answer::Committed { offsets, .. } => {
                let found = op.events.iter().copied().zip(truth.offsets[number].iter().copied());
                if !offsets.iter().map(|&(partition, at)| (partition, Some(at))).eq(found) {
                    report(Broken::Diverged);
                }
            }
            _ if has_committed => report(Broken::RolledBack),
            Answer::Cancelled if !was_cancelled => report(Broken::FalseAbort),
            Answer::Inexplicable(_) => report(Broken::FalseAbort),
            _ => {}
        }
        let is_inside = |outage: &Outage| {
            op.sent() > Some(outage.start)
                && verdict.end < outage.end
                && op.events.iter().any(|it| outage.partitions.contains(it))
        };
        if has_committed && history.outages.iter().any(is_inside) {
            report(Broken::NoMajority);
        }
    }
}
