//! What a log knows of the time that its node does not.
//!
//! A node saves its time apart from its logs, so a power cut can leave a log with leaps that no node has.
//! The log's leader then tells its own node, and heartbeats tell the rest.

use crate::{Leaps, NodeTime, TimeBasis};

/// The leaps in a log's time.
#[derive(Clone, Copy, Debug)]
pub struct LoggedTime(pub(crate) Leaps);

impl LoggedTime {
    /// What the node must be told, if anything. Until then the log's stopwatch may be behind the nodes', so
    /// that an event which it noted would look older than it is. And a log of a later epoch than theirs
    /// refuses every copy that they date.
    pub fn unknown_to(node: &NodeTime, basis: &TimeBasis) -> Option<Self> {
        (node.leaps().merge(basis.leaps()) != node.leaps()).then(|| Self(basis.leaps()))
    }
}
