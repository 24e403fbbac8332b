//! Turns calls into operations, and works out what became of each.
//!
//! All calls with one request ID and one body are one operation. It took effect, if at all, at
//! one instant between `sent` and `known`. An operation that was never answered counts as
//! committed from the moment that anyone saw any part of it.

use std::fmt;
use std::ops::Index;

use hashbrown::HashMap;

use crate::History;
use crate::record::{
    Answer, Batch, Call, Change, Condition, Delivered, Micros, Receipt, Rejection, Request, Row,
};
use crate::report::{Findings, found};

pub const NEVER: Micros = Micros::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// A batch that was answered "committed", or a read that was answered.
    Done,
    /// Never answered, but some part of it showed.
    Seen,
    Rejected,
    /// Every call was refused.
    Refused,
    Unknown,
}

pub struct Operation<'h> {
    pub calls: Vec<&'h Call>,
    /// The first call to get a final answer.
    pub verdict: Option<&'h Call>,
    pub fate: Fate,
    /// When the first call that was not refused began.
    pub sent: Micros,
    /// When it was first answered or seen.
    pub known: Micros,
}

/// What an operation learned of a key, by reading it or by a condition on it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Saw<'h> {
    Absent,
    Present { version: Option<u64>, value: Option<&'h str> },
    Sum(i64),
}

pub struct Operations<'h> {
    all: Vec<Operation<'h>>,
    /// The operations under each request ID: one, unless it was used for different bodies.
    pub by_id: HashMap<&'h str, Vec<OpId>>,
    /// By the event's value, with its place in the batch.
    pub emitters: HashMap<&'h str, (OpId, usize)>,
}

impl<'h> Operations<'h> {
    pub fn gather(history: &'h History, findings: &Findings) -> Self {
        let mut groups: Vec<Vec<&Call>> = Vec::new();
        let mut by_id: HashMap<&str, Vec<OpId>> = HashMap::new();
        for call in &history.calls {
            if !fits(&call.request, &call.answer) {
                found!(findings, Malformed, "{call:?}");
                continue;
            }
            if let Request::Batch(batch) = &call.request
                && let Some(id) = &batch.id
            {
                let bodies = by_id.entry(id.as_str()).or_default();
                let same = |op: &&OpId| groups[op.0 as usize][0].request == call.request;
                if let Some(op) = bodies.iter().find(same) {
                    groups[op.0 as usize].push(call);
                    continue;
                }
                bodies.push(OpId(groups.len() as u32));
            }
            groups.push(vec![call]);
        }
        let all = groups.into_iter().map(Operation::new).collect();
        let mut operations = Self { all, by_id, emitters: HashMap::new() };
        operations.trace_values(findings);
        operations.trace_events(history, findings);
        operations
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (OpId, &Operation<'h>)> {
        self.all.iter().enumerate().map(|(index, op)| (OpId(index as u32), op))
    }

    pub fn batches(&self) -> impl Iterator<Item = (OpId, &Operation<'h>, &'h Batch)> {
        self.iter().filter_map(|(id, op)| Some((id, op, op.batch()?)))
    }

    /// Finds the writer of every value that was read.
    fn trace_values(&mut self, findings: &Findings) {
        let mut writers = HashMap::new();
        for (id, _, batch) in self.batches() {
            for (key, change) in &batch.writes {
                match change {
                    Change::Put { value, .. } => writers.insert((&**key, Some(&**value)), id),
                    Change::Add { .. } => writers.insert((&**key, None), id),
                    Change::Delete => None,
                };
            }
        }
        for reader in 0..self.all.len() {
            let Some(call) = self.all[reader].verdict else { continue };
            for (key, saw) in self.all[reader].sights() {
                let Saw::Present { value: Some(value), .. } = saw else { continue };
                let is_counter = || writers.contains_key(&(key, None));
                if let Some(&writer) = writers.get(&(key, Some(value))) {
                    self.witness(writer, call.answered, value, findings);
                } else if !is_counter() || value.parse::<i64>().is_err() {
                    found!(findings, Invented, "{key} = {value:?}, by {}", self.all[reader]);
                }
            }
        }
    }

    /// Finds the emitter of every event that was delivered.
    fn trace_events(&mut self, history: &'h History, findings: &Findings) {
        let events = self.batches().flat_map(|(id, _, batch)| {
            batch.events.iter().enumerate().map(move |(n, (_, event))| (&*event.value, (id, n)))
        });
        self.emitters = events.collect();
        for delivery in &history.deliveries {
            for Delivered(offset, _, event) in &delivery.events {
                let sent_so = |&(op, n): &(OpId, usize)| {
                    let sent = self[op].batch().map(|batch| &batch.events[n]);
                    sent.is_some_and(|sent| (&sent.0, &sent.1) == (&delivery.log, event))
                };
                match self.emitters.get(&*event.value).copied().filter(sent_so) {
                    Some((op, _)) => self.witness(op, delivery.received, &event.value, findings),
                    None => found!(findings, Invented, "{event:?} at {}@{offset}", delivery.log),
                }
            }
        }
    }

    fn witness(&mut self, id: OpId, at: Micros, part: &str, findings: &Findings) {
        let op = &mut self.all[id.0 as usize];
        match op.fate {
            Fate::Rejected | Fate::Refused => {
                return found!(findings, RolledBack, "{part} was seen at {at}, of {op}");
            }
            _ if at < op.sent => {
                return found!(findings, Stale, "{part} was seen at {at}, before {op} was sent");
            }
            Fate::Unknown => op.fate = Fate::Seen,
            Fate::Done | Fate::Seen => {}
        }
        op.known = op.known.min(at);
    }
}

impl<'h> Index<OpId> for Operations<'h> {
    type Output = Operation<'h>;

