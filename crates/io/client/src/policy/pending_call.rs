//! One call, across all its attempts: what each answer means for it, and what its caller is told.
//!
//! Doubt is sticky. Once any copy may have been run, only a verdict can settle the call, and a
//! later copy's refusal comes out as "unknown".

use std::time::Duration;

use kore_control::{MetadataChange, ClusterMap, GroupId, MetadataProposal};
use kore_model::{
    Batch, Catalog, UnknownOutcome, Instant, Invalid, NodeId, PartitionId, NotAttempted, Request,
    Response,
};
use kore_wire::CallOptions;
use rand::Rng;

use super::ClientTask;
use super::backoff::{RetryBudget, backoff};
use super::read_confirmation::Confirmation;
use super::shedding::CallClass;

/// A batch can meet the handovers of its home and of another partition, one after the other.
const IMMEDIATE_RETRIES: u32 = 2;
/// A call that is younger has met no more than a handover.
const BACKLOG_AGE: Duration = Duration::from_millis(40);
const STAGGER_MAX: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub struct PendingCall {
    pub task: ClientTask,
    pub stage: CallStage,
    pub deadline: Instant,
    pub attempts: u32,
    /// It has been without a leader. Such a backlog is finite, so it may wait out a new leader that
    /// is busy with the rest of it, and leave the budget to the calls that come after.
    pub has_lost_leader: bool,
    /// The partition that its latest copy went to instead of its home, if any.
    pub coordinator: Option<PartitionId>,
    /// A remote coordinator has said that only its home can take it.
    pub must_send_to_home: bool,
    /// For the copy in flight, if it is a get that the client is to confirm.
    pub confirmation: Option<Box<Confirmation>>,
    submitted_at: Instant,
    /// Its place in a backlog: it is not sent again any sooner.
    staggered_until: Option<Instant>,
    /// A retry after this would likely be cut short, and so turn a refusal into a doubt.
    retry_cutoff: Instant,
    unknown_outcome: Option<UnknownOutcome>,
    last_refusal: Option<NotAttempted>,
    map_check: MapCheck,
}

