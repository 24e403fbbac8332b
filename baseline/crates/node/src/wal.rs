//! A worker's side of the write-ahead log: what it writes there, and where that went.
//!
//! All that a worker writes in one turn is one chunk. Each record in it has a checksum of its
//! own, because entries are read back one by one.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kore_control::{ClusterMap, GroupId};
use kore_model::Instant;
use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::replica::LogEntry;
use crate::steward::Mark;
use crate::{Effect, Span};

/// A disk that has synced nothing for this long is taken to be hung, and its replicas stand
/// aside. Well above what a busy disk takes, since a false alarm costs elections.
const STALL: Duration = Duration::from_secs(2);
const HEADER_BYTES: usize = 4 + 4;

#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error("bytes from a disk or a peer make no sense: {0}")]
pub struct Corrupt(String);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// It replaces any entry at its index, and all after that.
    Entry(LogEntry),
    /// `commit` is written only along with something else, so it may lag.
    Ballot {
        term: u64,
        vote: u64,
        commit: u64,
    },
    Map(Box<ClusterMap>),
    Mark(Mark),
}

/// Counts the chunks that one worker has seen, replayed ones included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Chunk(usize);

/// Where a record is, known before its chunk has a position.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Location {
    pub chunk: Chunk,
    offset: u32,
    pub len: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Wal {
    /// Of each chunk that is synced.
    positions: Vec<u64>,
    /// When each later chunk was handed over, and the groups that wait for it.
    unsynced: VecDeque<(Instant, Vec<GroupId>)>,
    open: Vec<u8>,
    open_groups: Vec<GroupId>,
}

impl Corrupt {
    pub(crate) fn new(what: &str) -> Self {
        Self(what.into())
    }
}

impl From<postcard::Error> for Corrupt {
    fn from(error: postcard::Error) -> Self {
        Self(error.to_string())
    }
}

impl Wal {
    pub fn append(&mut self, group: GroupId, record: &Record) -> Location {
        let start = self.open.len();
        self.open.extend([0; HEADER_BYTES]);
        postcard::to_io(&(group, record), &mut self.open).expect("memory has no limit");
        let (header, body) = self.open[start..].split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&crc32c::crc32c(body).to_le_bytes());
        if self.open_groups.last() != Some(&group) {
            self.open_groups.push(group);
        }
        let chunk = Chunk(self.positions.len() + self.unsynced.len());
        let offset = start.try_into().expect("a turn writes less than 4 GiB");
        Location { chunk, offset, len: (self.open.len() - start) as u32 }
    }

    /// Hands over the turn's chunk, if anything was written.
    pub fn seal(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if !self.open.is_empty() {
            effects.push(Effect::Write(Bytes::copy_from_slice(&self.open)));
            self.open.clear();
            self.unsynced.push_back((now, std::mem::take(&mut self.open_groups)));
        }
    }

    /// Returns the chunk that is now synced, and the groups that wrote to it.
    pub fn synced(&mut self, position: u64) -> (Chunk, Vec<GroupId>) {
        let (_, groups) = self.unsynced.pop_front().expect("a write was asked for");
        self.positions.push(position);
        (Chunk(self.positions.len() - 1), groups)
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.unsynced.front().is_some_and(|(since, _)| now - *since > STALL)
    }

    pub fn span(&self, location: Location) -> Span {
        let position = self.positions[location.chunk.0] + u64::from(location.offset);
        Span { position, len: location.len }
    }

    /// The records of an old chunk that belong to the groups that are `ours`.
    pub fn replay(
        &mut self,
        position: u64,
        bytes: &[u8],
        ours: impl Fn(GroupId) -> bool,
    ) -> Result<Vec<(GroupId, Record, Location)>, Corrupt> {
        let chunk = Chunk(self.positions.len());
        let mut records = Vec::new();
        let mut rest = bytes;
        while !rest.is_empty() {
            let (framed, body) = split_record(rest)?;
            if ours(postcard::from_bytes(body)?) {
                let (offset, len) = ((bytes.len() - rest.len()) as u32, framed.len() as u32);
                let (group, record) = read_record(framed)?;
                records.push((group, record, Location { chunk, offset, len }));
            }
            rest = &rest[framed.len()..];
        }
        if !records.is_empty() {
            self.positions.push(position);
        }
        Ok(records)
    }
}

pub(crate) fn read_record(framed: &[u8]) -> Result<(GroupId, Record), Corrupt> {
    let (framed, body) = split_record(framed)?;
    if framed[4..HEADER_BYTES] != crc32c::crc32c(body).to_le_bytes() {
        return Err(Corrupt::new("a record fails its checksum"));
    }
    Ok(postcard::from_bytes(body)?)
}

/// The first record with its header, and without.
fn split_record(bytes: &[u8]) -> Result<(&[u8], &[u8]), Corrupt> {
    let len = bytes.first_chunk().map(|len| u32::from_le_bytes(*len) as usize);
    let framed = len.and_then(|len| bytes.get(..HEADER_BYTES + len));
    let framed = framed.ok_or_else(|| Corrupt::new("a record is cut short"))?;
    Ok((framed, &framed[HEADER_BYTES..]))
}
