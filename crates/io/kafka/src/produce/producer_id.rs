//! Producer IDs. Each node issues them without coordination, so that producers can start during any
//! outage.
//!
//! From its top bit, an ID has a zero, 31 bits for the second of issue, 12 for the node and 20 for
//! a counter.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use kore_model::{NodeId, Timestamp};

const SECONDS: u64 = 1 << 31;
const NODES: u32 = 1 << 12;
const SERIALS: u32 = 1 << 20;

/// Issues producer IDs. Its counter starts at random, in case a node restarts with its clock set
/// back.
pub struct ProducerIdIssuer(AtomicU32);

impl ProducerIdIssuer {
    pub fn new() -> Self {
        Self(rand::random::<u32>().into())
    }

    pub fn issue(&self, node: NodeId, now: Timestamp) -> i64 {
        let serial = node.0 % NODES * SERIALS + self.0.fetch_add(1, Relaxed) % SERIALS;
        (second(now) << 32 | u64::from(serial)) as i64
    }
}

/// How long ago the ID was issued, or zero if the issuer's clock was ahead of ours.
pub fn age(producer: i64, now: Timestamp) -> Duration {
    let seconds = second(now).wrapping_sub(producer as u64 >> 32) % SECONDS;
    Duration::from_secs(if seconds < SECONDS / 2 { seconds } else { 0 })
}

pub fn second(now: Timestamp) -> u64 {
    now.0 / 1000 % SECONDS
}
