//! Tells a new record batch from a retry whose producer's row has expired.
//!
//! Only a record batch with no row, whose producer and timestamps are about a day old, can be such a retry.
//! Most of those are new records with old times, so the partition is searched for the newest record.
//!
//! - Events do not name their producer. So a match never acknowledges a record batch: it gets the error
//!   of an unknown outcome, on which its client does not renumber it.
//! - If the events cannot show, the timestamp decides. One from before its producer began is not the time
//!   of a send, and says nothing of a retry.

use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kore_model::{Append, Event, Offset, Timestamp};
use kore_wire::Start;

use super::producer_id;
use super::sequence::NO_EXPIRY_BEFORE_AGE;
use crate::error::KafkaError;
use crate::topic_partition::Topic;
use crate::{Broker, BrokerBackend, TopicPartition};

const PAGE_BYTES: usize = 256 << 10;
/// The most pages that one search reads. The index skips those whose events are all older.
const PAGES_MAX: usize = 256;
/// How far a producer's clock may be from cluster time.
const CLOCK_ERROR: Duration = Duration::from_secs(3600);

/// What a partition's events show of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Search {
    Found,
    Absent,
    Unknown,
}

impl<H: BrokerBackend> Broker<H> {
    /// Fails if these events, whose producer has no row, may be stored already. `newest` is the greatest
    /// timestamp that they came with.
    pub(super) async fn check_not_forgotten(
        &self,
        to: &TopicPartition,
        producer: i64,
        newest: Timestamp,
        events: &[Append],
    ) -> Result<(), KafkaError> {
        let now = self.backend.now();
        let (producers_age, records_age) = (producer_id::age(producer, now), now - newest);
        if producers_age.min(records_age) <= NO_EXPIRY_BEFORE_AGE {
            return Ok(());
        }
        // A topic with the times of its appends has no event with the producer's.
        let search = match events.iter().rfind(|it| it.event.created == Some(newest)) {
            Some(append) => self.search_for(to, &append.event, newest).await?,
            None => Search::Unknown,
        };
        let may_be_send_time = records_age <= producers_age + CLOCK_ERROR;
        if search == Search::Found || search == Search::Unknown && may_be_send_time {
            let why = "this producer has been forgotten after a day, and these records may be stored \
                       already: send them from a new producer if they are not";
            return Err(KafkaError::new(Code::RequestTimedOut, why));
        }
        Ok(())
    }

    async fn search_for(
        &self,
        of: &TopicPartition,
        event: &Event,
        time: Timestamp,
    ) -> Result<Search, KafkaError> {
        let read = async |from, bytes| {
            self.backend.read(of, from, bytes).await.map_err(|_| Code::NotLeaderOrFollower)
        };
        let end = self.end_offset(of).await?;
        let earliest = self.earliest(of).await?;
        let mut from = earliest;
        for _ in 0..PAGES_MAX {
            from = self.backend.skip_older(of, from, time).await;
            if from >= end {
                let map = self.backend.map();
                let is_compacted =
                    Topic::named(&map, &of.name)?.stream.retention.compaction.is_some();
                // A send commits after its time, so all that has been deleted must be from before.
                let sent = Timestamp(time.0.saturating_sub(CLOCK_ERROR.as_millis() as u64));
                let is_whole = end == Offset(0)
                    || !is_compacted
                        && (earliest == Offset(0)
                            || read(Start::Time(sent), 0).await?.first > earliest);
                return Ok(if is_whole { Search::Absent } else { Search::Unknown });
            }
            let page = read(Start::Offset(from), PAGE_BYTES).await?;
            if page.is_empty() {
                return Err(Code::NotLeaderOrFollower.into());
            }
            let mut records = kore_records::decode(page.batches);
            while let Some(record) = records.next_ref_from(from) {
                let record = record.map_err(|_| Code::KafkaStorageError)?;
                let stored = (record.created.unwrap_or(record.time), record.key, record.value);
                if stored == (time, event.key.as_deref(), event.value.as_deref()) {
                    return Ok(Search::Found);
                }
            }
            from = page.next;
        }
        Ok(Search::Unknown)
    }
}
