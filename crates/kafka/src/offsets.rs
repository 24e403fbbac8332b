//! The earliest offset, the latest, and the first at or after a time.
//!
//! Events are indexed by when they were committed, and Kafka asks by when they were created. As a
//! rule that is a moment before. So the index finds about where to look, and the events decide.

use std::time::Duration;

use futures::{StreamExt, stream};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::ListOffsetsRequest;
use kafka_protocol::messages::list_offsets_request::ListOffsetsPartition;
use kafka_protocol::messages::list_offsets_response::*;
use kore_control::ClusterMap;
use kore_model::{Offset, Request, Response, Timestamp};
use kore_wire::Start;

use crate::failure::Failure;
use crate::{Broker, Host, Place};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const TIMEOUT: Duration = Duration::from_secs(2);
const AT_ONCE: usize = 64;
/// A search starts this long and so many events early, for producers whose clocks are ahead.
const LEAD_TIME: Duration = Duration::from_secs(1);
const LEAD_EVENTS: u64 = 1000;
const PAGE_BYTES: usize = 256 << 10;
/// Among events that were created long before their commit, a search ends early after so many.
const PAGES_MAX: usize = 256;

/// With its event's time, if a time was asked for.
type Found = Option<(Offset, Option<Timestamp>)>;

impl<H: Host> Broker<H> {
    pub(crate) async fn list_offsets(&self, request: ListOffsetsRequest) -> ListOffsetsResponse {
        let map = self.map_with(request.topics.iter().map(|topic| &topic.name)).await;
        let mut topics = Vec::new();
        for topic in request.topics {
            let answers = topic.partitions.into_iter().map(|it| self.list(&map, &topic.name, it));
            let answers = stream::iter(answers).buffered(AT_ONCE).collect().await;
            let answered = ListOffsetsTopicResponse::default().with_name(topic.name);
            topics.push(answered.with_partitions(answers));
        }
        ListOffsetsResponse::default().with_topics(topics)
    }

    /// Linearizable.
    pub(crate) async fn end(&self, place: &Place) -> Result<Offset, Code> {
        let request = Request::EndOffset { stream: place.name.clone(), partition: place.partition };
        match self.host.call(request, TIMEOUT).await {
            Response::Offset(end) => Ok(end),
            Response::Refused(why) if !why.is_retryable() => Err(Failure::from(why).code),
            _ => Err(Code::NotLeaderOrFollower),
        }
    }

    async fn list(
        &self,
        map: &ClusterMap,
        topic: &str,
        asked: ListOffsetsPartition,
    ) -> ListOffsetsPartitionResponse {
        let ListOffsetsPartition { partition_index, timestamp, .. } = asked;
        let answer = ListOffsetsPartitionResponse::default().with_partition_index(partition_index);
        match self.find(map, topic, partition_index, timestamp).await {
            Ok(Some((offset, time))) => answer
                .with_offset(offset.0 as i64)
                .with_timestamp(time.map_or(-1, |it| it.0 as i64)),
            Ok(None) => answer,
            Err(code) => answer.with_error_code(code.code()),
        }
    }

    async fn find(
        &self,
        map: &ClusterMap,
        topic: &str,
        partition: i32,
        time: i64,
    ) -> Result<Found, Code> {
        let place = Place::find(map, topic, partition)?;
        match time {
            _ if !place.is_held_by(self.host.id(), map) => Err(Code::NotLeaderOrFollower),
            EARLIEST => Ok(Some((self.host.kept(&place).start, None))),
            _ if self.host.leader(place.carrier).is_none() => Err(Code::NotLeaderOrFollower),
            LATEST => Ok(Some((self.end(&place).await?, None))),
            0.. => self.search(&place, Timestamp(time as u64)).await,
            _ => Err(Code::UnsupportedVersion),
        }
    }

    /// A replica that lags, or has just dropped what is being read, has the client ask again.
    async fn search(&self, place: &Place, time: Timestamp) -> Result<Found, Code> {
        let read = async |from, max_bytes| {
            self.host.read(place, from, max_bytes).await.map_err(|_| Code::NotLeaderOrFollower)
        };
        let end = self.end(place).await?;
        let early = Timestamp(time.0.saturating_sub(LEAD_TIME.as_millis() as u64));
        let about = read(Start::Time(early), 0).await?.first;
        let mut from = Offset(about.0.saturating_sub(LEAD_EVENTS)).max(self.host.kept(place).start);
        for pages in 1.. {
            if from >= end {
                break;
            }
            let page = read(Start::Offset(from), PAGE_BYTES).await?;
            if page.is_empty() {
                return Err(Code::NotLeaderOrFollower);
            }
            let mut records = kore_records::decode(page.batches);
            while let Some(record) = records.glimpse_from(from) {
                let record = record.map_err(|_| Code::KafkaStorageError)?;
                let created = record.created.unwrap_or(record.time);
                if created >= time || pages == PAGES_MAX {
                    return Ok(Some((record.offset, Some(created))));
                }
            }
            from = page.next;
        }
        Ok(None)
    }
}
