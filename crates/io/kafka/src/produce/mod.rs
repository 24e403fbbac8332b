//! The Produce request. Each record batch that a producer sends becomes one Kore batch.
//!
//! - A record batch's events are committed together or not at all, at consecutive offsets. Whatever
//!   `acks` says, they are acknowledged only once they are on a majority's disks.
//! - The record batches that one connection sends to one partition are committed in the order sent.
//!   Each gets a [`ProduceTicket`], with which it waits for the one before it.
//! - An idempotent producer's record batch waits only until the one before it has been submitted,
//!   so several share a sync. It is then *pipelined*: its condition on the producer's row lets it
//!   commit only after that one. If it fails, it waits for that one's result and runs again.
//! - A transaction's record batch is only staged. It is not pipelined.

mod client_kind;
mod describe;
mod forgotten;
mod placement;
mod produced_batch;
mod producer_id;
mod resumption;
mod sequence;
mod staged_bytes;
mod transactional;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::ProduceRequest;
use kafka_protocol::messages::produce_request::PartitionProduceData;
use kafka_protocol::messages::produce_response::*;
use kore_control::{ClusterMap, Right};
use kore_model::{
    Append, Batch, Bundle, BundleAppend, Offset, Request, Response, StreamId, StreamPartition,
    Timestamp, limits,
};
use tokio::sync::{Mutex, SemaphorePermit, oneshot};
use tokio::task::yield_now;

use self::client_kind::Software;
pub use self::produced_batch::{ProducedBatch, UnpackedBatch};
pub use self::producer_id::ProducerIdIssuer;
pub use self::sequence::RoutingKeys;
use self::sequence::{PriorSequence, RETRY_UNCHANGED};
use self::staged_bytes::StagedBytes;
use self::transactional::FoundTransaction;
use crate::error::KafkaError;
use crate::request::millis;
use crate::topic_partition::Topic;
use crate::{Broker, BrokerBackend, TopicPartition};

const TIMEOUT_MIN: Duration = Duration::from_secs(1);
/// This is well below a client's request timeout, so that one stuck partition does not make the
/// client drop its connection.
const TIMEOUT_MAX: Duration = Duration::from_secs(5);
/// After unpacking more than this, a connection yields the thread to others.
const YIELD_AFTER_BYTES: usize = 1 << 20;

/// The base offset by which one client learns that a duplicate's offset is no longer known.
///
/// Kafka's is -1. But librdkafka and Sarama add each record's index to it, and would report the second
/// record at offset 0. So by default it is so low that no record reaches 0.
#[derive(Clone, Copy, Debug)]
pub struct UnknownOffset {
    base: i64,
    software: Software,
}

impl Default for UnknownOffset {
    fn default() -> Self {
        Self { base: -(limits::SINGLE_PARTITION_EVENTS as i64), software: Software::Unnamed }
    }
}

impl UnknownOffset {
    /// The Java client and franz-go give -1 to every record, and take no other number for unknown.
    pub(crate) fn of(client_software: &str) -> Self {
        match client_software {
            "apache-kafka-java" => Self { base: -1, software: Software::Java },
            "kgo" => Self { base: -1, software: Software::Other },
            "sarama" => Self { software: Software::Sarama, ..Self::default() },
            "" => Self::default(),
            name if name == "librdkafka" || name.starts_with("confluent-kafka-") => {
                Self { software: Software::Librdkafka, ..Self::default() }
            }
            _ => Self { software: Software::Other, ..Self::default() },
        }
    }

    /// Whether the client is known to return to the leader when its preferred read replica dies.
    /// franz-go and KafkaJS go on dialling that replica for minutes.
    pub(crate) fn leaves_dead_follower(self) -> bool {
        matches!(self.software, Software::Java | Software::Librdkafka)
    }
}

/// Orders one connection's record batches, partition by partition.
#[derive(Default)]
pub struct ProduceOrder {
    /// For each partition, the channels on which its latest record batch reports.
    last_tickets: HashMap<(StreamId, StreamPartition), Predecessor>,
    connection: Arc<ConnectionState>,
}

