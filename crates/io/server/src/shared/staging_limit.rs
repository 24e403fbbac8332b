//! Stops Kafka's open transactions before they take a node near its memory limit, where all writes stop.
//!
//! - A replica cannot decline what its leader sends. So a node reports when its room is short, and a
//!   broker goes by the least room among a partition's replicas.
//! - Transactions that each stop halfway free nothing. So scarce room goes to the oldest one that asks,
//!   which is the same at every broker, and to small ones.
//!
//! See `journal/bugs/bug-2108-transactions-fill-memory.md`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kore_kafka::StagingRequest;
use kore_model::{NodeId, NotAttempted, Resource, Timestamp};
use kore_node::{Input, StagingRoom, WorkerId};

use super::node::Node;

/// The percentages of the memory limit from which room is scarce, and exhausted.
const SCARCE_FROM: u64 = 72;
const EXHAUSTED_FROM: u64 = 78;
/// Staged records that take under this percentage are not to blame, and stop only with all other writes.
const BLAMELESS_BELOW: u64 = 8;
/// A report takes effect about this many readings late.
const READINGS_AHEAD: u64 = 2;
const SMALL_BYTES: usize = 256 << 10;
/// How long a transaction stays the oldest after it last asked. Clients pause for up to 1.2 s after an error.
const FAVOUR: Duration = Duration::from_millis(1500);
const PURGE_PAUSE: Duration = Duration::from_secs(1);

/// What is staged on this node, and the room that each node has reported.
#[derive(Debug, Default)]
pub struct StagingLimit {
    by_shard: BTreeMap<WorkerId, u64>,
    /// The staged bytes and the room at the last reading.
    last: (u64, StagingRoom),
    purged: Option<Instant>,
    reported: BTreeMap<NodeId, StagingRoom>,
    /// The oldest transaction's seniority, and when it last asked.
    oldest: Option<((Timestamp, i64), Instant)>,
}

/// Takes a reading of the node's memory, and reports its room if that has changed.
pub fn report(node: &Node, used: u64, limit: u64) {
    let mut staging = node.staging.lock();
    let (before, room) = (staging.last.1, staging.measure(used, limit));
    let purges =
        room != StagingRoom::Ample && staging.purged.is_none_or(|it| it.elapsed() > PURGE_PAUSE);
    staging.purged = purges.then(Instant::now).or(staging.purged);
    drop(staging);
    if room != before {
        node.inbox(WorkerId::SYSTEM).post([Input::StagingRoom(room)]);
    }
    // The allocator would otherwise keep what ended transactions have freed.
    if purges {
        kore_heap::purge_all_threads();
    }
}

impl StagingLimit {
    pub fn set_staged(&mut self, shard: WorkerId, bytes: u64) {
        self.by_shard.insert(shard, bytes);
    }

    pub fn hear(&mut self, node: NodeId, room: StagingRoom) {
        self.reported.insert(node, room);
    }

    /// Answers for a partition that has these replicas.
    pub fn admit(
        &mut self,
        replicas: impl Iterator<Item = NodeId>,
        request: StagingRequest,
        now: Instant,
    ) -> Result<(), NotAttempted> {
        let least = replicas.filter_map(|node| Some((*self.reported.get(&node)?, node))).max();
        let is_oldest =
            self.oldest.is_none_or(|(it, asked)| request.seniority <= it || now > asked + FAVOUR);
        match least {
            None | Some((StagingRoom::Ample, _)) => {}
            Some((StagingRoom::Scarce, _)) if request.bytes <= SMALL_BYTES => {}
            Some((StagingRoom::Scarce, _)) if is_oldest => {
                self.oldest = Some((request.seniority, now))
            }
            Some((_, node)) => {
                return Err(NotAttempted::NearLimit { node, resource: Resource::Memory });
            }
        }
        Ok(())
    }

    fn measure(&mut self, used: u64, limit: u64) -> StagingRoom {
        let staged = self.by_shard.values().sum::<u64>();
        let room = match used + READINGS_AHEAD * staged.saturating_sub(self.last.0) {
            _ if staged <= limit / 100 * BLAMELESS_BELOW => StagingRoom::Ample,
            soon if soon > limit / 100 * EXHAUSTED_FROM => StagingRoom::Exhausted,
            soon if soon > limit / 100 * SCARCE_FROM => StagingRoom::Scarce,
            _ => StagingRoom::Ample,
        };
        self.last = (staged, room);
        room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scarce_room_goes_to_small_transactions_and_to_the_oldest_for_as_long_as_it_asks() {
        let (mut limit, now) = (StagingLimit::default(), Instant::now());
        limit.hear(NodeId(2), StagingRoom::Scarce);
        let mut admit = |other, began, bytes, now| {
            let request = StagingRequest { seniority: (Timestamp(began), 0), bytes };
            limit.admit([NodeId(1), NodeId(other)].into_iter(), request, now).is_ok()
        };
        assert!(admit(2, 2, 1 << 20, now) && admit(2, 1, 1 << 20, now));
        assert!(!admit(2, 2, 1 << 20, now));
        assert!(admit(2, 2, 1000, now) && admit(3, 2, 1 << 20, now));
        assert!(admit(2, 2, 1 << 20, now + 2 * FAVOUR));
    }
}
