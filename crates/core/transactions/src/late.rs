//! Keeps a late copy of a request from changing a later transaction.
//!
//! A client that tires of waiting sends its request again on another connection, and goes on. The
//! first copy may run at any time after that. InitProducerId names no epoch, and a client that keeps
//! its epoch names no transaction, so nothing in such a request shows that it is late.
//!
//! - A connection's requests are read in the order sent. So once one is known to belong to the open
//!   transaction, none that follows it belongs to an earlier one.
//! - The ID's row names such a connection for the coordinator's requests, and one for each group's
//!   offsets. A request on any other is *deferred*: it gets an error on which its client repeats it.
//! - Nobody repeats an abandoned request. So a repeat shows that its client was still waiting when
//!   the row was read, and its connection takes over if the row has not changed since.
//! - A client commits only once all its records are acknowledged, so their sequence numbers tell a
//!   late copy. It may abort at any time, so after that each connection must repeat one Produce.
//! - Old sarama cannot repeat one. But it adds a partition only to send records there, and never uses a
//!   connection again after giving up on it. So if it commits, and all of a partition's record batches
//!   came through one connection, none of them was late. That proves nothing if the transaction has two
//!   streams of one name, since the live record batches may be in the other.
//! - KafkaJS is held to one connection too, where a partition may have forgotten its sequence numbers.
//! - kafka-python 2 cannot repeat its offsets. But a client that has announced a group's offsets commits only
//!   once they are acknowledged, so the last that it sent are live. The first after an abort are therefore taken
//!   *unproven*, and the transaction can only abort if later ones leave any of those in place.
//! - An epoch's first transaction follows no other, so its requests are served at once.
//!
//! See `journal/late-kafka-requests.md`.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;
use std::sync::{Mutex, MutexGuard};

use kore_model::{Expect, Name, StreamId, StreamPartition};
use serde::{Deserialize, Serialize};

use crate::coordinator::Loaded;
use crate::host::Result;
use crate::{
    ProducerEpoch, StagingTarget, Transaction, TransactionCoordinator, TransactionError,
    TransactionHost,
};

/// How many deferred requests a connection remembers, and how many of those for one state of a row.
/// One that is forgotten is only deferred again.
const DEFERRED_MAX: usize = 64;
const DEFERRED_ALIKE_MAX: usize = 8;
/// The most groups whose connections a row keeps from one transaction to the next.
const GROUPS_MAX: usize = 64;

/// What a producer does about a record batch that has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientKind {
    /// It sends that again, and then the later ones in order.
    Repeating,
    /// Before release 1.48, sarama may reorder what it sends again. It never reuses a sequence number.
    OldSarama,
    /// KafkaJS has one record batch in flight, and takes back the numbers of one that fails. It may
    /// place the records anew when it sends them again.
    KafkaJs,
}

/// Tells a connection from every other that the cluster has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ConnectionId(i64);

/// One client's connection, and the requests that were deferred on it.
#[derive(Debug)]
pub struct ProducerConnection {
    pub(crate) id: ConnectionId,
    deferred: Mutex<VecDeque<DeferredRequest>>,
}

/// A request that its client has been told to repeat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeferredRequest {
    /// For a record batch, this is its producer's ID.
    transactional_id: Name,
    state: RowState,
    asked: Asked,
}

/// What must not have changed by the time of a repeat.
#[derive(Clone, Debug, PartialEq, Eq)]
enum RowState {
    /// Only another InitProducerId counts, or a busy zombie could never be fenced.
    Instance(i64),
    Whole(Expect),
    Serial(ProducerEpoch, u64),
    RepeatedIn(ProducerEpoch, u64),
}

/// What tells a request's repeat from the other requests that a client may have in flight with it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Asked {
    Init,
    Begin,
    AddPartition(Name, StreamPartition),
    Offsets(Name),
    End {
        commits: bool,
    },
    Records(Name, StreamPartition, u32),
    /// This stands for a Produce request that has been repeated.
    AnyRecords,
}

/// The part of the ID's row that tells which requests may be late.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Senders {
    /// It changes each time that a new client takes the ID.
    pub instance: i64,
    coordinator: Option<ConnectionId>,
    groups: BTreeMap<Name, ConnectionId>,
    /// This is `None` until a transaction has ended in this epoch.
    ended: Option<Ended>,
    unproven: UnprovenOffsets,
}

/// The one group whose offsets the open transaction may take with no repeat, though they may be late.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum UnprovenOffsets {
    #[default]
    None,
    /// The same as `None`. Before cluster version 9 this field was a flag.
    Unused,
    /// The live client has announced them.
    Awaited(Name),
    Taken(Name),
}

/// What is kept of an epoch's earlier transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Ended {
    /// The serial of the last that was aborted.
    last_abort: Option<u64>,
    /// The newest stream of the first that had any. No stream up to it has replaced one that they used.
    newest_stream: Option<StreamId>,
}