    fn index(&self, id: OpId) -> &Operation<'h> {
        &self.all[id.0 as usize]
    }
}

impl<'h> Operation<'h> {
    fn new(calls: Vec<&'h Call>) -> Self {
        let refused = |call: &Call| matches!(call.answer, Answer::Refused(_) | Answer::IdReused);
        let sent = calls.iter().filter(|call| !refused(call)).map(|call| call.sent).min();
        let verdict = calls.iter().copied().filter(|c| is_final(c)).min_by_key(|c| c.answered);
        let fate = match verdict.map(|call| &call.answer) {
            Some(Answer::Rejected(_)) => Fate::Rejected,
            Some(_) => Fate::Done,
            None if sent.is_none() => Fate::Refused,
            None => Fate::Unknown,
        };
        let known = verdict.map_or(NEVER, |call| call.answered);
        Self { sent: sent.unwrap_or(calls[0].sent), calls, verdict, fate, known }
    }

    pub fn request(&self) -> &'h Request {
        &self.calls[0].request
    }

    pub fn answer(&self) -> Option<&'h Answer> {
        self.verdict.map(|call| &call.answer)
    }

    pub fn batch(&self) -> Option<&'h Batch> {
        if let Request::Batch(batch) = self.request() { Some(batch) } else { None }
    }

    pub fn receipt(&self) -> Option<&'h Receipt> {
        if let Answer::Committed(receipt) = self.answer()? { Some(receipt) } else { None }
    }

    pub fn verdicts(&self) -> impl Iterator<Item = &'h Call> {
        self.calls.iter().copied().filter(|call| is_final(call))
    }

    /// When it was first given a final answer.
    pub fn answered(&self) -> Micros {
        self.verdict.map_or(NEVER, |call| call.answered)
    }

    /// When its last call returned.
    pub fn ended(&self) -> Micros {
        self.calls.iter().map(|call| call.answered).max().unwrap_or(self.sent)
    }

    pub fn happened(&self) -> bool {
        matches!(self.fate, Fate::Done | Fate::Seen)
    }

    pub fn may_have_happened(&self) -> bool {
        self.happened() || self.fate == Fate::Unknown
    }

    pub fn changes_something(&self) -> bool {
        self.batch().is_some_and(|batch| !batch.writes.is_empty() || !batch.events.is_empty())
    }

    /// Conditions that held are reads, and so is the one that failed.
    pub fn sights(&self) -> Vec<(&'h str, Saw<'h>)> {
        match (self.request(), self.answer()) {
            (Request::Get(key), Some(Answer::Row(row))) => vec![(key, Saw::row(row))],
            (Request::Batch(batch), Some(Answer::Rejected(rejection))) => {
                Saw::rejection(batch, rejection).into_iter().collect()
            }
            (Request::Batch(batch), _) if self.happened() => {
                let rows = self.receipt().into_iter().flat_map(|receipt| &receipt.reads);
                let reads = batch.reads.iter().zip(rows).map(|(key, row)| (&**key, Saw::row(row)));
                batch.conditions.iter().filter_map(Saw::condition).chain(reads).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl<'h> Saw<'h> {
    fn row(row: &'h Option<Row>) -> Self {
        row.as_ref().map_or(Self::Absent, |row| Self::Present {
            version: Some(row.version),
            value: Some(&row.value),
        })
    }

    /// What the condition sees if it holds.
    pub fn condition(condition: &'h Condition) -> Option<(&'h str, Self)> {
        let present = |version, value| Self::Present { version, value };
        match condition {
            Condition::Absent(key) => Some((key, Self::Absent)),
            Condition::Present(key) => Some((key, present(None, None))),
            Condition::Version(key, version) => Some((key, present(Some(*version), None))),
            Condition::Value(key, value) => Some((key, present(None, Some(value)))),
            Condition::NextOffset(..) => None,
        }
    }

    fn rejection(batch: &'h Batch, rejection: &'h Rejection) -> Option<(&'h str, Self)> {
        let key = |n: &usize| Some(Self::condition(&batch.conditions[*n])?.0);
        match rejection {
            Rejection::Absent { condition } => Some((key(condition)?, Self::Absent)),
            Rejection::Present { condition, version, value } => {
                let saw = Self::Present { version: Some(*version), value: value.as_deref() };
                Some((key(condition)?, saw))
            }
            Rejection::OutOfBounds { write, current } => {
                Some((&batch.writes[*write].0, Self::Sum(*current)))
            }
            Rejection::NextOffset { .. } | Rejection::Other(_) => None,
        }
    }
}

impl fmt::Display for Operation<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.request() {
            Request::Batch(batch) => {
                write!(f, "[batch {}", batch.id.as_deref().unwrap_or("with no ID"))
            }
            Request::Get(key) => write!(f, "[get {key}"),
            Request::End(log) => write!(f, "[end of {log}"),
        }?;
        write!(f, ", {:?}, sent {}", self.fate, self.sent)?;
        if self.known != NEVER {
            write!(f, ", known {} µs later", self.known - self.sent)?;
        }
        write!(f, "]")
    }
}

fn is_final(call: &Call) -> bool {
    use Answer::{Committed, End, Rejected, Row};
    matches!(call.answer, Committed(_) | Rejected(_) | Row(_) | End(_))
}

/// Whether the answer has the right shape. All other checks rely on this.
fn fits(request: &Request, answer: &Answer) -> bool {
    match (request, answer) {
        (Request::Batch(batch), Answer::Committed(receipt)) => {
            let sent_to = batch.events.iter().map(|(log, _)| log.1);
            receipt.reads.len() == batch.reads.len()
                && receipt.writes.len() == batch.writes.len()
                && sent_to.eq(receipt.events.iter().map(|&(partition, _)| partition))
        }
        (Request::Batch(batch), Answer::Rejected(rejection)) => match rejection {
            Rejection::Absent { condition }
            | Rejection::Present { condition, .. }
            | Rejection::NextOffset { condition, .. } => *condition < batch.conditions.len(),
            Rejection::OutOfBounds { write, .. } => *write < batch.writes.len(),
            Rejection::Other(_) => true,
        },
        (Request::Batch(_), Answer::IdReused | Answer::TooOld)
        | (Request::Get(_), Answer::Row(_))
        | (Request::End(_), Answer::End(_))
        | (_, Answer::Refused(_) | Answer::Unknown) => true,
        _ => false,
    }
}
