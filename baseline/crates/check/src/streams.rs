//! Rebuilds each log from what its readers got, and holds it against the batches.

use hashbrown::HashMap;

use crate::chain::{Chain, State};
use crate::operations::{NEVER, OpId, Operation, Operations};
use crate::record::{Answer, Condition, Delivered, Log, Micros, Rejection, Request};
use crate::report::{Findings, found};
use crate::{Anomaly, History};

pub struct Logs<'h> {
    pub logs: HashMap<&'h Log, Rebuilt<'h>>,
    /// The offset at which each event was delivered, by its value.
    offsets: HashMap<&'h str, u64>,
}

#[derive(Default)]
pub struct Rebuilt<'h> {
    /// By offset, with the time of first delivery.
    events: Vec<(&'h Delivered, Micros)>,
    /// The offset that each reader would get next.
    pub readers: HashMap<&'h str, u64>,
    /// The end offsets that operations learned.
    pub ends: Vec<(OpId, u64)>,
    /// The events that were committed to it.
    owed: Vec<(OpId, &'h str)>,
}

impl<'h> Logs<'h> {
    pub fn gather(history: &'h History, operations: &Operations<'h>, findings: &Findings) -> Self {
        let mut logs: HashMap<&Log, Rebuilt> = HashMap::new();
        let mut offsets = HashMap::new();
        for delivery in &history.deliveries {
            let (log, reader) = (&delivery.log, &*delivery.reader);
            let Rebuilt { events, readers, .. } = logs.entry(log).or_default();
            let next = readers.entry(reader).or_default();
            for delivered @ Delivered(offset, _, event) in &delivery.events {
                if offset != next {
                    found!(findings, Gap, "{reader} wanted {log}@{next}, and got {offset}");
                }
                *next = offset + 1;
                if *offset == events.len() as u64 {
                    events.push((delivered, delivery.received));
                }
                if let Some((first, received)) = events.get_mut(*offset as usize) {
                    *received = delivery.received.min(*received);
                    if *first != delivered {
                        found!(
                            findings,
                            Diverged,
                            "{log} held {first:?}, and for {reader} {delivered:?}"
                        );
                    }
                }
                if let Some(other) = offsets.insert(&*event.value, *offset).filter(|o| o != offset)
                {
                    found!(
                        findings,
                        AppliedTwice,
                        "{} is at {log}@{other} and @{offset}",
                        event.value
                    );
                }
            }
        }
        for (id, op) in operations.iter() {
            for (log, end) in ends_learned(op) {
                logs.entry(log).or_default().ends.push((id, end));
            }
            for (log, event) in op.batch().filter(|_| op.happened()).iter().flat_map(|b| &b.events)
            {
                logs.entry(log).or_default().owed.push((id, &event.value));
            }
        }
        Self { logs, offsets }
    }

    pub fn check(&self, chains: &[Chain], operations: &Operations, findings: &Findings) {
        for (log, rebuilt) in &self.logs {
            rebuilt.check_order(log, operations, findings);
            rebuilt.check_ends(log, operations, findings);
            self.check_owed(log, rebuilt, operations, findings);
        }
        self.check_batches(operations, findings);
        chains.iter().for_each(|chain| self.check_key_order(chain, operations, findings));
    }

    /// The logs and offsets at which the operation's events were delivered, in the batch's order.
    fn placed(&self, op: &Operation<'h>) -> impl Iterator<Item = (&'h Log, u64)> {
        let events = op.batch().into_iter().flat_map(|batch| &batch.events);
        events.filter_map(|(log, event)| Some((log, *self.offsets.get(&*event.value)?)))
    }

    /// Once any part of a batch is known, every end offset asked for later covers its events.
    fn check_owed(
        &self,
        log: &Log,
        rebuilt: &Rebuilt,
        operations: &Operations,
        findings: &Findings,
    ) {
        let mut ends: Vec<(Micros, u64)> =
            rebuilt.ends.iter().map(|&(op, end)| (operations[op].sent, end)).collect();
        ends.sort_unstable();
        (1..ends.len()).rev().for_each(|n| ends[n - 1].1 = ends[n - 1].1.min(ends[n].1));
        for &(op, value) in &rebuilt.owed {
            let op = &operations[op];
            let later = ends.get(ends.partition_point(|&(sent, _)| sent <= op.known));
            let Some(&(asked, end)) = later else { continue };
            let anomaly = match self.offsets.get(value) {
                Some(&offset) if offset < end => continue,
                None if end > rebuilt.events.len() as u64 => continue,
                None if op.verdict.is_some() => Anomaly::Lost,
                Some(_) if op.answered() < asked => Anomaly::Stale,
                _ => Anomaly::Torn,
            };
            let evidence =
                format_args!("{log} ended at {end} after {asked}, without {value} of {op}");
            findings.add(anomaly, evidence);
        }
    }

    /// A batch's events are where its receipt and its conditions say, and in its own order.
    fn check_batches(&self, operations: &Operations<'h>, findings: &Findings) {
        for (_, op, batch) in operations.batches().filter(|(_, op, _)| op.happened()) {
            let promised = op.receipt().into_iter().flat_map(|receipt| &receipt.events);
            for ((log, event), &(_, offset)) in batch.events.iter().zip(promised) {
                if let Some((there, _)) = self.logs[log].events.get(offset as usize)
                    && there.2 != *event
                {
                    found!(
                        findings,
                        Diverged,
                        "{op} was given {log}@{offset}, which holds {there:?}"
                    );
                }
            }
            let mut last: HashMap<&Log, u64> = HashMap::new();
            for (log, offset) in self.placed(op) {
                let misplaced = match last.insert(log, offset) {
                    Some(before) => before > offset,
                    None => ends_learned(op).iter().any(|&(l, end)| l == log && end != offset),
                };
                if misplaced {
                    found!(
                        findings,
                        EventOrder,
                        "an event of {op} is out of place at {log}@{offset}"
                    );
                }
            }
        }
    }

    /// Batches that put or delete one key have that key's order in every log they share.
    fn check_key_order(&self, chain: &Chain, operations: &Operations<'h>, findings: &Findings) {
        let mut last: HashMap<&Log, (u64, OpId)> = HashMap::new();
        let links =
            chain.links.iter().filter(|l| matches!(l.state, State::Value(_) | State::Absent));
        for id in links.filter_map(|link| link.writer) {
            for (log, offset) in self.placed(&operations[id]) {
                if let Some((before, earlier)) = last.insert(log, (offset, id))
                    && before > offset
                {
                    let (key, earlier, op) =
                        (chain.key.name, &operations[earlier], &operations[id]);
                    found!(
                        findings,
                        EventOrder,
                        "{earlier} wrote {key} before {op}, but follows it in {log}"
                    );
                }
            }
        }
    }
}

impl Rebuilt<'_> {
    fn emitter<'a, 'h>(
        &self,
        offset: usize,
        operations: &'a Operations<'h>,
    ) -> Option<&'a Operation<'h>> {
        let (Delivered(_, _, event), _) = self.events.get(offset)?;
        Some(&operations[operations.emitters.get(&*event.value)?.0])
    }

    /// No event follows one that was sent only after it had been acknowledged or delivered.
    fn check_order(&self, log: &Log, operations: &Operations, findings: &Findings) {
        let mut later_placed = NEVER;
        for (offset, &(_, delivered)) in self.events.iter().enumerate().rev() {
            let Some(op) = self.emitter(offset, operations) else { continue };
            if later_placed < op.sent {
                found!(
                    findings,
                    EventOrder,
                    "{op} is at {log}@{offset}, ahead of an event placed by {later_placed}"
                );
            }
            later_placed = later_placed.min(op.answered()).min(delivered);
        }
    }

    /// End offsets never go back, and count no event that was yet to be sent.
    fn check_ends(&self, log: &Log, operations: &Operations, findings: &Findings) {
        let mut ends: Vec<(u64, &Operation)> =
            self.ends.iter().map(|&(op, end)| (end, &operations[op])).collect();
        ends.sort_unstable_by_key(|&(end, _)| end);
        let mut higher_known = NEVER;
        for same in ends.chunk_by(|a, b| a.0 == b.0).rev() {
            for &(end, op) in same {
                let last = (end as usize).checked_sub(1).and_then(|n| self.emitter(n, operations));
                if higher_known < op.sent || last.is_some_and(|last| op.known < last.sent) {
                    found!(
                        findings,
                        Stale,
                        "{op} found {log} to end at {end}, which it did not then"
                    );
                }
            }
            higher_known = same.iter().map(|(_, op)| op.known).fold(higher_known, u64::min);
        }
    }
}

/// By asking, or by a condition that held or failed.
fn ends_learned<'h>(op: &Operation<'h>) -> Vec<(&'h Log, u64)> {
    let expected = |condition: &'h Condition| match condition {
        Condition::NextOffset(log, end) => Some((log, *end)),
        _ => None,
    };
    match (op.request(), op.answer()) {
        (Request::End(log), Some(&Answer::End(end))) => vec![(log, end)],
        (
            Request::Batch(batch),
            Some(&Answer::Rejected(Rejection::NextOffset { condition, offset })),
        ) => expected(&batch.conditions[condition])
            .map(|(log, _)| (log, offset))
            .into_iter()
            .collect(),
        (Request::Batch(batch), _) if op.happened() => {
            batch.conditions.iter().filter_map(expected).collect()
        }
        _ => Vec::new(),
    }
}
