//! A partition's state, and the door through which its commands come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{Event, Offset, PartitionId, StreamId, TableId, Timestamp};

use crate::intent::Intent;
use crate::locks::{Locks, Target};
use crate::request_ids::RequestIds;
use crate::table::{PackedRow, Table};
use crate::{
    Attempt, Collection, Command, IdShare, Output, Position, Record, Repeat, RowKey, Stamp, rare,
};

/// Rows, and request IDs, that one command may expire: a few milliseconds of work. Part of what
/// the log means, so replicas must agree on it.
const EXPIRED_MAX: usize = 8192;

#[derive(Clone, Debug)]
pub struct Partition {
    pub(crate) id: PartitionId,
    /// Of the entry being applied.
    pub(crate) term: u64,
    /// Of the entry being applied, but `earliest` never goes back.
    pub(crate) stamp: Stamp,
    /// The last one given out, as a position or as a version.
    position: Position,
    pub(crate) tables: BTreeMap<TableId, Table>,
    next_offsets: BTreeMap<StreamId, Offset>,
    pub(crate) dropped: BTreeSet<Collection>,
    pub(crate) request_ids: RequestIds,
    pub(crate) intents: BTreeMap<Attempt, Intent>,
    pub(crate) locks: Locks,
    /// Queued intents that the current command may have made way for.
    pub(crate) stirred: BTreeSet<Attempt>,
    pub(crate) records: BTreeMap<Attempt, Record>,
}

/// How much a partition holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub keys: usize,
    pub request_ids: usize,
    pub intents: usize,
    pub oldest_intent: Option<Timestamp>,
    pub records: usize,
}

impl Partition {
    pub fn new(id: PartitionId, id_window: Duration) -> Self {
        Self {
            id,
            term: 0,
            stamp: Stamp::default(),
            position: Position::default(),
            tables: BTreeMap::new(),
            next_offsets: BTreeMap::new(),
            dropped: BTreeSet::new(),
            request_ids: RequestIds::new(id_window),
            intents: BTreeMap::new(),
            locks: Locks::default(),
            stirred: BTreeSet::new(),
            records: BTreeMap::new(),
        }
    }

    /// Begins a committed entry. The empty one that opens a term has no stamp.
    pub fn begin_entry(&mut self, term: u64, stamp: Option<Stamp>) {
        self.term = term;
        if let Some(Stamp { earliest, latest }) = stamp {
            let earliest = earliest.max(self.stamp.earliest);
            self.stamp = Stamp { earliest, latest: latest.max(earliest) };
        }
    }

    pub fn apply(&mut self, command: Command, out: &mut Vec<Output>) {
        match command {
            Command::Prepare { attempt, priority, share } => {
                let vote = self.prepare(attempt, priority, share);
                out.push(Output::Prepared { attempt, vote });
            }
            Command::Decide(decide) => {
                let attempt = decide.attempt;
                let ruling = self.decide(decide, out);
                out.push(Output::Ruled { attempt, ruling });
            }
            Command::Complete { attempt, placed } => {
                let ruling = self.complete(attempt, placed);
                out.extend(ruling.map(|ruling| Output::Ruled { attempt, ruling }));
            }
            Command::Resolve { attempt, position, decision } => {
                let ack = self.resolve(attempt, position, decision, out);
                out.push(Output::Resolved { attempt, ack });
            }
            Command::Forget(attempts) => {
                attempts.iter().for_each(|attempt| drop(self.records.remove(attempt)));
            }
            Command::Expire => self.expire(),
            Command::Drop(collection) => self.drop_collection(collection, out),
        }
        self.wake(out);
    }

    pub fn id(&self) -> PartitionId {
        self.id
    }

    /// Of the last entry applied.
    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn records(&self) -> &BTreeMap<Attempt, Record> {
        &self.records
    }

    /// Why a batch under this ID must not run. An answer stays true on any replica, however late.
    pub fn repeat(&self, id: &IdShare) -> Option<Repeat> {
        self.request_ids.repeat(id, self.stamp.earliest)
    }

    /// The tables and streams that hold something here.
    pub fn collections(&self) -> impl Iterator<Item = Collection> {
        let tables = self.tables.keys().copied().map(Collection::Table);
        tables.chain(self.next_offsets.keys().copied().map(Collection::Stream))
    }

    /// Whether [`Command::Expire`] would do anything at `now`.
    pub fn has_expired(&self, now: Timestamp) -> bool {
        self.request_ids.has_expired(now) || self.expired_rows(now).next().is_some()
    }

    pub fn census(&self) -> Census {
        Census {
            keys: self.tables.values().map(Table::len).sum(),
            request_ids: self.request_ids.len(),
            intents: self.intents.len(),
            oldest_intent: self.intents.values().map(|intent| intent.since).min(),
            records: self.records.len(),
        }
    }

    pub(crate) fn advance(&mut self) -> Position {
        self.position.0 += 1;
        self.position
    }

    pub(crate) fn row(&self, key: &RowKey) -> Option<&PackedRow> {
        self.tables.get(&key.table)?.get(&key.bytes)
    }

    pub(crate) fn next_offset(&self, stream: StreamId) -> Offset {
        self.next_offsets.get(&stream).copied().unwrap_or_default()
    }

    pub(crate) fn publish(&mut self, to: StreamId, event: Event, out: &mut Vec<Output>) -> Offset {
        let next = self.next_offsets.entry(to).or_default();
        let offset = std::mem::replace(next, Offset(next.0 + 1));
        let time = self.stamp.earliest;
        out.push(Output::Published { stream: to, offset, time, event });
        offset
    }

    /// A locked row stays, since a vote may rest on it.
    fn expired_rows(&self, now: Timestamp) -> impl Iterator<Item = (TableId, &[u8])> {
        let tables = self.tables.iter();
        tables
            .flat_map(move |(&id, table)| table.expired(now).map(move |key| (id, key)))
            .filter(|&(table, key)| self.locks.queue(Target::row(table, key)).is_empty())
    }

    fn expire(&mut self) {
        let now = self.stamp.earliest;
        self.request_ids.expire(now, EXPIRED_MAX);
        let rows = self.expired_rows(now).take(EXPIRED_MAX);
        for (table, key) in rows.map(|(table, key)| (table, key.to_vec())).collect::<Vec<_>>() {
            self.tables.get_mut(&table).expect("the row came from it").delete(&key);
        }
    }

    fn drop_collection(&mut self, collection: Collection, out: &mut Vec<Output>) {
        self.dropped.insert(collection);
        let mut needed = self.intents.values().flat_map(|intent| intent.share.collections());
        if needed.any(|other| other == collection) {
            rare!("a drop waited for intents");
            return;
        }
        match collection {
            Collection::Table(table) => drop(self.tables.remove(&table)),
            Collection::Stream(stream) => {
                self.next_offsets.remove(&stream);
                out.push(Output::Unpublished { stream });
            }
        }
    }
}
