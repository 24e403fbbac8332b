//! The entry point to a node's logic.

use std::sync::Arc;

use bytes::Bytes;
use kore_control::{ClusterMap, GroupId};
use kore_model::{NodeId, RaftGroupId};
use kore_partition::{CheckpointLoader, RaftGroupState};

use crate::context::{Context, WorkerState};
use crate::letter::LetterSource;
use crate::memory::MemoryBudget;
use crate::shard::Shard;
use crate::system::SystemWorker;
use crate::wal::read_chunk;
use crate::{Corrupt, Effect, Envelope, Input, NodeConfig, Now, WalPosition, WorkerId};

/// One single-threaded state machine of a node: the system worker or a shard.
///
/// The driver first recovers it with [`Self::load`] and [`Self::replay`]. It then runs iterations,
/// each of some calls to [`Self::step`] and one to [`Self::finish`].
pub struct Worker {
    state: WorkerState,
    role: Role,
    /// How many holes [`Self::salvage`] has met.
    holes: usize,
}

/// What [`Worker::decode_checkpoint`] has made of a file.
pub struct DecodedCheckpoint {
    pub(crate) group: RaftGroupId,
    pub(crate) saved: Option<RaftGroupState>,
    /// The size of its blocks.
    pub(crate) bytes: usize,
}

enum Role {
    System(Box<SystemWorker>),
    Shard(Box<Shard>),
}

impl Worker {
    /// Creates a node's workers, in the order of their [`WorkerId`]s. `map` is the one that the
    /// node was bootstrapped or joined with. Replay finds any newer ones in the log.
    pub fn all(config: &NodeConfig, map: ClusterMap) -> Vec<Self> {
        let map = Arc::new(map);
        let worker = |id| {
            let role = match id {
                WorkerId::SYSTEM => Role::System(Box::new(SystemWorker::new(config, &map))),
                _ => Role::Shard(Shard::new(map.layout().group_count(), id, config.shards).into()),
            };
            Self { state: WorkerState::new(config, id, Arc::clone(&map)), role, holes: 0 }
        };
        (0..=config.shards).map(WorkerId).map(worker).collect()
    }

    /// Rebuilds a Raft group's state from its checkpoint file, and changes nothing. `blocks` must end
    /// with the file's last complete, undamaged checkpoint. Later checkpoints may be appended from
    /// there.
    pub fn decode_checkpoint(
        &self,
        group: RaftGroupId,
        blocks: impl Iterator<Item = Bytes>,
    ) -> Result<DecodedCheckpoint, Corrupt> {
        let map = &self.state.map;
        let mut loader = CheckpointLoader::new(group, map.layout(), map.settings.id_window);
        let mut bytes = 0;
        for block in blocks {
            loader.load(&block)?;
            bytes += block.len();
        }
        Ok(DecodedCheckpoint { group, saved: loader.finish().filter(|_| bytes > 0), bytes })
    }

    /// Takes a Raft group's checkpoint, which is the first step of recovery.
    pub fn load(&mut self, checkpoint: DecodedCheckpoint, effects: &mut Vec<Effect>) {
        match &mut self.role {
            Role::Shard(shard) => shard.load(checkpoint, &self.state, effects),
            Role::System(_) => unreachable!("the system worker has no partitions"),
        }
    }

    /// Takes the map that was saved with the checkpoints, as [`Self::encode_map`] gave it. This is
    /// part of the first step of recovery, and only the system worker needs it.
    pub fn load_map(&mut self, bytes: &[u8]) -> Result<(), Corrupt> {
        if let Role::System(system) = &mut self.role {
            let map = crate::stored::decode_map(bytes)?;
            if map.cluster == self.state.map.cluster
                && map.members.contains_key(&self.state.config.id)
            {
                system.load_map(map);
            }
        }
        Ok(())
    }

    /// The bytes of the node's map, which a driver must save before it completes a checkpoint.
    pub fn encode_map(map: &ClusterMap) -> Vec<u8> {
        crate::stored::encode_map(map)
    }

