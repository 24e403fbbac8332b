//! What a backup asks of a node, and how the node reads its files to answer.
//!
//! The node's shards take no part in the reads.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use kore_control::{ClusterMap, Grantor, SiteLeaseId, StandbyChange};
use kore_model::{
    CutId, CutRequest, CutResponse, Offset, PartitionId, RaftGroupId, StreamId, TimeOrigin,
};
use kore_node::{CheckpointCursor, SnapshotChunk};
use kore_storage::{EventStore, ReadMiss};
use serde::{Deserialize, Serialize};

/// The most that one read asks for. It may get one block or one record batch more.
pub const OBJECT_BYTES_MAX: u64 = 4 << 20;
/// After this long a node answers with what it has read from the tier, well before the backup gives up.
const TIER_TIME_MAX: Duration = Duration::from_secs(2);

/// A backup's request to one node. Variants are encoded by position, so new ones go last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeRequest {
    /// Asks for a cluster map, with its users, that has every change acknowledged so far.
    Map,
    /// One step for each of these replicas. They run concurrently.
    Steps(Vec<(RaftGroupId, CutRequest)>),
    ReadFile(ReadFile),
    ReadEvents(ReadEvents),
    HoldEvents(HoldEvents),
    /// Asks which offsets of each stream the node can read on this partition. `kore stream gaps` uses it.
    Stored(PartitionId),
    /// Has the control group's leader change the map. Any node is done once its map has that.
    Standby(StandbyChange),
    Ticket,
    /// Extends the node's site lease from this ticket. It is done once the node's map has a follower's terms,
    /// and only if the map admits a standby's seat.
    GrantLease(LeaseTicket, Grantor),
    /// Asks whether the node serves only under this lease.
    NeedsLease(SiteLeaseId),
}

/// A node's answer to a [`NodeRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeResponse {
    /// The node cannot answer now. Another may, or this one later.
    Unavailable,
    Map(Box<ClusterMap>),
    /// An answer for each step, in order.
    Steps(Vec<CutResponse>),
    /// `contents` is empty if `hash` is the one that the request already knew.
    File {
        contents: Bytes,
        hash: [u8; 32],
        block_bytes: u64,
        next: CheckpointCursor,
    },
    /// The file's next blocks belong to a checkpoint that is still being written.
    FileIncomplete,
    /// Record batches up to `next`. There are none if the request began before `start`, which is
    /// the first offset that the node still has.
    Events {
        contents: Bytes,
        start: Offset,
        next: Offset,
    },
    /// The stream partitions that the node holds for the cut, and its time.
    Held(HeldEvents),
    Stored(Vec<StoredOffsets>),
    Done,
    Ticket(LeaseTicket),
    /// The node cannot read the requested events before `end`, and an operator has accepted their loss.
    AcceptedGap {
        end: Offset,
    },
    NeedsLease(bool),
}

/// An instant in one node's process. It keeps a late request from granting a site lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseTicket {
    pub issuer: u64,
    pub issued: kore_model::Instant,
}

/// What a node has of one stream partition. Each pair is a first offset and the one after the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredOffsets {
    pub stream: StreamId,
    pub retained: (Offset, Offset),
    pub holes: Vec<(Offset, Offset)>,
    /// The gaps that an operator has accepted.
    pub accepted: Vec<(Offset, Offset)>,
}

/// What a node holds for one cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldEvents {
    /// Each stream partition, with its start offset at the cut.
    pub starts: Vec<(StreamId, PartitionId, Offset)>,
    pub time: TimeOrigin,
    pub current_starts: Vec<CurrentStart>,
}

/// Where a stream partition starts now, on a replica that may or may not have applied the cut.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CurrentStart {
    pub stream: StreamId,
    pub partition: PartitionId,
    /// As far as the partition's log has set it.
    pub logged: Offset,
    /// It is later if an earlier release deleted events here.
    pub local: Offset,
}

