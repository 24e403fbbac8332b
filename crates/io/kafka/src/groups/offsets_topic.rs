//! Copies committed offsets to the topic `__consumer_offsets`, for the lag monitors that read it.
//!
//! Offsets are rows, which native batches and transactions write without their coordinator. So each
//! coordinator polls its groups' offsets, and publishes those that have changed. No commit waits for
//! that, nothing is ever read back from the topic, and nothing is polled until the topic exists.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use itertools::Itertools;
pub use kore_control::OFFSETS_TOPIC;
use kore_model::group::{GroupError, GroupRequest, GroupResponse, StreamPartitionRef};
use kore_model::{
    Append, Batch, CommittedOffset, Event, Name, NotAttempted, Offset, Request, Response,
    StreamPartition, Timestamp,
};
use tokio::time::{Instant, sleep};

use crate::topic_partition::Topic;
use crate::{Broker, BrokerBackend};

pub const POLL_PAUSE: Duration = Duration::from_secs(1);
/// With many groups, the pause is this many times as long as a poll takes.
const PAUSE_PER_POLL_TIME: u32 = 10;
/// A former coordinator's record may arrive after its successor's, so all are repeated this often.
const REPEAT_AFTER: Duration = Duration::from_secs(600);
const TIMEOUT: Duration = Duration::from_secs(5);
/// This many of the largest records fit in a batch.
const RECORDS_PER_BATCH: usize = 256;
/// The versions of Kafka's `OffsetCommitKey` and `OffsetCommitValue`.
const KEY_VERSION: i16 = 1;
const VALUE_VERSION: i16 = 3;

/// What this node has published for one group.
struct Published {
    offsets: BTreeMap<StreamPartitionRef, Offset>,
    repeats_at: Instant,
}

impl<H: BrokerBackend> Broker<H> {
    /// Runs for ever. The broker must have every right.
    pub async fn publish_offsets(self: Arc<Self>) {
        let (mut stream, mut published) = (None, BTreeMap::new());
        loop {
            let (began, map) = (Instant::now(), self.backend.map());
            let topic = Topic::named(&map, OFFSETS_TOPIC).ok().map(|it| it.stream);
            if std::mem::replace(&mut stream, topic.map(|it| it.id)) != stream {
                published.clear();
            }
            if let Some(topic) = topic {
                let listed = self.backend.groups().await.into_iter().flatten().map(|it| it.group);
                let groups = BTreeSet::from_iter(listed.chain(published.keys().cloned()));
                for group in groups {
                    let partition = map.catalog.partition_of_group(&group).0 % topic.partitions;
                    self.publish_group(group, StreamPartition(partition), &mut published).await;
                }
            }
            drop(map);
            sleep(POLL_PAUSE.max(began.elapsed() * PAUSE_PER_POLL_TIME).min(REPEAT_AFTER)).await;
        }
    }

    async fn publish_group(
        &self,
        group: Name,
        partition: StreamPartition,
        published: &mut BTreeMap<Name, Published>,
    ) {
        let fetch = self.backend.call_coordinator(group.clone(), GroupRequest::FetchOffsets(None));
        let current = match fetch.await {
            Ok(GroupResponse::Offsets(offsets)) => BTreeMap::from_iter(offsets),
            Err(GroupError::UnknownGroup) => BTreeMap::new(),
            Err(GroupError::NotAttempted(NotAttempted::NotLeader { .. })) => {
                return drop(published.remove(&group));
            }
            _ => return,
        };
        let (now, date) = (Instant::now(), self.backend.now());
        let nothing = Published { offsets: BTreeMap::new(), repeats_at: now };
        let last = published.entry(group.clone()).or_insert(nothing);
        let repeats = now >= last.repeats_at;
        let changed =
            current.iter().filter(|(of, it)| repeats || last.offsets.get(of) != Some(&it.offset));
        let changed = changed.map(|(of, it)| (of, Some(value(it, date))));
        let deleted =
            last.offsets.keys().filter(|of| !current.contains_key(of)).map(|of| (of, None));
        let appends = changed.chain(deleted).map(|(of, value)| {
            let event = Event { key: Some(key(&group, of)), value, ..Event::default() };
            Append { stream: OFFSETS_TOPIC.into(), partition: Some(partition), event }
        });
        let appends = appends.collect_vec();
        for events in appends.chunks(RECORDS_PER_BATCH) {
            let batch = Request::Batch(Batch { events: events.into(), ..Batch::new() });
            if !matches!(self.backend.call(batch, TIMEOUT).await, Response::Final(Ok(_))) {
                return last.repeats_at = now;
            }
        }
        last.offsets = current.into_iter().map(|(of, it)| (of, it.offset)).collect();
        if last.offsets.is_empty() {
            published.remove(&group);
        } else if repeats {
            last.repeats_at = now + REPEAT_AFTER;
        }
    }
}

fn key(group: &str, of: &StreamPartitionRef) -> Bytes {
    let mut key = KEY_VERSION.to_be_bytes().to_vec();
    put_string(group, &mut key);
    put_string(&of.stream, &mut key);
    key.put_u32(of.partition.0);
    key.into()
}

fn value(committed: &CommittedOffset, date: Timestamp) -> Bytes {
    let mut value = VALUE_VERSION.to_be_bytes().to_vec();
    value.put_u64(committed.offset.0);
    value.put_i32(kore_records::RecordBatch::NO_LEADER_EPOCH);
    put_string(&committed.metadata, &mut value);
    value.put_u64(date.0);
    value.into()
}

fn put_string(text: &str, out: &mut Vec<u8>) {
    out.put_u16(text.len() as u16);
    out.put_slice(text.as_bytes());
}