impl ProducerConnection {
    pub fn new(host: &impl TransactionHost) -> Self {
        Self { id: ConnectionId(host.new_producer_id()), deferred: Mutex::default() }
    }

    /// The request that was last deferred.
    pub fn last_deferred(&self) -> Option<DeferredRequest> {
        self.deferred().back().cloned()
    }

    /// Lets the repeat of a request come on this connection. Unless it was deferred here, the client
    /// must have begun to use this connection after that.
    pub fn expect_repeat(&self, request: DeferredRequest) {
        let mut deferred = self.deferred();
        if deferred.len() == DEFERRED_MAX {
            deferred.pop_front();
        }
        deferred.push_back(request);
    }

    /// Succeeds if any part of the request has been deferred in this state of the row. A client may
    /// add parts to its repeat.
    fn require_repeat(
        &self,
        id: &str,
        state: RowState,
        parts: impl IntoIterator<Item = Asked>,
    ) -> Result<()> {
        let parts = Vec::from_iter(parts);
        let mut deferred = self.deferred();
        let is_alike = |it: &DeferredRequest| {
            it.transactional_id == id && discriminant(&it.state) == discriminant(&state)
        };
        deferred.retain(|it| !is_alike(it) || it.state == state);
        if deferred.iter().any(|it| is_alike(it) && parts.contains(&it.asked)) {
            return Ok(());
        }
        let has_room = deferred.iter().filter(|it| is_alike(it)).count() < DEFERRED_ALIKE_MAX;
        drop(deferred);
        if let Some(asked) = parts.into_iter().next().filter(|_| has_room) {
            self.expect_repeat(DeferredRequest { transactional_id: id.into(), state, asked });
        }
        Err(TransactionError::MayBeLate)
    }

    fn deferred(&self) -> MutexGuard<'_, VecDeque<DeferredRequest>> {
        self.deferred.lock().expect("a panic ends the process")
    }
}

impl DeferredRequest {
    pub fn transactional_id(&self) -> &str {
        &self.transactional_id
    }
}

impl Senders {
    /// For a row from before cluster version 7, whose last transaction has this serial.
    pub fn unknown(serial: u64) -> Self {
        let ended = Some(Ended { last_abort: Some(serial), newest_stream: None });
        Self { ended, ..Self::default() }
    }

    pub fn groups(&self) -> usize {
        self.groups.len()
    }

    pub fn in_new_epoch(&self) -> Self {
        Self { instance: self.instance, coordinator: self.coordinator, ..Self::default() }
    }

    pub fn after(&self, transaction: &Transaction, commits: bool) -> Self {
        let mut new = Self { unproven: UnprovenOffsets::None, ..self.clone() };
        let ended = new.ended.get_or_insert(Ended { last_abort: None, newest_stream: None });
        let newest_stream = transaction.partitions().map(|it| it.stream_id).max();
        ended.newest_stream = ended.newest_stream.or(newest_stream);
        if !commits || new.groups.len() > GROUPS_MAX {
            ended.last_abort = Some(transaction.serial);
            new.groups.clear();
        }
        new
    }

    /// The aborted transaction of which the connection may still have requests, if there is one.
    fn doubt_of(&self, connection: &ProducerConnection) -> Option<u64> {
        self.ended?.last_abort.filter(|_| self.coordinator != Some(connection.id))
    }

    pub fn name_coordinator(&mut self, connection: &ProducerConnection) {
        self.coordinator = Some(connection.id);
    }

    /// Notes an AddOffsetsToTxn. It counts only if it is live, and if those offsets could be deferred.
    pub fn await_offsets(&mut self, group: &Name, connection: &ProducerConnection) {
        if self.coordinator == Some(connection.id)
            && self.ended.is_some_and(|it| it.last_abort.is_some())
            && !self.groups.contains_key(group)
            && !matches!(self.unproven, UnprovenOffsets::Taken(_))
        {
            self.unproven = UnprovenOffsets::Awaited(group.clone());
        }
    }

    /// Whether the group's pending offsets may be from a late request.
    pub fn has_unproven_offsets(&self, group: &Name) -> bool {
        matches!(&self.unproven, UnprovenOffsets::Taken(it) if it == group)
    }

    /// Notes offsets that have been taken. They are `unproven` if they were neither repeated nor trusted.
    pub fn name_for_group(&mut self, group: Name, connection: &ProducerConnection, unproven: bool) {
        if unproven {
            self.unproven = UnprovenOffsets::Taken(group.clone());
        }
        self.groups.insert(group, connection.id);
    }

    /// Notes a retry that was answered on this connection. The client may have left a copy on another.
    pub fn note_retry(&mut self, connection: &ProducerConnection) {
        self.coordinator.take_if(|it| *it != connection.id);
    }
}

