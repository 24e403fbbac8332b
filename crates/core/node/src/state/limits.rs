//! What a worker knows of how near its node and the others are to their limits on disk and memory.

use std::collections::{BTreeMap, BTreeSet};

use kore_model::{NodeId, StreamId};

use crate::local_message::LocalMessage;
use crate::memory::{MemoryBudget, MemoryRoom};
use crate::message::Pressure;
use crate::{NodeConfig, RewriteRoom};

#[derive(Debug)]
pub(crate) struct Limits {
    pub is_disk_full: bool,
    pub is_at_disk_limit: bool,
    pub rewrite_room: RewriteRoom,
    /// See [`crate::Input::LogLimit`].
    pub log_bytes: u64,
    /// See [`crate::Input::RestartsSoon`].
    pub restarts_soon: bool,
    pub memory: MemoryBudget,
    /// The nodes that are near a limit, this one included.
    pub near_limit: BTreeMap<NodeId, Pressure>,
    /// The streams that each node reports as full.
    pub full_streams: BTreeSet<(NodeId, StreamId)>,
}

impl Limits {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            is_disk_full: false,
            is_at_disk_limit: false,
            rewrite_room: RewriteRoom::Ample,
            log_bytes: config.log_bytes,
            restarts_soon: false,
            memory: MemoryBudget::new(MemoryRoom::UNLIMITED, config.shards),
            near_limit: BTreeMap::new(),
            full_streams: BTreeSet::new(),
        }
    }

    /// Whether the node is at its disk limit, or its file system is full.
    pub fn lacks_disk(&self) -> bool {
        self.is_at_disk_limit || self.is_disk_full
    }

    pub fn learn(&mut self, message: &LocalMessage) {
        let LocalMessage::NearLimit(node, pressure) = message else { return };
        match pressure.short_of {
            Some(_) => self.near_limit.insert(*node, pressure.clone()),
            None => self.near_limit.remove(node),
        };
        self.full_streams.retain(|(reporter, _)| reporter != node);
        self.full_streams.extend(pressure.full_streams.iter().map(|&stream| (*node, stream)));
    }
}
