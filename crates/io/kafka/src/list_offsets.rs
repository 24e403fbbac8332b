//! The ListOffsets request: the earliest offset, the latest, the first at or after a timestamp, or the
//! first with the greatest timestamp.
//!
//! Each answer is exact, or else an error on which the client retries. Producers' timestamps may be
//! in any order, so a search skips only what the index shows to be older, and reads the rest.

use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::ListOffsetsRequest;
use kafka_protocol::messages::list_offsets_request::ListOffsetsPartition;
use kafka_protocol::messages::list_offsets_response::*;
use kore_control::{ClusterMap, Right};
use kore_model::{Offset, Request, Response, Timestamp};
use kore_wire::Start;

use crate::error::KafkaError;
use crate::topic_partition::{Denial, has_topics, partitions_of};
use crate::{Broker, BrokerBackend, TopicPartition};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const GREATEST_TIMESTAMP: i64 = -3;
const END_OFFSET_TIMEOUT: Duration = Duration::from_secs(2);
const CONCURRENT_LOOKUPS: usize = 64;
const PAGE_BYTES: usize = 256 << 10;
/// The most pages that one search reads, which is more than a node holds in memory. Only a replica
/// that is still backfilling its history reaches it.
const PAGES_MAX: usize = 2048;

/// The offset that was found, with its event's timestamp if the search was by time.
type FoundOffset = Option<(Offset, Option<Timestamp>)>;

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn list_offsets(&self, request: ListOffsetsRequest) -> ListOffsetsResponse {
        let asked = request.topics.iter().map(partitions_of!(partitions, partition_index));
        let (map, denial) = self.map_to_deny_by(|map| has_topics(map, asked)).await;
        let mut topics = Vec::new();
        for topic in request.topics {
            let name = self.authorize(Right::Read, &topic.name).map(|()| topic.name.as_str());
            let responses =
                topic.partitions.into_iter().map(|it| self.list_partition(&map, denial, name, it));
            let responses = stream::iter(responses).buffered(CONCURRENT_LOOKUPS).collect().await;
            let topic_response = ListOffsetsTopicResponse::default().with_name(topic.name);
            topics.push(topic_response.with_partitions(responses));
        }
        ListOffsetsResponse::default().with_topics(topics)
    }

    /// Reads the log end offset from the leader, linearizably.
    pub(crate) async fn end_offset(
        &self,
        topic_partition: &TopicPartition,
    ) -> Result<Offset, Code> {
        let request = Request::EndOffset {
            stream: topic_partition.name.clone(),
            partition: topic_partition.partition,
        };
        match self.backend.call(request, END_OFFSET_TIMEOUT).await {
            Response::Offset(end) => Ok(end),
            Response::NotAttempted(why) if !why.is_retryable() => Err(KafkaError::from(why).code),
            _ => Err(Code::NotLeaderOrFollower),
        }
    }

    async fn list_partition(
        &self,
        map: &ClusterMap,
        denial: Denial,
        topic: Result<&str, Code>,
        asked: ListOffsetsPartition,
    ) -> ListOffsetsPartitionResponse {
        let ListOffsetsPartition { partition_index, timestamp, .. } = asked;
        let response =
            ListOffsetsPartitionResponse::default().with_partition_index(partition_index);
        match async { self.find(map, topic?, partition_index, timestamp).await }.await {
            Ok(Some((offset, time))) => response
                .with_offset(offset.0 as i64)
                .with_timestamp(time.map_or(-1, |it| it.0 as i64)),
            Ok(None) => response,
            Err(code) => response.with_error_code(denial.code(code).code()),
        }
    }

    async fn find(
        &self,
        map: &ClusterMap,
        topic: &str,
        partition: i32,
        time: i64,
    ) -> Result<FoundOffset, Code> {
        let topic_partition = TopicPartition::find(map, topic, partition)?;
        match time {
            _ if !topic_partition.is_held_by(self.backend.id(), map) => {
                Err(Code::NotLeaderOrFollower)
            }
            EARLIEST => Ok(Some((self.earliest(&topic_partition).await?, None))),
            _ if self.backend.leader(topic_partition.cluster_partition).is_none() => {
                Err(Code::NotLeaderOrFollower)
            }
            LATEST => Ok(Some((self.end_offset(&topic_partition).await?, None))),
            GREATEST_TIMESTAMP => self.search_greatest(&topic_partition).await,
            0.. => {
                let time = Timestamp(time as u64);
                // Both searches have one end, or the second could pass an event that the first never saw.
                let end = self.end_offset(&topic_partition).await?;
                let found = self.search(&topic_partition, time, end).await?;
                let end = found.map_or(end, |(offset, _)| offset);
                Ok(self.search_dated_early(&topic_partition, time, end).await?.or(found))
            }
            _ => Err(Code::UnsupportedVersion),
        }
    }

    pub(crate) async fn earliest(&self, topic_partition: &TopicPartition) -> Result<Offset, Code> {
        self.backend.catch_up(topic_partition).await.map_err(|_| Code::NotLeaderOrFollower)?;
        self.backend.earliest(topic_partition).await.map_err(|_| Code::NotLeaderOrFollower)
    }

    /// Finds the first event before `end` whose timestamp is at least `time`. If this replica lags, or
    /// retention has just deleted what it is reading, the client is told to retry.
    async fn search(
        &self,
        topic_partition: &TopicPartition,
        time: Timestamp,
        end: Offset,
    ) -> Result<FoundOffset, Code> {
        let mut from = self.earliest(topic_partition).await?;
        for _ in 0..PAGES_MAX {
            from = self.backend.skip_older(topic_partition, from, time).await;
            if from >= end {
                return Ok(None);
            }
            let (times, next) = self.read_times(topic_partition, from..end).await?;
            if let Some((offset, created)) = times.into_iter().find(|(_, it)| *it >= time) {
                return Ok(Some((offset, Some(created))));
            }
            from = next;
        }
        Err(Code::LeaderNotAvailable)
    }

    /// Finds an event before `end` that has no creation time, and was committed at or after `time`. Its
    /// timestamp is earlier only because a stop of the cluster was in doubt then.
    async fn search_dated_early(
        &self,
        of: &TopicPartition,
        time: Timestamp,
        end: Offset,
    ) -> Result<FoundOffset, Code> {
        if self.backend.earliest_date(of, time) == time {
            return Ok(None);
        }
        let first = self.backend.read(of, Start::Time(time), 0).await;
        let mut from = first.map_err(|_| Code::NotLeaderOrFollower)?.first;
        for _ in 0..PAGES_MAX {
            if from >= end {
                return Ok(None);
            }
            let (times, next) =
                self.read_times_of(of, from..end, |created| created.is_none()).await?;
            if let Some(&(offset, date)) = times.first() {
                return Ok(Some((offset, Some(date))));
            }
            from = next;
        }
        Err(Code::LeaderNotAvailable)
    }

    /// Finds the first event with the greatest timestamp.
    ///
    /// Timestamps mostly rise, so each page would beat the last, and all would be read. The search
    /// therefore looks ahead at the index's peak, and skips whatever is older than an event there. It
    /// does so after the first page, because the index still counts deleted events just before that.
    async fn search_greatest(&self, of: &TopicPartition) -> Result<FoundOffset, Code> {
        let end = self.end_offset(of).await?;
        let mut from = self.earliest(of).await?;
        let (mut found, mut least) = (None, Timestamp(0));
        for page in 0..PAGES_MAX {
            if from >= end {
                return Ok(found);
            }
            let (times, next) = self.read_times(of, from..end).await?;
            for (offset, time) in times {
                if time >= least {
                    (found, least) =
                        (Some((offset, Some(time))), Timestamp(time.0.saturating_add(1)));
                }
            }
            if page == 0
                && let Some(peak) = self.index_peak(of, next..end).await
            {
                let (times, _) = self.read_times(of, peak..end).await?;
                let latest = times.into_iter().max_by_key(|&(_, time)| time);
                // An earlier event with the same timestamp can still replace it.
                if let Some((offset, time)) = latest.filter(|&(_, time)| time >= least) {
                    (found, least) = (Some((offset, Some(time))), time);
                }
            }
            from = self.backend.skip_older(of, next, least).await;
        }
        Err(Code::LeaderNotAvailable)
    }

    /// Bisects time to find where the index has its greatest timestamp, if it covers any of `offsets`.
    async fn index_peak(&self, of: &TopicPartition, offsets: Range<Offset>) -> Option<Offset> {
        let skip = |time| self.backend.skip_older(of, offsets.start, Timestamp(time));
        let end = skip(u64::MAX).await.min(offsets.end);
        let (mut peak, mut times) = (offsets.start, 0..u64::MAX);
        while peak < end && times.end - times.start > 1 {
            let middle = times.start.midpoint(times.end);
            match skip(middle).await {
                found if found < end => (peak, times.start) = (found, middle),
                _ => times.end = middle,
            }
        }
        (peak < end).then_some(peak)
    }

    /// Returns the offsets and timestamps in the first page of `offsets`, and where the next begins.
    /// A time before 1970 is negative to Kafka, and no search finds it.
    async fn read_times(
        &self,
        of: &TopicPartition,
        offsets: Range<Offset>,
    ) -> Result<(Vec<(Offset, Timestamp)>, Offset), Code> {
        self.read_times_of(of, offsets, |_| true).await
    }

    /// The same for the events whose creation time `is_wanted`.
    async fn read_times_of(
        &self,
        of: &TopicPartition,
        offsets: Range<Offset>,
        is_wanted: fn(Option<Timestamp>) -> bool,
    ) -> Result<(Vec<(Offset, Timestamp)>, Offset), Code> {
        let page = self.backend.read(of, Start::Offset(offsets.start), PAGE_BYTES).await;
        let page = page.ok().filter(|it| !it.is_empty()).ok_or(Code::NotLeaderOrFollower)?;
        let (mut records, mut times) = (kore_records::decode(page.batches), Vec::new());
        while let Some(record) = records.next_ref_from(offsets.start) {
            let record = record.map_err(|_| Code::KafkaStorageError)?;
            let time = record.created.unwrap_or(record.time);
            if record.offset < offsets.end && is_wanted(record.created) && time.0 as i64 >= 0 {
                times.push((record.offset, time));
            }
        }
        Ok((times, page.next))
    }
}
