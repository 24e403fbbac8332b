//! The reason why a node was found to be much slower than its peers. See `journal/slow-nodes.md`.

use std::fmt::{self, Display};

use serde::{Deserialize, Serialize};

/// A part of a node that can be slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// The time to sync a write to its log.
    Disk,
    /// The time that a shard takes to answer a message from its own node.
    Cpu,
    /// The round-trip time to its nearest peer.
    Link,
    /// The fraction of its TCP segments that are retransmissions.
    Loss,
}

/// The measurement that made a node give up its leaderships. The figures are in microseconds, or in
/// parts per million for [`Bottleneck::Loss`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Slowness {
    pub bottleneck: Bottleneck,
    pub measured: u32,
    /// The median of its peers' figures.
    pub usual: u32,
}

impl Bottleneck {
    pub const ALL: [Self; 4] = [Self::Disk, Self::Cpu, Self::Link, Self::Loss];
}

impl Display for Slowness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (what, scale, unit) = match self.bottleneck {
            Bottleneck::Disk => ("a sync of its disk took", 1e3, " ms"),
            Bottleneck::Cpu => ("its threads kept work waiting for", 1e3, " ms"),
            Bottleneck::Link => ("a round trip to its peers took", 1e3, " ms"),
            Bottleneck::Loss => ("its packet loss was", 1e4, "%"),
        };
        let [measured, usual] = [self.measured, self.usual].map(|it| f64::from(it) / scale);
        write!(f, "{what} {measured:.1}{unit}, against {usual:.1}{unit} on other nodes")
    }
}
