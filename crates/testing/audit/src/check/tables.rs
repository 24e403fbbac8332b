//! The change stream, against the batches that committed and the final table.

use std::collections::{BTreeMap, HashMap};

use super::{Broken, Findings, Truth};
use crate::history::{Answer, Cell, Edit, Effect, History, RowChange, SECOND, Seen};

/// How early a TTL may end, by `docs/guarantees.md`.
const CLOCK_TOLERANCE: u64 = SECOND;

/// Each key's changes in order, each with the operation that made it if that can be told.
pub type Chains = BTreeMap<Cell, Vec<(RowChange, Option<usize>)>>;

pub fn check(history: &History, truth: &Truth, findings: &mut Findings) -> Chains {
    let mut chains = chains(history, findings);
    attribute(history, truth, &mut chains, findings);
    let folded = chains.iter().filter_map(|(cell, chain)| match chain.last()?.0 {
        RowChange { version, effect: Effect::Set(value), .. } => {
            Some((*cell, Seen { version, value }))
        }
        _ => None,
    });
    let folded: BTreeMap<_, _> = folded.collect();
    for cell in folded.keys().chain(history.table.keys()) {
        if folded.get(cell) != history.table.get(cell) {
            findings.add(Broken::ChangeStream, format!("{cell:?} differs from its last change"));
        }
    }
    for (cell, chain) in &chains {
        match cell {
            Cell::Register(_) | Cell::Claim(_) => check_puts(history, truth, chain, findings),
            Cell::Timer(_) => check_timer(history, chain, findings),
            Cell::Account(_) | Cell::Total(_) => {}
        }
    }
    chains
}

/// Where a version is in its key's chain. An expiry repeats a version, and is not found.
pub fn position(chains: &Chains, cell: Cell, version: u64) -> Option<usize> {
    let chain = chains.get(&cell)?;
    let at = chain.partition_point(|(it, _)| it.version < version);
    (chain.get(at)?.0.version == version).then_some(at)
}

fn chains(history: &History, findings: &mut Findings) -> Chains {
    let mut chains = Chains::new();
    for (partition, copies) in history.changes.iter().enumerate() {
        if copies.iter().any(|it| *it != copies[0]) {
            findings.add(Broken::Diverged, format!("the changes of partition {partition}"));
        }
        for (position, change) in (0..).zip(&copies[0]) {
            if change.offset != position {
                findings.add(Broken::Gap, format!("{change:?}"));
            }
            let chain = chains.entry(change.cell).or_default();
            let last = chain.last().map(|(it, _)| it.version);
            let is_in_order = match change.effect {
                Effect::Expired => last == Some(change.version),
                _ => last < Some(change.version),
            };
            if !is_in_order {
                findings.add(Broken::ChangeStream, format!("{change:?} follows version {last:?}"));
            }
            chain.push((*change, None));
        }
    }
    chains
}

/// Finds each change's operation, and checks that committed writes and changes match one to one.
fn attribute(history: &History, truth: &Truth, chains: &mut Chains, findings: &mut Findings) {
    let mut puts = HashMap::new();
    for (cell, chain) in chains.iter_mut() {
        for (change, author) in chain {
            let (Cell::Register(_) | Cell::Claim(_) | Cell::Timer(_), Effect::Set(value)) =
                (cell, change.effect)
            else {
                continue;
            };
            let number = value as usize;
            let op = history.ops.get(number);
            if !op.is_some_and(|op| op.writes.iter().any(|(it, _)| it == cell)) {
                findings.add(Broken::Invented, format!("{change:?}"));
            } else if !truth.has_committed(number) {
                findings.add(Broken::Torn, format!("{change:?} has no event"));
            } else if puts.insert((*cell, number), change.version).is_some() {
                findings.add(Broken::AppliedTwice, format!("{change:?}"));
            } else {
                *author = Some(number);
            }
        }
    }
    for (number, op) in history.ops.iter().enumerate().filter(|(it, _)| truth.has_committed(*it)) {
        let receipt = op.verdict().and_then(|call| match &call.answer {
            Answer::Committed { writes, .. } => Some(writes),
            _ => None,
        });
        for (index, &(cell, edit)) in op.writes.iter().enumerate() {
            let told = receipt.and_then(|it| it.get(index));
            let told_version = told.and_then(|it| it.version);
            let at = match (edit, told_version) {
                (Edit::Put | Edit::PutFor(_), _) => {
                    puts.get(&(cell, number)).and_then(|it| position(chains, cell, *it))
                }
                (Edit::Delete, _) => (chains.get(&cell))
                    .and_then(|it| it.iter().position(|(it, _)| it.effect == Effect::Deleted)),
                (_, Some(version)) => position(chains, cell, version),
                (_, None) => continue,
            };
            let Some((change, author)) = at.and_then(|at| chains.get_mut(&cell)?.get_mut(at))
            else {
                findings.add(Broken::Torn, format!("operation {number} did not write {cell:?}"));
                continue;
            };
            *author = Some(number);
            let sum = told.and_then(|it| it.sum);
            if told_version.is_some_and(|it| it != change.version)
                || sum.is_some_and(|it| change.effect != Effect::Set(it))
            {
                findings.add(Broken::Diverged, format!("{change:?} was reported as {told:?}"));
            }
        }
    }
}

/// Each put replaced the version that it expected, and its events follow those of earlier puts.
fn check_puts(
    history: &History,
    truth: &Truth,
    chain: &[(RowChange, Option<usize>)],
    findings: &mut Findings,
) {
    let (mut previous, mut last_offsets) = (None, HashMap::new());
    for (change, author) in chain {
        let replaced = previous.replace(change.version);
        let Some(number) = *author else {
            findings.add(Broken::ChangeStream, format!("no batch made {change:?}"));
            continue;
        };
        let op = &history.ops[number];
        if op.expects.iter().any(|&(cell, it)| cell == change.cell && it != replaced) {
            findings.add(Broken::Condition, format!("{change:?} replaced {replaced:?}: {op:?}"));
        }
        for (partition, offset) in op.events.iter().zip(&truth.offsets[number]) {
            if last_offsets.insert(partition, *offset).flatten() > *offset {
                findings.add(Broken::EventOrder, format!("{change:?} on {partition}"));
            }
        }
    }
}

fn check_timer(history: &History, chain: &[(RowChange, Option<usize>)], findings: &mut Findings) {
    let is_sound = match chain {
        [(_, Some(_)), (RowChange { effect: Effect::Deleted, .. }, Some(_))] => true,
        [(_, Some(setter)), (RowChange { effect: Effect::Expired, time_ms, .. }, None)] => {
            let op = &history.ops[*setter];
            matches!(op.writes[..], [(_, Edit::PutFor(ttl))]
                if time_ms * 1000 + CLOCK_TOLERANCE >= op.sent().unwrap_or(0) + ttl)
        }
        _ => false,
    };
    if !is_sound {
        findings.add(Broken::Timer, format!("{chain:?}"));
    }
}
