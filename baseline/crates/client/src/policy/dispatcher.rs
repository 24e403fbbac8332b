//! All of one client's calls, as one state machine.
//!
//! A call that goes well costs two steps and no timer of its own. Everything else happens in a
//! *review* of all calls, which runs when the one alarm rings or there is news of leaders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::{
    Batch, Doubt, Instant, Invalid, MintedId, NodeId, Refusal, Request, RequestId, Response,
    Timestamp, limits,
};
use kore_wire::{Amend, Call, Description};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::backoff::Budget;
use super::errand::{Errand, Stage};
use super::router::Router;
use super::surveys::Surveys;
use super::{Counts, Effect, Input, Task};

/// A node that owes an answer and says nothing at all for this long is suspected.
const SILENCE: Duration = Duration::from_millis(200);
/// After this long, a call's leader is checked on even though it answers other calls.
const OVERDUE: Duration = Duration::from_secs(1);
/// Keeps many waiting calls from being reviewed without a break.
const REVIEW_GAP: Duration = Duration::from_millis(2);
/// A quarter of a second of a whole cluster's load. Further calls are refused as busy.
const CALLS_MAX: usize = 1 << 16;

const INTERRUPTED: Response = Response::Unknown(Doubt::Interrupted);

#[derive(Debug)]
pub struct Dispatcher<W> {
    /// By the number of the latest copy, so an answer to an abandoned copy finds nothing.
    calls: BTreeMap<u64, Pending<W>>,
    last_number: u64,
    router: Router,
    surveys: Surveys,
    budget: Budget,
    next_review: Option<Instant>,
    counts: Counts,
    rng: SmallRng,
}

#[derive(Debug)]
struct Pending<W> {
    waiter: W,
    errand: Errand,
}

