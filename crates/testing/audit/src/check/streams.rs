//! Replays, live deliveries and end offsets.

use std::collections::HashMap;

use super::{Broken, Findings, Truth};
use crate::history::{Answer, Cell, History, Micros};

pub fn truth(history: &History, findings: &mut Findings) -> Truth {
    let mut offsets = vec![Vec::new(); history.ops.len()];
    for (partition, copies) in (0..).zip(&history.replays) {
        if copies.iter().any(|it| *it != copies[0]) {
            findings.add(Broken::Diverged, format!("the replicas of partition {partition}"));
        }
        for (position, event) in (0..).zip(&copies[0]) {
            let mut report = |broken| findings.add(broken, format!("{event:?} on {partition}"));
            if event.offset != position {
                report(Broken::Gap);
            }
            let op = history.ops.get(event.op as usize);
            let Some(op) = op.filter(|it| it.events.get(event.index) == Some(&partition)) else {
                report(Broken::Invented);
                continue;
            };
            let found = &mut offsets[event.op as usize];
            found.resize(op.events.len(), None);
            if found[event.index].replace(event.offset).is_some() {
                report(Broken::AppliedTwice);
            }
        }
    }
    for (number, _) in offsets.iter().enumerate().filter(|(_, it)| it.contains(&None)) {
        findings.add(Broken::Torn, format!("operation {number} has only some of its events"));
    }
    let verdicts = history.ops.iter().map(|op| op.verdict().map_or(Micros::MAX, |it| it.end));
    let mut known: Vec<_> = verdicts.collect();
    for delivery in &history.deliveries {
        if let Some(known) = known.get_mut(delivery.event.op as usize) {
            *known = delivery.at.min(*known);
        }
    }
    Truth { offsets, known }
}

pub fn check(history: &History, truth: &Truth, findings: &mut Findings) {
    let delivered = check_deliveries(history, findings);
    let visible = visible(history, truth);
    for (partition, copies) in (0..).zip(&history.replays) {
        let events: Vec<_> =
            copies[0].iter().filter(|it| truth.has_committed(it.op as usize)).collect();
        let sent = |at: usize| history.ops[events[at].op as usize].sent().unwrap_or(0);
        // The earliest time at which an event from each position on was acknowledged or delivered,
        // and the earliest at which any part of its batch was seen.
        let mut placed = Micros::MAX;
        let mut seen = vec![Micros::MAX; events.len() + 1];
        for (at, event) in events.iter().enumerate().rev() {
            let number = event.op as usize;
            let is_swapped = events.get(at + 1).is_some_and(|next| {
                // One batch's events on a partition are appended together.
                next.op == event.op && next.index < event.index
            });
            if placed < sent(at) || is_swapped {
                findings.add(Broken::EventOrder, format!("{event:?} on {partition}"));
            }
            let acknowledged = history.ops[number].verdict().map(|it| it.end);
            let times = [acknowledged, delivered.get(&(partition, event.offset)).copied()];
            placed = times.into_iter().flatten().fold(placed, Micros::min);
            seen[at] = seen[at + 1].min(visible[number]);
        }
        for read in history.end_offsets.iter().filter(|it| it.partition == partition) {
            let at = read.offset as usize;
            if at > events.len() || (at > 0 && sent(at - 1) > read.end) {
                findings.add(Broken::Invented, format!("{read:?}"));
            } else if seen[at] < read.start {
                findings.add(Broken::StaleEndOffset, format!("{read:?}"));
            }
        }
    }
}

/// Returns when each event was first delivered.
fn check_deliveries(history: &History, findings: &mut Findings) -> HashMap<(u32, u64), Micros> {
    let (mut next, mut first) = (HashMap::new(), HashMap::new());
    for delivery in &history.deliveries {
        let (partition, offset) = (delivery.partition, delivery.event.offset);
        if next.insert((delivery.reader, partition), offset + 1).unwrap_or(0) != offset {
            findings.add(Broken::Gap, format!("{delivery:?}"));
        }
        if history.replays[partition as usize][0].get(offset as usize) != Some(&delivery.event) {
            findings.add(Broken::Diverged, format!("{delivery:?}"));
        }
        first.entry((partition, offset)).or_insert(delivery.at);
    }
    for (partition, copies) in (0..).zip(&history.replays) {
        for reader in 0..2 {
            let reached = next.get(&(reader, partition)).copied().unwrap_or(0);
            if reached < copies[0].len() as u64 {
                findings.add(Broken::Gap, format!("tail {reader} ended at {partition}@{reached}"));
            }
        }
    }
    first
}

/// When anybody first saw any part of each operation, a row included.
fn visible(history: &History, truth: &Truth) -> Vec<Micros> {
    let mut visible = truth.known.clone();
    for op in &history.ops {
        let Some(call) = op.verdict() else { continue };
        let Answer::Committed { reads, .. } = &call.answer else { continue };
        for (cell, row) in op.reads.iter().zip(reads) {
            if let (Cell::Register(_) | Cell::Claim(_), Some(row)) = (cell, row)
                && let Some(time) = visible.get_mut(row.value as usize)
            {
                *time = call.end.min(*time);
            }
        }
    }
    visible
}
