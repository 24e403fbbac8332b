//! Counters: their bounds, their sums, and whether an add was refused with cause.

use std::collections::BTreeMap;

use super::tables::Chains;
use super::{Broken, Findings, Truth};
use crate::history::{ACCOUNTS, Answer, Cell, Effect, History, Micros, OPENING_BALANCE, bounds};

/// A committed add, which took effect between two times.
struct Addition {
    delta: i64,
    sent: Micros,
    known: Micros,
}

/// The running sum of some deltas, by time.
struct RunningSum(Vec<(Micros, i64)>);

/// The least and the most that a counter can have been at any time.
struct Envelope {
    rises_sent: RunningSum,
    rises_known: RunningSum,
    falls_sent: RunningSum,
    falls_known: RunningSum,
}

pub fn check(history: &History, truth: &Truth, chains: &Chains, findings: &mut Findings) {
    let mut adds = BTreeMap::<Cell, Vec<Addition>>::new();
    for (number, op) in history.ops.iter().enumerate().filter(|(it, _)| truth.has_committed(*it)) {
        for (cell, delta) in op.writes.iter().filter_map(|(it, edit)| Some((*it, edit.delta()?))) {
            let (sent, known) = (op.sent().unwrap_or(0), truth.known[number]);
            adds.entry(cell).or_default().push(Addition { delta, sent, known });
        }
    }
    for (cell, adds) in &adds {
        let (mut sum, mut steps) = (0, Vec::new());
        for (change, _) in chains.get(cell).into_iter().flatten() {
            let value = if let Effect::Set(value) = change.effect { value } else { -1 };
            if matches!(cell, Cell::Account(_)) && !bounds(value - sum).contains(&value) {
                findings.add(Broken::Bounds, format!("{change:?}"));
            }
            steps.push(value - std::mem::replace(&mut sum, value));
        }
        let mut deltas: Vec<_> = adds.iter().map(|it| it.delta).collect();
        deltas.sort_unstable();
        steps.sort_unstable();
        if steps != deltas {
            findings.add(Broken::WrongSum, format!("{cell:?} did not change by its adds"));
        }
    }
    let envelopes: BTreeMap<_, _> =
        adds.iter().map(|(it, adds)| (it, Envelope::of(adds))).collect();
    for (number, op) in history.ops.iter().enumerate() {
        let (Some(call), Some(sent)) = (op.verdict(), op.sent()) else { continue };
        let mut report = |broken| findings.add(broken, format!("operation {number}: {op:?}"));
        let range = |cell| envelopes.get(cell).map(|it| it.between(sent, call.end));
        match &call.answer {
            Answer::Committed { reads, .. } => {
                let values = || reads.iter().map(|row| row.map_or(0, |it| it.value));
                let is_impossible = |(cell, value)| {
                    range(cell).is_some_and(|(least, most)| value < least || value > most)
                };
                let is_unbalanced = reads.len() == ACCOUNTS as usize
                    && values().sum::<i64>() != ACCOUNTS as i64 * OPENING_BALANCE;
                if is_unbalanced || op.reads.iter().zip(values()).any(is_impossible) {
                    report(Broken::WrongSum);
                }
            }
            Answer::OutOfBounds { write } => {
                let has_cause = op.writes.get(*write).and_then(|(cell, edit)| {
                    let ((least, most), delta) = (range(cell)?, edit.delta()?);
                    Some([least, most].iter().any(|it| !bounds(delta).contains(&(it + delta))))
                });
                if has_cause != Some(true) {
                    report(Broken::FalseAbort);
                }
            }
            _ => {}
        }
    }
}

impl RunningSum {
    fn of(deltas: impl Iterator<Item = (Micros, i64)>) -> Self {
        let mut sums: Vec<_> = deltas.collect();
        sums.sort_unstable();
        for at in 1..sums.len() {
            sums[at].1 += sums[at - 1].1;
        }
        Self(sums)
    }

    fn before(&self, time: Micros) -> i64 {
        self.0[..self.0.partition_point(|it| it.0 < time)].last().map_or(0, |it| it.1)
    }
}

impl Envelope {
    fn of(adds: &[Addition]) -> Self {
        let sum = |point: fn(&Addition) -> (Micros, i64)| RunningSum::of(adds.iter().map(point));
        Self {
            rises_sent: sum(|it| (it.sent, it.delta.max(0))),
            rises_known: sum(|it| (it.known, it.delta.max(0))),
            falls_sent: sum(|it| (it.sent, it.delta.min(0))),
            falls_known: sum(|it| (it.known, it.delta.min(0))),
        }
    }

    fn between(&self, start: Micros, end: Micros) -> (i64, i64) {
        let least = self.rises_known.before(start) + self.falls_sent.before(end);
        (least, self.rises_sent.before(end) + self.falls_known.before(start))
    }
}
