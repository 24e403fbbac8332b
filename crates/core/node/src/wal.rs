//! A worker's side of the node's write-ahead log (WAL): which records it writes, and where they
//! went.
//!
//! All that a worker writes in one iteration is one *chunk*. Each record in it has a checksum of
//! its own, because entries are read back one by one.
//!
//! See `journal/write-ahead-log.md`.

use std::collections::VecDeque;
use std::mem::{replace, take};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kore_control::{GroupId, frozen};
use kore_model::Instant;
use kore_partition::codec::Codec;
use kore_time::SavedClock;
use kore_time::legacy::{Pause, SavedStanding, SavedTime};
use serde::{Deserialize, Serialize};

use crate::record::{EpochGap, LogEntry, MarkScope, StopRecord, TruncationPoint, WalMark};
use crate::{Corrupt, Effect, WalPosition, WalSpan};

/// A disk that has synced nothing for this long is taken to be hung, and its replicas stop taking
/// part. This is well above what a busy disk takes, because a false alarm costs elections.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A record that is still needed is written again once the node has written this fraction of the
/// WAL's usual size since. Entries go by its budget instead.
pub(crate) const REWRITE_AGE: f64 = 0.5;
/// It must also have written this many times the record's size, or two large records would each make the
/// other old.
pub(crate) const REWRITE_SIZES: usize = 4;
/// A group may use this many times its rows' size of the WAL, within the budget. So a checkpoint of
/// a large group writes no more than the log has since the last, even if every row has changed.
/// Request IDs do not count: each is written once, however far apart the checkpoints are.
pub(crate) const LOG_BYTES_PER_ROW_BYTE: u64 = 4;
/// A flush is padded to the end of a sector. A wider gap between two chunks takes no room.
const PADDING_BYTES_MAX: u64 = 4096;
/// A chunk that is written behind so few bytes of entries waits only for the disk's latency.
const SHORT_QUEUE_BYTES: u64 = 64 << 10;
/// Each record begins with its length and its CRC-32C.
const HEADER_BYTES: usize = 4 + 4;
/// A chunk begins with no more room than this, however large the last ones were.
const CAPACITY_MAX: usize = 256 << 10;

/// One record in the WAL. Each is written together with the ID of its group.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum WalRecord {
    /// A Raft entry. It replaces any entry at its index, and all after that.
    Entry(LogEntry),
    /// Raft's hard state. `commit` may lag, because it is written only along with something else.
    HardState {
        term: u64,
        vote: u64,
        commit: u64,
    },
    /// A [`Self::Map`], as earlier releases wrote it.
    FrozenMap(Box<frozen::ClusterMap>),
    Mark(WalMark),
    TruncationPoint(Box<TruncationPoint>),
    /// The replica has been removed, and its earlier records are void.
    Discard,
    /// What earlier releases wrote in place of [`Self::Clock`].
    Time(SavedTime),
    /// The replica had committed an entry in this gap. Its earlier records are void, and so is any
    /// checkpoint from before the gap's end.
    Diverged(EpochGap),
    /// Only earlier releases wrote it.
    Stop(StopRecord),
    /// Where cluster time begins, in a cluster that was restored from a backup.
    TimeOrigin(kore_model::TimeOrigin),
    /// Which replicas the mark after it does not speak for.
    MarkScope(Box<MarkScope>),
    /// Earlier releases wrote these three after a [`Self::Time`].
    Pause(Pause),
    Leaps(kore_model::LeapSums),
    TimeStanding(SavedStanding),
    /// The newest cluster map that the node knows, as [`crate::stored::encode_map`] gives it.
    Map(Bytes),
    /// Cluster time, for the next incarnation to start from.
    Clock(Box<SavedClock>),
    /// Follows a [`Self::Clock`] that only some neighbours agreed with, and gives their boot IDs.
    Companions(Vec<u64>),
    /// Follows a [`Self::Clock`]. See [`kore_time::SavedCompanions::met_since`].
    CompanionsMet(kore_model::Timestamp),
    /// Follows a [`Self::Clock`]. See [`kore_time::SavedCompanions::wall_offset`].
    WallOffset(kore_time::WallOffset),
}

kore_partition::codec_enums! {
    enum WalRecord { 0 => Entry { 0: entry }, 1 => HardState { term, vote, commit } }
}

kore_partition::codec_structs! {
    struct LogEntry { term, index, is_membership, payload }
}

