//! Admission control: a fair queue for clients' jobs, which sheds load. See `journal/overload.md`.
//!
//! A *job* is a client's request that has been validated and routed. An iteration of the event loop
//! handles every message from a peer, because that work is already half done, but starts only a
//! limited number of jobs. So under any load, iterations stay short and started work finishes. No
//! work has been done for a queued job, so refusing it wastes nothing.
//!
//! - Each partition has one queue for reads and one for batches, and the queues are served
//!   round-robin. So a hot partition delays only itself. Clients that read before they write are
//!   throttled at the read, because only those that get past it come back with a batch.
//! - A burst, or the backlog from a stall or a failover, is left to drain. Jobs are shed only if
//!   the congestion persists.
//! - Reads are shed long before batches. Refusing a batch wastes the reads that led to it, and costs
//!   a third of what committing it would.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::time::Duration;

use kore_model::{Instant, NotAttempted, PartitionId};
use kore_partition::rare;

use super::leader_state::BUSY;
use super::replica_table::ReplicaTable;
use crate::Caller;
use crate::context::Context;
use crate::job::JobBody;
use crate::state::LogFill;

/// The queue is congested if a job has waited this long. This is well below the silence after which
/// a client suspects a node.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// Congestion that lasts longer than this is overload, and not a passing backlog.
const OVERLOAD_AFTER: Duration = Duration::from_secs(3);
/// Congestion that returns within this time counts as continuous.
const CONGESTION_GAP_MAX: Duration = Duration::from_secs(1);
/// Overload is remembered for longer, because clients stay away for a while once they are refused. If
/// it were forgotten meanwhile, they would build up another backlog, and all be refused again.
const OVERLOAD_GAP_MAX: Duration = Duration::from_secs(5);
/// Under overload, a job is refused as it arrives if the first in its queue has waited this long. Its
/// memory and its socket are then still in the CPU's cache. One that has itself waited twice as long
/// is refused too.
const READ_WAIT_MAX: Duration = Duration::from_millis(25);
const BATCH_WAIT_MAX: Duration = Duration::from_millis(150);
/// The answer under overload, which is unlikely to end sooner.
const OVERLOADED: NotAttempted = NotAttempted::Busy { retry_after: LONG_WAIT };
/// A log write that has waited longer than this shows that the disk has a queue. Batches then wait
/// here, where they can still be refused.
const SYNC_MAX: Duration = Duration::from_millis(200);

/// The jobs that wait to start on one shard.
#[derive(Debug, Default)]
pub(super) struct AdmissionQueue {
    /// The jobs, each with the time that it arrived. No queue in the map is empty.
    queues: BTreeMap<QueueKey, VecDeque<(Instant, QueuedRequest)>>,
    last_served: QueueKey,
    bytes: usize,
    /// How many jobs have started in this iteration.
    started: usize,
    /// When the current congestion was first and last seen.
    congestion: Option<Range<Instant>>,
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
}

impl AdmissionQueue {
    /// Returns the request if it may start at once. Otherwise queues it, or refuses it if there is
    /// no room.
    pub fn offer(
        &mut self,
        to: PartitionId,
        request: QueuedRequest,
        replicas: &ReplicaTable,
        cx: &mut Context,
    ) -> Option<QueuedRequest> {
        let key = QueueKey {
            partition: to,
            is_read: matches!(
                request.body,
                JobBody::Read(_) | JobBody::UnconfirmedRead(_) | JobBody::FollowerPage(..)
            ),
        };
        if self.queues.is_empty() && self.has_room(cx) && self.is_unblocked(key, replicas, cx) {
            self.started += 1;
            return Some(request);
        }
        // A quarter of the space is reserved for requests whose own queue is empty.
        let most = cx.state.config.queued_bytes;
        let room = if self.queues.contains_key(&key) { most / 4 * 3 } else { most };
        if self.must_shed(key, cx.now.instant) {
            rare!("a job was shed from the admission queue");
            self.note_congestion(cx.now.instant);
            cx.refuse(request.caller, OVERLOADED);
        } else if self.bytes < room {
            rare!("a job waited in the admission queue");
            self.bytes += request.body.bytes();
            self.queues.entry(key).or_default().push_back((cx.now.instant, request));
        } else {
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
            self.started = 0;
            return None;
        };
        let queue = self.queues.get_mut(&key).expect("it was just found");
        let (_, request) = queue.pop_front().expect("no queue is empty");
        if queue.is_empty() {
            self.queues.remove(&key);
        }
        (self.last_served, self.started) = (key, self.started + 1);
        self.bytes -= request.body.bytes();
        Some((key.partition, request))
    }

    /// Looks for congestion, and refuses the requests that have waited too long.
    pub fn tick(&mut self, cx: &mut Context) {
        assert_eq!(self.queues.is_empty(), self.bytes == 0, "the queued bytes are miscounted");
        let now = cx.now.instant;
        let gap_max = if self.is_overloaded() { OVERLOAD_GAP_MAX } else { CONGESTION_GAP_MAX };
        self.congestion.take_if(|congestion| now - congestion.end > gap_max);
        if self.queues.values().any(|queue| now - queue[0].0 > LONG_WAIT) {
            self.note_congestion(now);
        }
        let is_overloaded = self.is_overloaded();
        self.queues.retain(|key, queue| {
            queue.retain(|&(since, ref request)| {
                let is_overdue =
                    now >= request.deadline || (is_overloaded && now - since > 2 * key.wait_max());
                if is_overdue {
                    rare!("a job was shed from the admission queue");
                    self.bytes -= request.body.bytes();
                    cx.refuse(request.caller, BUSY);
                }
                !is_overdue
            });
            !queue.is_empty()
        });
    }

    fn note_congestion(&mut self, now: Instant) {
        self.congestion.get_or_insert(now..now).end = now;
    }

    fn is_overloaded(&self) -> bool {
        self.congestion.as_ref().is_some_and(|it| it.end - it.start > OVERLOAD_AFTER)
    }

    fn must_shed(&self, key: QueueKey, now: Instant) -> bool {
        self.is_overloaded()
            && self.queues.get(&key).is_some_and(|queue| now - queue[0].0 > key.wait_max())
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
            return cx.state.wal.oldest_unsynced_wait(now) <= SYNC_MAX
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
