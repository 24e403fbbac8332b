//! One call across all its attempts: what each response means for it, and what its caller is told.
//!
//! Once any copy may have been run, only a final outcome can resolve the call. If a later copy is
//! not attempted, the caller is still told that the outcome is unknown.

use std::time::Duration;

use kore_control::{ClusterMap, GroupId, MetadataChange, MetadataProposal};
use kore_model::{
    Batch, Catalog, Instant, Invalid, Layout, NodeId, NotAttempted, PartitionId, Request, Response,
    Ticket, UnknownOutcome, limits, prefetch, prefetch_shared,
};
use kore_wire::CallOptions;
use rand::Rng;

use super::ClientTask;
use super::backoff::{RetryBudget, backoff};
use super::read_confirmation::Confirmation;
use super::repeats::RequestDigest;

/// Retries after a leader change that have no backoff. A batch can meet two leadership transfers in
/// a row: its home's and another partition's.
const IMMEDIATE_RETRIES: u32 = 2;
/// A younger call has waited for no more than a leadership transfer, and is not staggered.
const BACKLOG_AGE: Duration = Duration::from_millis(40);
const STAGGER_MAX: Duration = Duration::from_millis(400);
const PREFETCHED_PARTS: usize = 2;

/// The retry state of one call.
#[derive(Debug)]
pub struct PendingCall {
    pub task: ClientTask,
    pub stage: CallStage,
    pub deadline: Instant,
    pub attempts: u32,
    /// The call has been without a leader. Such a backlog is finite, so its retries do not use the
    /// budget: they may wait for a new leader that is busy with the rest of the backlog.
    pub has_lost_leader: bool,
    /// The partition that the latest copy went to in place of the batch's home, if any.
    pub coordinator: Option<PartitionId>,
    /// The latest copy was refused as busy, so the next had better go to another coordinator.
    pub was_busy: bool,
    /// The [partition](Self::partition) to which the last copy was routed.
    pub routed_to: Option<PartitionId>,
    /// A remote coordinator has responded that only the home can take this batch.
    pub must_send_to_home: bool,
    /// Set if the copy in flight is a get that the client will confirm.
    pub confirmation: Option<Box<Confirmation>>,
    /// Set if the call repeats one that has just failed.
    pub repeats: Option<RequestDigest>,
    /// Drawn when a share first limits the call. It is the last once the call has been refused.
    pub ticket: Option<Ticket>,
    pub submitted_at: Instant,
    /// The call's turn in a backlog. It is not sent again before this time.
    staggered_until: Option<Instant>,
    /// No retry starts after this time. It would probably be cut short by the deadline, and turn
    /// "not attempted" into "unknown".
    pub retry_cutoff: Instant,
    /// Set once any copy may have been run.
    unknown_outcome: Option<UnknownOutcome>,
    pub last_refusal: Option<NotAttempted>,
    map_check: MapCheck,
}

/// How far a call has got in checking that a table or stream really does not exist.
///
/// Any node's map may lack a new name, even that of a node that believes it leads the control
/// group. So a name is reported unknown only after a barrier through that group's log. See
/// `journal/names.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum MapCheck {
    NotStarted,
    AwaitingBarrier {
        token: u64,
    },
    /// The barrier returned this version. A map that is at least as new is authoritative.
    Version(u64),
}

/// What a call is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallStage {
    /// It is to be sent at this time or later, as soon as a leader is known.
    Ready(Instant),
    /// One copy is in flight.
    Sent { node: NodeId, group: GroupId, at: Instant },
    /// It waits for a map that was requested at this time or later.
    Refreshing(Instant),
}

