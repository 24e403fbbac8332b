//! All of one client's calls, as one state machine.
//!
//! A call that goes well costs two steps and no timer of its own. Everything else happens in a
//! *review* of all calls, which runs when the one alarm rings or there is news of leaders.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::{
    Batch, UnknownOutcome, Instant, Invalid, GeneratedId, NodeId, NotAttempted, Request, RequestId,
    Response, Timestamp, limits,
};
use kore_wire::{AlterCluster, Call, ClusterDescription, Leadership};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::backoff::Budget;
use super::confirming::{Confirmation, Confirmers, ReadProgress};
use super::errand::{Errand, Stage};
use super::hot_homes::HotHomes;
use super::id_clock::IdClock;
use super::router::Router;
use super::shedding::Shedding;
use super::surveys::Surveys;
use super::{ClientStats, Effect, Input, ClientTask};

/// A node that owes an answer and says nothing at all for this long is suspected.
/// Its peers take about as long to replace it, so looking any sooner would find nothing.
const SILENCE: Duration = Duration::from_millis(400);
/// How often the leader of an unanswered call is checked on, if it is not silent.
const OVERDUE: Duration = Duration::from_secs(1);
/// An alarm this late shows that the client itself was held up, and has answers yet to read.
const STALL: Duration = Duration::from_millis(100);
/// Keeps many waiting calls from being reviewed without a break.
const REVIEW_GAP: Duration = Duration::from_millis(2);
/// A quarter of a second of a whole cluster's load. Further calls are refused as busy.
const CALLS_MAX: usize = 1 << 16;

const INTERRUPTED: Response = Response::Unknown(UnknownOutcome::Interrupted);

#[derive(Debug)]
pub struct Dispatcher<W> {
    /// By the number of the latest copy, so an answer to an abandoned copy finds nothing.
    calls: BTreeMap<u64, Box<Pending<W>>>,
    last_number: u64,
    router: Router,
    hot_homes: HotHomes,
    confirmers: Confirmers,
    id_clock: IdClock,
    surveys: Surveys,
    budget: Budget,
    shedding: Shedding,
    next_review: Option<Instant>,
    /// The end of the last stall. Silence before this is not held against any node.
    awake_since: Instant,
    /// The nodes that have refused our token, since any last accepted it.
    refused_by: BTreeSet<NodeId>,
    counts: ClientStats,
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
            hot_homes: HotHomes::default(),
            confirmers: Confirmers::default(),
            id_clock: IdClock::default(),
            surveys: Surveys::default(),
            budget: Budget::full(),
            shedding: Shedding::default(),
            next_review: None,
            awake_since: Instant(0),
            refused_by: BTreeSet::new(),
            counts: ClientStats::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn step(&mut self, now: Instant, input: Input<W>, effects: &mut Vec<Effect<W>>) {
        match input {
            Input::Submit { waiter, mut task, timeout, wall } => {
                let refusal = self.admit(now, &mut task, wall).err();
                let call = Box::new(Pending { waiter, errand: Errand::new(now, task, timeout) });
                let refusal = refusal.or_else(|| self.shed(now, &call.errand));
                if refusal.is_none() {
                    self.budget.earn();
                }
                self.proceed(now, call, refusal.map(Response::NotAttempted), effects);
            }
            Input::Responded { node, correlation_id: number, response } => {
                self.answered(now, node, number, response, effects);
            }
            Input::Described { node, description } => {
                self.described(now, node, description, effects);
            }
            Input::LeaderUpdates { node, leaders } => self.take_news(now, node, leaders),
            Input::Capacity { node, has_spare } => self.confirmers.note_capacity(node, has_spare),
            Input::HotPartitions(partitions) => self.hot_homes.learn(now, partitions),
            Input::Broken(node) => {
                self.surveys.note_break(now, node);
                self.lose(now, node, INTERRUPTED, effects);
            }
            Input::Unreachable(node) => {
                let unsent = NotAttempted::NotLeader { partition: None, leader: None };
                self.lose(now, node, Response::NotAttempted(unsent), effects);
            }
            Input::LoginRefused { node, why } => self.login_refused(now, node, why, effects),
            Input::Timer => self.ring(now, effects),
        }
        for node in self.surveys.start(now, &self.router, &mut self.rng) {
            self.counts.metadata_refreshes += 1;
            effects.push(Effect::RefreshMetadata { node, known_version: self.map().version });
        }
    }

    /// When [`Input::Alarm`] is next due. It may change with any use of `&mut self`.
    pub fn next_timer(&self) -> Option<Instant> {
        self.next_review.into_iter().chain(self.surveys.alarm()).min()
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        self.router.map()
    }

