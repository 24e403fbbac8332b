//! Commits an idempotent producer's record batches once each, and in their order.
//!
//! - How far a producer has come is a row, on the partition that carries its events. The batch that
//!   appends them compares and sets that row, so no failover or restart can part the two.
//! - The batch's request ID is made of the step that it takes. A retry thus gets the first answer,
//!   with its offset. Once the ID is forgotten, the retry fails its condition as a duplicate.
//! - The row has a digest of the last record batch, without its timestamps, which KafkaJS sets anew
//!   for a retry. The digest tells a retry from other records under the same sequence numbers.
//! - No producer is ever told that it is unknown. See [`super::resumption`].
//! - A rejection is final for its ID. So a record batch that comes too early is never run.

use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use kafka_protocol::ResponseError as Code;
use kore_model::{
    Batch, Catalog, Event, Expect, Invalid, Key, Offset, PRODUCERS, NotAttempted, AbortReason,
    Request, RequestId, Response, StreamId,
};
use xxhash_rust::xxh3::Xxh3Default;

use super::{first_offset, producer_id};
use crate::error::Failure;
use crate::{Broker, BrokerBackend, TopicPartition};

/// How long an idle producer is remembered, as in Kafka.
pub const PRODUCER_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// None of a younger producer's rows can have expired.
const YOUTH: Duration = Duration::from_secs(23 * 3600);
/// After this the row is read again, since a batch that found it expired would use up its ID.
const BATON_LIFETIME: Duration = Duration::from_secs(3600);
/// Sequence numbers start again from 0 here.
const SEQUENCES: u32 = 1 << 31;
/// Every client takes this to mean that nothing was written, and sends the same again.
pub const EARLY: Code = Code::NotEnoughReplicas;

/// What a record batch says of where it comes from.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub producer: i64,
    pub epoch: i16,
    pub first: u32,
    pub count: u32,
}

/// How far a producer has come on one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    epoch: i16,
    next: u32,
}

/// The value of a producer's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProducerState {
    progress: Progress,
    /// Of the record batch that got it there.
    digest: u64,
}

/// What a connection knows from the record batch before, which as a rule spares it a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Baton {
    Fresh,
    Reached(i64, ProducerState, Instant),
    /// That one failed short of this, or may have, and its producer will send it again.
    Dropped(i64, Progress),
}

#[derive(Debug, PartialEq, Eq)]
enum Turn {
    Due,
    Past,
    /// The producer has no row, and may have had one.
    Forgotten,
}

/// For each of the cluster's partitions, a routing key that takes a row there.
pub struct RoutingKeys(Vec<Bytes>);

impl RoutingKeys {
    fn new(catalog: &Catalog) -> Self {
        let mut keys = vec![Bytes::new(); catalog.partitions as usize];
        let (mut candidates, mut lacking) = ((0..).map(|n: u64| n.to_string()), keys.len());
        while let Some(key) = candidates.next().filter(|_| lacking > 0) {
            let slot = &mut keys[catalog.partition_of_key(key.as_bytes()).0 as usize];
            if slot.is_empty() {
                (*slot, lacking) = (key.into(), lacking - 1);
            }
        }
        Self(keys)
    }

    /// Each user has rows of its own, and so request IDs too, whatever producer it claims to be.
    fn key(&self, place: &TopicPartition, producer: i64, user: Option<&str>) -> Key {
        let routing_key = self.0[place.raft_partition.0 as usize].clone();
        let owner = user.map(|user| format!("/{user}")).unwrap_or_default();
        Key::new(PRODUCERS, format!("{}/{producer:x}{owner}", place.stream)).routed_by(routing_key)
    }
}

impl Baton {
    /// The row, if the record batch before has just left it where this one starts.
    fn state_before(self, stamp: Stamp) -> Option<ProducerState> {
        let Self::Reached(producer, state, at) = self else { return None };
        let follows = (producer, state.progress) == (stamp.producer, stamp.start());
        (follows && at.elapsed() < BATON_LIFETIME).then_some(state)
    }

    pub fn dropped(by: Stamp) -> Self {
        Self::Dropped(by.producer, by.end())
    }
}

impl Stamp {
    fn start(&self) -> Progress {
        Progress { epoch: self.epoch, next: self.first }
    }

    fn end(&self) -> Progress {
        Progress { epoch: self.epoch, next: (self.first + self.count) % SEQUENCES }
    }

    /// By how many records it starts before `next`, unless it starts after.
    pub fn behind(&self, next: u32) -> Option<u32> {
        Some(next.wrapping_sub(self.first) % SEQUENCES).filter(|&behind| behind < SEQUENCES / 2)
    }

