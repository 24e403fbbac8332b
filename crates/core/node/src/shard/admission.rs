//! Admission control: a fair queue for clients' jobs. See `journal/overload.md`.
//!
//! A *job* is a client's request that has been validated and routed. An iteration of the event loop
//! handles every message from a peer, because that work is already half done, but starts only a
//! limited number of jobs. So under any load, iterations stay short and started work finishes. No
//! work has been done for a queued job, so refusing it wastes nothing.
//!
//! - Each partition has one queue for reads and one for batches, and the queues are served
//!   round-robin. So a hot partition delays only itself. Clients that read before they write are
//!   throttled at the read, because only those that get past it come back with a batch.
//! - The backlog is left to drain, unless the [`OverloadGate`] finds that it will not. The driver then
//!   refuses the excess before it gets here, and the jobs that have waited too long are refused too.
//! - The gate's share applies to the groups whose jobs have waited, or to all that the shard leads if its
//!   thread is what they waited for. Nodes that send batches to those groups are told of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use kore_model::{Instant, NodeId, PartitionId, RaftGroupId, Share};
use kore_partition::rare;

use super::leader_state::BUSY;
use super::overload_gate::{MESSAGES_PER_ITERATION, OverloadGate, SLOW_SYNC};
use super::raft_group_replica::RaftGroupReplica;
use super::replica_table::ReplicaTable;
use super::unlogged_reads::is_small_read;
use crate::context::Context;
use crate::envelope::PeerMessage;
use crate::job::JobBody;
use crate::state::LogFill;
use crate::{Caller, Effect};

/// Under overload, a job is refused once it has waited this long. Refusing a batch wastes the reads that led to it.
const READ_WAIT_MAX: Duration = Duration::from_millis(30);
const BATCH_WAIT_MAX: Duration = Duration::from_millis(60);
/// While the disk's queue is longer than this, batches wait here, where they can still be refused. Those of a
/// group whose followers commit without that disk need not wait.
const DISK_QUEUE_MAX: Duration = Duration::from_millis(200);

/// The jobs that wait to start on one shard.
#[derive(Debug, Default)]
pub(super) struct AdmissionQueue {
    /// The jobs, each with the time that it arrived. No queue in the map is empty.
    queues: BTreeMap<QueueKey, VecDeque<(Instant, QueuedRequest)>>,
    last_served: QueueKey,
    jobs: usize,
    bytes: usize,
    /// How many jobs have started in this iteration.
    started: usize,
    /// The worker's count of inputs when this iteration began.
    inputs: u64,
    gate: OverloadGate,
    /// Whether any iteration has been full in the gate's period.
    was_thread_behind: bool,
    /// While the gate is closed: the groups that it limits, and those that have sent the shard batches in
    /// this period, each with its leader.
    limited: BTreeSet<RaftGroupId>,
    senders: BTreeMap<RaftGroupId, NodeId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct QueueKey {
    partition: PartitionId,
    is_read: bool,
}

impl QueueKey {
    fn wait_max(self) -> Duration {
        if self.is_read { READ_WAIT_MAX } else { BATCH_WAIT_MAX }
    }
}

/// A client's job that has yet to start.
#[derive(Debug)]
pub(super) struct QueuedRequest {
    pub caller: Caller,
    pub body: JobBody,
    pub deadline: Instant,
    /// Whether overload may refuse it. A group coordinator's job, for one, must get through.
    pub is_sheddable: bool,
}

impl AdmissionQueue {
    /// Returns the request if it may start at once. Otherwise queues it, or refuses it if there is
    /// no room.
    pub fn offer(
        &mut self,
        to: PartitionId,
        request: QueuedRequest,
        is_bulk: bool,
        replicas: &ReplicaTable,
        cx: &mut Context,
    ) -> Option<QueuedRequest> {
        self.gate.note_arrival(is_bulk);
        let key = QueueKey {
            partition: to,
            is_read: match &request.body {
                JobBody::Read(_) | JobBody::UnconfirmedRead(_) | JobBody::FollowerPage(..) => true,
                JobBody::Batch(plan) => is_small_read(plan),
                _ => false,
            },
        };
        if self.queues.is_empty() && self.has_room(cx) && self.is_unblocked(key, replicas, cx) {
            self.started += 1;
            return Some(request);
        }
        // A quarter of the space is reserved for requests whose own queue is empty.
        let most = cx.state.config.queued_bytes;
        let room = if self.queues.contains_key(&key) { most / 4 * 3 } else { most };
        if self.bytes < room {
            rare!("a job waited in the admission queue");
            (self.jobs, self.bytes) = (self.jobs + 1, self.bytes + request.body.bytes());
            self.queues.entry(key).or_default().push_back((cx.now.instant, request));
        } else {
            self.gate.note_dropped();
            cx.refuse(request.caller, BUSY);
        }
        None
    }

