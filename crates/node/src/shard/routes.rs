//! A guess at who leads each partition.
//!
//! A wrong guess costs one hop, since a follower passes a letter on, and the answer corrects it.
//! The same hop takes letters round a broken link between two leaders.

use std::time::Duration;

use hashbrown::HashMap;
use kore_model::{Instant, NodeId, PartitionId};

use crate::envelope::Letter;
use crate::turn::Turn;

/// A guess that is younger than this is kept, however many letters go unanswered.
const GRACE: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Routes {
    /// With when each was made or last confirmed.
    guesses: HashMap<PartitionId, (NodeId, Instant)>,
    /// When each partition's leader last reached us directly.
    heard: HashMap<PartitionId, Instant>,
    /// A follower of each partition whose leader reaches us only by way of others.
    detours: HashMap<PartitionId, NodeId>,
    /// When each peer was last known not to be running.
    down: HashMap<NodeId, Instant>,
}

impl Routes {
    /// Learns from a letter, which `carrier` brought.
    pub fn confirm(&mut self, letter: &Letter, carrier: NodeId, turn: &Turn) {
        let (&Letter { from, author, relayed, .. }, now) = (letter, turn.now.instant);
        self.guesses.insert(from, (author, now));
        if !relayed {
            self.heard.insert(from, now);
            self.detours.remove(&from);
        } else if self.heard.get(&from).is_none_or(|&heard| now - heard >= GRACE) {
            let replicas = turn.replicas(from.into()).iter().copied();
            let followers = replicas.filter(|&node| node != author && node != turn.id());
            let detour = followers.max_by_key(|&node| node == carrier);
            self.detours.extend(detour.map(|node| (from, node)));
        }
    }

    /// Where to send a second copy of each letter, since the first may not get through.
    pub fn detour(&self, to: PartitionId) -> Option<NodeId> {
        self.detours.get(&to).copied()
    }

    pub fn lose(&mut self, peer: NodeId, now: Instant) {
        self.down.insert(peer, now);
    }

    /// Moves on to the next replica if the last letter went unanswered, or the node is gone.
    pub fn choose(&mut self, to: PartitionId, unanswered: bool, turn: &Turn) -> Option<NodeId> {
        let (now, replicas) = (turn.now.instant, turn.replicas(to.into()));
        let (guess, since) = self.guesses.entry(to).or_insert((*replicas.first()?, now));
        let has_died = self.down.get(guess).is_some_and(|down| down >= since);
        if has_died || !turn.is_holder(*guess, to.into()) || (unanswered && now - *since >= GRACE) {
            let next = replicas.iter().position(|node| node == guess).map_or(0, |at| at + 1);
            (*guess, *since) = (replicas[next % replicas.len()], now);
        }
        Some(*guess)
    }
}