/// What one connection's record batches share.
#[derive(Default)]
struct ConnectionState {
    /// This lock is held to unpack a record batch. Each connection thus waits for the shared budget
    /// with one record batch at a time, however many it has sent.
    unpacking: Mutex<()>,
    staged: parking_lot::Mutex<StagedBytes>,
}

/// A record batch's place in its connection's order.
struct ProduceTicket {
    topic_partition: TopicPartition,
    transaction: Option<FoundTransaction>,
    previous: Option<Predecessor>,
    submitted: Submitted,
    finished: oneshot::Sender<PriorSequence>,
    connection: Arc<ConnectionState>,
}

/// What a record batch hears from the one before it.
struct Predecessor {
    /// The state that it will leave if it commits. The channel closes if it is not idempotent.
    submitted: oneshot::Receiver<PriorSequence>,
    finished: oneshot::Receiver<PriorSequence>,
}

/// Tells the next record batch, once, that this one is on its way to the log.
type Submitted = Option<oneshot::Sender<PriorSequence>>;

/// One try at committing a record batch.
struct AppendAttempt<'a> {
    topic_partition: &'a TopicPartition,
    transaction: Option<&'a FoundTransaction>,
    connection: &'a ConnectionState,
    submitted: Submitted,
    /// Whether the record batch before it has yet to finish.
    is_pipelined: bool,
    timeout: Duration,
    bundle: Option<Bundle>,
    /// The greatest timestamp that its records came with.
    newest: Option<Timestamp>,
}

impl AppendAttempt<'_> {
    /// Puts the bundle in the place of the batch's events, if there is one.
    fn bundled(&mut self, batch: Batch) -> Batch {
        let Some(bundle) = self.bundle.take() else { return batch };
        let (stream, partition) =
            (self.topic_partition.name.clone(), self.topic_partition.partition);
        Batch { bundle: Some(BundleAppend { stream, partition, bundle }.into()), ..Batch::new() }
    }
}

impl ProduceOrder {
    fn issue_ticket(
        &mut self,
        topic_partition: TopicPartition,
        transaction: Option<FoundTransaction>,
    ) -> ProduceTicket {
        let (submitted, finished) = (oneshot::channel(), oneshot::channel());
        let own = Predecessor { submitted: submitted.1, finished: finished.1 };
        let previous =
            self.last_tickets.insert((topic_partition.stream, topic_partition.partition), own);
        let (submitted, finished, connection) =
            (Some(submitted.0), finished.0, self.connection.clone());
        ProduceTicket { topic_partition, transaction, previous, submitted, finished, connection }
    }
}

impl<H: BrokerBackend> Broker<H> {
    /// The request takes its place in the connection's order at once, and runs when it is polled.
    pub(crate) fn produce(
        self: &Arc<Self>,
        map: &ClusterMap,
        request: ProduceRequest,
        transaction: Option<FoundTransaction>,
        produce_order: &mut ProduceOrder,
        unknown: UnknownOffset,
    ) -> impl Future<Output = ProduceResponse> + use<H> {
        let ProduceRequest { acks, timeout_ms, topic_data, .. } = request;
        let timeout = millis(timeout_ms).clamp(TIMEOUT_MIN, TIMEOUT_MAX);
        let mut issue_ticket = |topic: Result<&str, Code>, partition| match acks {
            -1..=1 => Ok(produce_order
                .issue_ticket(TopicPartition::find(map, topic?, partition)?, transaction.clone())),
            _ => Err(Code::InvalidRequiredAcks.into()),
        };
        let topics = topic_data.into_iter().map(|topic| {
            let name = self.authorize(Right::Write, &topic.name).map(|()| topic.name.as_str());
            let responses = topic.partition_data.into_iter().map(|data| {
                self.clone().produce_partition(
                    issue_ticket(name, data.index),
                    data,
                    timeout,
                    unknown,
                )
            });
            let responses = join_all(responses);
            let topic_response = TopicProduceResponse::default().with_name(topic.name);
            responses.map(|responses| topic_response.with_partition_responses(responses))
        });
        join_all(topics).map(|topics| ProduceResponse::default().with_responses(topics))
    }