/// Numbers the chunks that one worker has replayed or written, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChunkId(usize);

/// Where a record is in the WAL.
#[derive(Clone, Copy, Debug)]
pub(crate) enum WalLocation {
    /// Relative to its chunk. This is known before the chunk has a position, but means something
    /// only to the worker that wrote it.
    InChunk { chunk: ChunkId, offset: u32, len: u32 },
    /// Valid for any worker. `total_bytes` is how much the node had written when the record was
    /// synced.
    Absolute { position: WalPosition, total_bytes: u64, len: u32 },
}

/// One worker's view of the WAL: the chunk that it is filling, and where its earlier chunks are.
#[derive(Debug, Default)]
pub(crate) struct WorkerWal {
    /// How many chunks have been trimmed.
    trimmed: usize,
    /// The position of each later chunk that is synced, and `total_bytes` at the time.
    synced: VecDeque<(WalPosition, u64)>,
    /// How many bytes the whole node has written to the WAL.
    total_bytes: u64,
    /// The position that those bytes reach.
    end: WalPosition,
    /// The position in the last [`Effect::Trim`].
    needed_from: WalPosition,
    unsynced: VecDeque<UnsyncedChunk>,
    /// How long a chunk waits for its sync when the disk has no queue.
    latency: Duration,
    /// How many bytes this worker has given to the driver.
    written: u64,
    /// The bytes of the new entries that it has written, and of those that are synced.
    entry_bytes: u64,
    synced_entry_bytes: u64,
    /// The chunk that is being filled, and the groups that have written to it.
    open: Vec<u8>,
    open_groups: Vec<GroupId>,
    /// A little more than recent chunks have needed, so that the next seldom has to grow.
    capacity: usize,
}

/// A chunk that the driver has yet to sync.
#[derive(Debug)]
struct UnsyncedChunk {
    written: Instant,
    /// The worker's `entry_bytes` after it.
    entry_bytes: u64,
    is_behind_short_queue: bool,
    /// The groups that wrote to it.
    groups: Vec<GroupId>,
}

