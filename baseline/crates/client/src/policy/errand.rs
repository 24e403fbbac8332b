//! One call, across all its attempts: what each answer means for it, and what its caller is told.
//!
//! Doubt is sticky. Once any copy may have been run, only a verdict can settle the call, and a
//! later copy's refusal comes out as "unknown".

use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::{Catalog, Doubt, Instant, Invalid, NodeId, Refusal, Response};
use kore_wire::Options;
use rand::Rng;

use super::Task;
use super::backoff::{Budget, backoff};

#[derive(Debug)]
pub struct Errand {
    pub task: Task,
    pub stage: Stage,
    pub deadline: Instant,
    pub attempts: u32,
    /// A retry after this would likely be cut short, and so turn a refusal into a doubt.
    last_retry: Instant,
    doubt: Option<Doubt>,
    refusal: Option<Refusal>,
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
    pub fn new(now: Instant, task: Task, timeout: Duration) -> Self {
        Self {
            stage: if task == Task::Refresh { Stage::Refreshing(now) } else { Stage::Ready(now) },
            task,
            deadline: now + timeout,
            attempts: 0,
            last_retry: now + (timeout - timeout / 8),
            doubt: None,
            refusal: None,
        }
    }

    /// Worked out afresh for each attempt, as a stream may have been made anew elsewhere.
    pub fn group(&self, catalog: &Catalog) -> Result<GroupId, Invalid> {
        match &self.task {
            Task::Request(request) => catalog.route(request).map(Into::into),
            Task::Amend(_) | Task::Refresh => Ok(GroupId::Control),
        }
    }

    /// The node gets less time than is left, so that its refusal can arrive before the deadline.
    pub fn send(&mut self, now: Instant, node: NodeId, group: GroupId) -> Options {
        self.stage = Stage::Sent { node, group, at: now };
        self.attempts += 1;
        let left = self.deadline - now;
        Options { timeout: left - left / 10, direct: true }
    }

    /// Takes the answer to the copy in flight. Returns the call's response if it is over.
    pub fn answer(
        &mut self,
        now: Instant,
        response: Response,
        budget: &mut Budget,
        rng: &mut impl Rng,
    ) -> Option<Response> {
        // A change of leader adds no load to one that struggles, so following it is free.
        let (is_free, at_least) = match &response {
            Response::Refused(Refusal::NotLeader { .. })
            | Response::Unknown(Doubt::Interrupted) => (true, Duration::ZERO),
            Response::Refused(Refusal::Invalid(invalid)) => return self.invalid(now, invalid),
            Response::Refused(Refusal::Busy { retry_after }) => (false, *retry_after),
            Response::Refused(_) | Response::Unknown(Doubt::TimedOut) => (false, Duration::ZERO),
            _ => return Some(response),
        };
        match response {
            Response::Unknown(doubt) => self.doubt = Some(doubt),
            Response::Refused(refusal) => self.refusal = Some(refusal),
            _ => {}
        }
        let is_prompt = is_free && self.attempts == 1;
        let at = if is_prompt { now } else { now + at_least + backoff(self.attempts - 1, rng) };
        let is_affordable = at < self.last_retry && (is_free || budget.spend());
        let failure = (!is_affordable).then(|| self.failure(self.sent_to()));
        self.stage = Stage::Ready(at);
        failure
    }

    /// An unknown name may only mean that the node has not heard of it yet.
    fn invalid(&mut self, now: Instant, invalid: &Invalid) -> Option<Response> {
        let is_name = matches!(invalid, Invalid::UnknownTable(_) | Invalid::UnknownStream(_));
        if !is_name || matches!(self.task, Task::Amend(_)) {
            return Some(self.refuse(invalid.clone().into()));
        }
        self.refusal = Some(invalid.clone().into());
        self.stage = Stage::Refreshing(now);
        None
    }

    /// Takes the fresh map that it waited for. Returns the call's response if it is over.
    pub fn refreshed(&mut self, now: Instant, map: &ClusterMap) -> Option<Response> {
        if self.task == Task::Refresh {
            return Some(Response::Changed { map_version: map.version });
        }
        let catalog = &map.catalog;
        let missing = match &self.refusal {
            Some(Refusal::Invalid(Invalid::UnknownTable(name))) => catalog.table(name).err(),
            Some(Refusal::Invalid(Invalid::UnknownStream(name))) => catalog.stream(name).err(),
            _ => None,
        };
        self.stage = Stage::Ready(now);
        missing.or_else(|| self.group(catalog).err()).map(|invalid| self.refuse(invalid.into()))
    }

    /// The response at the deadline.
    pub fn expire(&self, catalog: &Catalog) -> Response {
        match self.stage {
            Stage::Sent { .. } => Response::Unknown(Doubt::TimedOut),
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
            None | Some(Refusal::NotLeader { .. } | Refusal::Invalid(_)) => {
                Refusal::Unavailable { partition: group.and_then(GroupId::partition) }
            }
            Some(refusal) => refusal.clone(),
        })
    }

    fn refuse(&self, refusal: Refusal) -> Response {
        self.doubt.map_or(Response::Refused(refusal), Response::Unknown)
    }
}