    /// Replays a chunk of the write-ahead log, which is the second step of recovery. Before
    /// [`Input::Start`], every worker is given every chunk in order, and skips the records of other
    /// workers' groups. The only effects are those on the stored events.
    pub fn replay(
        &mut self,
        position: WalPosition,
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

    /// Takes a chunk from beyond the damage in a damaged log, which is an optional third step of
    /// recovery. The chunks must come in order, each with whether some may be missing before it.
    pub fn salvage(&mut self, follows_hole: bool, chunk: &[u8]) {
        self.holes += usize::from(follows_hole);
        let (id, shards) = (self.state.worker, self.state.config.shards);
        let Ok(records) = read_chunk(chunk, |group| WorkerId::of(group, shards) == id) else {
            return self.holes += 1;
        };
        for (group, record, _) in records {
            match &mut self.role {
                Role::System(system) => system.salvage(record, self.holes),
                Role::Shard(shard) => shard.salvage(group, record, self.holes, &self.state),
            }
        }
    }

    /// How many members the cluster has by all that was replayed, even by what is not known to be
    /// committed. Only the system worker knows, and only before [`Input::Start`].
    pub fn replayed_members(&self) -> Option<usize> {
        match &self.role {
            Role::System(system) => Some(system.replayed_members()),
            Role::Shard(_) => None,
        }
    }

    /// Handles one input. Most of the work that follows from it waits for [`Self::finish`].
    pub fn step(&mut self, now: Now, input: Input, effects: &mut Vec<Effect>) {
        match &input {
            // The groups have moved on without a retired node, so whatever its disk holds is stale.
            Input::Peer { from, .. } if self.state.map.is_retired(*from) => return,
            Input::Peer { .. } | Input::Job { .. } => self.state.inputs += 1,
            Input::DiskFull(full) => self.state.limits.is_disk_full = *full,
            Input::AtDiskLimit(is_at) => self.state.limits.is_at_disk_limit = *is_at,
            Input::LogLimit { bytes } => self.state.limits.log_bytes = *bytes,
            Input::MemoryRoom(room) => {
                self.state.limits.memory = MemoryBudget::new(*room, self.state.config.shards)
            }
            Input::RewriteRoom(room) => self.state.limits.rewrite_room = *room,
            Input::AcceptedBefore(epoch) => _ = self.state.disk.accepted_before.insert(*epoch),
            Input::RestartsSoon(is_so) => self.state.limits.restarts_soon = *is_so,
            Input::Stopping => self.state.is_stopping = true,
            Input::LogGrew { bytes, end } => self.state.wal.note_growth(*bytes, *end),
            Input::Local(envelope) => {
                // A new map may retire a node, whose run must then take no more.
                self.state.outbox.close_all(effects);
                self.state.learn(&envelope.0)
            }
            _ => {}
        }
        let cx = &mut Context { now, state: &mut self.state, effects };
        match &mut self.role {
            Role::System(system) => system.step(input, cx),
            Role::Shard(shard) => shard.step(input, cx),
        }
    }

    /// Handles encoded envelopes, each as if it were an [`Input::Peer`], but drops one that
    /// [names epochs](Envelope::holder_epochs) unless the driver `admits` it.
    ///
    /// Returns how many there were. It stops at one that is malformed, or is for the other
    /// kind of worker.
    pub fn step_envelopes(
        &mut self,
        now: Now,
        from: NodeId,
        mut bytes: &[u8],
        admits: &dyn Fn(&Envelope) -> bool,
        effects: &mut Vec<Effect>,
    ) -> Result<usize, Corrupt> {
        let (is_retired, mut count) = (self.state.map.is_retired(from), 0);
        let cx = &mut Context { now, state: &mut self.state, effects };
        while !bytes.is_empty() && !is_retired {
            let (group, encoded) = Envelope::take_encoded(&mut bytes)?;
            (count, cx.state.inputs) = (count + 1, cx.state.inputs + 1);
            if let Some((source, letter)) = LetterSource::open(encoded)
                && let (Role::Shard(shard), GroupId::Data(id)) = (&mut self.role, group)
            {
                let taken = shard.receive_letter(from, id, &source, letter, cx);
                taken.ok_or_else(|| Corrupt::new("a letter is malformed"))?;
                continue;
            }
            let taken = Envelope::read_then(
                group,
                encoded,
                #[inline(always)]
                |envelope| {
                    if envelope.holder_epochs().next().is_some() && !admits(&envelope) {
                        return true;
                    }
                    match (&mut self.role, group) {
                        (Role::Shard(shard), GroupId::Data(id)) => {
                            shard.receive(from, id, envelope.body, cx)
                        }
                        (Role::System(system), GroupId::Control) => {
                            system.step(Input::Peer { from, envelope }, cx)
                        }
                        _ => return false,
                    }
                    true
                },
            );
            if !taken? {
                return Err(Corrupt::new("an envelope reached the wrong kind of worker"));
            }
        }
        Ok(count)
    }

    /// Ends an iteration, but not its round. It is like [`Self::finish`], except that a shard's
    /// leaders keep their new commands and reads until the next `finish`, which must come soon.
    pub fn relay(&mut self, now: Now, effects: &mut Vec<Effect>) {
        self.state.is_mid_round = true;
        self.finish(now, effects);
        self.state.is_mid_round = false;
    }

    /// Ends an iteration and its round: proposes, replicates, applies, and asks for at most one write to the log.
    /// The more steps an iteration has, the more of them share each entry, message and flush. See
    /// `journal/rounds.md`.
    pub fn finish(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let cx = &mut Context { now, state: &mut self.state, effects };
        match &mut self.role {
            Role::System(system) => system.finish(cx),
            Role::Shard(shard) => shard.finish(cx),
        }
        self.state.outbox.close_all(effects);
    }
}