impl WorkerWal {
    /// Adds a record to the open chunk.
    pub fn append(&mut self, group: GroupId, record: &WalRecord) -> WalLocation {
        let start = self.open.len();
        if start == 0 {
            self.open.reserve(self.capacity.next_power_of_two());
        }
        self.open.extend_from_slice(&[0; HEADER_BYTES]);
        // A `GroupId` is encoded as this option is.
        group.data_group().write(&mut self.open);
        record.write(&mut self.open);
        let (header, body) = self.open[start..].split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&crc_fast::crc32_iscsi(body).to_le_bytes());
        if self.open_groups.last() != Some(&group) {
            self.open_groups.push(group);
        }
        let offset = start.try_into().expect("an iteration writes less than 4 GiB");
        WalLocation::InChunk {
            chunk: self.open_chunk(),
            offset,
            len: (self.open.len() - start) as u32,
        }
    }

    /// The chunk that this iteration's records go in.
    pub fn open_chunk(&self) -> ChunkId {
        ChunkId(self.next_synced().0 + self.unsynced.len())
    }

    /// Whether all that the group has written is synced.
    pub fn has_synced(&self, group: GroupId) -> bool {
        let mut waiting = self.unsynced.iter().map(|it| &it.groups).chain([&self.open_groups]);
        !waiting.any(|groups| groups.contains(&group))
    }

    /// Converts a location into one that any worker can use. The record must be synced.
    pub fn absolute(&self, location: WalLocation) -> WalLocation {
        let (WalSpan { position, len }, total_bytes) = self.find(location).expect("it is synced");
        WalLocation::Absolute { position, total_bytes, len }
    }

    /// Gives the open chunk to the driver, unless it is empty.
    pub fn close_chunk(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if !self.open.is_empty() {
            let (bytes, groups) = (self.open.len(), Vec::with_capacity(self.open_groups.len()));
            effects.push(Effect::Write(take(&mut self.open).into()));
            let ahead =
                self.unsynced.back().map_or(0, |it| it.entry_bytes - self.synced_entry_bytes);
            self.unsynced.push_back(UnsyncedChunk {
                written: now,
                entry_bytes: self.entry_bytes,
                is_behind_short_queue: ahead <= SHORT_QUEUE_BYTES,
                groups: replace(&mut self.open_groups, groups),
            });
            self.written += bytes as u64;
            self.capacity = bytes.max(self.capacity - self.capacity / 16).min(CAPACITY_MAX);
        }
    }

    /// Records that the oldest unsynced chunk is now synced at `position`. Returns that chunk, and
    /// the groups that wrote to it.
    pub fn synced(&mut self, position: WalPosition, now: Instant) -> (ChunkId, Vec<GroupId>) {
        let UnsyncedChunk { written, entry_bytes, is_behind_short_queue, groups } =
            self.unsynced.pop_front().expect("a write was asked for");
        if is_behind_short_queue || now - written < self.latency {
            self.latency = now - written;
        }
        self.synced_entry_bytes = entry_bytes;
        let chunk = self.next_synced();
        self.synced.push_back((position, self.total_bytes));
        (chunk, groups)
    }

    pub fn written(&self) -> u64 {
        self.written
    }

    /// Counts an entry that is written for the first time.
    pub fn note_new_entry(&mut self, bytes: usize) {
        self.entry_bytes += bytes as u64;
    }

    /// The bytes of new entries that have yet to be synced. Those that are written again do not count:
    /// that may go on until they commit, so no follower may wait for its end.
    pub fn unsynced_entry_bytes(&self) -> u64 {
        self.entry_bytes - self.synced_entry_bytes
    }

    /// How many bytes the whole node has written to the WAL.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn note_growth(&mut self, bytes: u64, end: WalPosition) {
        (self.total_bytes, self.end) = (self.total_bytes + bytes, end);
    }

    /// Whatever is not yet synced will lie past this position.
    pub fn end(&self) -> WalPosition {
        self.end
    }

    /// How many bytes the node has written since the record.
    pub fn age(&self, location: WalLocation) -> u64 {
        self.find(location)
            .map_or(0, |(_, total_bytes)| self.total_bytes.saturating_sub(total_bytes))
    }

    /// The position from which the WAL must be kept for the record. For a location that is relative
    /// to a chunk, this is the start of the chunk. It is `None` until the record is synced.
    pub fn position(&self, location: WalLocation) -> Option<WalPosition> {
        let offset = if let WalLocation::InChunk { offset, .. } = location { offset } else { 0 };
        self.span(location).map(|span| WalPosition(span.position.0 - u64::from(offset)))
    }

    /// Lets the driver drop all that lies before the least of `needs`.
    pub fn trim(&mut self, needs: impl Iterator<Item = WalPosition>, effects: &mut Vec<Effect>) {
        let before = needs.fold(self.end, WalPosition::min);
        if before > self.needed_from {
            let chunks = self.synced.partition_point(|&(position, _)| position < before);
            self.synced.drain(..chunks);
            (self.trimmed, self.needed_from) = (self.trimmed + chunks, before);
            effects.push(Effect::Trim { before });
        }
    }

    /// Keeps the WAL from `before` on, for a replica that has migrated here from another worker.
    pub fn keep_from(&mut self, before: WalPosition, effects: &mut Vec<Effect>) {
        if before < self.needed_from {
            self.needed_from = before;
            effects.push(Effect::Trim { before });
        }
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.oldest_unsynced_wait(now) > STALL_TIMEOUT
    }

    /// How long the oldest unsynced chunk has waited.
    pub fn oldest_unsynced_wait(&self, now: Instant) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |it| now - it.written)
    }

    /// How much of that wait is due to a queue or a stall. A write may always have to wait for the sync
    /// that is under way, and then for its own.
    pub fn queue_wait(&self, now: Instant) -> Duration {
        self.oldest_unsynced_wait(now).saturating_sub(2 * self.latency)
    }

    /// The record's bytes in the WAL. It is `None` until the record is synced.
    pub fn span(&self, location: WalLocation) -> Option<WalSpan> {
        self.find(location).map(|(span, _)| span)
    }

    /// Decodes a chunk from before the restart, and returns the records of the groups that are
    /// `ours`.
    pub fn replay(
        &mut self,
        position: WalPosition,
        bytes: &[u8],
        ours: impl Fn(GroupId) -> bool,
    ) -> Result<Vec<(GroupId, WalRecord, WalLocation)>, Corrupt> {
        self.total_bytes += (position.0 - self.end.0).min(PADDING_BYTES_MAX);
        let chunk = self.next_synced();
        let locate = |(group, record, at): (_, _, Range<u32>)| {
            (group, record, WalLocation::InChunk { chunk, offset: at.start, len: at.len() as u32 })
        };
        let records: Vec<_> = read_chunk(bytes, ours)?.into_iter().map(locate).collect();
        if !records.is_empty() {
            self.synced.push_back((position, self.total_bytes));
        }
        self.note_growth(bytes.len() as u64, position + bytes.len() as u64);
        Ok(records)
    }

    fn next_synced(&self) -> ChunkId {
        ChunkId(self.trimmed + self.synced.len())
    }

    fn find(&self, location: WalLocation) -> Option<(WalSpan, u64)> {
        match location {
            WalLocation::InChunk { chunk, offset, len } => {
                let kept = chunk.0.checked_sub(self.trimmed).expect("what is needed is kept");
                let &(start, total_bytes) = self.synced.get(kept)?;
                Some((WalSpan { position: start + u64::from(offset), len }, total_bytes))
            }
            WalLocation::Absolute { position, total_bytes, len } => {
                Some((WalSpan { position, len }, total_bytes))
            }
        }
    }
}