impl PendingCall {
    pub fn new(now: Instant, task: ClientTask, timeout: Duration) -> Self {
        // No copy may be sent so late that it could find an undated ID forgotten.
        let is_undated = matches!(&task, ClientTask::Request(request)
            if matches!(&**request, Request::Batch(batch) if batch.undated_keep().is_some()));
        let timeout = if is_undated { timeout.min(limits::UNDATED_KEEP_MIN / 2) } else { timeout };
        Self {
            stage: if task == ClientTask::Refresh {
                CallStage::Refreshing(now)
            } else {
                CallStage::Ready(now)
            },
            task,
            deadline: now + timeout,
            attempts: 0,
            has_lost_leader: false,
            coordinator: None,
            was_busy: false,
            routed_to: None,
            must_send_to_home: false,
            confirmation: None,
            repeats: None,
            ticket: None,
            submitted_at: now,
            staggered_until: None,
            retry_cutoff: now + (timeout - timeout / 8),
            unknown_outcome: None,
            last_refusal: None,
            map_check: MapCheck::NotStarted,
        }
    }

    /// Returns the Raft group to send to. It is computed for each attempt, because a stream may
    /// have been dropped and created on other partitions.
    pub fn group(&self, catalog: &Catalog) -> Result<GroupId, Invalid> {
        let partition = self.partition(catalog)?;
        Ok(partition.map_or(GroupId::Control, |it| catalog.layout().group_of(it).into()))
    }

