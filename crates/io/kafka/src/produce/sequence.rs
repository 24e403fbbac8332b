//! Commits an idempotent producer's record batches exactly once each, and in order.
//!
//! - A producer's next sequence number is kept in a row on the Raft partition that stores its
//!   events. The batch that appends the events also compares and sets that row, so no failover or
//!   restart can separate the two.
//! - The batch's request ID is derived from the row's old and new sequence numbers. A retry thus
//!   gets the original response, with its offset. Once the ID has expired, the retry fails its
//!   condition, and finds its offset in [`producer_offsets`].
//! - The row has the sequence numbers and a digest of each recent record batch. Nothing else passes
//!   for a duplicate, because a client that gives up on a record batch may use its numbers for other
//!   records. The digest omits the timestamps, which KafkaJS changes on a retry.
//! - No producer is ever told of a gap, or that it is unknown. See [`super::resumption`].
//! - An abort is final for its request ID. So a record batch that arrives too early is never run,
//!   and a pipelined try, which aborts if the one before it fails, has a request ID of its own.
//!   So has the try after a gap, because the row may have gone back under an earlier try.
//!
//! See `journal/kafka-producers.md`.

use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use kafka_protocol::ResponseError as Code;
use kore_control::ClusterMap;
use kore_model::producer_offsets::{self, RECENT_MAX};
use kore_model::{
    AbortReason, Batch, Catalog, Event, Expect, Invalid, Key, NotAttempted, Offset, PRODUCERS,
    PartitionId, Request, RequestId, Response, StreamId,
};
use xxhash_rust::xxh3::Xxh3Default;

use super::resumption::Gap;
use super::{AppendAttempt, first_offset, producer_id};
use crate::error::KafkaError;
use crate::{Broker, BrokerBackend, TopicPartition};

/// How long an idle producer is remembered, as in Kafka.
pub const PRODUCER_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// No row of a producer younger than this can have expired.
pub const NO_EXPIRY_BEFORE_AGE: Duration = Duration::from_secs(23 * 3600);
/// How long a connection trusts its memory of the row. After that it reads the row again, because a
/// batch that found the row expired would abort, and use up its request ID.
const PRIOR_SEQUENCE_TTL: Duration = Duration::from_secs(3600);
/// Sequence numbers wrap around to 0 at this value.
const SEQUENCE_MODULUS: u32 = 1 << 31;
/// Every client takes this to mean that nothing was written, and sends the same again.
pub const RETRY_UNCHANGED: Code = Code::NotEnoughReplicas;

/// The producer ID, epoch and sequence numbers in a record batch's header.
#[derive(Clone, Copy, Debug)]
pub struct ProducerSequence {
    pub producer: i64,
    pub epoch: i16,
    pub first: u32,
    pub count: u32,
}

/// A producer's epoch on one partition, and the next sequence number expected from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NextSequence {
    epoch: i16,
    next: u32,
}

/// The value of a producer's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProducerState {
    next_sequence: NextSequence,
    /// The digest of the last record batch that was appended.
    digest: u64,
    /// The last record batches of this epoch, newest first. A row from before cluster version 3 has
    /// none.
    recent: [Option<AppendedBatch>; RECENT_MAX],
}

/// What tells a retry of a record batch from other records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct AppendedBatch {
    first: u32,
    count: u32,
    digest: u64,
}

/// What a connection knows from its previous record batch for the partition. It usually saves
/// reading the producer's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PriorSequence {
    Unknown,
    /// The previous record batch left this producer's row in this state, at this time.
    Committed(i64, ProducerState, Instant),
    /// The previous record batch, which ends at this sequence number, failed or may have. Its
    /// producer will send it again.
    Failed(i64, NextSequence),
    /// The previous record batch was damaged, so its sequence numbers are unknown.
    Unreadable,
}

/// How a record batch's sequence numbers compare with its producer's row.
#[derive(Debug, PartialEq, Eq)]
enum SequenceCheck {
    /// It starts at the next expected sequence number.
    Next,
    /// All its sequence numbers have been passed.
    Duplicate,
    /// It starts after the next expected sequence number.
    Early,
}

/// The ways in which a record batch is tried. Each has a request ID of its own.
#[derive(Clone, Copy, Debug)]
enum TryKind {
    Plain,
    Pipelined,
    AfterGap,
}

