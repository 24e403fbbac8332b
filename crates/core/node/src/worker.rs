//! The one door to a node's logic.

use std::sync::Arc;

use bytes::Bytes;
use kore_control::ClusterMap;
use kore_model::PartitionId;

use crate::shard::Shard;
use crate::system::SystemWorker;
use crate::context::{WorkerState, Context};
use crate::{NodeConfig, Corrupt, Effect, Input, Now, WorkerId};

pub struct Worker {
    state: WorkerState,
    role: Role,
}

enum Role {
    System(Box<SystemWorker>),
    Shard(Box<Shard>),
}

impl Worker {
    /// A node's workers, by [`WorkerId`]. `map` is the one that the node founded or joined with:
    /// it finds newer ones in its log.
    pub fn all(config: &NodeConfig, map: ClusterMap) -> Vec<Self> {
        let map = Arc::new(map);
        let worker = |id| {
            let role = match id {
                WorkerId::SYSTEM => Role::System(Box::new(SystemWorker::new(config, &map))),
                _ => Role::Shard(Shard::new(map.settings.partitions, id, config.shards).into()),
            };
            Self { state: WorkerState::new(config, id, Arc::clone(&map)), role }
        };
        (0..=config.shards).map(WorkerId).map(worker).collect()
    }

    /// First of all, each checkpoint file goes to the worker of its partition: its blocks, up to
    /// the last sound seal. Later saves may add to the file from there.
    pub fn load(
        &mut self,
        partition: PartitionId,
        blocks: impl Iterator<Item = Bytes>,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Corrupt> {
        match &mut self.role {
            Role::Shard(shard) => shard.load(partition, blocks, &self.state, effects),
            Role::System(_) => unreachable!("the system worker has no partitions"),
        }
    }

    /// Next, before [`Input::Start`], every worker is given every chunk of the write-ahead log, in
    /// order. Each skips what is not its own. The only effects are to publish and unpublish.
    pub fn replay(
        &mut self,
        position: u64,
        chunk: &[u8],
        effects: &mut Vec<Effect>,
    ) -> Result<(), Corrupt> {
        let (id, shards) = (self.state.worker, self.state.config.shards);
        let ours = |group| WorkerId::of(group, shards) == id;
        for (group, record, location) in self.state.wal.replay(position, chunk, ours)? {
            match &mut self.role {
                Role::System(system) => system.replay(record, location)?,
                Role::Shard(shard) => {
                    shard.replay(group, record, location, &self.state, effects)?
                }
            }
        }
        Ok(())
    }

    pub fn step(&mut self, now: Now, input: Input, effects: &mut Vec<Effect>) {
        match &input {
            // The groups have gone on without it, so whatever its disk holds is old.
            Input::Peer { from, .. } if self.state.map.is_retired(*from) => return,
            Input::Peer { .. } | Input::Job { .. } => self.state.inputs += 1,
            Input::DiskFull(full) => self.state.is_disk_full = *full,
            Input::AtDiskLimit(is_at) => self.state.is_at_disk_limit = *is_at,
            Input::AcceptedBefore(epoch) => {
                self.state.missed_an_incarnation |= Some(*epoch) > self.state.config.previous;
            }
            Input::Stopping => self.state.is_stopping = true,
            Input::LogGrew { bytes, end } => self.state.wal.note_growth(*bytes, *end),
            Input::Local(envelope) => self.state.learn(&envelope.0),
            _ => {}
        }
        let cx = &mut Context { now, state: &mut self.state, effects };
        match &mut self.role {
            Role::System(system) => system.step(input, cx),
            Role::Shard(shard) => shard.step(input, cx),
        }
    }

    /// Does early the part of [`Self::finish`] that clients are waiting for, which is all but
    /// followers' applying. A driver need not call it.
    pub fn finish_leaders(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if let Role::Shard(shard) = &mut self.role {
            shard.finish_leaders(&mut Context { now, state: &mut self.state, effects });
        }
    }

    /// Ends a run of steps: proposes, replicates, applies, and asks for at most one write. The
    /// longer the run, the more shares each entry, message and flush.
    pub fn finish(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let cx = &mut Context { now, state: &mut self.state, effects };
        match &mut self.role {
            Role::System(system) => system.finish(cx),
            Role::Shard(shard) => shard.finish(cx),
        }
    }
}