impl<W> Dispatcher<W> {
    pub fn new(map: Arc<ClusterMap>, seed: u64) -> Self {
        Self {
            calls: BTreeMap::new(),
            last_number: 0,
            router: Router::new(map),
            surveys: Surveys::default(),
            budget: Budget::full(),
            next_review: None,
            counts: Counts::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn step(&mut self, now: Instant, input: Input<W>, effects: &mut Vec<Effect<W>>) {
        match input {
            Input::Submit { waiter, mut task, timeout, wall } => {
                let refusal = self.admit(&mut task, wall).err();
                let call = Pending { waiter, errand: Errand::new(now, task, timeout) };
                self.proceed(now, call, refusal.map(Response::Refused), effects);
            }
            Input::Answered { node, number, response } => {
                self.answered(now, node, number, response, effects);
            }
            Input::Described { node, description } => {
                self.described(now, node, description, effects);
            }
            Input::Broken(node) => self.lose(now, node, INTERRUPTED, effects),
            Input::Unreachable(node) => {
                let unsent = Refusal::NotLeader { partition: None, leader: None };
                self.lose(now, node, Response::Refused(unsent), effects);
            }
            Input::Alarm => {
                while let Some(node) = self.surveys.overdue(now) {
                    self.hang_up(now, node, effects);
                }
                self.review(now, effects);
            }
        }
        for node in self.surveys.start(now, &self.router, &mut self.rng) {
            self.counts.surveys += 1;
            effects.push(Effect::Survey { node, known_version: self.map().version });
        }
    }

    /// When [`Input::Alarm`] is next due. It may change with any use of `&mut self`.
    pub fn alarm(&self) -> Option<Instant> {
        self.next_review.into_iter().chain(self.surveys.alarm()).min()
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        self.router.map()
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// An ID that is remembered on the batch's home. Any other partition would only be slower,
    /// so one is made even if the home is not known yet.
    pub fn mint_id(&mut self, batch: &Batch, wall: Timestamp) -> RequestId {
        let home = self.map().catalog.home(batch).unwrap_or_default();
        RequestId::Minted(MintedId::new(wall, home, self.rng.random()))
    }

    /// The group's leader. If none is known, a search begins.
    pub fn locate(&mut self, group: GroupId) -> Option<NodeId> {
        let leader = self.router.leader(group);
        if leader.is_none() {
            self.surveys.want(self.router.informants(group));
        }
        leader
    }

    /// The group's replicas: the leader first, and suspects last.
    pub fn replicas(&mut self, group: GroupId) -> Vec<NodeId> {
        let (leader, mut nodes) = (self.locate(group), self.router.informants(group));
        nodes.sort_by_key(|&node| (Some(node) != leader, self.router.is_suspect(node)));
        nodes
    }

    /// Takes a node's word that it does not lead the group. Leaders tend to move together, so it
    /// is asked about the others too.
    pub fn redirect(&mut self, node: NodeId, group: GroupId, hint: Option<NodeId>) {
        self.router.redirect(node, group, hint);
        self.surveys.want([node]);
    }

    /// Sends no calls to the node until it is heard from.
    pub fn suspect(&mut self, node: NodeId) {
        self.router.suspect(node);
    }

    /// Takes a description that was not asked for by a survey.
    pub fn learn(&mut self, description: Description) {
        self.router.learn(description);
    }

    /// Checks limits here, because an oversized message would break a connection that others share.
    fn admit(&mut self, task: &mut Task, wall: Timestamp) -> Result<(), Refusal> {
        if self.calls.len() >= CALLS_MAX {
            return Err(Refusal::Busy { retry_after: SILENCE });
        }
        self.budget.earn();
        if let Task::Request(request) = task {
            check(request)?;
            if let Request::Batch(batch @ Batch { id: None, .. }) = request
                && !batch.is_read_only()
            {
                batch.id = Some(self.mint_id(batch, wall));
            }
        }
        Ok(())
    }

    fn answered(
        &mut self,
        now: Instant,
        node: NodeId,
        number: u64,
        response: Response,
        effects: &mut Vec<Effect<W>>,
    ) {
        if self.router.hear(now, node) {
            self.review_by(now);
        }
        if let Response::Refused(Refusal::NotLeader { partition, leader }) = response {
            self.redirect(node, partition.map_or(GroupId::Control, Into::into), leader);
        }
        if let Some(call) = self.calls.remove(&number) {
            self.settle(now, call, response, effects);
        }
    }

    fn described(
        &mut self,
        now: Instant,
        node: NodeId,
        description: Description,
        effects: &mut Vec<Effect<W>>,
    ) {
        if description.cluster != self.map().cluster {
            return self.hang_up(now, node, effects);
        }
        let asked = self.surveys.close(node);
        self.router.hear(now, node);
        self.router.learn(description);
        // With no leader the control group makes no changes, so any node's map will do.
        let is_latest = self.router.leader(GroupId::Control).is_none_or(|leader| leader == node);
        let is_served = |stage| matches!(stage, Stage::Refreshing(since) if asked >= Some(since));
        for mut call in self.take_calls(|stage| is_latest && is_served(stage)) {
            let response = call.errand.refreshed(now, self.router.map());
            self.proceed(now, call, response, effects);
        }
        self.review(now, effects);
    }

    fn hang_up(&mut self, now: Instant, node: NodeId, effects: &mut Vec<Effect<W>>) {
        effects.push(Effect::Hangup(node));
        self.lose(now, node, INTERRUPTED, effects);
    }

    /// Gives `response` to every copy that was on the node's connection.
    fn lose(
        &mut self,
        now: Instant,
        node: NodeId,
        response: Response,
        effects: &mut Vec<Effect<W>>,
    ) {
        self.router.suspect(node);
        self.surveys.close(node);
        let is_lost = |stage| matches!(stage, Stage::Sent { node: to, .. } if to == node);
        for call in self.take_calls(is_lost) {
            self.settle(now, call, response.clone(), effects);
        }
    }

    fn take_calls(&mut self, is_wanted: impl Fn(Stage) -> bool) -> Vec<Pending<W>> {
        let wanted = self.calls.iter().filter(|(_, call)| is_wanted(call.errand.stage));
        let numbers: Vec<u64> = wanted.map(|(&number, _)| number).collect();
        numbers.iter().filter_map(|number| self.calls.remove(number)).collect()
    }

    fn review(&mut self, now: Instant, effects: &mut Vec<Effect<W>>) {
        self.next_review = None;
        for (number, call) in std::mem::take(&mut self.calls) {
            match call.errand.stage {
                Stage::Sent { node, group, at } if now < call.errand.deadline => {
                    if self.router.leader(group).is_some_and(|leader| leader != node) {
                        self.settle(now, call, INTERRUPTED, effects);
                    } else {
                        let wake = self.watch(now, node, group, at);
                        self.keep(now, number, call, wake);
                    }
                }
                _ => self.proceed(now, call, None, effects),
            }
        }
    }

    /// Looks into a copy that is unanswered. Returns when to look again.
    fn watch(&mut self, now: Instant, node: NodeId, group: GroupId, sent: Instant) -> Instant {
        let silent_at = sent.max(self.router.last_heard(node)) + SILENCE;
        if now >= silent_at {
            self.router.suspect(node);
        } else if now < sent + OVERDUE {
            return silent_at;
        }
        self.surveys.want(self.router.informants(group));
        self.surveys.next_round()
    }

    fn settle(
        &mut self,
        now: Instant,
        mut call: Pending<W>,
        answer: Response,
        effects: &mut Vec<Effect<W>>,
    ) {
        let response = call.errand.answer(now, answer, &mut self.budget, &mut self.rng);
        self.proceed(now, call, response, effects);
    }

    /// Finishes the call if it has a response or is out of time, and else moves it along.
    fn proceed(
        &mut self,
        now: Instant,
        mut call: Pending<W>,
        response: Option<Response>,
        effects: &mut Vec<Effect<W>>,
    ) {
        let expired =
            || (now >= call.errand.deadline).then(|| call.errand.expire(&self.map().catalog));
        if let Some(response) = response.or_else(expired) {
            let Pending { waiter, errand: Errand { task, attempts, .. } } = call;
            self.counts.record(&task, attempts);
            return effects.push(Effect::Finish { waiter, response, attempts });
        }
        self.last_number += 1;
        let wake = match call.errand.stage {
            Stage::Ready(at) if now < at => at,
            Stage::Refreshing(_) => self.seek_map(now),
            _ => self.send(now, &mut call.errand, effects),
        };
        self.keep(now, self.last_number, call, wake);
    }

    /// Sends a copy if there is a leader to send it to. Returns when to look again.
    fn send(&mut self, now: Instant, errand: &mut Errand, effects: &mut Vec<Effect<W>>) -> Instant {
        let Ok(group) = errand.group(&self.map().catalog) else {
            errand.stage = Stage::Refreshing(now);
            return self.seek_map(now);
        };
        let Some(node) = self.locate(group) else { return self.surveys.next_round() };
        let (number, options) = (self.last_number, errand.send(now, node, group));
        effects.extend(match errand.task.clone() {
            Task::Request(request) => {
                Some(Effect::Call { node, call: Call { number, options, request } })
            }
            Task::Amend(proposal) => {
                Some(Effect::Amend { node, number, amend: Amend { proposal, options } })
            }
            Task::Refresh => None,
        });
        now + SILENCE
    }

    /// Returns when to look again.
    fn seek_map(&mut self, now: Instant) -> Instant {
        if let Some(leader) = self.router.leader(GroupId::Control)
            && self.surveys.open_since(leader).is_some_and(|asked| now >= asked + SILENCE)
        {
            self.router.suspect(leader);
        }
        let leader = self.locate(GroupId::Control);
        self.surveys.want(leader);
        self.surveys.next_round()
    }

    fn keep(&mut self, now: Instant, number: u64, call: Pending<W>, wake: Instant) {
        self.review_by(wake.max(now + REVIEW_GAP).min(call.errand.deadline));
        self.calls.insert(number, call);
    }

    fn review_by(&mut self, at: Instant) {
        self.next_review = Some(self.next_review.map_or(at, |due| due.min(at)));
    }
}

fn check(request: &Request) -> Result<(), Invalid> {
    match request {
        Request::Batch(batch) => limits::check_batch(batch).map(drop),
        Request::Get(key) => limits::check_key(key).map(drop),
        Request::EndOffset { stream, .. } => limits::check_name(stream),
    }
}