/// For each Raft partition, a routing key that places a row on it.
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

    pub fn of(&self, partition: PartitionId) -> Bytes {
        self.0[partition.0 as usize].clone()
    }

    /// The key of a producer's row. It includes the user's name, so a user who claims another's
    /// producer ID still gets separate rows and request IDs.
    fn key(&self, topic_partition: &TopicPartition, producer: i64, user: Option<&str>) -> Key {
        let routing_key = self.of(topic_partition.cluster_partition);
        let owner = user.map(|user| format!("/{user}")).unwrap_or_default();
        Key::new(PRODUCERS, format!("{}/{producer:x}{owner}", topic_partition.stream))
            .routed_by(routing_key)
    }
}

impl PriorSequence {
    /// The producer's row, if the previous record batch recently left it where this one starts.
    pub fn state_before(self, sequence: ProducerSequence) -> Option<ProducerState> {
        let Self::Committed(producer, state, at) = self else { return None };
        let follows = (producer, state.next_sequence) == (sequence.producer, sequence.start());
        (follows && at.elapsed() < PRIOR_SEQUENCE_TTL).then_some(state)
    }

    pub fn failed(sequence: ProducerSequence) -> Self {
        Self::Failed(sequence.producer, sequence.end())
    }
}

impl ProducerSequence {
    fn start(&self) -> NextSequence {
        NextSequence { epoch: self.epoch, next: self.first }
    }

    fn end(&self) -> NextSequence {
        NextSequence { epoch: self.epoch, next: (self.first + self.count) % SEQUENCE_MODULUS }
    }

    /// How many records before `next` it starts, or `None` if it starts after `next`.
    pub fn behind(&self, next: u32) -> Option<u32> {
        Some(next.wrapping_sub(self.first) % SEQUENCE_MODULUS)
            .filter(|&behind| behind < SEQUENCE_MODULUS / 2)
    }

    /// Whether an earlier record batch of this producer has just failed, and will be sent again.
    pub fn follows_failure(&self, prior: PriorSequence) -> bool {
        prior == PriorSequence::Unreadable
            || matches!(prior, PriorSequence::Failed(producer, NextSequence { epoch, next })
            if (producer, epoch) == (self.producer, self.epoch) && self.behind(next) <= Some(0))
    }

    /// Whether the producer has gone back to this record batch after a failure. It goes back to its
    /// first that is unacknowledged, so no earlier one will come.
    pub fn is_first_resent(&self, prior: PriorSequence) -> bool {
        matches!(prior, PriorSequence::Failed(producer, NextSequence { epoch, next })
            if (producer, epoch) == (self.producer, self.epoch) && self.behind(next) > Some(0))
    }

    /// Compares the record batch with the producer's row.
    fn check(&self, next_sequence: Option<NextSequence>) -> Result<SequenceCheck, Code> {
        let Some(NextSequence { next, .. }) = next_sequence.filter(|it| it.epoch == self.epoch)
        else {
            return match next_sequence {
                Some(other) if other.epoch > self.epoch => Err(Code::InvalidProducerEpoch),
                _ if self.first == 0 => Ok(SequenceCheck::Next),
                _ => Ok(SequenceCheck::Early),
            };
        };
        match self.behind(next) {
            None => Ok(SequenceCheck::Early),
            Some(0) => Ok(SequenceCheck::Next),
            Some(behind) if behind >= self.count => Ok(SequenceCheck::Duplicate),
            Some(_) => Err(Code::OutOfOrderSequenceNumber),
        }
    }
}

impl NextSequence {
    pub fn encode(self) -> Vec<u8> {
        [&self.epoch.to_be_bytes()[..], &self.next.to_be_bytes()].concat()
    }
}

impl ProducerState {
    /// The state in which this record batch is the next expected, whatever numbers it skips.
    pub fn before(old: Option<Self>, sequence: ProducerSequence) -> Self {
        let same_epoch = old.filter(|it| it.next_sequence.epoch == sequence.epoch);
        let recent = same_epoch.map(|it| it.recent).unwrap_or_default();
        Self { next_sequence: sequence.start(), digest: 0, recent }
    }

    /// The state in which the producer continues here after a gap. The row must not seem to
    /// [omit](Self::may_omit) what was skipped, so if it lists nothing, it gets an empty record batch.
    pub fn after_gap(old: Option<Self>, sequence: ProducerSequence) -> Self {
        let mut state = Self::before(old, sequence);
        state.recent[0].get_or_insert(AppendedBatch { first: sequence.first, count: 0, digest: 0 });
        state
    }

