//! Each record batch that a producer sends becomes one Kore batch.
//!
//! - So its events are committed together or not at all, at consecutive offsets. Whatever `acks`
//!   says, they are answered only once they are on a majority's disks.
//! - What a connection sends to one partition is committed in that order. It is a *relay*: each
//!   record batch waits for the one before to hand it the baton.

mod compression;
mod producer_id;
mod produced_batch;
mod resumption;
mod sequence;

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
use kore_model::{Append, Batch, Event, Offset, Request, Response, StreamId, StreamPartition};
use tokio::sync::{Mutex, SemaphorePermit, oneshot};
use tokio::task::yield_now;

pub use self::producer_id::Issuer;
pub use self::produced_batch::ProducedBatch;
use self::sequence::Baton;
pub use self::sequence::RoutingKeys;
use crate::error::Failure;
use crate::request::millis;
use crate::{Broker, BrokerBackend, TopicPartition};

const TIMEOUT_MIN: Duration = Duration::from_secs(1);
/// Well short of a client's own patience, so that one stuck partition leaves it its connection.
const TIMEOUT_MAX: Duration = Duration::from_secs(5);
/// After unpacking more than this, a connection lets the others have the thread.
const HEAVY_BYTES: usize = 1 << 20;
/// The offset of a duplicate whose own is no longer known. librdkafka counts on from it for each
/// record, so from Kafka's usual -1 it would report the second as being at offset 0.
const FORGOTTEN: i64 = -(kore_model::limits::SINGLE_PARTITION_EVENTS as i64);

/// A connection's.
#[derive(Default)]
pub struct Relays {
    /// By partition: where the next record batch gets its baton.
    batons: HashMap<(StreamId, StreamPartition), oneshot::Receiver<Baton>>,
    /// Held to unpack a record batch, so that connections take turns however many each has sent.
    unpacking: Arc<Mutex<()>>,
}

/// One record batch's part in a relay.
struct Leg {
    place: TopicPartition,
    before: Option<oneshot::Receiver<Baton>>,
    after: oneshot::Sender<Baton>,
    unpacking: Arc<Mutex<()>>,
}

impl Relays {
    fn enter(&mut self, place: TopicPartition) -> Leg {
        let (after, next) = oneshot::channel();
        let before = self.batons.insert((place.stream, place.partition), next);
        Leg { place, before, after, unpacking: self.unpacking.clone() }
    }
}

impl<H: BrokerBackend> Broker<H> {
    /// The request takes its place in the connection's order at once, and runs when it is polled.
    pub(crate) fn produce(
        self: &Arc<Self>,
        map: &ClusterMap,
        request: ProduceRequest,
        relays: &mut Relays,
    ) -> impl Future<Output = ProduceResponse> + use<H> {
        let ProduceRequest { transactional_id, acks, timeout_ms, topic_data, .. } = request;
        let timeout = millis(timeout_ms).clamp(TIMEOUT_MIN, TIMEOUT_MAX);
        let mut enter = |topic: Result<&str, Code>, partition| match acks {
            _ if transactional_id.is_some() => Err(Failure::no_transactions()),
            -1..=1 => Ok(relays.enter(TopicPartition::find(map, topic?, partition)?)),
            _ => Err(Code::InvalidRequiredAcks.into()),
        };
        let topics = topic_data.into_iter().map(|topic| {
            let name = self.authorize(Right::Write, &topic.name).map(|()| topic.name.as_str());
            let answers = topic
                .partition_data
                .into_iter()
                .map(|data| self.clone().answer(enter(name, data.index), data, timeout));
            let answers = join_all(answers);
            let answered = TopicProduceResponse::default().with_name(topic.name);
            answers.map(|answers| answered.with_partition_responses(answers))
        });
        join_all(topics).map(|topics| ProduceResponse::default().with_responses(topics))
    }

    async fn answer(
        self: Arc<Self>,
        leg: Result<Leg, Failure>,
        data: PartitionProduceData,
        timeout: Duration,
    ) -> PartitionProduceResponse {
        let first =
            leg.as_ref().map_or(-1, |leg| self.host.retained_offsets(&leg.place).start.0 as i64);
        let appended = match leg {
            // Boxed, or every partition that a request names would have room for all of it.
            Ok(leg) => Box::pin(self.run(leg, data.records.unwrap_or_default(), timeout)).await,
            Err(failure) => Err(failure),
        };
        let (code, why) = Failure::fields(&appended);
        let offset = match appended {
            Ok(Some(offset)) => offset.0 as i64,
            Ok(None) | Err(Failure { code: Code::DuplicateSequenceNumber, .. }) => FORGOTTEN,
            Err(_) => -1,
        };
        PartitionProduceResponse::default()
            .with_index(data.index)
            .with_base_offset(offset)
            .with_log_start_offset(first)
            .with_error_code(code)
            .with_error_message(why)
    }

    async fn run(
        &self,
        mut leg: Leg,
        bytes: Bytes,
        timeout: Duration,
    ) -> Result<Option<Offset>, Failure> {
        let mut baton = match leg.before.take() {
            Some(before) => before.await.unwrap_or(Baton::Fresh),
            None => Baton::Fresh,
        };
        let appended = self.append(&leg, bytes, &mut baton, timeout).await;
        _ = leg.after.send(baton);
        appended
    }

    /// Returns the offset of the first event, unless this is a retry and that has been forgotten.
    async fn append(
        &self,
        Leg { place, unpacking, .. }: &Leg,
        bytes: Bytes,
        baton: &mut Baton,
        timeout: Duration,
    ) -> Result<Option<Offset>, Failure> {
        let parcel = ProducedBatch::check(bytes)?;
        let before = std::mem::replace(baton, parcel.stamp.map_or(Baton::Fresh, Baton::dropped));
        let is_held = place.is_held_by(self.host.id(), &self.host.map());
        if !is_held || self.host.leader(place.raft_partition).is_none() {
            return Err(Code::NotLeaderOrFollower.into());
        }
        let (events, _room) = self.unpack(&parcel, unpacking).await?;
        let (stream, partition) = (&place.name, Some(place.partition));
        let append = |event| Append { stream: stream.clone(), partition, event };
        let batch = Batch { events: events.into_iter().map(append).collect(), ..Batch::new() };
        let Some(stamp) = parcel.stamp else {
            return first_offset(self.host.call(Request::Batch(batch), timeout).await).map(Some);
        };
        let (reached, first) =
            self.commit_in_sequence(place, stamp, batch, before, timeout).await?;
        *baton = reached;
        Ok(first)
    }

    /// Waits for as much room as the events could need, and keeps what they do.
    async fn unpack(
        &self,
        parcel: &ProducedBatch,
        unpacking: &Mutex<()>,
    ) -> Result<(Vec<Event>, SemaphorePermit<'_>), Failure> {
        let _turn = unpacking.lock().await;
        let room = self.unpacked.acquire_many(parcel.weight_max() as u32).await;
        let mut room = room.expect("it is never closed");
        let unpacked = parcel.unpack();
        let weight = unpacked.as_ref().map_or(room.num_permits(), |(_, weight)| *weight);
        drop(room.split(room.num_permits() - weight));
        if weight > HEAVY_BYTES {
            yield_now().await;
        }
        Ok((unpacked?.0, room))
    }
}

fn first_offset(response: Response) -> Result<Offset, Failure> {
    match response {
        Response::Final(Ok(receipt)) if !receipt.events.is_empty() => Ok(receipt.events[0].offset),
        other => Err(Failure::instead(other)),
    }
}
