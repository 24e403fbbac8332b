//! Drives one worker: gives it its inputs, and carries out its effects.
//!
//! Output for peers, clients and the flusher is gathered in the worker's [`OutputBuffers`].

use std::sync::Arc;

use bytes::Bytes;
use kore_control::GroupId;
use kore_model::{EventsChange, Instant, NodeId, PartitionId, RaftGroupId, Response};
use kore_node::{
    Caller, CheckpointTask, Effect, Envelope, EpochOrder, Input, Job, JobKind, Now, WalPosition,
    WalSpan, Worker, WorkerId, WorkerStatus,
};
use kore_storage::WalReader;
use kore_wire::Leadership;
use slab::Slab;
use tokio::sync::oneshot;
use tracing::{debug, warn};

use super::outgoing::OutputBuffers;
use crate::disk::checkpointer::Checkpointer;
use crate::disk::flush_queue::FlushQueue;
use crate::disk::maintenance::{TrimPoints, is_disk_full_or_halt};
use crate::disk::wal_scrub;
use crate::error::IdentityMismatch;
use crate::os::threads::Runtimes;
use crate::os::{clock, restart};
use crate::peer::Peers;
use crate::shared::inbox::InboxMessage;
use crate::shared::node::Node;
use crate::shared::responses::ReplyTo;
use crate::{Error, halt, metrics};

/// The handles through which all workers reach the disk.
#[derive(Clone)]
pub struct DiskHandles {
    pub flush_queue: Arc<FlushQueue>,
    pub log: WalReader,
    pub trim_points: Arc<TrimPoints>,
    pub checkpointer: Arc<Checkpointer>,
}

/// One [`Worker`], and the callers that wait for it.
pub struct WorkerDriver {
    id: WorkerId,
    worker: Worker,
    effects: Vec<Effect>,
    node: Arc<Node>,
    peers: Arc<Peers>,
    disks: DiskHandles,
    runtimes: Runtimes,
    /// The jobs in progress, indexed by the low half of their [`Caller`]: who waits for each, its
    /// kind and partition, and when it was queued.
    jobs: Slab<(ReplyTo, JobKind, PartitionId, Instant)>,
    statuses: Slab<oneshot::Sender<WorkerStatus>>,
}

impl WorkerDriver {
    pub fn new(
        id: WorkerId,
        worker: Worker,
        peers: &Arc<Peers>,
        disks: DiskHandles,
        runtimes: &Runtimes,
    ) -> Self {
        Self {
            id,
            worker,
            effects: Vec::new(),
            node: peers.node.clone(),
            peers: peers.clone(),
            disks,
            runtimes: runtimes.clone(),
            jobs: Slab::new(),
            statuses: Slab::new(),
        }
    }

    /// Loads the checkpoints of this worker's Raft groups, or the map that was saved with them. Returns
    /// the size of their files.
    pub fn load(&mut self, out: &mut OutputBuffers) -> u64 {
        let (node, id) = (self.node.clone(), self.id);
        if id == WorkerId::SYSTEM
            && let Some(map) = node.checkpoints.load_map().unwrap_or_else(|error| halt(error))
            && let Err(cause) = self.worker.load_map(&map)
        {
            halt(Error::SavedMap(cause));
        }
        let mut bytes = 0;
        let ours = |&group: &RaftGroupId| node.worker_of(group.into()) == id;
        for group in node.checkpoints.groups().into_iter().filter(ours) {
            let decoded =
                node.checkpoints.load_with(group, |it| self.worker.decode_checkpoint(group, it));
            match decoded.unwrap_or_else(|error| halt(error)) {
                Ok(checkpoint) => self.worker.load(checkpoint, &mut self.effects),
                Err(cause) => halt(Error::Checkpoint { group, cause }),
            }
            self.carry_out_effects(out);
            bytes += node.checkpoints.file_bytes(group);
        }
        bytes
    }

