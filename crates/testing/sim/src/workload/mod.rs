//! The requests that clients send. There are few keys and many kinds of batch, so that requests
//! conflict.

mod batch_builder;
mod kinds;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kore_control::MetadataChange;
use kore_model::{
    AbortReason, Batch, Catalog, Condition, FoundState, Key, Mutation, Name, Offset, Request,
    RequestId, Response, Retention, Row, StreamPartition, Version, WriteResult,
};

use self::batch_builder::BatchBuilder;
use self::kinds::{KINDS, Kind};
use crate::Time;
use crate::oracle::OperationId;
use crate::rng::SimRng;

pub const TABLE: &str = "state";
/// It spans every partition.
pub const STREAM: &str = "payments";
/// It spans about half of them.
pub const NARROW_STREAM: &str = "ledger";

/// An ID that is kept this long outlasts any run, so its outcome can always be asked for again.
pub const FOR_EVER: Duration = Duration::from_secs(24 * 3600);

pub struct Workload {
    rng: SimRng,
    mix: Vec<Kind>,
    keys_of_a_kind: u32,
    id_window: Duration,
    /// The latest that any client has learned, which is often stale by the time it is used.
    versions: BTreeMap<Key, Version>,
    values: BTreeMap<Key, Bytes>,
    next_offsets: BTreeMap<(Name, StreamPartition), Offset>,
    recent_ids: Vec<RequestId>,
    /// Tables and streams come and go in pairs. Each step creates or drops one.
    scratch_steps: u32,
    pub makes_bundles: bool,
    /// Whether events carry random bytes, which zstd cannot shrink.
    pub adds_noise: bool,
}

impl Workload {
    pub fn new(mut rng: SimRng, id_window: Duration) -> Self {
        let mut mix = rng.mix(&KINDS);
        mix.push(Kind::OrderUpdate);
        Self {
            mix,
            keys_of_a_kind: rng.pick(&[1, 2, 3, 5, 12]),
            rng,
            id_window,
            versions: BTreeMap::new(),
            values: BTreeMap::new(),
            next_offsets: BTreeMap::new(),
            recent_ids: Vec::new(),
            scratch_steps: 0,
            makes_bundles: false,
            adds_noise: false,
        }
    }

    /// The names that every run needs before its first request.
    pub fn names(partitions: u32) -> [MetadataChange; 3] {
        [
            MetadataChange::CreateTable { name: TABLE.into() },
            create_stream(STREAM.into(), None),
            create_stream(NARROW_STREAM.into(), Some(partitions.div_ceil(2))),
        ]
    }

    pub fn change(&mut self) -> MetadataChange {
        let (name, step) = (self.scratch_name(), self.scratch_steps % 4);
        self.scratch_steps += 1;
        match step {
            0 => MetadataChange::CreateTable { name },
            1 => create_stream(name, None),
            2 => MetadataChange::DropTable { name },
            _ => MetadataChange::DropStream { name },
        }
    }

    pub fn request(&mut self, id: OperationId, catalog: &Catalog, now: Time) -> Request {
        let kind = self.rng.pick(&self.mix);
        BatchBuilder { workload: self, catalog, id, batch: Batch::new() }.request(kind, now)
    }

    pub fn learn(&mut self, request: &Request, answer: &Response) {
        match (request, answer) {
            (Request::Get(key), Response::Row(row)) => self.learn_row(key, row.as_ref()),
            (Request::Batch(batch), Response::Final(Ok(receipt))) => {
                for (key, row) in batch.reads.iter().zip(&receipt.reads) {
                    self.learn_row(key, row.as_ref());
                }
                for (write, written) in batch.writes.iter().zip(&receipt.writes) {
                    match (&write.mutation, written) {
                        (Mutation::Put { value, .. }, &WriteResult::Version(version)) => {
                            let row = Row { value: value.clone(), version, expires: None };
                            self.learn_row(&write.key, Some(&row));
                        }
                        _ => self.learn_row(&write.key, None),
                    }
                }
                for (append, placed) in batch.events.iter().zip(&receipt.events) {
                    let next = Offset(placed.offset.0 + 1);
                    self.next_offsets.insert((append.stream.clone(), placed.partition), next);
                }
            }
            (
                Request::Batch(batch),
                Response::Final(Err(AbortReason::ConditionFailed { condition, found })),
            ) => match (&batch.conditions[*condition as usize], found) {
                (Condition::Key { key, .. }, FoundState::Present { version, .. }) => {
                    self.versions.insert(key.clone(), *version);
                }
                (Condition::NextOffset { stream, partition, .. }, FoundState::NextOffset(next)) => {
                    self.next_offsets.insert((stream.clone(), *partition), *next);
                }
                (Condition::Key { key, .. }, _) => self.learn_row(key, None),
                (Condition::NextOffset { .. }, _) => {}
            },
            _ => {}
        }
    }

    fn learn_row(&mut self, key: &Key, row: Option<&Row>) {
        if let Some(row) = row {
            self.versions.insert(key.clone(), row.version);
            self.values.insert(key.clone(), row.value.clone());
        } else {
            self.versions.remove(key);
            self.values.remove(key);
        }
    }

    fn scratch_name(&self) -> Name {
        let kind = ["table", "stream"][self.scratch_steps as usize % 2];
        format!("{kind}-{}", self.scratch_steps / 4).into()
    }
}

fn create_stream(name: Name, partitions: Option<u32>) -> MetadataChange {
    MetadataChange::CreateStream { name, partitions, retention: Retention::default() }
}