    /// The partition that the call is routed to, or `None` for the control group.
    pub fn partition(&self, catalog: &Catalog) -> Result<Option<PartitionId>, Invalid> {
        match &self.task {
            ClientTask::Request(request) if !self.is_awaiting_barrier() => {
                catalog.route(request).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Returns what to send: the task itself, or the barrier that checks a name.
    pub fn message(&self) -> ClientTask {
        match self.map_check {
            MapCheck::AwaitingBarrier { token } => {
                ClientTask::AlterCluster(MetadataProposal::new(token, MetadataChange::Barrier))
            }
            MapCheck::NotStarted | MapCheck::Version(_) => self.task.clone(),
        }
    }

    /// Whether the map is at least as new as the version that the barrier returned.
    pub fn is_map_recent_enough(&self, map: &ClusterMap) -> bool {
        matches!(self.map_check, MapCheck::Version(needed) if map.version >= needed)
    }

    /// Whether the next copy is a get's first. The client confirms only a first copy, and leaves
    /// any retry to the leader.
    pub fn is_first_get_attempt(&self) -> bool {
        self.attempts == 0
            && matches!(&self.task, ClientTask::Request(it) if matches!(**it, Request::Get(_)))
    }

    /// Returns the batch, if the next copy may go to a remote coordinator.
    pub fn batch_for_remote(&self) -> Option<&Batch> {
        self.batch().filter(|_| !self.must_send_to_home && !self.is_awaiting_barrier())
    }

    pub fn request(&self) -> Option<&Request> {
        if let ClientTask::Request(request) = &self.task { Some(request) } else { None }
    }

    pub fn prefetch_request(&self) {
        if let ClientTask::Request(request) = &self.task {
            prefetch_shared(request);
        }
    }

    pub fn prefetch_batch_parts(&self) {
        if let Some(Batch { conditions, writes, events, .. }) = self.batch() {
            prefetch(&conditions[..conditions.len().min(PREFETCHED_PARTS)]);
            prefetch(&writes[..writes.len().min(PREFETCHED_PARTS)]);
            prefetch(&events[..events.len().min(PREFETCHED_PARTS)]);
        }
    }

    pub fn timeout(&self) -> Duration {
        self.deadline - self.submitted_at
    }

    fn batch(&self) -> Option<&Batch> {
        if let Request::Batch(batch) = self.request()? { Some(batch) } else { None }
    }

    /// Whether this is a remote coordinator's response that the batch must go to its home.
    pub fn is_redirect_to_home(&self, response: &Response, layout: Layout) -> bool {
        let Response::NotAttempted(NotAttempted::NotLeader { partition, .. }) = *response else {
            return false;
        };
        let group = |partition: Option<_>| partition.map(|it| layout.group_of(it));
        self.coordinator.is_some() && group(partition) != group(self.coordinator)
    }

    fn is_awaiting_barrier(&self) -> bool {
        matches!(self.map_check, MapCheck::AwaitingBarrier { .. })
    }

    pub fn may_have_run(&self) -> bool {
        self.unknown_outcome.is_some()
    }

    /// Delays a call that has waited for a leader by a random time. Every client hears of a new
    /// leader at about the same moment. If they all sent their backlogs at once, calls that never
    /// needed the old leader would wait behind them.
    pub fn stagger(&mut self, now: Instant, rng: &mut impl Rng) {
        let waited = now - self.submitted_at;
        if waited > BACKLOG_AGE && self.staggered_until.is_none() {
            let spread = (2 * waited).min(STAGGER_MAX).min((self.deadline - now) / 4);
            let send_at =
                *self.staggered_until.insert(now + rng.random_range(Duration::ZERO..=spread));
            if let CallStage::Ready(at) = &mut self.stage {
                *at = send_at.max(*at);
            }
        }
    }

    /// Records that a copy is sent, and returns its options. The node gets less time than is left,
    /// so that its refusal can arrive before the deadline.
    pub fn send(&mut self, now: Instant, node: NodeId, group: GroupId) -> CallOptions {
        assert!(self.sent_to().is_none(), "a call must have only one copy in flight");
        self.stage = CallStage::Sent { node, group, at: now };
        self.attempts += 1;
        let left = self.deadline - now;
        CallOptions {
            timeout: left - left / 10,
            direct: true,
            coordinator: self.coordinator,
            unconfirmed: self.confirmation.is_some(),
            ticket: self.ticket,
        }
    }

    /// Handles the response to the copy in flight. Returns the caller's response if the call is
    /// finished.
    pub fn on_response(
        &mut self,
        now: Instant,
        response: Response,
        budget: &mut RetryBudget,
        rng: &mut impl Rng,
    ) -> Option<Response> {
        self.confirmation = None;
        // Following a leader change adds no load to an overloaded node, so it does not use the
        // retry budget.
        let (is_free, at_least) = match &response {
            &Response::Changed { map_version } if self.is_awaiting_barrier() => {
                (self.map_check, self.stage) =
                    (MapCheck::Version(map_version), CallStage::Refreshing(now));
                return None;
            }
            Response::NotAttempted(NotAttempted::NotLeader { .. })
            | Response::Unknown(UnknownOutcome::Interrupted) => (true, Duration::ZERO),
            Response::NotAttempted(NotAttempted::Invalid(invalid)) => {
                return self.invalid(now, invalid);
            }
            Response::NotAttempted(NotAttempted::Busy { retry_after }) => (false, *retry_after),
            Response::NotAttempted(_) | Response::Unknown(UnknownOutcome::TimedOut) => {
                (false, Duration::ZERO)
            }
            // No node sends these unless asked, and a caller must never mistake one for a row.
            Response::Unconfirmed(_) | Response::Term(_) | Response::Cut(_) => {
                (false, Duration::ZERO)
            }
            _ => return Some(response),
        };
        // A build is no overload, and may outlast any budget.
        let awaits_build =
            matches!(response, Response::NotAttempted(NotAttempted::IndexBuilding { .. }));
        match response {
            _ if self.is_awaiting_barrier() => {}
            Response::Unknown(unknown) => self.unknown_outcome = Some(unknown),
            Response::NotAttempted(reason) => self.last_refusal = Some(reason),
            _ => {}
        }
        self.has_lost_leader |= is_free;
        let is_immediate = is_free && self.attempts <= IMMEDIATE_RETRIES;
        let at = if is_immediate { now } else { now + at_least + backoff(self.attempts - 1, rng) };
        let at = at.max(self.staggered_until.unwrap_or(at));
        let is_affordable =
            at < self.retry_cutoff && (self.has_lost_leader || awaits_build || budget.spend());
        let failure = (!is_affordable)
            .then(|| self.failure(self.sent_to().and(self.coordinator.or(self.routed_to))));
        self.stage = CallStage::Ready(at);
        failure
    }

    /// Handles an invalid request. An unknown name may only mean that the node's map is stale, so
    /// it is checked first.
    fn invalid(&mut self, now: Instant, invalid: &Invalid) -> Option<Response> {
        let is_name = matches!(
            invalid,
            Invalid::UnknownTable(_) | Invalid::UnknownStream(_) | Invalid::UnknownPartition { .. }
        );
        if !is_name || matches!(self.task, ClientTask::AlterCluster(_)) {
            return Some(self.not_attempted_or_unknown(invalid.clone().into()));
        }
        self.last_refusal = Some(invalid.clone().into());
        self.stage = CallStage::Refreshing(now);
        None
    }

    /// Handles the map that the call was waiting for. Returns the caller's response if the call is
    /// finished.
    pub fn on_map_refreshed(
        &mut self,
        now: Instant,
        map: &ClusterMap,
        rng: &mut impl Rng,
    ) -> Option<Response> {
        if self.task == ClientTask::Refresh {
            return Some(Response::Changed { map_version: map.version });
        }
        let catalog = &map.catalog;
        let missing = match &self.last_refusal {
            Some(NotAttempted::Invalid(Invalid::UnknownTable(name))) => catalog.table(name).err(),
            Some(NotAttempted::Invalid(Invalid::UnknownStream(name))) => catalog.stream(name).err(),
            Some(NotAttempted::Invalid(Invalid::UnknownPartition { .. })) => {
                self.batch().and_then(|batch| catalog.check_partitions(batch).err())
            }
            _ => None,
        };
        let missing = missing.or_else(|| self.group(catalog).err());
        match self.map_check {
            _ if missing.is_none() => self.map_check = MapCheck::NotStarted,
            _ if self.is_map_recent_enough(map) => {}
            MapCheck::Version(_) => {
                self.stage = CallStage::Refreshing(now);
                return None;
            }
            MapCheck::NotStarted | MapCheck::AwaitingBarrier { .. } => {
                (self.map_check, self.stage) =
                    (MapCheck::AwaitingBarrier { token: rng.random() }, CallStage::Ready(now));
                return None;
            }
        }
        let pause = self.attempts.checked_sub(1).map(|round| backoff(round, rng));
        self.stage = CallStage::Ready(now + pause.unwrap_or_default());
        missing.map(|invalid| self.not_attempted_or_unknown(invalid.into()))
    }

    /// Returns the caller's response at the deadline.
    pub fn expire(&self, catalog: &Catalog) -> Response {
        match self.stage {
            _ if self.is_awaiting_barrier() => self.failure(None),
            CallStage::Sent { .. } => Response::Unknown(UnknownOutcome::TimedOut),
            CallStage::Ready(_) => self.failure(self.partition(catalog).ok().flatten()),
            CallStage::Refreshing(_) => self.failure(None),
        }
    }

    fn sent_to(&self) -> Option<GroupId> {
        match self.stage {
            CallStage::Sent { group, .. } => Some(group),
            CallStage::Ready(_) | CallStage::Refreshing(_) => None,
        }
    }

    fn failure(&self, partition: Option<PartitionId>) -> Response {
        self.not_attempted_or_unknown(match &self.last_refusal {
            None | Some(NotAttempted::NotLeader { .. } | NotAttempted::Invalid(_)) => {
                NotAttempted::Unavailable { partition }
            }
            Some(reason) => reason.clone(),
        })
    }

    /// Returns "not attempted" with this reason, unless an earlier copy may have been run.
    pub fn not_attempted_or_unknown(&self, reason: NotAttempted) -> Response {
        self.unknown_outcome.map_or(Response::NotAttempted(reason), Response::Unknown)
    }
}