impl<H: TransactionHost> TransactionCoordinator<'_, H> {
    /// Defers a new client's InitProducerId, which would fence its own client if it were late.
    pub(crate) fn check_init(&self, from: &ProducerConnection, old: &Senders) -> Result<()> {
        if old.coordinator == Some(from.id) {
            return Ok(());
        }
        from.require_repeat(self.id, RowState::Instance(old.instance), [Asked::Init])
    }

    /// Defers a request to the coordinator that may be of an earlier transaction.
    pub(crate) fn check_change(
        &self,
        from: &ProducerConnection,
        Loaded { transaction: Transaction { senders, .. }, unchanged }: &Loaded,
        asked: impl IntoIterator<Item = Asked>,
    ) -> Result<()> {
        if senders.ended.is_none() || senders.coordinator == Some(from.id) {
            return Ok(());
        }
        from.require_repeat(self.id, RowState::Whole(unchanged.clone()), asked)
    }

    /// Serves KafkaJS, if the operator says that the client is that. It never sends an EndTxn twice, and
    /// cannot go on after one has failed, so none is deferred.
    pub fn for_kafkajs(self, is_kafkajs: bool) -> Self {
        Self { is_kafkajs, ..self }
    }

    /// Serves a client that may be unable to repeat its offsets.
    pub fn without_repeated_offsets(self, may_be_unable: bool) -> Self {
        Self { repeats_offsets: !may_be_unable, ..self }
    }

    /// Defers offsets that may be of an earlier transaction, or older than those that this one has.
    /// Returns whether they are unproven.
    pub(crate) fn check_offsets(
        &self,
        from: &ProducerConnection,
        Loaded { transaction: Transaction { senders, .. }, unchanged }: &Loaded,
        group: &Name,
    ) -> Result<bool> {
        let is_known = match senders.groups.get(group) {
            Some(named) => *named == from.id,
            None => senders.doubt_of(from).is_none(),
        };
        let is_awaited = matches!(&senders.unproven, UnprovenOffsets::Awaited(it) if it == group)
            && !senders.groups.contains_key(group);
        if is_known || (is_awaited && !self.repeats_offsets) {
            return Ok(!is_known);
        }
        let asked = [Asked::Offsets(group.clone())];
        from.require_repeat(self.id, RowState::Whole(unchanged.clone()), asked).and(Ok(false))
    }
}

impl Transaction {
    /// Defers record batches, each given with its first sequence number, that may be of an aborted
    /// transaction. Call it in the order of the connection's requests.
    pub fn check_records<'t>(
        &self,
        from: &ProducerConnection,
        records: impl IntoIterator<Item = (&'t StagingTarget, u32)>,
    ) -> Result<()> {
        let last_abort = self.senders.doubt_of(from);
        last_abort.map_or(Ok(()), |serial| self.require_records_after(serial, from, records))
    }

    /// Whether an earlier transaction of this epoch may have had a head for a partition that has none:
    /// one that has expired, or that of a stream with the same name.
    pub(crate) fn may_have_had_head(&self, to: &StagingTarget, may_have_expired: bool) -> bool {
        self.senders.ended.is_some_and(|it| {
            may_have_expired || it.newest_stream.is_none_or(|newest| to.stream_id > newest)
        })
    }

    /// Whether the row shows that the connection has no request of an earlier transaction.
    pub(crate) fn trusts(&self, connection: &ProducerConnection) -> bool {
        self.senders.coordinator == Some(connection.id)
    }

    /// Whether the transaction with this serial, or a later one of this epoch, was aborted.
    pub(crate) fn has_aborted_since(&self, serial: u64) -> bool {
        self.senders.ended.and_then(|it| it.last_abort) >= Some(serial)
    }

    /// Succeeds if the connection has repeated a record batch in a transaction after that one.
    pub(crate) fn require_records_after<'t>(
        &self,
        serial: u64,
        from: &ProducerConnection,
        records: impl IntoIterator<Item = (&'t StagingTarget, u32)>,
    ) -> Result<()> {
        let is_later = |it: &DeferredRequest| matches!(it.state, RowState::RepeatedIn(producer, then) if producer == self.producer && then > serial);
        if !from.deferred().iter().any(is_later) {
            let transactional_id = Name::from(self.producer.id.to_string());
            let asked = records.into_iter();
            let asked =
                asked.map(|(to, first)| Asked::Records(to.stream.clone(), to.partition, first));
            from.require_repeat(
                &transactional_id,
                RowState::Serial(self.producer, self.serial),
                asked,
            )?;
            let state = RowState::RepeatedIn(self.producer, self.serial);
            from.expect_repeat(DeferredRequest {
                transactional_id,
                state,
                asked: Asked::AnyRecords,
            });
        }
        Ok(())
    }
}