/// What it knows of the latest map. Any node's may lack a new name, even that of one that believes
/// that it leads the control group, so a name is denied only on the word of that group's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum MapCheck {
    NotStarted,
    AwaitingBarrier { token: u64 },
    Version(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallStage {
    /// To be sent from this time on, as soon as there is a leader.
    Ready(Instant),
    Sent {
        node: NodeId,
        group: GroupId,
        at: Instant,
    },
    /// Waits for a map that was asked for at this time or later.
    Refreshing(Instant),
}

impl PendingCall {
    pub fn new(now: Instant, task: ClientTask, timeout: Duration) -> Self {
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
            must_send_to_home: false,
            confirmation: None,
            submitted_at: now,
            staggered_until: None,
            retry_cutoff: now + (timeout - timeout / 8),
            unknown_outcome: None,
            last_refusal: None,
            map_check: MapCheck::NotStarted,
        }
    }

    /// Worked out afresh for each attempt, as a stream may have been made anew elsewhere.
    pub fn group(&self, catalog: &Catalog) -> Result<GroupId, Invalid> {
        match &self.task {
            ClientTask::Request(request) if !self.is_awaiting_barrier() => {
                catalog.route(request).map(Into::into)
            }
            _ => Ok(GroupId::Control),
        }
    }

    /// What to send: the task itself, or a question about a name that it needs.
    pub fn message(&self) -> ClientTask {
        match self.map_check {
            MapCheck::AwaitingBarrier { token } => ClientTask::AlterCluster(MetadataProposal {
                token,
                change: MetadataChange::Barrier,
            }),
            MapCheck::NotStarted | MapCheck::Version(_) => self.task.clone(),
        }
    }

    /// Whether it has learned that no newer map than this one is needed.
    pub fn is_map_recent_enough(&self, map: &ClusterMap) -> bool {
        matches!(self.map_check, MapCheck::Version(needed) if map.version >= needed)
    }

    /// Whether the next copy is the first of a get. Any later one has met trouble, and is left to the
    /// leader to confirm.
    pub fn is_first_get_attempt(&self) -> bool {
        self.attempts == 0
            && matches!(&self.task, ClientTask::Request(it) if matches!(**it, Request::Get(_)))
    }

    /// Its batch, if the next copy may go to a remote coordinator.
    pub fn batch_for_remote(&self) -> Option<&Batch> {
        let ClientTask::Request(request) = &self.task else { return None };
        let Request::Batch(batch) = &**request else { return None };
        (!self.must_send_to_home && !self.is_awaiting_barrier()).then_some(batch)
    }

    /// Whether this is a remote coordinator's word that the batch must go to its home.
    pub fn is_redirect_to_home(&self, response: &Response) -> bool {
        let Response::NotAttempted(NotAttempted::NotLeader { partition, .. }) = *response else {
            return false;
        };
        self.coordinator.is_some() && partition != self.coordinator
    }

    fn is_awaiting_barrier(&self) -> bool {
        matches!(self.map_check, MapCheck::AwaitingBarrier { .. })
    }

    /// What it would count as, were it sent there.
    pub fn class(&self, node: NodeId, group: GroupId) -> Option<(CallClass, PartitionId)> {
        let (ClientTask::Request(request), partition) = (&self.task, group.partition()?) else {
            return None;
        };
        let is_batch = matches!(**request, Request::Batch(_));
        Some((
            if is_batch { CallClass::BatchFor(partition) } else { CallClass::ReadAt(node) },
            partition,
        ))
    }

    /// Every client hears of a new leader at about the same time. Were they all to send what has
    /// piled up at once, calls that never needed the old leader would wait behind it.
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

    /// The node gets less time than is left, so that its refusal can arrive before the deadline.
    pub fn send(&mut self, now: Instant, node: NodeId, group: GroupId) -> CallOptions {
        self.stage = CallStage::Sent { node, group, at: now };
        self.attempts += 1;
        let left = self.deadline - now;
        CallOptions {
            timeout: left - left / 10,
            direct: true,
            coordinator: self.coordinator,
            unconfirmed: self.confirmation.is_some(),
        }
    }

    /// Takes the answer to the copy in flight. Returns the call's response if it is over.
    pub fn on_response(
        &mut self,
        now: Instant,
        response: Response,
        budget: &mut RetryBudget,
        rng: &mut impl Rng,
    ) -> Option<Response> {
        self.confirmation = None;
        // A change of leader adds no load to one that struggles, so following it is free.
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
            // No node sends these unasked, and a caller must never take one for a row.
            Response::Unconfirmed(_) | Response::Term(_) => (false, Duration::ZERO),
            _ => return Some(response),
        };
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
        let is_affordable = at < self.retry_cutoff && (self.has_lost_leader || budget.spend());
        let failure = (!is_affordable).then(|| self.failure(self.sent_to()));
        self.stage = CallStage::Ready(at);
        failure
    }

    /// An unknown name may only mean that the node has not heard of it yet.
    fn invalid(&mut self, now: Instant, invalid: &Invalid) -> Option<Response> {
        let is_name = matches!(invalid, Invalid::UnknownTable(_) | Invalid::UnknownStream(_));
        if !is_name || matches!(self.task, ClientTask::AlterCluster(_)) {
            return Some(self.not_attempted_or_unknown(invalid.clone().into()));
        }
        self.last_refusal = Some(invalid.clone().into());
        self.stage = CallStage::Refreshing(now);
        None
    }

    /// Takes the fresh map that it waited for. Returns the call's response if it is over.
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

    /// The response at the deadline.
    pub fn expire(&self, catalog: &Catalog) -> Response {
        match self.stage {
            _ if self.is_awaiting_barrier() => self.failure(None),
            CallStage::Sent { .. } => Response::Unknown(UnknownOutcome::TimedOut),
            CallStage::Ready(_) => self.failure(self.group(catalog).ok()),
            CallStage::Refreshing(_) => self.failure(None),
        }
    }

    fn sent_to(&self) -> Option<GroupId> {
        match self.stage {
            CallStage::Sent { group, .. } => Some(group),
            CallStage::Ready(_) | CallStage::Refreshing(_) => None,
        }
    }

    fn failure(&self, group: Option<GroupId>) -> Response {
        self.not_attempted_or_unknown(match &self.last_refusal {
            None | Some(NotAttempted::NotLeader { .. } | NotAttempted::Invalid(_)) => {
                NotAttempted::Unavailable { partition: group.and_then(GroupId::partition) }
            }
            Some(reason) => reason.clone(),
        })
    }

    pub fn not_attempted_or_unknown(&self, reason: NotAttempted) -> Response {
        self.unknown_outcome.map_or(Response::NotAttempted(reason), Response::Unknown)
    }
}
