//! Where clients' jobs wait when there are more than one turn should start.
//!
//! A turn does all that its peers ask, since that work is half done, and starts only so many jobs.
//! So however much is offered, turns stay short and what has begun gets finished. Nothing has been
//! done for the jobs that wait here, and refusing them wastes nothing.
//!
//! - Each partition has a line for reads and one for batches, and the lines take turns. So a hot
//!   partition waits behind itself. And clients that read before they write are held up at the
//!   read, since only those who got past it come back with a batch.
//! - A burst, or the backlog from a stall or a failover, is left to drain. Only a crowd that stays
//!   is refused.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::time::Duration;

use kore_model::{Instant, PartitionId};
use kore_partition::rare;

use super::leader_state::BUSY;
use crate::Caller;
use crate::job::JobBody;
use crate::context::Context;

/// A job that has waited this long is part of a crowd. It is well short of the silence at which a
/// client doubts a node.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// A crowd that lasts longer is no backlog, but overload.
const OVERLOAD_AFTER: Duration = Duration::from_secs(3);
/// A crowd that is back within this long never left.
const CONGESTION_GAP_MAX: Duration = Duration::from_secs(1);
/// No disk takes this long over one sync. It has a queue, and batches had better wait here.
const SYNC_MAX: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) struct AdmissionQueue {
    /// None is empty.
    queues: BTreeMap<QueueKey, VecDeque<(Instant, QueuedRequest)>>,
    last_served: QueueKey,
    bytes: usize,
    /// In this turn.
    started: usize,
    /// From when the present crowd was first seen to when it was last.
    congestion: Option<Range<Instant>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct QueueKey {
    partition: PartitionId,
    is_read: bool,
}

#[derive(Debug)]
pub(super) struct QueuedRequest {
    pub caller: Caller,
    pub body: JobBody,
    pub deadline: Instant,
}

impl AdmissionQueue {
    /// Gives the visitor back if it may start at once.
    pub fn offer(
        &mut self,
        to: PartitionId,
        request: QueuedRequest,
        cx: &mut Context,
    ) -> Option<QueuedRequest> {
        let key = QueueKey {
            partition: to,
            is_read: matches!(request.body, JobBody::Read(_) | JobBody::UnconfirmedRead(_)),
        };
        if self.queues.is_empty() && self.has_room(cx) && key.is_unblocked(cx) {
            self.started += 1;
            return Some(request);
        }
        // A quarter is kept for those who have nobody ahead of them.
        let most = cx.state.config.queued_bytes;
        let room = if self.queues.contains_key(&key) { most / 4 * 3 } else { most };
        if self.bytes < room {
            rare!("a job waited in the admission queue");
            self.bytes += request.body.bytes();
            self.queues.entry(key).or_default().push_back((cx.now.instant, request));
        } else {
            cx.refuse(request.caller, BUSY);
        }
        None
    }

    /// The next visitor that may start. Call it at the end of each turn, until there is none.
    pub fn pop_next(&mut self, cx: &Context) -> Option<(PartitionId, QueuedRequest)> {
        let Some(key) = self.next_queue(cx) else {
            self.started = 0;
            return None;
        };
        let queue = self.queues.get_mut(&key).expect("it was just found");
        let (_, request) = queue.pop_front().expect("no line is empty");
        if queue.is_empty() {
            self.queues.remove(&key);
        }
        (self.last_served, self.started) = (key, self.started + 1);
        self.bytes -= request.body.bytes();
        Some((key.partition, request))
    }

    /// Refuses those who are out of time, and under overload those who have waited long.
    pub fn tick(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        let has_waited = |since: Instant| now - since > LONG_WAIT;
        self.congestion.take_if(|congestion| now - congestion.end > CONGESTION_GAP_MAX);
        if self.queues.values().any(|queue| has_waited(queue[0].0)) {
            self.congestion.get_or_insert(now..now).end = now;
        }
        let is_overloaded = self
            .congestion
            .as_ref()
            .is_some_and(|congestion| congestion.end - congestion.start > OVERLOAD_AFTER);
        self.queues.retain(|_, queue| {
            queue.retain(|&(since, ref request)| {
                let is_shed = now >= request.deadline || (is_overloaded && has_waited(since));
                if is_shed {
                    rare!("a job was shed from the admission queue");
                    self.bytes -= request.body.bytes();
                    cx.refuse(request.caller, BUSY);
                }
                !is_shed
            });
            !queue.is_empty()
        });
    }

    fn next_queue(&self, cx: &Context) -> Option<QueueKey> {
        self.has_room(cx).then_some(())?;
        let after = self.queues.range((Excluded(self.last_served), Unbounded));
        let queues = after.chain(self.queues.range(..=self.last_served));
        queues.map(|(&key, _)| key).find(|key| key.is_unblocked(cx))
    }

    fn has_room(&self, cx: &Context) -> bool {
        self.started < cx.state.config.jobs_per_iteration
    }
}

impl QueueKey {
    fn is_unblocked(self, cx: &Context) -> bool {
        self.is_read || cx.state.wal.oldest_unsynced_wait(cx.now.instant) <= SYNC_MAX
    }
}
