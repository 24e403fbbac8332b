//! Tells the workers when the disk is full: that is, while anyone who writes to it says so.

use std::collections::BTreeSet;
use std::sync::Arc;

use kore_node::Input;
use parking_lot::Mutex;
use tracing::{info, warn};

use crate::node::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shortage {
    Log,
    Events,
    /// Writes still succeed. Refusing now leaves room for elections and for batches under way.
    Reserve,
}

pub struct Space {
    node: Arc<Node>,
    shortages: Mutex<BTreeSet<Shortage>>,
}

impl Space {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, shortages: Mutex::default() }
    }

    pub fn report(&self, shortage: Shortage, holds: bool) {
        // Held while posting, so that every worker hears the changes in one order.
        let mut shortages = self.shortages.lock();
        let was_full = !shortages.is_empty();
        _ = if holds { shortages.insert(shortage) } else { shortages.remove(&shortage) };
        let is_full = !shortages.is_empty();
        match (was_full, is_full) {
            (false, true) => warn!(?shortage, "the disk is full, so writes are refused"),
            (true, false) => info!("the disk has room again"),
            _ => return,
        }
        self.node.inboxes.iter().for_each(|inbox| inbox.post([Input::DiskFull(is_full)]));
    }
}
