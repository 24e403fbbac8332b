//! Prints what a history holds, and what the checker makes of it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use crate::check::check;
use crate::history::{Answer, Edit, History};

pub fn report(history: &History) -> Result<()> {
    let mut calls = BTreeMap::<_, BTreeMap<_, u64>>::new();
    for call in history.ops.iter().flat_map(|it| &it.calls) {
        *calls.entry(call.verb).or_default().entry(name(&call.answer)).or_default() += 1;
    }
    let mut faults = BTreeMap::<_, u64>::new();
    history.faults.iter().for_each(|(_, it)| *faults.entry(it).or_default() += 1);
    let committed = history.ops.iter().filter(|op| {
        !op.events.is_empty() && op.verdict().is_some_and(|it| it.answer.is_committed())
    });
    let adds = committed.clone().flat_map(|it| &it.writes);
    println!("{} faults: {faults:?}", history.faults.len());
    calls.iter().for_each(|(verb, answers)| println!("{verb:?}: {answers:?}"));
    println!(
        "{} operations, {} calls, {} batches committed, {} escrow adds, {} deliveries, \
         {} end offsets, {} changes, {} forbidden calls",
        history.ops.len(),
        calls.values().flat_map(BTreeMap::values).sum::<u64>(),
        committed.count(),
        adds.filter(|(_, it)| matches!(it, Edit::Escrow(_))).count(),
        history.deliveries.len(),
        history.end_offsets.len(),
        history.changes.iter().map(|it| it[0].len()).sum::<usize>(),
        history.intrusions,
    );
    for (name, it) in &history.side_streams {
        let (events, partitions, ends) = (it.receipts.len(), it.replays.len(), it.ends.len());
        println!("{name}: {events} events in {partitions} partitions, {ends} ends from replicas");
    }
    let findings = check(history);
    for (broken, (count, cases)) in &findings.0 {
        println!("{broken:?}, {count} times:\n  {}", cases.join("\n  "));
    }
    ensure!(findings.0.is_empty(), "promises were broken");
    println!("no promise was broken");
    Ok(())
}

fn name(answer: &Answer) -> &'static str {
    match answer {
        Answer::Committed { .. } => "committed",
        Answer::ConditionFailed { .. } => "condition failed",
        Answer::OutOfBounds { .. } => "out of bounds",
        Answer::Cancelled => "cancelled",
        Answer::Inexplicable(_) => "inexplicable",
        Answer::Refused => "not attempted",
        Answer::NoOutcome => "no outcome",
        Answer::TooOld => "too old",
        Answer::Unknown => "unknown",
    }
}