/// A replica that applies a Cut keeps the events before it for a while. This renews or ends that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum HoldEvents {
    Renew(CutId),
    Release(CutId),
}

impl NodeRequest {
    /// Whether it needs the right to fence the cluster, and not only the right to read it.
    pub fn needs_right_to_fence(&self) -> bool {
        match self {
            Self::Steps(steps) => steps.iter().any(|(_, step)| step.changes_fence()),
            Self::Standby(_) | Self::Ticket | Self::GrantLease(..) | Self::NeedsLease(_) => true,
            Self::Map
            | Self::ReadFile(_)
            | Self::ReadEvents(_)
            | Self::HoldEvents(_)
            | Self::Stored(_) => false,
        }
    }
}

impl HoldEvents {
    pub fn answer(self, store: &EventStore, time: Option<TimeOrigin>) -> NodeResponse {
        let Some(time) = time else { return NodeResponse::Unavailable };
        let current = |(stream, partition)| CurrentStart {
            stream,
            partition,
            local: store.retained_offsets(stream, partition).start,
            logged: store.with_objects(stream, partition, |list| list.start()),
        };
        let (starts, current_starts) = match self {
            Self::Renew(cut) => (
                store.renew_holds(cut, time.reached),
                store.stream_partitions().into_iter().map(current).collect(),
            ),
            Self::Release(cut) => {
                store.release_holds(cut);
                Default::default()
            }
        };
        NodeResponse::Held(HeldEvents { starts, time, current_starts })
    }
}

/// Asks for blocks of a checkpoint file, until they add up to at least `block_bytes`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadFile {
    pub group: RaftGroupId,
    pub from: Option<CheckpointCursor>,
    pub block_bytes: u64,
    /// The hash that an earlier backup has for this part of the file.
    pub known: Option<[u8; 32]>,
}

/// Asks for about `bytes` of record batches, from `from` and not past `end`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadEvents {
    pub stream: StreamId,
    pub partition: PartitionId,
    /// The first term of the partition's epoch at the cut. Another epoch may have other events at the
    /// same offsets, and so may one with the same number, if that began twice.
    pub first_term: u64,
    pub from: Offset,
    pub end: Offset,
    pub bytes: u64,
}

impl ReadFile {
    /// `read` returns at least one block from the cursor on, if a complete checkpoint has one.
    pub fn answer(
        self,
        mut read: impl FnMut(Option<CheckpointCursor>) -> Option<SnapshotChunk>,
    ) -> NodeResponse {
        let wanted = self.block_bytes.min(2 * OBJECT_BYTES_MAX);
        let (mut blocks, mut block_bytes, mut from) = (Vec::new(), 0, self.from);
        loop {
            let Some(chunk) = read(from) else { return NodeResponse::Unavailable };
            if chunk.blocks.is_empty() {
                return NodeResponse::FileIncomplete;
            }
            block_bytes += chunk.blocks.iter().map(|block| block.len() as u64).sum::<u64>();
            blocks.extend(chunk.blocks);
            from = Some(chunk.next);
            if block_bytes >= wanted {
                let contents = join_blocks(&blocks);
                let hash = blake3::hash(&contents).into();
                let contents = if self.known == Some(hash) { Bytes::new() } else { contents };
                return NodeResponse::File { contents, hash, block_bytes, next: chunk.next };
            }
        }
    }
}

/// Takes the first record batch off `page`, if it has the first of `wanted`. Returns its part of
/// `wanted`, and the offset after that. A record batch is refused if an event after `wanted` may have
/// replaced some of its own, because the backup would then have neither.
fn take_batch(page: &mut Bytes, wanted: Range<Offset>) -> Option<(Bytes, Offset)> {
    let (batch, part) = kore_records::take_batch(page, wanted.clone())?;
    batch.compacted.is_none_or(|it| it.clean_to <= wanted.end).then_some((part, batch.end()))
}