    /// Whether an earlier one of the producer's has just failed, and is to be sent again.
    fn follows_failure(&self, baton: Baton) -> bool {
        matches!(baton, Baton::Dropped(producer, Progress { epoch, next })
            if (producer, epoch) == (self.producer, self.epoch) && self.behind(next) <= Some(0))
    }

    /// A producer that is told of a gap, or that it is unknown, may number anew all that it has in
    /// flight, though some of that has committed. So one that is only early is told to try again.
    fn turn(
        &self,
        progress: Option<Progress>,
        baton: Baton,
        may_have_had_row: bool,
    ) -> Result<Turn, Code> {
        let Some(Progress { next, .. }) = progress.filter(|it| it.epoch == self.epoch) else {
            return match progress {
                Some(other) if other.epoch > self.epoch => Err(Code::InvalidProducerEpoch),
                _ if self.first == 0 => Ok(Turn::Due),
                None if may_have_had_row && !self.follows_failure(baton) => Ok(Turn::Forgotten),
                _ => Err(EARLY),
            };
        };
        match self.behind(next) {
            None => Err(EARLY),
            Some(0) => Ok(Turn::Due),
            Some(behind) if behind >= self.count => Ok(Turn::Past),
            Some(_) => Err(Code::OutOfOrderSequenceNumber),
        }
    }
}

impl Progress {
    fn encode(self) -> Vec<u8> {
        [&self.epoch.to_be_bytes()[..], &self.next.to_be_bytes()].concat()
    }
}

impl ProducerState {
    /// That of a forgotten producer that goes on with this record batch.
    pub fn before(stamp: Stamp) -> Self {
        Self { progress: stamp.start(), digest: 0 }
    }

    pub fn encode(self) -> Bytes {
        let mut bytes = self.progress.encode();
        bytes.put_u64(self.digest);
        bytes.into()
    }

    fn decode(mut bytes: Bytes) -> Option<Self> {
        let (epoch, next) = (bytes.try_get_i16().ok()?, bytes.try_get_u32().ok()?);
        Some(Self { progress: Progress { epoch, next }, digest: bytes.try_get_u64().ok()? })
    }
}

impl<H: BrokerBackend> Broker<H> {
    /// Returns the baton for the next record batch, and this one's offset unless it was committed
    /// too long ago for that to be known.
    pub(super) async fn commit_in_sequence(
        &self,
        place: &TopicPartition,
        stamp: Stamp,
        batch: Batch,
        baton: Baton,
        timeout: Duration,
    ) -> Result<(Baton, Option<Offset>), Failure> {
        let map = self.host.map();
        let routing_keys = self.routing_keys.get_or_init(|| RoutingKeys::new(&map.catalog));
        let key = routing_keys.key(place, stamp.producer, self.host.user());
        let mut state = match baton.state_before(stamp) {
            Some(state) => Some(state),
            None => self.get(key.clone(), timeout).await?.and_then(ProducerState::decode),
        };
        let may_have_had_row = state.is_none()
            && (producer_id::age(stamp.producer, self.host.now()) > YOUTH
                || may_be_recreated(place.stream, &map.catalog));
        let turn = stamp.turn(state.map(|it| it.progress), baton, may_have_had_row)?;
        if turn == Turn::Forgotten {
            state = Some(Box::pin(self.resume(&key, stamp, timeout)).await?);
        }
        let digest = digest(batch.events.iter().map(|append| &append.event));
        let after = ProducerState { progress: stamp.end(), digest };
        let (from, expect) = match turn {
            Turn::Due | Turn::Forgotten => (
                state.map(|it| it.progress),
                state.map_or(Expect::Absent, |it| Expect::Value(it.encode())),
            ),
            // It is sent only for the first answer to its ID. No row is empty, so it cannot apply.
            Turn::Past => {
                (Some(stamp.start()).filter(|start| start.next > 0), Expect::Value(Bytes::new()))
            }
        };
        let batch = batch
            .with_id(step_id(&key, from, after.progress, map.settings.id_window))
            .expect(key.clone(), expect)
            .put_with_ttl(key.clone(), after.encode(), PRODUCER_LIFETIME);
        let first = match self.host.call(Request::Batch(batch), timeout).await {
            Response::Final(Err(AbortReason::ConditionFailed { .. }))
            | Response::NotAttempted(NotAttempted::Invalid(Invalid::IdReused))
                if turn != Turn::Past =>
            {
                // The row was not as we thought. The producer's retry will have it read.
                return Err(Code::NotLeaderOrFollower.into());
            }
            Response::Final(Err(AbortReason::ConditionFailed { .. }))
            | Response::NotAttempted(NotAttempted::Invalid(Invalid::IdReused))
                if state == Some(after) =>
            {
                None
            }
            Response::NotAttempted(NotAttempted::Invalid(Invalid::IdReused)) => {
                return Err(not_a_retry());
            }
            Response::Final(Err(AbortReason::ConditionFailed { .. })) => {
                let is_last = state.is_some_and(|it| it.progress == after.progress);
                if is_last || Box::pin(self.was_skipped(&key, stamp, timeout)).await? {
                    return Err(not_a_retry());
                }
                return Err(Code::DuplicateSequenceNumber.into());
            }
            response => Some(first_offset(response)?),
        };
        Ok((Baton::Reached(stamp.producer, after, Instant::now()), first))
    }

