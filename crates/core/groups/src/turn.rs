//! One request or tick in a group's life, and what came of it.

use kore_control::ClusterMap;
use kore_model::group::{StreamPartitionRef, GroupResult};
use kore_model::{Generation, Invalid, Name, CommittedOffset, StreamInfo};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::streams::{LaneId, Streams};
use crate::{Caller};

/// What a group keeps whichever members come and go.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Estate {
    pub generation: Generation,
    pub streams: Streams,
}

pub struct Turn<'a> {
    pub map: &'a ClusterMap,
    pub rng: &'a mut ChaCha8Rng,
    pub estate: &'a mut Estate,
    pub upshot: Upshot,
}

/// The replies may be sent once all the rest is saved.
#[derive(Debug, Default)]
pub struct Upshot {
    /// Whether the group's own row, and so perhaps its claims, must be written.
    pub is_changed: bool,
    /// To save, or to remove.
    pub positions: Vec<(LaneId, Option<CommittedOffset>)>,
    pub replies: Vec<(Caller, GroupResult)>,
}

impl Turn<'_> {
    pub fn change(&mut self) {
        self.upshot.is_changed = true;
    }

    pub fn next_generation(&mut self) -> Generation {
        self.change();
        self.estate.generation.0 += 1;
        self.estate.generation
    }

    /// Does nothing if nobody waits.
    pub fn reply(&mut self, to: impl Into<Option<Caller>>, reply: GroupResult) {
        self.upshot.replies.extend(to.into().map(|caller| (caller, reply)));
    }

    pub fn follow(&mut self, stream: &Name) -> Result<StreamInfo, Invalid> {
        self.upshot.is_changed |= self.estate.streams.follow(self.map, stream)?;
        self.map.catalog.stream(stream).copied()
    }

    pub fn follow_lane(&mut self, lane: &StreamPartitionRef) -> Result<LaneId, Invalid> {
        let stream = self.follow(&lane.stream)?;
        self.map.catalog.raft_partition(&stream, lane.partition)?;
        Ok((stream.id, lane.partition))
    }

    /// Removes every position in these streams.
    pub fn forget(&mut self, streams: &Streams) {
        for lane in streams.lanes() {
            self.change();
            self.upshot.positions.push((lane, None));
        }
    }
}
