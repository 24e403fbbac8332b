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
use super::backoff::{Budget, backoff};
use super::confirming::Confirmation;
use super::shedding::Kind;

/// A batch can meet the handovers of its home and of another partition, one after the other.
const PROMPT_RETRIES: u32 = 2;
/// A call that is younger has met no more than a handover.
const BACKLOG_AGE: Duration = Duration::from_millis(40);
const STAGGER_MAX: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub struct Errand {
    pub task: ClientTask,
    pub stage: Stage,
    pub deadline: Instant,
    pub attempts: u32,
    /// It has been without a leader. Such a backlog is finite, so it may wait out a new leader that
    /// is busy with the rest of it, and leave the budget to the calls that come after.
    pub is_displaced: bool,
    /// The partition that its latest copy went to instead of its home, if any.
    pub coordinator: Option<PartitionId>,
    /// A remote coordinator has said that only its home can take it.
    pub must_go_home: bool,
    /// For the copy in flight, if it is a get that the client is to confirm.
    pub confirmation: Option<Box<Confirmation>>,
    made: Instant,
    /// Its place in a backlog: it is not sent again any sooner.
    staggered: Option<Instant>,
    /// A retry after this would likely be cut short, and so turn a refusal into a doubt.
    last_retry: Instant,
    doubt: Option<UnknownOutcome>,
    refusal: Option<NotAttempted>,
    latest: Latest,
}