    async fn produce_partition(
        self: Arc<Self>,
        ticket: Result<ProduceTicket, KafkaError>,
        data: PartitionProduceData,
        timeout: Duration,
        unknown: UnknownOffset,
    ) -> PartitionProduceResponse {
        let first = ticket.as_ref().map_or(-1, |ticket| {
            self.backend.retained_offsets(&ticket.topic_partition).start.0 as i64
        });
        let appended = match ticket {
            Ok(ticket) => {
                self.append_in_order(ticket, data.records.unwrap_or_default(), timeout).await
            }
            Err(error) => Err(error),
        };
        let (code, why) = KafkaError::code_and_message(&appended);
        let offset = match appended {
            Ok(offset) => offset.unwrap_or(unknown.base),
            Err(_) => -1,
        };
        PartitionProduceResponse::default()
            .with_index(data.index)
            .with_base_offset(offset)
            .with_log_start_offset(first)
            .with_error_code(code)
            .with_error_message(why)
    }

    async fn append_in_order(
        &self,
        ticket: ProduceTicket,
        bytes: Bytes,
        timeout: Duration,
    ) -> Result<Option<i64>, KafkaError> {
        let ProduceTicket {
            topic_partition,
            transaction,
            previous,
            submitted,
            finished,
            connection,
        } = ticket;
        let (topic_partition, connection) = (&topic_partition, &*connection);
        let mut attempt = AppendAttempt {
            topic_partition,
            transaction: transaction.as_ref(),
            connection,
            submitted,
            is_pipelined: true,
            bundle: None,
            newest: None,
            timeout,
        };
        let mut prior = PriorSequence::Unknown;
        if let Some(previous) = previous {
            let mut pipelined = None;
            if let Ok(mut expected) = previous.submitted.await
                && previous.finished.is_empty()
            {
                pipelined = Some((
                    self.append_in_turn(&mut attempt, bytes.clone(), &mut expected).await,
                    expected,
                ));
            }
            prior = previous.finished.await.unwrap_or(PriorSequence::Unknown);
            // After a timeout, another try would keep the client waiting for too long.
            if let Some((
                appended @ (Ok(_) | Err(KafkaError { code: Code::RequestTimedOut, .. })),
                after,
            )) = pipelined
            {
                _ = finished.send(after);
                return appended;
            }
        }
        attempt.is_pipelined = false;
        let appended = self.append_in_turn(&mut attempt, bytes, &mut prior).await;
        _ = finished.send(prior);
        appended
    }

    /// Waits for a slot before it builds the large future, since a request may name thousands of partitions.
    /// No slot is held while a record batch waits for the one before it, which may need a slot too.
    async fn append_in_turn(
        &self,
        attempt: &mut AppendAttempt<'_>,
        bytes: Bytes,
        prior: &mut PriorSequence,
    ) -> Result<Option<i64>, KafkaError> {
        let _slot = self.append_slots.acquire().await;
        Box::pin(self.append(attempt, bytes, prior)).await
    }