    /// The state once this record batch has been appended.
    fn after(old: Option<Self>, sequence: ProducerSequence, digest: u64) -> Self {
        let mut recent = Self::before(old, sequence).recent;
        recent.rotate_right(1);
        recent[0] = Some(AppendedBatch { first: sequence.first, count: sequence.count, digest });
        Self { next_sequence: sequence.end(), digest, recent }
    }

    pub fn next_sequence(self) -> NextSequence {
        self.next_sequence
    }

    /// Checks that a record batch whose sequence numbers have been passed is the one that passed them.
    fn check_retry(self, sequence: ProducerSequence, digest: u64) -> Result<(), KafkaError> {
        if self.is_last(sequence, digest) || self.is_recent(sequence, digest) {
            return Ok(());
        }
        Err(if self.may_omit(sequence) { cannot_tell() } else { not_a_retry() })
    }

    fn is_last(self, sequence: ProducerSequence, digest: u64) -> bool {
        (self.next_sequence, self.digest) == (sequence.end(), digest)
    }

    fn is_recent(self, sequence: ProducerSequence, digest: u64) -> bool {
        let ProducerSequence { first, count, .. } = sequence;
        self.recent.contains(&Some(AppendedBatch { first, count, digest }))
    }

    /// Whether the record batch may be one of the last five though the row does not list it, because
    /// it was appended before cluster version 3.
    fn may_omit(self, sequence: ProducerSequence) -> bool {
        let is_before = |first| sequence.behind(first).is_some_and(|it| it >= sequence.count);
        match self.recent.iter().flatten().last() {
            Some(AppendedBatch { count: 0, .. }) => false,
            Some(oldest) => self.recent.contains(&None) && is_before(oldest.first),
            None => self.next_sequence != sequence.end() || self.digest == 0,
        }
    }

    pub fn encode(self) -> Bytes {
        let mut bytes = self.next_sequence.encode();
        bytes.put_u64(self.digest);
        assert_eq!(bytes.len(), kore_model::PRODUCER_ROW_HEAD_BYTES);
        for batch in self.recent.iter().flatten() {
            bytes.put_u32(batch.first);
            bytes.put_u32(batch.count);
            bytes.put_u64(batch.digest);
        }
        bytes.into()
    }

    /// The epoch and the last sequence number in a producer's row.
    pub fn last_appended(row: Bytes) -> Option<(i16, i32)> {
        let NextSequence { epoch, next } = Self::decode(row)?.next_sequence;
        Some((epoch, (next.wrapping_sub(1) % SEQUENCE_MODULUS) as i32))
    }

    fn decode(mut bytes: Bytes) -> Option<Self> {
        let (epoch, next) = (bytes.try_get_i16().ok()?, bytes.try_get_u32().ok()?);
        let digest = bytes.try_get_u64().ok()?;
        let recent = std::array::from_fn(|_| {
            let (first, count) = (bytes.try_get_u32().ok()?, bytes.try_get_u32().ok()?);
            Some(AppendedBatch { first, count, digest: bytes.try_get_u64().ok()? })
        });
        Some(Self { next_sequence: NextSequence { epoch, next }, digest, recent })
    }
}

impl<H: BrokerBackend> Broker<H> {
    pub(crate) fn routing_keys(&self, map: &ClusterMap) -> &RoutingKeys {
        self.routing_keys.get_or_init(|| RoutingKeys::new(&map.catalog))
    }

