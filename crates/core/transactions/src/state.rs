//! The row of a transactional ID: its producer, and its latest transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{Name, Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::data_loss::TermEpoch;
use crate::host::encode;
use crate::late::Senders;
use crate::offsets::{OffsetRow, PendingOffset};
use crate::{StagingTarget, TransactionHost};

/// A producer ID and its epoch. Only the pair in the row may act for a transactional ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerEpoch {
    pub id: i64,
    pub epoch: i16,
}

/// How far the latest transaction has got. Kafka's states between these do not exist, because a
/// transaction ends in one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionState {
    /// This producer has yet to begin one.
    Empty,
    Ongoing,
    Committed,
    Aborted,
    /// It is open, but some of its records or offsets were refused, so it cannot commit.
    AbortOnly,
}

/// The value of a transactional ID's row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub producer: ProducerEpoch,
    /// The same client's last epoch, until it has used the new one. A retry still has the old.
    pub(crate) previous: Option<(ProducerEpoch, Bump)>,
    pub(crate) epoch_began: Timestamp,
    pub timeout: Duration,
    /// Counts the ID's transactions. It is in the keys of their staged rows.
    pub(crate) serial: u64,
    pub state: TransactionState,
    pub began: Timestamp,
    /// Each has its term epoch from when it was added.
    pub(crate) partitions: BTreeMap<StagingTarget, TermEpoch>,
    pub(crate) offsets: BTreeMap<OffsetRow, PendingOffset>,
    /// That of the row's own partition, when the producer got its ID.
    pub(crate) term_epoch: TermEpoch,
    #[serde(skip)]
    pub(crate) senders: Senders,
}

/// What follows a [`Transaction`] in its row, from cluster version 7.
#[derive(Serialize, Deserialize)]
#[serde(rename = "TransactionRest")]
pub(crate) struct Rest {
    senders: Senders,
    /// Each pending offset's [`PendingOffset::replaces`]. Only version 7 wrote the other two, and it
    /// wrote more after them, which is not read.
    offsets: Vec<(Option<Version>, Option<u64>, Option<OldUnnamed>)>,
}

/// What cluster version 7 stored with an offset that named no member: its writer, whether a member had
/// lately departed, and what is no longer used.
type OldUnnamed =
    (OldWriter, bool, (bool, Option<u64>, Option<u64>, Option<OldWriter>, Option<u64>));
/// Its third field is set if the partition had an owner.
type OldWriter = (i64, i64, Option<u64>, Option<u64>, bool);

/// Why an epoch ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Bump {
    /// The producer asked for a new one.
    Asked,
    /// The producer ended a transaction, and has a new epoch for each.
    Ended,
    /// We aborted its transaction. It must not go on as if that were still open.
    Forced,
    /// The row may have lost writes, so nobody can say how the producer's last transaction ended.
    Lost,
}

impl Transaction {
    pub(crate) fn new(
        producer_id: i64,
        timeout: Duration,
        now: Timestamp,
        term_epoch: TermEpoch,
    ) -> Self {
        Self {
            producer: ProducerEpoch { id: producer_id, epoch: 0 },
            previous: None,
            epoch_began: now,
            timeout,
            serial: 0,
            state: TransactionState::Empty,
            began: now,
            partitions: BTreeMap::new(),
            offsets: BTreeMap::new(),
            term_epoch,
            senders: Senders::default(),
        }
    }

    /// Notes that a new client has taken the ID.
    pub(crate) fn name_client(&mut self, host: &impl TransactionHost) {
        self.senders.instance = host.new_producer_id();
    }

    pub fn decode(value: &[u8]) -> Option<Self> {
        let (mut it, rest): (Self, _) = postcard::take_from_bytes(value).ok()?;
        if rest.is_empty() {
            return Some(Self { senders: Senders::unknown(it.serial), ..it });
        }
        let (Rest { senders, offsets }, _) = postcard::take_from_bytes(rest).ok()?;
        for (pending, (replaces, _, unnamed)) in it.offsets.values_mut().zip(offsets) {
            pending.replaces = replaces;
            if let Some(((_, _, Some(_), ..), ..) | (_, true, _)) = unnamed {
                it.state = TransactionState::AbortOnly;
            }
        }
        Some(Self { senders, ..it })
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let offsets = self.offsets.values().map(|it| (it.replaces, None, None)).collect();
        encode(&(self, Rest { senders: self.senders.clone(), offsets }))
    }

    /// The group of each of its offsets, in order.
    pub fn groups(&self) -> impl Iterator<Item = &Name> {
        self.offsets.keys().map(|it| &it.0)
    }

    /// With the producer's ID, it tells this transaction from every other.
    pub fn serial(&self) -> u64 {
        self.serial
    }

    pub fn partitions(&self) -> impl Iterator<Item = &StagingTarget> {
        self.partitions.keys()
    }

    /// Whether it has the same partition of another stream with the same name.
    pub(crate) fn has_namesake_of(&self, target: &StagingTarget) -> bool {
        self.partitions().any(|it| {
            it.stream_id != target.stream_id
                && (it.partition, &it.stream) == (target.partition, &target.stream)
        })
    }

    /// Whether `now` is outside the open transaction's time. Only its lease says for certain,
    /// because cluster time leaps after a stop, and when the clocks are corrected.
    pub fn may_have_timed_out(&self, now: Timestamp) -> bool {
        self.is_open() && !(self.began..=self.began + self.timeout).contains(&now)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, TransactionState::Ongoing | TransactionState::AbortOnly)
    }

    pub(crate) fn without_dropped_streams(&self, host: &impl TransactionHost) -> Self {
        let streams = self.partitions().map(|it| it.stream_id);
        let mut dropped = BTreeSet::from_iter(streams.chain(self.offsets.keys().map(|it| it.1)));
        dropped.retain(|&it| host.has_dropped(it));
        let mut rest = self.clone();
        rest.partitions.retain(|it, _| !dropped.contains(&it.stream_id));
        rest.offsets.retain(|it, _| !dropped.contains(&it.1));
        rest
    }

    /// Returns the row with a transaction open.
    pub(crate) fn opened(&self, now: Timestamp) -> Self {
        if self.is_open() {
            return self.clone();
        }
        let (state, serial) = (TransactionState::Ongoing, self.serial + 1);
        Self { state, serial, began: now, previous: None, ..self.clone() }
    }

    /// Returns the row with no transaction open.
    pub(crate) fn closed(&self, state: TransactionState) -> Self {
        let senders = self.senders.after(self, state == TransactionState::Committed);
        let (partitions, offsets) = Default::default();
        Self { state, senders, partitions, offsets, ..self.clone() }
    }

    /// Moves to the next epoch, or to a new producer ID if there is none. `why` is `None` for a new client,
    /// which the old one must not be able to pass for.
    pub(crate) fn bumped(self, why: Option<Bump>, host: &impl TransactionHost) -> Self {
        let producer = match self.producer.epoch.saturating_add(1) {
            i16::MAX => ProducerEpoch { id: host.new_producer_id(), epoch: 0 },
            epoch => ProducerEpoch { epoch, ..self.producer },
        };
        Self {
            producer,
            previous: why.map(|why| (self.producer, why)),
            epoch_began: host.now(),
            senders: self.senders.in_new_epoch(),
            ..self
        }
    }
}
