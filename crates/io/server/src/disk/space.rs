//! Tells the workers when the disk is full, and when it has room again. It counts as full while any
//! of its writers reports a shortage.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kore_model::RaftGroupId;
use kore_node::Input;
use parking_lot::Mutex;
use tracing::{info, warn};

use super::log_reserve::LogReserve;
use crate::shared::node::Node;

/// What has run out of disk space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpaceShortage {
    Log,
    Events,
    /// A write to this Raft group's file waits for room.
    Checkpoint(RaftGroupId),
    /// Free space has fallen into the reserve, though writes still succeed. Refusing batches now
    /// leaves room for elections and for batches in progress.
    Reserve,
}

/// The shortages that hold now.
pub struct DiskSpace {
    node: Arc<Node>,
    pub log_reserve: Arc<LogReserve>,
    shortages: Mutex<BTreeSet<SpaceShortage>>,
}

impl DiskSpace {
    pub fn new(node: Arc<Node>, log_reserve: Arc<LogReserve>) -> Self {
        Self { node, log_reserve, shortages: Mutex::default() }
    }

    pub fn report(&self, shortage: SpaceShortage, holds: bool) {
        // The lock is held while posting, so that every worker gets the changes in the same order.
        let mut shortages = self.shortages.lock();
        let was_full = !shortages.is_empty();
        _ = if holds { shortages.insert(shortage) } else { shortages.remove(&shortage) };
        let is_full = !shortages.is_empty();
        match (was_full, is_full) {
            (false, true) => warn!(?shortage, "the disk is full, so writes are refused"),
            (true, false) => info!("the disk has room again"),
            _ => return,
        }
        self.node.is_disk_full.store(is_full, Relaxed);
        self.node.inboxes.iter().for_each(|inbox| inbox.post([Input::DiskFull(is_full)]));
    }
}
