//! The recorded history of a run. Whatever can be checked at once is checked as it is recorded.

use std::collections::BTreeMap;
use std::ops::Index;

use bytes::Bytes;
use derive_more::Display;
use kore_model::{
    Batch, Catalog, Event, FinalOutcome, Key, Name, Offset, PartitionId, Receipt, Request,
    Response, StreamId, StreamInfo, Timestamp,
};

use super::groups::GroupHistory;
use super::{Judgement, Violation, require};
use crate::{Shape, Time};

/// One request ID with one body, or one read, however often it is sent.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
#[display("#{_0}")]
pub struct OperationId(pub usize);

/// One arrival of an operation at a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyId(pub OperationId, usize);

/// A stream partition, by the log that carries it.
pub(super) type StreamPartitionKey = (StreamId, PartitionId);

/// Every request, answer and published event of a run, with exact times.
pub struct History {
    pub(super) operations: Vec<Operation>,
    pub(super) stream_partitions: BTreeMap<StreamPartitionKey, Vec<Published>>,
    /// Every table and stream that there has been. A run never uses a name twice.
    pub(super) catalog: Catalog,
    /// When somebody first asked for each name to be dropped.
    pub(super) dropped_at: BTreeMap<Name, Time>,
    pub(super) shape: Shape,
    pub groups: GroupHistory,
    pub lags: super::lags::Lags,
}

pub(super) struct Operation {
    pub request: Request,
    pub copies: Vec<Arrival>,
    /// The first final outcome that any copy got.
    pub final_outcome: Option<(Time, FinalOutcome)>,
    /// For each of its events, where and when it was first published.
    pub published: Vec<Option<(Offset, Time)>>,
    /// Calls that have not told their caller "refused".
    pub calls_unrefused: u32,
    /// How many of its first copies are known not to have committed.
    spent: usize,
}

pub(super) struct Arrival {
    pub at: Time,
    pub answer: Option<(Time, Response)>,
}

pub(super) struct Published {
    pub event: Event,
    pub timestamp: Timestamp,
    pub by: OperationId,
    pub at: Time,
}

impl OperationId {
    /// A value that no other part of any operation has.
    pub fn label(self, part: usize) -> Bytes {
        format!("#{}.{part}", self.0).into()
    }

    pub(super) fn of_label(label: &[u8]) -> Option<(Self, usize)> {
        let (operation, part) = str::from_utf8(label).ok()?.strip_prefix('#')?.split_once('.')?;
        Some((Self(operation.parse().ok()?), part.parse().ok()?))
    }
}

impl Operation {
    pub fn batch(&self) -> Option<&Batch> {
        match &self.request {
            Request::Batch(batch) => Some(batch),
            _ => None,
        }
    }

    /// Whether its copies share one outcome. Otherwise each is a separate read.
    pub fn is_once(&self) -> bool {
        self.batch().is_some_and(|batch| batch.id.is_some())
    }

    pub fn receipt(&self) -> Option<&Receipt> {
        self.final_outcome.as_ref()?.1.as_ref().ok()
    }

    /// The earliest that it can have taken effect, since a refused copy changes nothing.
    pub fn began(&self) -> Option<Time> {
        let refused = |copy: &&Arrival| matches!(copy.answer, Some((_, Response::NotAttempted(_))));
        // An aborted batch leaves no event, so any copy may have been the one that ran.
        let spent = if self.committed_by().is_some() { self.spent } else { 0 };
        self.copies[spent..].iter().find(|copy| !refused(copy)).map(|copy| copy.at)
    }

    /// When it was first acknowledged or published, if it committed.
    pub fn committed_by(&self) -> Option<Time> {
        let acknowledged =
            self.final_outcome.iter().filter(|(_, final_outcome)| final_outcome.is_ok());
        let published = self.published.iter().flatten().map(|&(_, at)| at);
        acknowledged.map(|&(at, _)| at).chain(published).min()
    }
}

impl Index<OperationId> for History {
    type Output = Request;

    fn index(&self, id: OperationId) -> &Request {
        &self.operations[id.0].request
    }
}

impl History {
    pub fn new(shape: &Shape) -> Self {
        Self {
            operations: Vec::new(),
            stream_partitions: BTreeMap::new(),
            catalog: Catalog {
                raft_groups: shape.settings.raft_groups,
                ..Catalog::new(shape.settings.partitions)
            },
            dropped_at: BTreeMap::new(),
            shape: *shape,
            groups: GroupHistory::default(),
            lags: Default::default(),
        }
    }

    /// What [`Self::begin`] will return next, for an operation's values to name it.
    pub fn next_id(&self) -> OperationId {
        OperationId(self.operations.len())
    }

    pub fn begin(&mut self, request: Request) -> OperationId {
        let id = self.next_id();
        let events = if let Request::Batch(batch) = &request { batch.events.len() } else { 0 };
        self.operations.push(Operation {
            request,
            copies: Vec::new(),
            final_outcome: None,
            published: vec![None; events],
            calls_unrefused: 0,
            spent: 0,
        });
        id
    }

    /// A caller hands the operation to a client library.
    pub fn called(&mut self, id: OperationId) {
        self.operations[id.0].calls_unrefused += 1;
    }

    /// The library tells the caller "refused".
    pub fn refused(&mut self, id: OperationId) {
        self.operations[id.0].calls_unrefused -= 1;
    }

    pub fn arrived(&mut self, id: OperationId, at: Time) -> CopyId {
        let copies = &mut self.operations[id.0].copies;
        copies.push(Arrival { at, answer: None });
        CopyId(id, copies.len() - 1)
    }