    pub fn stats(&self) -> ClientStats {
        self.counts
    }

    /// An ID that is remembered on the batch's home. Any other partition would only be slower,
    /// so one is made even if the home is not known yet.
    pub fn generate_id(&mut self, now: Instant, batch: &Batch, wall: Timestamp) -> RequestId {
        let home = self.map().catalog.home(batch).unwrap_or_default();
        RequestId::Generated(GeneratedId::new(
            self.id_clock.date(now, wall),
            home,
            self.rng.random(),
        ))
    }

    /// The group's leader. If none is known, a search begins.
    pub fn find_leader(&mut self, group: GroupId) -> Option<NodeId> {
        let leader = self.router.leader(group);
        if leader.is_none() {
            self.surveys.want(self.router.informants(group));
        }
        leader
    }

    /// The group's replicas: the leader first, and suspects last.
    pub fn replicas(&mut self, group: GroupId) -> Vec<NodeId> {
        let (leader, mut nodes) = (self.find_leader(group), self.router.informants(group));
        nodes.sort_by_key(|&node| (Some(node) != leader, self.router.is_suspect(node)));
        nodes
    }

    /// Those of the group's other replicas that are not suspected.
    pub fn followers(&self, group: GroupId) -> Vec<NodeId> {
        let (leader, router) = (self.router.leader(group), &self.router);
        let replicas = router.map().placement(group).into_iter().flat_map(|it| &it.replicas);
        replicas.copied().filter(|&it| Some(it) != leader && !router.is_suspect(it)).collect()
    }

    /// Takes a node's word that it does not lead the group. Leaders tend to move together, so if
    /// that is a surprise it is asked about the others too.
    pub fn redirect(&mut self, node: NodeId, group: GroupId, hint: Option<NodeId>) {
        if self.router.redirect(node, group, hint) {
            self.surveys.want([node]);
        }
    }

    /// Has some node asked for news, though nothing is wrong.
    pub fn request_refresh(&mut self) {
        self.surveys.want(self.router.map().nodes().map(|(node, _)| node));
    }

    /// Sends no calls to the node until it is heard from.
    pub fn suspect(&mut self, node: NodeId) {
        self.router.suspect(node);
    }

    /// Fails if the token is taken to be wrong or revoked. One node's word is not enough for that,
    /// as it may be cut off and not know of a new token.
    pub fn check_login(&mut self) -> Result<(), NotAttempted> {
        if self.refused_by.len() < self.map().ring.len().clamp(1, 2) {
            return Ok(());
        }
        // In case it is valid after all.
        self.request_refresh();
        Err(Invalid::Unauthenticated.into())
    }

    /// Takes a description that was not asked for by a survey.
    pub fn learn(&mut self, now: Instant, description: ClusterDescription) {
        self.id_clock.learn(now, description.time);
        self.router.learn(description);
    }

    /// Checks limits here, because an oversized message would break a connection that others share.
    fn admit(
        &mut self,
        now: Instant,
        task: &mut ClientTask,
        wall: Timestamp,
    ) -> Result<(), NotAttempted> {
        if self.calls.len() >= CALLS_MAX {
            return Err(NotAttempted::Busy { retry_after: SILENCE });
        }
        if let ClientTask::Request(request) = task {
            check(request)?;
            if let Request::Batch(batch @ Batch { id: None, .. }) = Arc::make_mut(request)
                && !batch.is_read_only()
            {
                batch.id = Some(self.generate_id(now, batch, wall));
            }
        }
        Ok(())
    }

    fn shed(&mut self, now: Instant, errand: &Errand) -> Option<NotAttempted> {
        self.shedding.is_on(now).then_some(())?;
        let group = errand.group(&self.map().catalog).ok()?;
        let (kind, _) = errand.kind(self.router.leader(group)?, group)?;
        let is_shed = self.shedding.sheds(kind, &mut self.rng);
        is_shed.then_some(NotAttempted::Busy { retry_after: SILENCE })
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
        if let Response::Unknown(UnknownOutcome::TooOld)
        | Response::NotAttempted(NotAttempted::Invalid(Invalid::IdFromFuture)) = response
        {
            // Cluster time may not be what we think.
            self.surveys.want([node]);
        }
        let confirmation =
            self.calls.get_mut(&number).and_then(|it| it.errand.confirmation.as_mut());
        let response = match confirmation {
            Some(confirmation) => confirmation.take(now, node, response),
            None => Some(response),
        };
        let mut call = self.calls.remove(&number);
        let Some(response) = response else {
            return self.confirm(now, number, call.expect("it has just taken the answer"), effects);
        };
        if let Some(call) = call.as_mut().filter(|call| call.errand.is_sent_home(&response)) {
            call.errand.must_go_home = true;
        } else if let Response::NotAttempted(NotAttempted::NotLeader { partition, leader }) =
            response
        {
            self.redirect(node, partition.map_or(GroupId::Control, Into::into), leader);
        }
        if let Some(call) = call {
            self.settle(now, call, response, effects);
        }
    }