    /// Takes the next request that may start. The shard calls this at the end of each iteration
    /// until it returns `None`, which also resets the count for the next iteration.
    pub fn pop_next(
        &mut self,
        replicas: &ReplicaTable,
        cx: &Context,
    ) -> Option<(PartitionId, QueuedRequest)> {
        let Some(key) = self.next_queue(replicas, cx) else {
            let inputs = cx.state.inputs - std::mem::replace(&mut self.inputs, cx.state.inputs);
            self.was_thread_behind |= !self.has_room(cx) || inputs > MESSAGES_PER_ITERATION;
            self.gate.note_iteration(std::mem::take(&mut self.started), self.jobs, inputs);
            return None;
        };
        let queue = self.queues.get_mut(&key).expect("it was just found");
        let (_, request) = queue.pop_front().expect("no queue is empty");
        if queue.is_empty() {
            self.queues.remove(&key);
        }
        (self.last_served, self.started) = (key, self.started + 1);
        (self.jobs, self.bytes) = (self.jobs - 1, self.bytes - request.body.bytes());
        Some((key.partition, request))
    }

    /// Notes that the leader of `group`, on `node`, has sent the shard a message about a batch.
    #[inline]
    pub fn note_sender(&mut self, node: NodeId, group: RaftGroupId) {
        if !self.limited.is_empty() {
            self.senders.insert(group, node);
        }
    }

    /// Takes the share of another shard's groups.
    pub fn hear_share(&mut self, share: Share, groups: Vec<RaftGroupId>, cx: &mut Context) {
        if !groups.iter().any(|it| self.limited.contains(it)) {
            self.gate.note_others_share(cx.now.instant, share);
            cx.effects.push(Effect::Share(share, groups));
        }
    }

    /// Runs the gate, and refuses the requests that have waited too long.
    pub fn tick(&mut self, replicas: &ReplicaTable, cx: &mut Context) {
        assert_eq!(self.queues.is_empty(), self.bytes == 0, "the queued bytes are miscounted");
        let now = cx.now.instant;
        if cx.state.wal.queue_wait(now) > SLOW_SYNC {
            self.gate.note_slow_disk();
        }
        let in_flight = || replicas.iter().map(RaftGroupReplica::batches_in_flight).sum::<usize>();
        if self.gate.tick(now, || self.jobs + in_flight()) {
            self.announce_share(replicas, cx);
        }
        let is_overloaded = self.gate.share().is_some();
        self.queues.retain(|key, queue| {
            queue.retain(|&(since, ref request)| {
                let is_shed = is_overloaded && request.is_sheddable && now - since > key.wait_max();
                let is_refused = is_shed || now >= request.deadline;
                if is_refused {
                    rare!("a job was shed from the admission queue");
                    (self.jobs, self.bytes) = (self.jobs - 1, self.bytes - request.body.bytes());
                    self.gate.note_dropped();
                    cx.refuse(request.caller, if is_shed { Share::REFUSAL } else { BUSY });
                }
                !is_refused
            });
            !queue.is_empty()
        });
    }

    fn announce_share(&mut self, replicas: &ReplicaTable, cx: &mut Context) {
        let was_thread_behind = std::mem::take(&mut self.was_thread_behind);
        let senders = std::mem::take(&mut self.senders);
        let (share, groups) = if let Some(share) = self.gate.share() {
            let layout = cx.state.map.layout();
            self.limited.extend(self.queues.keys().map(|key| layout.group_of(key.partition)));
            if was_thread_behind {
                self.limited.extend(replicas.iter().map(|it| it.applier.state.id()));
            }
            self.limited.retain(|&it| replicas.get(it).is_some_and(|it| it.raft.is_leader()));
            (share, Vec::from_iter(self.limited.iter().copied()))
        } else if self.limited.is_empty() {
            return;
        } else {
            // The gate has just opened. Clients that hold calls should not wait for the share to lapse.
            (Share::ALL, Vec::from_iter(std::mem::take(&mut self.limited)))
        };
        for (group, node) in senders {
            cx.send(node, group.into(), PeerMessage::Share(share, groups.clone()));
        }
        cx.effects.push(Effect::Share(share, groups));
    }

    fn next_queue(&self, replicas: &ReplicaTable, cx: &Context) -> Option<QueueKey> {
        if !self.has_room(cx) {
            return None;
        }
        let after = self.queues.range((Excluded(self.last_served), Unbounded));
        let queues = after.chain(self.queues.range(..=self.last_served));
        queues.map(|(&key, _)| key).find(|&key| self.is_unblocked(key, replicas, cx))
    }

    fn is_unblocked(&self, key: QueueKey, replicas: &ReplicaTable, cx: &Context) -> bool {
        let now = cx.now.instant;
        let group = cx.state.map.layout().group_of(key.partition);
        let is_window_open = || replicas.get(group).is_none_or(|it| it.has_room_for_batch(now));
        if !key.is_read {
            let is_prompt = || replicas.get(group).is_none_or(|it| it.raft.is_applying_promptly());
            return (cx.state.wal.queue_wait(now) <= DISK_QUEUE_MAX || is_prompt())
                && cx.log_fill() == LogFill::Roomy
                && is_window_open();
        }
        // Reads do not overtake batches that wait for the leader's window. Otherwise every client
        // would get past its read, only to be refused its batch.
        let first_arrival = |key| self.queues.get(&key).map(|queue| queue[0].0);
        let is_behind_batch = first_arrival(QueueKey { is_read: false, ..key })
            .is_some_and(|batch| Some(batch) < first_arrival(key));
        !is_behind_batch || is_window_open()
    }

    fn has_room(&self, cx: &Context) -> bool {
        self.started < cx.state.config.jobs_per_iteration
    }
}