    pub fn answered(&mut self, CopyId(id, copy): CopyId, at: Time, answer: &Response) -> Judgement {
        let operation = &mut self.operations[id.0];
        operation.copies[copy].answer = Some((at, answer.clone()));
        if let Response::Final(final_outcome) = answer
            && operation.is_once()
        {
            let (_, first) =
                operation.final_outcome.get_or_insert_with(|| (at, final_outcome.clone()));
            require!(
                first == final_outcome,
                "retries of {id} disagree: {first:?}, then {final_outcome:?}"
            );
        }
        Ok(())
    }

    /// Some replica publishes an event. It has published all those before it.
    pub fn published(
        &mut self,
        stream_partition: (StreamId, PartitionId),
        offset: Offset,
        timestamp: Timestamp,
        event: &Event,
        at: Time,
    ) -> Judgement<Option<OperationId>> {
        let events = self.stream_partitions.entry(stream_partition).or_default();
        if let Some(first) = events.get(offset.0 as usize) {
            let (was, is) = ((&first.event, first.timestamp), (event, timestamp));
            require!(was == is, "{stream_partition:?} at {offset} was {was:?}, and is now {is:?}");
            return Ok(None);
        }
        let invented = || Violation(format!("nobody sent {event:?} to {stream_partition:?}"));
        let label = event.value.as_deref().or_else(|| event.headers.first()?.value.as_deref());
        let (by, part) = label.and_then(OperationId::of_label).ok_or_else(invented)?;
        events.push(Published { event: event.clone(), timestamp, by, at });
        let sent = self.operations.get(by.0).and_then(|sent| sent.batch()?.events.get(part));
        let sent = sent.filter(|sent| sent.event == *event).ok_or_else(invented)?;
        require!(
            self.stream_partition_of(sent) == Some(stream_partition),
            "{event:?} strayed to {stream_partition:?}"
        );
        let earlier = self.operations[by.0].published[part].replace((offset, at));
        require!(earlier.is_none(), "{by} was applied twice: {event:?} is again at {offset}");
        Ok(Some(by))
    }

    /// Whether a replica's record is the event that was published at its offset.
    pub fn has_published(
        &self,
        stream_partition: StreamPartitionKey,
        record: &kore_records::Record,
    ) -> bool {
        let original = &self.stream_partitions[&stream_partition][record.offset.0 as usize];
        (&record.event, record.time) == (&original.event, original.timestamp)
    }

    /// Nothing is under way anywhere. So a batch whose events have not shown has not committed,
    /// and only a new copy can change that.
    pub fn came_to_rest(&mut self) {
        for operation in &mut self.operations {
            if operation.final_outcome.is_none() && operation.published.first() == Some(&None) {
                operation.spent = operation.copies.len();
            }
        }
    }

    pub fn named(&mut self, catalog: &Catalog) {
        self.catalog.tables.extend(catalog.tables.clone());
        self.catalog.streams.extend(catalog.streams.clone());
    }

    pub fn note_drop(&mut self, name: Name, at: Time) {
        self.dropped_at.entry(name).or_insert(at);
    }

    pub fn has_final_outcome(&self, id: OperationId) -> bool {
        self.operations[id.0].final_outcome.is_some()
    }

    pub fn last_answer(&self, id: OperationId) -> Option<&Response> {
        self.operations[id.0].copies.last()?.answer.as_ref().map(|(_, answer)| answer)
    }

    /// Like [`Self::last_answer`], but passes over refused copies, which a later copy may have overtaken.
    pub fn last_attempted_answer(&self, id: OperationId) -> Option<&Response> {
        let mut answers =
            self.operations[id.0].copies.iter().map(|it| Some(&it.answer.as_ref()?.1));
        answers.rfind(|it| !matches!(it, Some(Response::NotAttempted(_))))?
    }

    /// Every key that anybody tried to write, as often as they did.
    pub fn written(&self) -> impl Iterator<Item = &Key> {
        let batches = self.operations.iter().filter_map(Operation::batch);
        batches.flat_map(|batch| &batch.writes).map(|write| &write.key)
    }

    /// How many events each stream partition has had, on any replica.
    pub fn ends(&self) -> impl Iterator<Item = ((StreamId, PartitionId), u64)> {
        self.stream_partitions
            .iter()
            .map(|(&stream_partition, events)| (stream_partition, events.len() as u64))
    }

    /// How many batches that change something are known to have committed.
    pub fn commits(&self) -> usize {
        self.operations.iter().filter(|op| op.is_once() && op.committed_by().is_some()).count()
    }

    /// The batches that reached a node, and whose final outcome no node has given.
    pub fn unsettled(&self) -> impl Iterator<Item = OperationId> {
        self.each()
            .filter(|(_, op)| op.is_once() && op.final_outcome.is_none() && op.began().is_some())
            .map(|(id, _)| id)
    }

    pub(super) fn each(&self) -> impl Iterator<Item = (OperationId, &Operation)> {
        self.operations.iter().enumerate().map(|(id, operation)| (OperationId(id), operation))
    }

    pub fn is_drop_requested(&self, name: &Name, by: Time) -> bool {
        self.dropped_at.get(name).is_some_and(|&at| at < by)
    }

    pub(super) fn stream_partition_of(
        &self,
        append: &kore_model::Append,
    ) -> Option<StreamPartitionKey> {
        let stream: &StreamInfo = self.catalog.streams.get(&append.stream)?;
        Some((stream.id, self.catalog.cluster_partition(stream, stream.partition_of(append)).ok()?))
    }
}