/// What it knows of the latest map. Any node's may lack a new name, even that of one that believes
/// that it leads the control group, so a name is denied only on the word of that group's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Latest {
    Unasked,
    Asking { token: u64 },
    Version(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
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

impl Errand {
    pub fn new(now: Instant, task: ClientTask, timeout: Duration) -> Self {
        Self {
            stage: if task == ClientTask::Refresh {
                Stage::Refreshing(now)
            } else {
                Stage::Ready(now)
            },
            task,
            deadline: now + timeout,
            attempts: 0,
            is_displaced: false,
            coordinator: None,
            must_go_home: false,
            confirmation: None,
            made: now,
            staggered: None,
            last_retry: now + (timeout - timeout / 8),
            doubt: None,
            refusal: None,
            latest: Latest::Unasked,
        }
    }

    /// Worked out afresh for each attempt, as a stream may have been made anew elsewhere.
    pub fn group(&self, catalog: &Catalog) -> Result<GroupId, Invalid> {
        match &self.task {
            ClientTask::Request(request) if !self.is_asking() => {
                catalog.route(request).map(Into::into)
            }
            _ => Ok(GroupId::Control),
        }
    }

    /// What to send: the task itself, or a question about a name that it needs.
    pub fn message(&self) -> ClientTask {
        match self.latest {
            Latest::Asking { token } => ClientTask::AlterCluster(MetadataProposal {
                token,
                change: MetadataChange::Barrier,
            }),
            Latest::Unasked | Latest::Version(_) => self.task.clone(),
        }
    }

    /// Whether it has learned that no newer map than this one is needed.
    pub fn is_content_with(&self, map: &ClusterMap) -> bool {
        matches!(self.latest, Latest::Version(latest) if map.version >= latest)
    }

    /// Whether the next copy is the first of a get. Any later one has met trouble, and is left to the
    /// leader to confirm.
    pub fn is_fresh_get(&self) -> bool {
        self.attempts == 0
            && matches!(&self.task, ClientTask::Request(it) if matches!(**it, Request::Get(_)))
    }

    /// Its batch, if the next copy may go to a remote coordinator.
    pub fn batch_for_remote(&self) -> Option<&Batch> {
        let ClientTask::Request(request) = &self.task else { return None };
        let Request::Batch(batch) = &**request else { return None };
        (!self.must_go_home && !self.is_asking()).then_some(batch)
    }

    /// Whether this is a remote coordinator's word that the batch must go to its home.
    pub fn is_sent_home(&self, response: &Response) -> bool {
        let Response::NotAttempted(NotAttempted::NotLeader { partition, .. }) = *response else {
            return false;
        };
        self.coordinator.is_some() && partition != self.coordinator
    }

    fn is_asking(&self) -> bool {
        matches!(self.latest, Latest::Asking { .. })
    }

    /// What it would count as, were it sent there.
    pub fn kind(&self, node: NodeId, group: GroupId) -> Option<(Kind, PartitionId)> {
        let (ClientTask::Request(request), partition) = (&self.task, group.partition()?) else {
            return None;
        };
        let is_batch = matches!(**request, Request::Batch(_));
        Some((if is_batch { Kind::BatchFor(partition) } else { Kind::ReadAt(node) }, partition))
    }

    /// Every client hears of a new leader at about the same time. Were they all to send what has
    /// piled up at once, calls that never needed the old leader would wait behind it.
    pub fn stagger(&mut self, now: Instant, rng: &mut impl Rng) {
        let waited = now - self.made;
        if waited > BACKLOG_AGE && self.staggered.is_none() {
            let spread = (2 * waited).min(STAGGER_MAX).min((self.deadline - now) / 4);
            let place = *self.staggered.insert(now + rng.random_range(Duration::ZERO..=spread));
            if let Stage::Ready(at) = &mut self.stage {
                *at = place.max(*at);
            }
        }
    }

    /// The node gets less time than is left, so that its refusal can arrive before the deadline.
    pub fn send(&mut self, now: Instant, node: NodeId, group: GroupId) -> CallOptions {
        self.stage = Stage::Sent { node, group, at: now };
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
    pub fn answer(
        &mut self,
        now: Instant,
        response: Response,
        budget: &mut Budget,
        rng: &mut impl Rng,
    ) -> Option<Response> {
        self.confirmation = None;
        // A change of leader adds no load to one that struggles, so following it is free.
        let (is_free, at_least) = match &response {
            &Response::Changed { map_version } if self.is_asking() => {
                (self.latest, self.stage) = (Latest::Version(map_version), Stage::Refreshing(now));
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
            _ if self.is_asking() => {}
            Response::Unknown(doubt) => self.doubt = Some(doubt),
            Response::NotAttempted(refusal) => self.refusal = Some(refusal),
            _ => {}
        }
        self.is_displaced |= is_free;
        let is_prompt = is_free && self.attempts <= PROMPT_RETRIES;
        let at = if is_prompt { now } else { now + at_least + backoff(self.attempts - 1, rng) };
        let at = at.max(self.staggered.unwrap_or(at));
        let is_affordable = at < self.last_retry && (self.is_displaced || budget.spend());
        let failure = (!is_affordable).then(|| self.failure(self.sent_to()));
        self.stage = Stage::Ready(at);
        failure
    }

    /// An unknown name may only mean that the node has not heard of it yet.
    fn invalid(&mut self, now: Instant, invalid: &Invalid) -> Option<Response> {
        let is_name = matches!(invalid, Invalid::UnknownTable(_) | Invalid::UnknownStream(_));
        if !is_name || matches!(self.task, ClientTask::AlterCluster(_)) {
            return Some(self.refuse(invalid.clone().into()));
        }
        self.refusal = Some(invalid.clone().into());
        self.stage = Stage::Refreshing(now);
        None
    }

    /// Takes the fresh map that it waited for. Returns the call's response if it is over.
    pub fn refreshed(
        &mut self,
        now: Instant,
        map: &ClusterMap,
        rng: &mut impl Rng,
    ) -> Option<Response> {
        if self.task == ClientTask::Refresh {
            return Some(Response::Changed { map_version: map.version });
        }
        let catalog = &map.catalog;
        let missing = match &self.refusal {
            Some(NotAttempted::Invalid(Invalid::UnknownTable(name))) => catalog.table(name).err(),
            Some(NotAttempted::Invalid(Invalid::UnknownStream(name))) => catalog.stream(name).err(),
            _ => None,
        };
        let missing = missing.or_else(|| self.group(catalog).err());
        match self.latest {
            _ if missing.is_none() => self.latest = Latest::Unasked,
            _ if self.is_content_with(map) => {}
            Latest::Version(_) => {
                self.stage = Stage::Refreshing(now);
                return None;
            }
            Latest::Unasked | Latest::Asking { .. } => {
                (self.latest, self.stage) =
                    (Latest::Asking { token: rng.random() }, Stage::Ready(now));
                return None;
            }
        }
        let pause = self.attempts.checked_sub(1).map(|round| backoff(round, rng));
        self.stage = Stage::Ready(now + pause.unwrap_or_default());
        missing.map(|invalid| self.refuse(invalid.into()))
    }

    /// The response at the deadline.
    pub fn expire(&self, catalog: &Catalog) -> Response {
        match self.stage {
            _ if self.is_asking() => self.failure(None),
            Stage::Sent { .. } => Response::Unknown(UnknownOutcome::TimedOut),
            Stage::Ready(_) => self.failure(self.group(catalog).ok()),
            Stage::Refreshing(_) => self.failure(None),
        }
    }

    fn sent_to(&self) -> Option<GroupId> {
        match self.stage {
            Stage::Sent { group, .. } => Some(group),
            Stage::Ready(_) | Stage::Refreshing(_) => None,
        }
    }

    fn failure(&self, group: Option<GroupId>) -> Response {
        self.refuse(match &self.refusal {
            None | Some(NotAttempted::NotLeader { .. } | NotAttempted::Invalid(_)) => {
                NotAttempted::Unavailable { partition: group.and_then(GroupId::partition) }
            }
            Some(refusal) => refusal.clone(),
        })
    }

    pub fn refuse(&self, refusal: NotAttempted) -> Response {
        self.doubt.map_or(Response::NotAttempted(refusal), Response::Unknown)
    }
}