    /// Finishes a get that has been confirmed, or has the leader do it if that has failed.
    fn confirm(
        &mut self,
        now: Instant,
        number: u64,
        mut call: Box<Pending<W>>,
        effects: &mut Vec<Effect<W>>,
    ) {
        let confirmation = call.errand.confirmation.as_ref().expect("the client confirms this get");
        match confirmation.progress(now) {
            ReadProgress::AwaitingLeader => _ = self.calls.insert(number, call),
            ReadProgress::AwaitingFollowers { until } => self.keep(now, number, call, until),
            ReadProgress::Confirmed(row) => {
                self.confirmers.note_success(confirmation);
                self.settle(now, call, Response::Row(row), effects);
            }
            ReadProgress::Failed => {
                self.confirmers.note_failure(now, confirmation);
                if let Some(follower) = confirmation.dissenter() {
                    self.surveys.want([follower]);
                }
                (call.errand.stage, call.errand.confirmation) = (Stage::Ready(now), None);
                self.proceed(now, call, None, effects);
            }
        }
    }

    /// The followers to ask along with a get, if that is worth trying.
    fn begin_confirmation(
        &mut self,
        now: Instant,
        leader: NodeId,
        group: GroupId,
    ) -> Option<Box<Confirmation>> {
        self.confirmers.is_offered_by(leader).then_some(())?;
        let needed = self.map().placement(group)?.replicas.len() / 2;
        self.confirmers.begin(now, self.followers(group), needed, self.rng.random()).map(Box::new)
    }

    fn described(
        &mut self,
        now: Instant,
        node: NodeId,
        description: ClusterDescription,
        effects: &mut Vec<Effect<W>>,
    ) {
        if description.cluster != self.map().cluster {
            return self.hang_up(now, node, effects);
        }
        self.refused_by.clear();
        let asked = self.surveys.close(node);
        self.router.hear(now, node);
        self.learn(now, description);
        // While the control group has no leader, any node's map is the best there is.
        let is_best = self.router.leader(GroupId::Control).is_none_or(|leader| leader == node);
        let is_served = |stage| matches!(stage, Stage::Refreshing(since) if asked >= Some(since));
        for mut call in self.take_calls(|stage| is_best && is_served(stage)) {
            let response = call.errand.refreshed(now, self.router.map(), &mut self.rng);
            self.proceed(now, call, response, effects);
        }
        self.review(now, effects);
    }

    fn login_refused(
        &mut self,
        now: Instant,
        node: NodeId,
        why: NotAttempted,
        effects: &mut Vec<Effect<W>>,
    ) {
        if why == Invalid::Unauthenticated.into() {
            self.refused_by.insert(node);
        }
        self.lose(now, node, Response::NotAttempted(why), effects);
        if let Err(why) = self.check_login() {
            // These wait for a leader or a map that no node will name.
            for call in self.take_calls(|stage| !matches!(stage, Stage::Sent { .. })) {
                let response = call.errand.refuse(why.clone());
                self.proceed(now, call, Some(response), effects);
            }
        }
    }

    fn take_news(&mut self, now: Instant, node: NodeId, leaders: Vec<Leadership>) {
        self.router.take_news(node, leaders);
        // One of them is about to be answered, and one more is no backlog.
        if self.calls.len() > 2 {
            self.calls.values_mut().for_each(|call| call.errand.stagger(now, &mut self.rng));
        }
        // Not at once: the answers behind it may say that a copy was not run.
        self.review_by(now);
    }

    fn ring(&mut self, now: Instant, effects: &mut Vec<Effect<W>>) {
        if self.next_review.is_some_and(|due| now - due > STALL) {
            self.awake_since = now;
            self.surveys.extend_timeouts(now);
        }
        while let Some(node) = self.surveys.overdue(now) {
            self.hang_up(now, node, effects);
        }
        self.review(now, effects);
    }