    /// Commits `batch` if `sequence` is next, and recognizes a retry. Returns what the next record
    /// batch needs to know, and this one's offset unless it committed before cluster version 3, which
    /// kept none.
    pub(super) async fn commit_in_sequence(
        &self,
        attempt: &mut AppendAttempt<'_>,
        sequence: ProducerSequence,
        batch: Batch,
        prior: PriorSequence,
    ) -> Result<(PriorSequence, Option<Offset>), KafkaError> {
        let AppendAttempt { topic_partition, is_pipelined, timeout, .. } = *attempt;
        let map = self.backend.map();
        let routing_keys = self.routing_keys(&map);
        let key = routing_keys.key(topic_partition, sequence.producer, self.backend.user());
        let mut state = match prior.state_before(sequence) {
            Some(state) => Some(state),
            None => self.get(key.clone(), timeout).await?.and_then(ProducerState::decode),
        };
        let check = sequence.check(state.map(|it| it.next_sequence))?;
        // A retry of records that are stored must not be told that they were refused.
        if check != SequenceCheck::Duplicate {
            self.check_new_records(topic_partition, &batch).await?;
        }
        if let (None, Some(newest)) = (state, attempt.newest) {
            Box::pin(self.check_not_forgotten(
                topic_partition,
                sequence.producer,
                newest,
                &batch.events,
            ))
            .await?;
        }
        if check == SequenceCheck::Early {
            let may_have_had_row = state.is_none()
                && (producer_id::age(sequence.producer, self.backend.now()) > NO_EXPIRY_BEFORE_AGE
                    || may_be_recreated(topic_partition.stream, &map.catalog));
            let gap = Gap {
                state,
                sequence,
                may_have_had_row,
                follows_failure: sequence.follows_failure(prior),
            };
            state = Some(Box::pin(self.resume(&key, gap, timeout)).await?);
        }
        let digest = digest(batch.events.iter().map(|append| &append.event));
        let after = ProducerState::after(state, sequence, digest);
        let (from, expect) = match check {
            SequenceCheck::Next | SequenceCheck::Early => (
                state.map(|it| it.next_sequence),
                state.map_or(Expect::Absent, |it| Expect::Value(it.encode())),
            ),
            // A duplicate is run only to get the original response to its request ID. No row is
            // empty, so it cannot commit.
            SequenceCheck::Duplicate => {
                (Some(sequence.start()).filter(|start| start.next > 0), Expect::Value(Bytes::new()))
            }
        };
        let run = |batch: Batch, kind| {
            let id = request_id(&key, from, after.next_sequence, kind, map.settings.id_window);
            let batch = batch.with_id(id).expect(key.clone(), expect.clone());
            let batch = batch.put_with_ttl(key.clone(), after.encode(), PRODUCER_LIFETIME);
            self.backend.call(Request::Batch(batch), timeout)
        };
        let committed = || PriorSequence::Committed(sequence.producer, after, Instant::now());
        let response = if check == SequenceCheck::Duplicate {
            original_response(|kind| Box::pin(run(Batch::new(), kind))).await
        } else {
            let kind = match state {
                _ if is_pipelined => TryKind::Pipelined,
                Some(state) if state == ProducerState::before(Some(state), sequence) => {
                    TryKind::AfterGap
                }
                _ => TryKind::Plain,
            };
            // The first poll submits the batch. If the next one overtook it, that would only abort.
            let mut call = pin!(run(attempt.bundled(batch), kind));
            let polled = futures::poll!(&mut call);
            if let Some(submitted) = attempt.submitted.take() {
                _ = submitted.send(committed());
            }
            if let Poll::Ready(response) = polled { response } else { call.await }
        };
        let first = match response {
            Response::Final(Err(AbortReason::ConditionFailed { .. }))
            | Response::NotAttempted(NotAttempted::Invalid(Invalid::IdReused))
                if check != SequenceCheck::Duplicate =>
            {
                // The row was not what we expected. The producer's retry will make us read it.
                return Err(Code::NotLeaderOrFollower.into());
            }
            Response::Final(Err(AbortReason::ConditionFailed { .. }))
            | Response::NotAttempted(NotAttempted::Invalid(Invalid::IdReused)) => {
                state.ok_or_else(not_a_retry)?.check_retry(sequence, digest)?;
                let offsets =
                    Key { bytes: producer_offsets::key(&key.bytes).into(), ..key.clone() };
                let offsets = self.get(offsets, timeout).await?;
                offsets.and_then(|row| producer_offsets::find(&row, &after.encode()))
            }
            response => Some(first_offset(response)?),
        };
        // After a duplicate, the row may be further on, so the next record batch has to read it.
        let is_duplicate = check == SequenceCheck::Duplicate;
        Ok((if is_duplicate { PriorSequence::Unknown } else { committed() }, first))
    }

    pub(super) async fn get(
        &self,
        key: Key,
        timeout: Duration,
    ) -> Result<Option<Bytes>, KafkaError> {
        match self.backend.call(Request::Get(key), timeout).await {
            Response::Row(row) => Ok(row.map(|row| row.value)),
            other => Err(KafkaError::from_response(other)),
        }
    }
}

/// Returns the response to the try that committed a duplicate, if its request ID is still known.
/// `ask` runs a batch that cannot commit under the ID of that kind of try.
async fn original_response<F: Future<Output = Response>>(ask: impl Fn(TryKind) -> F) -> Response {
    let plain = ask(TryKind::Plain).await;
    if !matches!(
        plain,
        Response::Final(Err(_)) | Response::NotAttempted(NotAttempted::Invalid(Invalid::IdReused))
    ) {
        return plain;
    }
    for kind in [TryKind::Pipelined, TryKind::AfterGap] {
        match ask(kind).await {
            Response::Final(Err(_))
            | Response::NotAttempted(NotAttempted::Invalid(Invalid::IdReused)) => {}
            other => return other,
        }
    }
    plain
}