    pub fn replay(&mut self, chunks: &[(u64, Bytes)], out: &mut OutputBuffers) {
        for &(position, ref chunk) in chunks {
            if let Err(cause) = self.worker.replay(WalPosition(position), chunk, &mut self.effects)
            {
                halt(Error::Replay { position, cause });
            }
            self.carry_out_effects(out);
            // No consumer is listening yet.
            out.forget_published();
        }
    }

    pub fn salvage(&mut self, chunks: &[(bool, Bytes)]) {
        chunks.iter().for_each(|(follows_hole, chunk)| self.worker.salvage(*follows_hole, chunk));
    }

    pub fn jobs_in_flight(&self) -> usize {
        self.jobs.len()
    }

    pub fn replayed_members(&self) -> Option<usize> {
        self.worker.replayed_members()
    }

    pub fn step(&mut self, now: Now, input: Input) {
        if !matches!(&input, Input::Peer { envelope, .. } if !has_saved_epochs(&self.peers, &self.runtimes, envelope))
        {
            self.worker.step(now, input, &mut self.effects);
        }
    }

    /// Returns the [`Caller`] for a new job, whose response will go to `reply_to`. The high half is
    /// this worker's ID.
    pub fn register_job(&mut self, reply_to: ReplyTo, job: &Job, queued: Instant) -> Caller {
        let index = self.jobs.insert((reply_to, job.kind(), job.partition(), queued));
        Caller((self.id.0 as u64) << u32::BITS | index as u64)
    }

    /// Routes a job's response. If its Raft group has migrated here, the response goes back to the
    /// worker that registered the job.
    pub fn reply(&mut self, caller: Caller, mut response: Response, out: &mut OutputBuffers) {
        match WorkerId((caller.0 >> u32::BITS) as usize) {
            ours if ours == self.id => {
                let (reply_to, kind, partition, queued) =
                    self.jobs.remove(caller.0 as u32 as usize);
                if let Response::NotAttempted(refusal) = &mut response {
                    refusal.name_partition(partition, self.node.layout);
                }
                metrics::answered(kind, &response, clock::instant() - queued);
                out.reply(reply_to, response);
            }
            theirs => self.node.inbox(theirs).post_message(InboxMessage::Reply(caller, response)),
        }
    }

    pub fn request_status(
        &mut self,
        now: Now,
        to: oneshot::Sender<WorkerStatus>,
        input: impl FnOnce(Caller) -> Input,
    ) {
        let caller = Caller(self.statuses.insert(to) as u64);
        self.step(now, input(caller));
    }

    /// Decodes a peer's envelopes and gives them to the worker. Returns how many there were.
    pub fn step_envelopes(&mut self, now: Now, from: NodeId, bytes: &[u8]) -> usize {
        let admits = |envelope: &Envelope| has_saved_epochs(&self.peers, &self.runtimes, envelope);
        let count = self.worker.step_envelopes(now, from, bytes, &admits, &mut self.effects);
        count.inspect_err(|error| warn!(%from, %error, "dropped malformed envelopes")).unwrap_or(1)
    }

    pub fn finish(&mut self, now: Now, ends_round: bool, out: &mut OutputBuffers) {
        let finish = if ends_round { Worker::finish } else { Worker::relay };
        finish(&mut self.worker, now, &mut self.effects);
        self.carry_out_effects(out);
    }

    fn carry_out_effects(&mut self, out: &mut OutputBuffers) {
        let mut effects = std::mem::take(&mut self.effects);
        self.node.events.prefetch_for(effects.iter().filter_map(|effect| match effect {
            Effect::Events(change) => Some(change),
            _ => None,
        }));
        effects.drain(..).for_each(|effect| self.carry_out(effect, out));
        self.effects = effects;
    }