    /// Commits one record batch. Returns the base offset to report, or `None` for a retry whose
    /// offset is no longer known. `prior` holds the result of the previous record batch, and is
    /// updated for the next.
    async fn append(
        &self,
        attempt: &mut AppendAttempt<'_>,
        bytes: Bytes,
        prior: &mut PriorSequence,
    ) -> Result<Option<i64>, KafkaError> {
        let AppendAttempt { topic_partition, connection, timeout, .. } = *attempt;
        // Every failure must be noted, or the next record batch could pass for the producer's first.
        let previous = std::mem::replace(prior, PriorSequence::Unreadable);
        let (size, produced) = (bytes.len(), ProducedBatch::check(bytes)?);
        *prior = produced.sequence.map_or(PriorSequence::Unknown, PriorSequence::failed);
        let map = self.backend.map();
        let topic = Topic::named(&map, &topic_partition.name)?;
        if let Some(limit) = topic.message_bytes_max() {
            limits::at_most("a record batch's size in bytes", size, limit)?;
        }
        if let Some(Err(error)) = attempt.transaction {
            return Err(error.clone());
        }
        if attempt.is_pipelined
            && produced.sequence.and_then(|it| previous.state_before(it)).is_none()
        {
            return Err(RETRY_UNCHANGED.into());
        }
        let is_held = topic_partition.is_held_by(self.backend.id(), &map);
        if !is_held || self.backend.leader(topic_partition.cluster_partition).is_none() {
            return Err(Code::NotLeaderOrFollower.into());
        }
        let (mut unpacked, _permit) = self.unpack(&produced, &connection.unpacking).await?;
        attempt.newest = unpacked.events.iter().filter_map(|it| it.created).max();
        if topic.has_log_append_time() {
            // An event with no time of its own has that of its commit.
            unpacked.events.iter_mut().for_each(|it| it.created = None);
        }
        let leads =
            self.backend.leader(topic_partition.cluster_partition) == Some(self.backend.id());
        attempt.bundle = (leads && !produced.is_transactional)
            .then(|| produced.bundle(&unpacked, self.config.compresses))
            .flatten();
        let events = unpacked.events;
        if topic.stream.retention.compaction.is_some() && events.iter().any(|it| it.key.is_none()) {
            return Err(KafkaError::new(
                Code::InvalidRecord,
                "a compacted topic's records need keys",
            ));
        }
        let (stream, partition) = (&topic_partition.name, Some(topic_partition.partition));
        let append = |event| Append { stream: stream.clone(), partition, event };
        let batch = Batch { events: events.into_iter().map(append).collect(), ..Batch::new() };
        if attempt.transaction.is_some() || produced.is_transactional {
            let offset = Box::pin(self.stage(attempt, &produced, batch, previous)).await?;
            *prior = PriorSequence::Unknown;
            return Ok(Some(offset));
        }
        let Some(sequence) = produced.sequence else {
            self.check_new_records(topic_partition, &batch).await?;
            return first_offset(
                self.backend.call(Request::Batch(attempt.bundled(batch)), timeout).await,
            )
            .map(|it| Some(it.0 as i64));
        };
        let (committed, first) =
            self.commit_in_sequence(attempt, sequence, batch, previous).await?;
        *prior = committed;
        Ok(first.map(|it| it.0 as i64))
    }

    /// Checks records against their topic's settings. It is not for a retry of records that are stored.
    async fn check_new_records(
        &self,
        to: &TopicPartition,
        batch: &Batch,
    ) -> Result<(), KafkaError> {
        Topic::named(&self.backend.map(), &to.name)?
            .check_records(&batch.events, self.backend.now())?;
        self.check_placement(to, batch).await
    }

    /// Decompresses and decodes the events. It first reserves the most memory that they could need,
    /// and afterwards releases what they do not use.
    async fn unpack(
        &self,
        produced: &ProducedBatch,
        unpacking: &Mutex<()>,
    ) -> Result<(UnpackedBatch, SemaphorePermit<'_>), KafkaError> {
        let _unpacking = unpacking.lock().await;
        let permit = self.unpack_budget.acquire_many(produced.memory_bytes_max() as u32).await;
        let mut permit = permit.expect("it is never closed");
        let unpacked = produced.unpack();
        let memory_bytes = unpacked.as_ref().map_or(permit.num_permits(), |it| it.memory_bytes);
        drop(permit.split(permit.num_permits() - memory_bytes));
        if memory_bytes > YIELD_AFTER_BYTES {
            yield_now().await;
        }
        Ok((unpacked?, permit))
    }
}

fn first_offset(response: Response) -> Result<Offset, KafkaError> {
    match response {
        Response::Final(Ok(receipt)) if !receipt.events.is_empty() => Ok(receipt.events[0].offset),
        other => Err(KafkaError::from_response(other)),
    }
}