    pub(super) async fn get(&self, key: Key, timeout: Duration) -> Result<Option<Bytes>, Failure> {
        match self.host.call(Request::Get(key), timeout).await {
            Response::Row(row) => Ok(row.map(|row| row.value)),
            other => Err(Failure::instead(other)),
        }
    }
}

/// A producer keeps its sequence numbers when its topic is deleted and made again, but its rows are
/// of the old stream. The catalog keeps no dropped names, only the gaps in the numbers that they leave.
fn may_be_recreated(stream: StreamId, catalog: &Catalog) -> bool {
    let tables = catalog.tables.values().map(|table| table.0);
    let numbers = tables.chain(catalog.streams.values().map(|it| it.id.0));
    numbers.filter(|&number| number <= stream.0).count() < stream.0 as usize
}

fn not_a_retry() -> Failure {
    let why = "these records were not appended, and their sequence numbers have been passed";
    Failure::new(Code::OutOfOrderSequenceNumber, why)
}

/// The request ID of the batch that takes the producer's row from one place to another.
fn step_id(key: &Key, from: Option<Progress>, to: Progress, keep: Duration) -> RequestId {
    let from = from.map(Progress::encode).unwrap_or_default();
    let name = [&key.bytes, PRODUCERS.as_bytes(), &to.encode(), &from].concat();
    RequestId::Chosen { name: name.into(), routing_key: key.routing_key.clone(), keep }
}

/// Of all but the events' timestamps.
fn digest<'a>(events: impl Iterator<Item = &'a Event>) -> u64 {
    let mut hasher = Xxh3Default::new();
    let mut add = |field: Option<&[u8]>| {
        hasher.update(&field.map_or(u32::MAX, |bytes| bytes.len() as u32).to_le_bytes());
        hasher.update(field.unwrap_or_default());
    };
    for Event { key, value, headers, created: _ } in events {
        add(key.as_deref());
        add(value.as_deref());
        add(Some(&(headers.len() as u32).to_le_bytes()));
        for header in headers {
            add(Some(header.name.as_bytes()));
            add(header.value.as_deref());
        }
    }
    hasher.digest()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turn(epoch: i16, first: u32, reached: u32) -> Result<Turn, Code> {
        let progress = Progress { epoch: 1, next: reached };
        Stamp { producer: 7, epoch, first, count: 10 }.turn(Some(progress), Baton::Fresh, false)
    }

    #[test]
    fn sequences_wrap_around() {
        let last = Stamp { producer: 7, epoch: 1, first: SEQUENCES - 4, count: 10 };
        assert_eq!(last.end().next, 6);
        assert_eq!(turn(1, last.first, 6), Ok(Turn::Past));
        assert_eq!(turn(1, 6, last.first), Err(EARLY));
    }

    #[test]
    fn a_new_epoch_starts_from_zero_and_fences_the_old() {
        assert_eq!(turn(2, 0, 50), Ok(Turn::Due));
        assert_eq!(turn(2, 50, 50), Err(EARLY));
        assert_eq!(turn(0, 50, 50), Err(Code::InvalidProducerEpoch));
    }

    #[test]
    fn an_old_producer_may_have_been_forgotten_unless_it_has_an_earlier_one_to_send_again() {
        let producer = 7;
        let nth = |n: u32| Stamp { producer, epoch: 1, first: 10 * n, count: 10 };
        let after = |failed| nth(2).turn(None, Baton::dropped(nth(failed)), true);
        assert_eq!([0, 1].map(after), [const { Err(EARLY) }; 2]);
        assert_eq!([2, 3].map(after), [const { Ok(Turn::Forgotten) }; 2]);
        assert_eq!(nth(2).turn(None, Baton::Fresh, true), Ok(Turn::Forgotten));
    }

    #[test]
    fn a_record_batch_that_overlaps_the_last_is_no_duplicate() {
        assert_eq!(turn(1, 45, 50), Err(Code::OutOfOrderSequenceNumber));
    }
}
