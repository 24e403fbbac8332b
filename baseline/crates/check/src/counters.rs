//! A counter is the sum of its adds: each of them once, and all of a batch's at the same instant.

use hashbrown::{HashMap, HashSet};
use rayon::prelude::*;

use crate::keys::{Key, Write};
use crate::operations::{OpId, Operations, Saw};
use crate::record::{Change, Micros, Text};
use crate::report::{Findings, found};

pub fn check(keys: &[Key], operations: &Operations, findings: &Findings) {
    let counters: HashMap<&str, &Key> =
        keys.iter().filter(|key| key.is_counter()).map(|key| (key.name, key)).collect();
    keys.par_iter().filter(|key| key.is_counter()).for_each(|key| {
        check_range(key, operations, findings);
        check_steps(key, operations, findings);
    });
    check_totals(&counters, operations, findings);
}

fn delta(write: &Write) -> i64 {
    if let Change::Add { delta, .. } = write.change { *delta } else { 0 }
}

/// Deltas by time, for the sum of all that came before some moment.
struct Running(Vec<(Micros, i64)>);

impl Running {
    fn new(deltas: impl Iterator<Item = (Micros, i64)>) -> Self {
        let mut sums: Vec<_> = deltas.collect();
        sums.sort_unstable();
        (1..sums.len()).for_each(|n| sums[n].1 += sums[n - 1].1);
        Self(sums)
    }

    fn before(&self, time: Micros) -> i64 {
        self.0[..self.0.partition_point(|&(at, _)| at < time)].last().map_or(0, |&(_, sum)| sum)
    }
}

/// A read includes every add known before it began, and none sent after it ended.
fn check_range(key: &Key, operations: &Operations, findings: &Findings) {
    let signed = |sign: i64| {
        let adds = || key.writes.iter().filter(move |write| delta(write).signum() == sign);
        let certain = Running::new(adds().map(|add| (operations[add.op].known, delta(add))));
        let possible = Running::new(adds().map(|add| (operations[add.op].sent, delta(add))));
        (certain, possible)
    };
    let ((surely_up, maybe_up), (surely_down, maybe_down)) = (signed(1), signed(-1));

    let read = key.sights.iter().filter_map(|&(op, saw)| match saw {
        Saw::Absent => Some((op, 0)),
        Saw::Sum(sum) => Some((op, sum)),
        Saw::Present { value, .. } => Some((op, value?.parse().ok()?)),
    });
    let added_to =
        key.writes.iter().filter_map(|add| Some((add.op, add.written.sum? - delta(add))));
    for (op, sum) in read.chain(added_to) {
        let op = &operations[op];
        let (began, ended) = (op.sent, op.known.saturating_add(1));
        let low = surely_up.before(began) + maybe_down.before(ended);
        let high = maybe_up.before(ended) + surely_down.before(began);
        if !(low..=high).contains(&sum) {
            found!(findings, WrongSum, "{op} found {} at {sum}, not in {low}..={high}", key.name);
        }
    }
}

/// Each add keeps its bounds, and where all were answered with sums, builds on the one before.
fn check_steps(key: &Key, operations: &Operations, findings: &Findings) {
    let mut adds: Vec<&Write> = key.writes.iter().collect();
    adds.sort_unstable_by_key(|add| add.written.version);
    let all_answered = adds.iter().all(|add| add.written.sum.is_some());
    let mut before = 0;
    for add in adds {
        let (&Change::Add { delta, floor, ceiling }, Some(sum)) = (add.change, add.written.sum)
        else {
            continue;
        };
        let in_bounds = (floor.unwrap_or(i64::MIN)..=ceiling.unwrap_or(i64::MAX)).contains(&sum);
        if !in_bounds || (all_answered && sum != before + delta) {
            let (op, change) = (&operations[add.op], add.change);
            found!(
                findings,
                WrongSum,
                "{op} took {} from {before} to {sum} by {change:?}",
                key.name
            );
        }
        before = sum;
    }
}

/// Counters among which batches only move amounts sum to zero whenever they are read together.
fn check_totals(counters: &HashMap<&str, &Key>, operations: &Operations, findings: &Findings) {
    let is_closed = |names: &[Text]| {
        let names: HashSet<&str> = names.iter().map(|name| &**name).collect();
        let mut nets: HashMap<OpId, i64> = HashMap::new();
        for add in names.iter().filter_map(|name| counters.get(name)).flat_map(|key| &key.writes) {
            *nets.entry(add.op).or_default() += delta(add);
        }
        nets.values().all(|&net| net == 0)
    };
    let mut closed: HashMap<&[Text], bool> = HashMap::new();
    for (_, op, batch) in operations.batches() {
        let Some(receipt) = op.receipt() else { continue };
        let rows = batch.reads.iter().zip(&receipt.reads);
        let sums = rows.filter(|(name, _)| counters.contains_key(name.as_str()));
        let total: i64 = sums.filter_map(|(_, row)| row.as_ref()?.value.parse::<i64>().ok()).sum();
        if total != 0 && *closed.entry(&batch.reads).or_insert_with(|| is_closed(&batch.reads)) {
            found!(findings, Torn, "{op} read {:?}, whose total was {total}", batch.reads);
        }
    }
}