    fn carry_out(&mut self, effect: Effect, out: &mut OutputBuffers) {
        let node = &self.node;
        match effect {
            Effect::Reply { caller, mut response } => {
                self.peers.fence.name_processes(&mut response);
                self.reply(caller, response, out);
            }
            Effect::Status { caller, status } => {
                out.report(self.statuses.remove(caller.0 as usize), status);
            }
            Effect::Send { to, mut envelope } => {
                envelope.set_holder_epochs(|node| self.peers.fence.of(node));
                out.send(to, envelope);
            }
            Effect::SendUnlessEventsAreMissing { to, envelope } => {
                if !node.events.misses_events(|it| node.group_of(it) == envelope.group()) {
                    out.send(to, envelope);
                }
            }
            Effect::SendRun { to, run } => out.send_run(to, &run),
            Effect::SendLocal { to, envelope } if envelope.is_routine() => {
                node.inbox(to).post_routine(Input::Local(envelope));
            }
            Effect::SendLocal { to, envelope } => node.inbox(to).post([Input::Local(envelope)]),
            Effect::Migrate { group: raft_group, to, migration } => {
                debug!(%raft_group, from = self.id.0, to = to.0, "migrated a partition");
                node.set_worker(raft_group, to);
                node.inbox(to).post([Input::MigrateIn(migration)]);
            }
            Effect::Forward { to, input } => node.inbox(to).post([*input]),
            Effect::Write(chunk) => {
                metrics::local(|it| it.wal_bytes.add(chunk.len() as u64));
                out.write(self.id, chunk);
            }
            Effect::Read { group, ticket, spans } => self.read(group, ticket, spans),
            Effect::Trim { before } => self.disks.trim_points.set(self.id, before.0),
            Effect::LargestRaftGroup { bytes } => {
                self.disks.checkpointer.ledger.set_largest(self.id, bytes);
            }
            Effect::VoteNeedsRoom => self.disks.checkpointer.ledger.log_reserve.note_election(),
            Effect::Unsaved { bytes } => self.disks.checkpointer.ledger.set_unsaved(self.id, bytes),
            Effect::Withhold { log, from } => {
                node.withhold(log, from);
                if from.is_none() {
                    out.publish(log.stream, log.partition);
                }
            }
            Effect::ReserveMemory { bytes } => {
                node.reserved_memory.lock().insert(self.id, bytes);
            }
            Effect::Restart { lost } => {
                let error = Error::StateLost(lost);
                warn!("{error}");
                if let Err(error) = restart::in_place() {
                    warn!(%error, "cannot start again");
                }
                halt(error)
            }
            Effect::Checkpoint { group, task: CheckpointTask::Read { to, from, max_bytes } }
                if to != node.id && node.bulk.is_limited() =>
            {
                let (bulk, checkpointer) = (node.bulk.clone(), self.disks.checkpointer.clone());
                self.runtimes.peers.spawn(async move {
                    bulk.wait_in_line().await;
                    let max_bytes = max_bytes.min(bulk.share());
                    checkpointer.queue(group, CheckpointTask::Read { to, from, max_bytes });
                });
            }
            Effect::SnapshotSent(bytes) => node.bulk.count_sent(bytes),
            Effect::SnapshotReceived(bytes) => node.bulk.count_received(bytes),
            Effect::Links(readings) => {
                node.inbox(self.id).post_routine(node.bulk.sample(*readings))
            }
            Effect::Checkpoint { group: raft_group, task } => {
                self.disks.checkpointer.queue(raft_group, task)
            }
            Effect::Events(change) => self.change_events(&change, out),
            Effect::Time { now, age, id_time, origin } => {
                node.view.set_time(now, age, id_time);
                node.view.set_time_for_backups(origin);
            }
            Effect::Clocks(status) => node.view.set_clocks(status),
            Effect::Map(map) if map.is_retired(node.id) => {
                halt(Error::IdentityMismatch(IdentityMismatch::Retired))
            }
            Effect::Map(map) => node.view.set_map(map),
            Effect::Compaction { from: to, progress } => {
                let progress = node.events.hear_progress(to, progress);
                if !progress.is_empty() {
                    node.inbox(WorkerId::SYSTEM).post([Input::Compaction { to, progress }]);
                }
            }
            Effect::StagingRoom(peer, room) => node.staging.lock().hear(peer, room),
            Effect::StagedBytes(bytes) => node.staging.lock().set_staged(self.id, bytes),
            Effect::ShortOfMemory(peer, is_short) => node.view.set_short_of_memory(peer, is_short),
            Effect::SiteLease(ends) => node.view.set_site_lease(ends),
            Effect::MapCurrent { as_of } => node.view.set_map_current(as_of),
            Effect::Leader { group, leader, term } => {
                metrics::local(|it| it.elections_won.add((leader == Some(node.id)).into()));
                node.view.set_leader(Leadership { group, leader, term });
            }
            Effect::LeaderElsewhere { group: raft_group, leader, term } => {
                let (group, leader) = (raft_group.into(), Some(leader));
                node.view.add_leader_update(Leadership { group, leader, term });
            }
            Effect::SlowNodes(nodes) => node.view.set_slow_nodes(nodes),
            Effect::Hot(partition) if node.load.keeps_hot_homes(node.inbox(self.id)) => {
                node.hot_partitions.mark(partition)
            }
            Effect::Hot(partition) => node.hot_partitions.announce(partition),
            Effect::Share(share, groups) => node.shares.learn(clock::instant(), share, &groups),
            Effect::Proven => node.proven.notify_one(),
            Effect::Trusted => node.trusted.notify_waiters(),
            Effect::ClocksJudged { are_accepted } => {
                _ = node.clocks_accepted.send_replace(are_accepted)
            }
            Effect::Stopped => node.stopped.notify_one(),
            Effect::MapsDiffered { version } => tracing::error!(
                "this voter had computed another map than the cluster's of version {version}, and \
                 goes on from the cluster's. Please report this"
            ),
            Effect::Repaired => self.disks.flush_queue.forget_damage(),
        }
    }

