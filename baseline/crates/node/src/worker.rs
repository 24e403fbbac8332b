//! The one door to a node's logic.

use std::sync::Arc;

use kore_control::ClusterMap;

use crate::shard::Shard;
use crate::steward::Steward;
use crate::turn::{Setting, Turn};
use crate::{Config, Corrupt, Effect, Input, Now, WorkerId};

pub struct Worker {
    node: Setting,
    role: Role,
}

enum Role {
    Steward(Box<Steward>),
    Shard(Box<Shard>),
}

impl Worker {
    /// A node's workers, by [`WorkerId`]. `map` is the one that the node founded or joined with:
    /// it finds newer ones in its log.
    pub fn all(config: &Config, map: ClusterMap) -> Vec<Self> {
        let map = Arc::new(map);
        let worker = |id| {
            let role = match id {
                WorkerId::STEWARD => Role::Steward(Box::new(Steward::new(config, &map))),
                _ => Role::Shard(Box::default()),
            };
            Self { node: Setting::new(config, id, Arc::clone(&map)), role }
        };
        (0..=config.shards).map(WorkerId).map(worker).collect()
    }

    /// Before [`Input::Start`], every worker is given every chunk of the write-ahead log, in
    /// order. Each skips what is not its own. The only effects are to publish and unpublish.
    pub fn replay(
        &mut self,
        position: u64,
        chunk: &[u8],
        effects: &mut Vec<Effect>,
    ) -> Result<(), Corrupt> {
        let (id, shards) = (self.node.worker, self.node.config.shards);
        let ours = |group| WorkerId::of(group, shards) == id;
        for (group, record, location) in self.node.wal.replay(position, chunk, ours)? {
            match &mut self.role {
                Role::Steward(steward) => steward.replay(record, location)?,
                Role::Shard(shard) => shard.replay(group, record, location, &self.node, effects)?,
            }
        }
        Ok(())
    }

    pub fn step(&mut self, now: Now, input: Input, effects: &mut Vec<Effect>) {
        match &input {
            // Its disk was lost once, so a copy that has come back is an old one.
            Input::Peer { from, .. } if self.node.map.is_retired(*from) => return,
            Input::DiskFull(full) => self.node.disk_full = *full,
            Input::Notice(notice) => self.node.learn(&notice.0),
            _ => {}
        }
        let turn = &mut Turn { now, node: &mut self.node, effects };
        match &mut self.role {
            Role::Steward(steward) => steward.step(input, turn),
            Role::Shard(shard) => shard.step(input, turn),
        }
    }

    /// Ends a run of steps: proposes, replicates, applies, and asks for at most one write. The
    /// longer the run, the more shares each entry, message and flush.
    pub fn finish(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let turn = &mut Turn { now, node: &mut self.node, effects };
        match &mut self.role {
            Role::Steward(steward) => steward.finish(turn),
            Role::Shard(shard) => shard.finish(turn),
        }
    }
}
