//! A guess at who leads each partition.
//!
//! A wrong guess costs one hop, since a follower passes a letter on, and the answer corrects it.

use std::time::Duration;

use hashbrown::HashMap;
use kore_model::{Instant, NodeId, PartitionId};

use crate::turn::Turn;

/// A guess that is younger than this is kept, however many letters go unanswered.
const GRACE: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Routes {
    /// With when each was made or last confirmed.
    guesses: HashMap<PartitionId, (NodeId, Instant)>,
    /// When each peer was last known not to be running.
    down: HashMap<NodeId, Instant>,
}

impl Routes {
    pub fn confirm(&mut self, partition: PartitionId, leader: NodeId, now: Instant) {
        self.guesses.insert(partition, (leader, now));
    }

    pub fn lose(&mut self, peer: NodeId, now: Instant) {
        self.down.insert(peer, now);
    }

    /// Moves on to the next replica if the last letter went unanswered, or if the node has died.
    pub fn choose(&mut self, to: PartitionId, unanswered: bool, turn: &Turn) -> Option<NodeId> {
        let (now, replicas) = (turn.now.instant, turn.replicas(to.into()));
        let (guess, since) = self.guesses.entry(to).or_insert((*replicas.first()?, now));
        let has_died = self.down.get(guess).is_some_and(|down| down >= since);
        if has_died || (unanswered && now - *since >= GRACE) {
            let next = replicas.iter().position(|node| node == guess).map_or(0, |at| at + 1);
            (*guess, *since) = (replicas[next % replicas.len()], now);
        }
        Some(*guess)
    }
}