    fn hang_up(&mut self, now: Instant, node: NodeId, effects: &mut Vec<Effect<W>>) {
        effects.push(Effect::Disconnect(node));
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

    fn take_calls(&mut self, is_wanted: impl Fn(Stage) -> bool) -> Vec<Box<Pending<W>>> {
        let wanted = self.calls.iter().filter(|(_, call)| is_wanted(call.errand.stage));
        let numbers: Vec<u64> = wanted.map(|(&number, _)| number).collect();
        numbers.iter().filter_map(|number| self.calls.remove(number)).collect()
    }

    fn review(&mut self, now: Instant, effects: &mut Vec<Effect<W>>) {
        self.next_review = None;
        for (number, call) in std::mem::take(&mut self.calls) {
            let is_confirming =
                |it: &Confirmation| it.progress(now) != ReadProgress::AwaitingLeader;
            match call.errand.stage {
                _ if now < call.errand.deadline
                    && call.errand.confirmation.as_deref().is_some_and(is_confirming) =>
                {
                    self.confirm(now, number, call, effects);
                }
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
        // Calls with a short timeout expire one after another, and their silence must add up.
        let owed = self.router.owes_since(node).map_or(sent, |since| since.min(sent));
        let silent_at = owed.max(self.router.last_heard(node)).max(self.awake_since) + SILENCE;
        let overdue_at = sent.max(self.surveys.last_round()) + OVERDUE;
        if now < silent_at.min(overdue_at) {
            return silent_at.min(overdue_at);
        }
        if now >= silent_at {
            self.router.suspect(node);
        }
        self.surveys.slow_down(now);
        self.surveys.want(self.router.informants(group));
        self.surveys.next_round()
    }

    fn settle(
        &mut self,
        now: Instant,
        mut call: Box<Pending<W>>,
        answer: Response,
        effects: &mut Vec<Effect<W>>,
    ) {
        let sent = call.errand.stage;
        let mut response = call.errand.answer(now, answer, &mut self.budget, &mut self.rng);
        if call.errand.is_content_with(self.map()) {
            response = call.errand.refreshed(now, self.router.map(), &mut self.rng);
        }
        // A remote coordinator refuses a batch for the sake of its home.
        let home =
            || call.errand.coordinator.and_then(|_| call.errand.group(&self.map().catalog).ok());
        if let Stage::Sent { node, group, .. } = sent
            && let Some((kind, partition)) = call.errand.kind(node, home().unwrap_or(group))
        {
            match response {
                Some(Response::NotAttempted(NotAttempted::Busy { .. })) => {
                    self.shedding.refused(now, kind, partition);
                }
                Some(_) => self.shedding.served(kind),
                None => {}
            }
        }
        self.proceed(now, call, response, effects);
    }

    /// Finishes the call if it has a response or is out of time, and else moves it along.
    fn proceed(
        &mut self,
        now: Instant,
        mut call: Box<Pending<W>>,
        response: Option<Response>,
        effects: &mut Vec<Effect<W>>,
    ) {
        let expired =
            || (now >= call.errand.deadline).then(|| call.errand.expire(&self.map().catalog));
        if let Some(response) = response.or_else(expired) {
            let Pending { waiter, errand: Errand { task, attempts, .. } } = *call;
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
        errand.coordinator =
            errand.batch_for_remote().zip(group.partition()).and_then(|(batch, home)| {
                self.hot_homes.coordinator(now, home, batch, errand.coordinator, &self.router)
            });
        let group = errand.coordinator.map_or(group, Into::into);
        let Some(node) = self.find_leader(group) else {
            errand.is_displaced = true;
            return self.surveys.next_round();
        };
        errand.confirmation =
            errand.is_fresh_get().then(|| self.begin_confirmation(now, node, group)).flatten();
        let (number, options) = (self.last_number, errand.send(now, node, group));
        effects.extend(match errand.message() {
            ClientTask::Request(request) => {
                Some(Effect::Call { node, call: Call { correlation_id: number, options, request } })
            }
            ClientTask::AlterCluster(proposal) => Some(Effect::AlterCluster {
                node,
                correlation_id: number,
                request: AlterCluster { proposal, options },
            }),
            ClientTask::Refresh => None,
        });
        if let Some((confirmation, partition)) = errand.confirmation.as_ref().zip(group.partition())
        {
            effects.extend(confirmation.asked().iter().map(|&node| Effect::AskTerm {
                node,
                correlation_id: number,
                partition,
            }));
        }
        self.router.expect_answer(now, node) + SILENCE
    }

    /// Returns when to look again.
    fn seek_map(&mut self, now: Instant) -> Instant {
        if let Some(leader) = self.router.leader(GroupId::Control) {
            match self.surveys.open_since(leader) {
                None => return self.surveys.hurry(now, leader),
                Some(asked) if now < asked + SILENCE => return asked + SILENCE,
                Some(_) => self.router.suspect(leader),
            }
        }
        self.surveys.want(self.router.informants(GroupId::Control));
        self.surveys.next_round()
    }

    fn keep(&mut self, now: Instant, number: u64, call: Box<Pending<W>>, wake: Instant) {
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
