//! Finds a record batch from before cluster version 3 among the stored events, since no row has its
//! offset.
//!
//! The producer's row was put by the same batch, so its expiry gives the commit time. Events do not
//! name their producer. So the search answers only if it sees every event of that millisecond, and the
//! records are there exactly once. See `journal/bug-311-offset-never-kept.md`.

use kafka_protocol::ResponseError as Code;
use kore_model::{Offset, Timestamp};
use kore_wire::Start;

use super::sequence::digest;
use crate::{Broker, BrokerBackend, TopicPartition};

const PAGE_BYTES: usize = 256 << 10;
/// A partition commits far less than this in a millisecond.
const PAGES_MAX: usize = 256;

impl<H: BrokerBackend> Broker<H> {
    /// Returns the offset of the events with these digests that were committed at `time`.
    pub(super) async fn find_stored(
        &self,
        topic_partition: &TopicPartition,
        time: Timestamp,
        wanted: &[u64],
    ) -> Result<Option<Offset>, Code> {
        self.backend.catch_up(topic_partition).await.map_err(|_| Code::NotLeaderOrFollower)?;
        let Some((first, stored)) = self.committed_at(topic_partition, time).await? else {
            return Ok(None);
        };
        let earliest = self.backend.earliest(topic_partition).await;
        let earliest = earliest.map_err(|_| Code::NotLeaderOrFollower)?;
        let catalog = &self.backend.map().catalog;
        let stream = catalog.streams.get(&topic_partition.name);
        if (earliest > Offset(0) && first <= earliest)
            || stream.is_none_or(|it| catalog.was_ever_compacted(it))
        {
            return Ok(None);
        }
        let mut matches = (first.0..).zip(stored.windows(wanted.len())).filter(|it| it.1 == wanted);
        Ok(matches.next().filter(|_| matches.next().is_none()).map(|(offset, _)| Offset(offset)))
    }

    /// The first offset of the events that were committed at `time`, and the digest of each.
    async fn committed_at(
        &self,
        topic_partition: &TopicPartition,
        time: Timestamp,
    ) -> Result<Option<(Offset, Vec<u64>)>, Code> {
        let (mut from, mut first, mut digests) = (Start::Time(time), None, Vec::new());
        for _ in 0..PAGES_MAX {
            let page = self.backend.read(topic_partition, from, PAGE_BYTES).await;
            let page = page.map_err(|_| Code::NotLeaderOrFollower)?;
            let mut is_last = page.is_empty();
            for record in page.records() {
                let record = record.map_err(|_| Code::KafkaStorageError)?;
                is_last = record.time > time;
                if is_last {
                    break;
                }
                first.get_or_insert(record.offset);
                digests.push(digest([&record.event].into_iter()));
            }
            if is_last {
                return Ok(first.zip(Some(digests)));
            }
            from = Start::Offset(page.next);
        }
        Ok(None)
    }
}