impl ReadEvents {
    pub fn answer(self, store: &EventStore) -> kore_storage::Result<NodeResponse> {
        let Self { stream, partition, first_term, from, end, bytes } = self;
        let wanted = bytes.min(OBJECT_BYTES_MAX) as usize;
        // This must hold both before and after the read, because a replica that had diverged may join
        // the cut's history meanwhile.
        let is_same_history = || store.first_term(partition) == first_term;
        if !is_same_history() {
            return Ok(NodeResponse::Unavailable);
        }
        // A replica that is moving away never reaches the cut, and may have the only old events.
        let is_behind = store.end(stream, partition) < end;
        let (mut contents, mut start, mut next) =
            (Vec::new(), store.held_from(stream, partition), from);
        while start <= next && next < end && contents.len() < wanted {
            let before = next;
            match store.read_held(stream, partition, next..end, wanted - contents.len())? {
                Ok(fetched) => {
                    for mut page in fetched.record_batches {
                        while let Some((batch, after)) = take_batch(&mut page, next..end) {
                            contents.extend_from_slice(&batch);
                            next = after;
                        }
                    }
                }
                Err(ReadMiss::Dropped { first }) => start = first,
                Err(ReadMiss::Missing) => {}
            }
            if next == before {
                break;
            }
        }
        if next == from
            && from < end
            && let Some(gap_end) = store.end_of_accepted_gap(stream, partition, from)
            && is_same_history()
        {
            return Ok(NodeResponse::AcceptedGap { end: gap_end.min(end) });
        }
        if is_behind {
            // It gives what it has, but does not say what is gone.
            start = start.min(from);
        }
        let is_useful = next > from || start > from || (from >= end && !is_behind);
        Ok(if is_useful && is_same_history() {
            NodeResponse::Events { contents: contents.into(), start, next }
        } else {
            NodeResponse::Unavailable
        })
    }

    /// Answers from the tier, unless the `local` answer has events. A backup copies those too, so that it
    /// outlives their retention there. `read` gives about so many bytes from an offset, and their end.
    pub async fn answer_from_tier<F: Future<Output = Option<(Bytes, Offset)>>>(
        self,
        store: &EventStore,
        local: NodeResponse,
        read: impl Fn(Offset, usize) -> F,
        elapsed: impl Fn() -> Duration,
    ) -> NodeResponse {
        if matches!(local, NodeResponse::Events { next, .. } if next > self.from) {
            return local;
        }
        let Self { stream, partition, first_term, from, end, bytes } = self;
        let wanted = bytes.min(OBJECT_BYTES_MAX) as usize;
        let is_same_history = || store.first_term(partition) == first_term;
        let (mut contents, mut next) = (Vec::new(), from);
        while next < end
            && contents.len() < wanted
            && (next == from || elapsed() < TIER_TIME_MAX)
            && is_same_history()
            && let Some((mut page, page_end)) = read(next, wanted - contents.len()).await
        {
            while let Some((batch, after)) = take_batch(&mut page, next..end) {
                contents.extend_from_slice(&batch);
                next = after;
            }
            if next < page_end {
                break;
            }
        }
        let start = store.held_from(stream, partition).min(from);
        match next > from && is_same_history() {
            true => NodeResponse::Events { contents: contents.into(), start, next },
            false => local,
        }
    }
}

/// Answers a [`NodeRequest::Stored`].
pub fn stored(store: &EventStore, partition: PartitionId) -> NodeResponse {
    let of = |(stream, holes): (StreamId, Vec<Range<Offset>>)| {
        let [holes, accepted] = [holes, store.accepted_gaps(stream, partition)]
            .map(|all| all.into_iter().map(|it| (it.start, it.end)).collect());
        let Range { start, end } = store.retained_offsets(stream, partition);
        StoredOffsets { stream, retained: (start, end), holes, accepted }
    };
    NodeResponse::Stored(store.unreadable(partition).into_iter().map(of).collect())
}

/// Encodes a request or a response.
pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("memory has no limit").into()
}

pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

/// Makes an object of checkpoint blocks: each block's length in four bytes, and then the block.
pub(crate) fn join_blocks(blocks: &[Bytes]) -> Bytes {
    let mut contents = Vec::with_capacity(blocks.iter().map(|block| 4 + block.len()).sum());
    for block in blocks {
        contents.put_u32_le(block.len() as u32);
        contents.put_slice(block);
    }
    contents.into()
}

pub(crate) fn split_blocks(mut contents: &[u8]) -> Option<Vec<&[u8]>> {
    let mut blocks = Vec::new();
    while !contents.is_empty() {
        let len = contents.try_get_u32_le().ok()?;
        blocks.push(contents.split_off(..len as usize)?);
    }
    Some(blocks)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kore_model::{Event, Timestamp};
    use kore_storage::{EventStoreConfig, MemoryDisk};

    use super::*;

    #[test]
    fn a_replica_that_ends_before_the_cut_gives_the_events_that_it_has() {
        let (stream, partition) = (StreamId(1), PartitionId(0));
        let store =
            EventStore::open(Arc::new(MemoryDisk::new()), EventStoreConfig::default()).unwrap();
        store.append(stream, partition, Offset(0), Timestamp(1), &[Event::new("k", "v")]).unwrap();
        let read = |from| {
            let read = ReadEvents {
                stream,
                partition,
                first_term: 0,
                from: Offset(from),
                end: Offset(2),
                bytes: 100,
            };
            read.answer(&store).unwrap()
        };
        assert!(matches!(read(0), NodeResponse::Events { next: Offset(1), .. }));
        assert!(matches!(read(1), NodeResponse::Unavailable));
    }

    #[test]
    fn a_slow_tier_of_small_objects_is_answered_for_before_the_backup_gives_up() {
        let (stream, partition) = (StreamId(1), PartitionId(0));
        let store =
            EventStore::open(Arc::new(MemoryDisk::new()), EventStoreConfig::default()).unwrap();
        store
            .append(stream, partition, Offset(0), Timestamp(1), &vec![Event::new("k", "v"); 100])
            .unwrap();
        let read = ReadEvents {
            stream,
            partition,
            first_term: 0,
            from: Offset(0),
            end: Offset(100),
            bytes: OBJECT_BYTES_MAX,
        };
        let elapsed = std::cell::Cell::new(Duration::ZERO);
        let one_event = |from: Offset, _| {
            elapsed.update(|it| it + Duration::from_millis(200));
            let answer = ReadEvents { from, end: Offset(from.0 + 1), ..read }.answer(&store);
            let Ok(NodeResponse::Events { contents, next, .. }) = answer else {
                panic!("it has that")
            };
            std::future::ready(Some((contents, next)))
        };
        let answer =
            read.answer_from_tier(&store, NodeResponse::Unavailable, one_event, || elapsed.get());
        assert!(matches!(
            futures::executor::block_on(answer),
            NodeResponse::Events { next: Offset(10), .. }
        ));
    }

    #[test]
    fn a_replica_in_which_the_cuts_epoch_began_at_another_term_gives_no_events() {
        let (stream, partition, begun) =
            (StreamId(1), PartitionId(0), kore_partition::first_term(7).0);
        let store =
            EventStore::open(Arc::new(MemoryDisk::new()), EventStoreConfig::default()).unwrap();
        store.append(stream, partition, Offset(0), Timestamp(1), &[Event::new("k", "v")]).unwrap();
        store.set_epoch(partition, begun + 100);
        let read = |first_term| {
            let (from, end) = (Offset(0), Offset(1));
            ReadEvents { stream, partition, first_term, from, end, bytes: 100 }.answer(&store)
        };
        assert!(matches!(read(begun + 100), Ok(NodeResponse::Events { next: Offset(1), .. })));
        assert!(matches!(read(begun + 200), Ok(NodeResponse::Unavailable)));
    }
}