    /// Changes the stored events, and tells the consumers that may be waiting for that.
    fn change_events(&self, change: &EventsChange, out: &mut OutputBuffers) {
        let applied = self.node.events.apply(change, || self.node.view.time().0);
        match *change {
            EventsChange::Publish { stream, partition, ref events, .. } => {
                metrics::local(|it| it.events_appended.add(events.len() as u64));
                // On a full disk the `event-flush` thread has writes refused.
                is_disk_full_or_halt(applied);
                return out.publish(stream, partition);
            }
            EventsChange::PublishBundle { log, ref bundle, .. } => {
                metrics::local(|it| it.events_appended.add(bundle.count.into()));
                is_disk_full_or_halt(applied);
                return out.publish(log.stream, log.partition);
            }
            EventsChange::DeleteBefore { stream, partition, .. } => {
                out.publish_deletion(stream, partition)
            }
            EventsChange::Discard { partition } => self.node.withhold_nothing(partition),
            EventsChange::Resume { partition, ref next_offsets } => {
                next_offsets.keys().for_each(|&stream| out.publish(stream, partition))
            }
            _ => {}
        }
        applied.unwrap_or_else(|error| halt(error));
    }

    /// Reads old Raft entries from the log on another thread, and posts them to the worker.
    fn read(&self, group: GroupId, ticket: u64, spans: Vec<WalSpan>) {
        let (id, node, log) = (self.id, self.node.clone(), self.disks.log.clone());
        self.runtimes.peers.spawn_blocking(move || {
            let spans = log.read(spans.iter().map(|span| (span.position.0, span.len)));
            let spans = spans.inspect_err(wal_scrub::report).unwrap_or_default();
            node.inbox(id).post([Input::Read { group, ticket, spans }]);
        });
    }
}

/// Whether the epochs that the envelope names are saved. If not, it begins to save them, and the
/// replica will be told again.
fn has_saved_epochs(peers: &Arc<Peers>, runtimes: &Runtimes, envelope: &Envelope) -> bool {
    let mut has_saved = true;
    for (node, epoch) in envelope.holder_epochs() {
        if node != peers.node.id && peers.fence.compare(node, epoch) == EpochOrder::Newer {
            has_saved = false;
            let peers = peers.clone();
            runtimes.peers.spawn(async move { peers.fence.accept(node, epoch).await });
        }
    }
    has_saved
}