/// Whether the stream may have replaced a deleted one of the same name. A producer keeps its
/// sequence numbers when its topic is recreated, but its rows belong to the old stream. The catalog
/// does not keep dropped names, so we look for a gap in the IDs.
fn may_be_recreated(stream: StreamId, catalog: &Catalog) -> bool {
    let tables = catalog.tables.values().map(|table| table.0);
    let numbers = tables.chain(catalog.streams.values().map(|it| it.id.0));
    numbers.filter(|&number| number <= stream.0).count() < stream.0 as usize
}

fn not_a_retry() -> KafkaError {
    let why = "these sequence numbers have been passed, and these records are no recent retry";
    KafkaError::new(Code::OutOfOrderSequenceNumber, why)
}

/// A client that is refused numbers the records anew and sends them again. On this error it keeps their
/// numbers, and in the end reports that their outcome is unknown.
fn cannot_tell() -> KafkaError {
    let why = "these sequence numbers have been passed, and nothing shows whether by these records";
    KafkaError::new(Code::RequestTimedOut, why)
}

/// The request ID of the batch that moves the producer's row from one sequence number to another.
fn request_id(
    key: &Key,
    from: Option<NextSequence>,
    to: NextSequence,
    kind: TryKind,
    keep: Duration,
) -> RequestId {
    let from = from.map(NextSequence::encode).unwrap_or_default();
    let suffix: &[u8] = match kind {
        TryKind::Plain => b"",
        TryKind::Pipelined => b"+",
        TryKind::AfterGap => b"!",
    };
    let name = [&key.bytes, PRODUCERS.as_bytes(), &to.encode(), &from, suffix].concat();
    RequestId::Chosen {
        name: name.into(),
        routing_key: key.routing_key.clone(),
        first_sent: None,
        keep,
    }
}

/// Hashes everything in the events except their timestamps.
pub(super) fn digest<'a>(events: impl Iterator<Item = &'a Event>) -> u64 {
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

    fn check(epoch: i16, first: u32, next: u32) -> Result<SequenceCheck, Code> {
        let next_sequence = NextSequence { epoch: 1, next };
        ProducerSequence { producer: 7, epoch, first, count: 10 }.check(Some(next_sequence))
    }

    #[test]
    fn sequences_wrap_around() {
        let last =
            ProducerSequence { producer: 7, epoch: 1, first: SEQUENCE_MODULUS - 4, count: 10 };
        assert_eq!(last.end().next, 6);
        assert_eq!(check(1, last.first, 6), Ok(SequenceCheck::Duplicate));
        assert_eq!(check(1, 6, last.first), Ok(SequenceCheck::Early));
    }

    #[test]
    fn a_new_epoch_starts_from_zero_and_fences_the_old() {
        assert_eq!(check(2, 0, 50), Ok(SequenceCheck::Next));
        assert_eq!(check(2, 50, 50), Ok(SequenceCheck::Early));
        assert_eq!(check(0, 50, 50), Err(Code::InvalidProducerEpoch));
    }

    #[test]
    fn only_a_later_record_batch_follows_a_failure() {
        let nth = |n: u32| ProducerSequence { producer: 7, epoch: 1, first: 10 * n, count: 10 };
        let follows = |failed| nth(2).follows_failure(PriorSequence::failed(nth(failed)));
        assert_eq!([0, 1, 2, 3].map(follows), [true, true, false, false]);
        assert!(!nth(2).follows_failure(PriorSequence::Unknown));
    }

    #[test]
    fn a_row_without_recent_record_batches_keeps_its_bytes() {
        let old = Bytes::from_static(&[0, 1, 0, 0, 0, 10, 1, 2, 3, 4, 5, 6, 7, 8]);
        let state = ProducerState::decode(old.clone()).unwrap();
        assert_eq!(state.encode(), old);
        let next = ProducerSequence { producer: 7, epoch: 1, first: 10, count: 10 };
        let after = ProducerState::after(Some(state), next, 9);
        assert_eq!(ProducerState::decode(after.encode()), Some(after));
    }

    #[test]
    fn a_record_batch_that_overlaps_the_last_is_no_duplicate() {
        assert_eq!(check(1, 45, 50), Err(Code::OutOfOrderSequenceNumber));
    }
}