/// Decodes the records of the groups that are `ours`, each with its place in the chunk.
pub(crate) fn read_chunk(
    bytes: &[u8],
    ours: impl Fn(GroupId) -> bool,
) -> Result<Vec<(GroupId, WalRecord, Range<u32>)>, Corrupt> {
    let (mut records, mut offset) = (Vec::new(), 0);
    while offset < bytes.len() {
        let (framed, body) = split_record(&bytes[offset..])?;
        if ours(postcard::from_bytes(body)?) {
            let (group, record) = read_record(framed)?;
            records.push((group, record, offset as u32..(offset + framed.len()) as u32));
        }
        offset += framed.len();
    }
    Ok(records)
}

/// Verifies and decodes the record at the start of `framed`.
pub(crate) fn read_record(framed: &[u8]) -> Result<(GroupId, WalRecord), Corrupt> {
    let (framed, body) = split_record(framed)?;
    if framed[4..HEADER_BYTES] != crc_fast::crc32_iscsi(body).to_le_bytes() {
        return Err(Corrupt::new("a record fails its checksum"));
    }
    Ok(postcard::from_bytes(body)?)
}

/// Returns the first record twice: with its header, and without.
fn split_record(bytes: &[u8]) -> Result<(&[u8], &[u8]), Corrupt> {
    let len = bytes.first_chunk().map(|len| u32::from_le_bytes(*len) as usize);
    let framed = len.and_then(|len| bytes.get(..HEADER_BYTES + len));
    let framed = framed.ok_or_else(|| Corrupt::new("a record is cut short"))?;
    Ok((framed, &framed[HEADER_BYTES..]))
}

#[cfg(test)]
mod tests {
    use kore_model::RaftGroupId;

    use super::*;

    #[test]
    fn a_record_has_the_bytes_that_serde_would_give_it() {
        for number in [0, 127, 128, 1 << 14, u32::MAX.into(), u64::MAX] {
            let payload = Bytes::from(vec![7; number as usize % 1000]);
            let is_membership = number % 2 == 1;
            let entry = LogEntry { term: number, index: number / 3, is_membership, payload };
            let hard_state = WalRecord::HardState { term: number, vote: 2, commit: number / 3 };
            for record in [WalRecord::Entry(entry), hard_state, WalRecord::Discard] {
                for group in [GroupId::Control, RaftGroupId(number as u32).into()] {
                    let mut wal = WorkerWal::default();
                    wal.append(group, &record);
                    let derived = postcard::to_stdvec(&(group, &record)).unwrap();
                    assert_eq!(wal.open[HEADER_BYTES..], derived);
                }
            }
        }
    }

    /// An idle node's WAL is nearly all padding. If replay did not count that, a node that is
    /// restarted now and then would never find its truncation points old, and never trim.
    #[test]
    fn a_record_is_as_old_after_a_restart_as_before() {
        let (mut writer, mut effects) = (WorkerWal::default(), Vec::new());
        writer.append(GroupId::Control, &WalRecord::Discard);
        writer.close_chunk(Instant::default(), &mut effects);
        let Some(Effect::Write(chunk)) = effects.pop() else { panic!("nothing was written") };

        let mut wal = WorkerWal::default();
        let (.., first) = wal.replay(WalPosition(0), &chunk, |_| true).unwrap().remove(0);
        for flush in 1..=100 {
            wal.replay(WalPosition(flush * 512), &chunk, |_| true).unwrap();
        }
        assert_eq!(wal.age(first), 100 * 512 + chunk.len() as u64);
    }
}
