//! The promises about consumer groups, judged for one group and one log at a time.
//!
//! A position is a register that batches write, with no versions to order them by. So a read is
//! held against every save that could have given it its value.

use hashbrown::{HashMap, HashSet};

use crate::History;
use crate::operations::{Operation, Operations};
use crate::record::{Advance, Answer, Delivered, Grant, Micros, Request, Seat};
use crate::report::{Findings, found};
use crate::streams::Logs;

/// All that befell one seat.
#[derive(Default)]
struct Career<'a> {
    grants: Vec<&'a Grant>,
    /// Those that were neither rejected nor refused.
    saves: Vec<(&'a Operation<'a>, &'a Advance)>,
    reads: Vec<(&'a Operation<'a>, u64)>,
    got: Vec<&'a Delivered>,
}

pub fn check(history: &History, logs: &Logs, operations: &Operations, findings: &Findings) {
    let mut careers: HashMap<Seat, Career> = HashMap::new();
    for grant in &history.grants {
        careers.entry(grant.seat.clone()).or_default().grants.push(grant);
    }
    for (_, op) in operations.iter() {
        match (op.request(), op.answer()) {
            (Request::Position(seat), Some(&Answer::Position(offset))) => {
                careers.entry(seat.clone()).or_default().reads.push((op, offset));
            }
            (Request::Batch(batch), _) if op.may_have_happened() => {
                for advance in &batch.advances {
                    careers.entry(advance.seat.clone()).or_default().saves.push((op, advance));
                }
            }
            _ => {}
        }
    }
    for delivery in &history.deliveries {
        let Some(group) = delivery.group.clone() else { continue };
        careers.entry(Seat(group, delivery.log.clone())).or_default().got.extend(&delivery.events);
    }
    for (seat, career) in &careers {
        career.check_reads(seat, findings);
        career.check_fence(seat, findings);
        career.check_once(seat, findings);
        career.check_deliveries(seat, logs, findings);
    }
}

impl Career<'_> {
    fn committed(&self) -> impl Iterator<Item = &(&Operation<'_>, &Advance)> {
        self.saves.iter().filter(|(op, _)| op.happened())
    }

    /// A read finds what some save left, and not one that another had certainly replaced.
    fn check_reads(&self, seat: &Seat, findings: &Findings) {
        let mut spans: Vec<(Micros, Micros)> =
            self.committed().map(|(op, _)| (op.known, op.sent)).collect();
        spans.sort_unstable();
        (1..spans.len()).for_each(|n| spans[n].1 = spans[n].1.max(spans[n - 1].1));
        let mut by_offset: HashMap<u64, Vec<(&Operation, &Advance)>> = HashMap::new();
        self.saves.iter().for_each(|&save| by_offset.entry(save.1.to).or_default().push(save));

        for &(read, offset) in &self.reads {
            let earlier = &spans[..spans.partition_point(|&(known, _)| known < read.sent)];
            let replaced_by = earlier.last().map_or(0, |&(_, sent)| sent);
            let sources = || {
                let saves = by_offset.get(&offset).into_iter().flatten();
                saves.filter(|(save, _)| save.sent <= read.known)
            };
            match sources().map(|(save, _)| save.known).chain((offset == 0).then_some(0)).max() {
                None => found!(findings, Invented, "{read} found {seat} at {offset}, unsaved"),
                Some(known) if known < replaced_by => found!(
                    findings,
                    PositionLost,
                    "{read} found {seat} at {offset}, after a save that was sent at {replaced_by}"
                ),
                // A batch that has an event is seen by the end, if it committed at all.
                _ if offset > 0 && sources().all(|(save, _)| !save.happened() && emits(save)) => {
                    found!(findings, Torn, "{read} found {seat} at {offset}, but not its events");
                }
                _ => {}
            }
        }
        let last_save = self.saves.iter().map(|(op, _)| op.ended()).max();
        if self.reads.iter().map(|(op, _)| op.sent).max() < last_save {
            found!(findings, Incomplete, "{seat} was not read after its last save");
        }
    }

    /// Once another member has learned that the seat is its own, no earlier holder may save.
    fn check_fence(&self, seat: &Seat, findings: &Findings) {
        for &(op, advance) in self.committed() {
            let replaces = |grant: &&&Grant| {
                grant.generation > advance.generation
                    && grant.member != advance.member
                    && grant.learned < op.sent
            };
            if let Some(grant) = self.grants.iter().find(replaces) {
                found!(findings, Unfenced, "{op} saved {advance:?} after {grant:?}");
            }
        }
        let mut holders = HashMap::new();
        for Grant { generation, member, .. } in &self.grants {
            if let Some(other) = holders.insert(generation, member).filter(|&it| it != member) {
                found!(findings, TwoWinners, "{other} and {member} held {seat} in {generation}");
            }
        }
    }

    /// The events that committed batches took in follow on from each other, from the first.
    fn check_once(&self, seat: &Seat, findings: &Findings) {
        let taken = self.committed().filter_map(|&(op, it)| Some((it.from?, it.to, op)));
        let mut taken: Vec<(u64, u64, &Operation)> = taken.collect();
        taken.sort_unstable_by_key(|&(from, to, _)| (from, to));
        let mut next = 0;
        for (from, to, op) in taken {
            if from < next {
                found!(findings, ProcessedTwice, "{op} took {from}..{to} of {seat}, from {next}");
            } else if from > next {
                found!(findings, Skipped, "no batch took {next}..{from} of {seat}, before {op}");
            }
            next = next.max(to);
        }
    }

    /// Members may be given an event again, but between them they are given all that is saved.
    fn check_deliveries(&self, seat: &Seat, logs: &Logs, findings: &Findings) {
        for &delivered in &self.got {
            let there = logs.logs.get(&seat.1).and_then(|log| log.event(delivered.0));
            if there != Some(delivered) {
                found!(findings, Diverged, "{seat} got {delivered:?}, and others {there:?}");
            }
        }
        let got: HashSet<u64> = self.got.iter().map(|delivered| delivered.0).collect();
        let reached = self.reads.iter().map(|&(_, offset)| offset).chain(got.iter().copied()).max();
        if let Some(offset) = (0..reached.unwrap_or(0)).find(|offset| !got.contains(offset)) {
            found!(findings, Skipped, "{seat} went past offset {offset}, and never got it");
        }
    }
}

fn emits(op: &Operation) -> bool {
    op.batch().is_some_and(|batch| !batch.events.is_empty())
}
