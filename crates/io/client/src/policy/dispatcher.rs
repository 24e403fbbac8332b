//! The state machine that runs all of one client's calls.
//!
//! A call that succeeds takes two steps and has no timer of its own. Timeouts and retries are
//! handled in a *review*. When the dispatcher's single timer fires, it reviews the calls that are
//! due. When a route may have changed, it reviews them all.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::{
    Batch, GeneratedId, Instant, Invalid, NodeId, NotAttempted, Request, RequestId, Response,
    Share, ShareLimit, Shares, Timestamp, UnknownOutcome, limits,
};
use kore_wire::{AlterCluster, Call, ClusterDescription, Leadership};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::backoff::RetryBudget;
use super::call_table::CallTable;
use super::hot_homes::HotHomes;
use super::id_clock::IdClock;
use super::metadata_refresh::RefreshScheduler;
use super::pending_call::{CallStage, PendingCall};
use super::read_confirmation::{Confirmation, Confirmers, ReadProgress};
use super::repeats::{PROBE_GAP, RepeatPacer, RequestDigest};
use super::router::Router;
use super::shedding::{HeldCalls, is_refused, prepare_hold};
use super::{ClientStats, ClientTask, Effect, Input, PrefetchDepth};

/// A node is suspected if a response is due and it sends nothing at all for this long. Its peers
/// take about as long to elect a new leader, so looking for one sooner would find nothing.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
/// How often to check that an unanswered call's node is still the leader, if it is not silent.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// A timer that fires this late shows that the client itself stalled, and may have unread
/// responses.
const STALL_THRESHOLD: Duration = Duration::from_millis(100);
/// The shortest wait for a call's next review, so that many waiting calls cannot cause a busy loop.
const REVIEW_GAP: Duration = Duration::from_millis(2);
/// The most pending calls: a quarter of a second of a whole cluster's load. Further calls fail as
/// busy.
const CALLS_MAX: usize = 1 << 16;
/// The most of them that overload may hold, so that calls to other groups still have room.
const HELD_MAX: usize = CALLS_MAX / 4 * 3;

const INTERRUPTED: Response = Response::Unknown(UnknownOutcome::Interrupted);

/// Routes, retries and times out a client's calls. `W` is the driver's handle for a waiting caller.
#[derive(Debug)]
pub struct Dispatcher<W> {
    /// Keyed by the correlation ID of the latest copy, so a response to an abandoned copy is
    /// ignored.
    calls: CallTable<Box<WaitingCall<W>>>,
    last_correlation_id: u64,
    router: Router,
    hot_homes: HotHomes,
    confirmers: Confirmers,
    id_clock: IdClock,
    refreshes: RefreshScheduler,
    budget: RetryBudget,
    shares: Shares,
    held: HeldCalls<Box<WaitingCall<W>>>,
    repeats: RepeatPacer<Box<WaitingCall<W>>>,
    next_review: Option<Instant>,
    /// Whether that review is of all calls.
    have_routes_changed: bool,
    /// When the client's last stall ended. Silence before this does not count against any node.
    awake_since: Instant,
    /// The nodes that have refused our token since any node last accepted it.
    refused_by: BTreeSet<NodeId>,
    stats: ClientStats,
    rng: SmallRng,
}

#[derive(Debug)]
struct WaitingCall<W> {
    waiter: W,
    pending: PendingCall,
}

impl<W> Dispatcher<W> {
    pub fn new(map: Arc<ClusterMap>, seed: u64) -> Self {
        Self {
            calls: CallTable::default(),
            last_correlation_id: 0,
            router: Router::new(map),
            hot_homes: HotHomes::default(),
            confirmers: Confirmers::default(),
            id_clock: IdClock::default(),
            refreshes: RefreshScheduler::default(),
            budget: RetryBudget::full(),
            shares: Shares::default(),
            held: HeldCalls::default(),
            repeats: RepeatPacer::default(),
            next_review: None,
            have_routes_changed: false,
            awake_since: Instant(0),
            refused_by: BTreeSet::new(),
            stats: ClientStats::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn step(&mut self, now: Instant, input: Input<W>, effects: &mut Vec<Effect<W>>) {
        match input {
            Input::Submit { waiter, mut task, timeout, wall_time } => {
                self.router.prefetch();
                let reason = self.admit(now, &mut task, wall_time).err();
                let mut pending = PendingCall::new(now, task, timeout);
                pending.repeats = pending.request().and_then(|it| self.repeats.recognize(now, it));
                let call = Box::new(WaitingCall { waiter, pending });
                if reason.is_none() {
                    self.budget.earn();
                }
                self.advance(now, call, reason.map(Response::NotAttempted), effects);
            }
            Input::Responded { node, correlation_id, response } => {
                self.on_response(now, node, correlation_id, response, effects);
            }
            Input::Described { node, description } => {
                self.on_description(now, node, description, effects);
            }
            Input::LeaderUpdates { node, leaders } => self.apply_leader_updates(now, node, leaders),
            Input::Capacity { node, has_spare } => self.confirmers.note_capacity(node, has_spare),
            Input::HotPartitions(partitions) => self.hot_homes.learn(now, partitions),
            Input::Shares(shares) => {
                shares.into_iter().for_each(|(group, share)| self.shares.learn(now, group, share));
            }
            Input::Heard(node) => self.note_heard(now, node),
            Input::Broken(node) => {
                self.refreshes.note_break(now, node);
                self.fail_connection(now, node, INTERRUPTED, effects);
            }
            Input::Unreachable(node) => {
                let unsent = NotAttempted::NotLeader { partition: None, leader: None };
                self.fail_connection(now, node, Response::NotAttempted(unsent), effects);
            }
            Input::LoginRefused { node, why } => self.on_login_refused(now, node, why, effects),
            Input::Expire(groups) => {
                self.repeats.take_all().for_each(|(id, call)| self.calls.insert(id, now, call));
                for call in self.held.take_all() {
                    self.last_correlation_id += 1;
                    self.calls.insert(self.last_correlation_id, now, call);
                }
                let catalog = &self.router.map().catalog;
                for WaitingCall { pending, .. } in self.calls.values_mut().map(Box::as_mut) {
                    if pending.group(catalog).is_ok_and(|group| groups.contains(&group)) {
                        pending.deadline = pending.deadline.min(now);
                    }
                }
                self.review_all(now, effects);
            }
            Input::Timer => self.on_timer(now, effects),
        }
        while let Some(call) = self.repeats.pop_next(now) {
            self.advance(now, call, None, effects);
        }
        for node in self.refreshes.start(now, &self.router, &mut self.rng) {
            self.stats.metadata_refreshes += 1;
            effects.push(Effect::RefreshMetadata { node, known_version: self.map().version });
        }
    }

    /// Returns when [`Input::Timer`] is next due. Any method that takes `&mut self` may change it.
    pub fn next_timer(&self) -> Option<Instant> {
        let timers = [self.next_review, self.refreshes.next_timer(), self.repeats.next_timer()];
        timers.into_iter().chain([self.held.next_timer()]).flatten().min()
    }

    /// Begins to load one part of what a response from the node will read or free. The calls have
    /// left the cache since they were sent.
    pub fn prefetch(&self, node: NodeId, depth: PrefetchDepth, prefetch_waiter: impl Fn(&W)) {
        for call in self.calls.inline_values() {
            let WaitingCall { waiter, pending } = &**call;
            let is_awaited =
                || matches!(pending.stage, CallStage::Sent { node: to, .. } if to == node);
            match depth {
                PrefetchDepth::Calls => kore_model::prefetch(std::slice::from_ref(&**call)),
                PrefetchDepth::Callers if is_awaited() => {
                    pending.prefetch_request();
                    prefetch_waiter(waiter);
                }
                PrefetchDepth::BatchParts if is_awaited() => pending.prefetch_batch_parts(),
                _ => {}
            }
        }
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        self.router.map()
    }

    pub fn router(&self) -> &Router {
        &self.router
    }

    pub fn stats(&self) -> ClientStats {
        self.stats
    }

    /// Returns an ID that is remembered on the batch's home. Any other partition would only be
    /// slower, so an ID is generated even if the home is not known yet.
    pub fn generate_id(&mut self, now: Instant, batch: &Batch, wall_time: Timestamp) -> RequestId {
        let home = self.map().catalog.home(batch).unwrap_or_default();
        RequestId::Generated(GeneratedId::new(
            self.id_clock.creation_time(now, wall_time),
            home,
            self.rng.random(),
        ))
    }

    /// Returns the Raft group's leader. If none is known, it requests a metadata refresh.
    pub fn find_leader(&mut self, group: GroupId) -> Option<NodeId> {
        let leader = self.router.leader(group);
        if leader.is_none() {
            self.refreshes.request(self.router.nodes_to_ask(group));
        }
        leader
    }

    /// Returns the Raft group's replicas, with the leader first and suspected nodes last.
    pub fn replicas(&mut self, group: GroupId) -> Vec<NodeId> {
        let (leader, mut nodes) = (self.find_leader(group), self.router.nodes_to_ask(group));
        nodes.sort_by_key(|&node| (Some(node) != leader, self.router.is_suspect(node)));
        nodes
    }

    /// Returns the Raft group's followers that are not suspected.
    pub fn followers(&self, group: GroupId) -> Vec<NodeId> {
        let (leader, router) = (self.router.leader(group), &self.router);
        let replicas = router.map().placement(group).into_iter().flat_map(|it| &it.replicas);
        replicas.copied().filter(|&it| Some(it) != leader && !router.is_suspect(it)).collect()
    }

    /// The nodes that may take a reader from the group's leader: its followers, and any member that it
    /// has `named`, which may be a relay.
    pub fn servers(&self, group: GroupId, named: Option<NodeId>) -> Vec<NodeId> {
        let is_usable = |it: &NodeId| self.map().ring.contains(it) && !self.router.is_suspect(*it);
        self.followers(group).into_iter().chain(named.filter(is_usable)).collect()
    }

    /// Handles a node's response that it does not lead the group. Leaderships tend to move
    /// together, so if that is unexpected, the metadata is refreshed from that node too.
    pub fn redirect(&mut self, node: NodeId, group: GroupId, hint: Option<NodeId>) {
        if self.router.redirect(node, group, hint) {
            self.have_routes_changed = true;
            self.refreshes.request([node]);
        }
    }

    /// Requests a metadata refresh from any node, even though nothing has failed.
    pub fn request_refresh(&mut self) {
        self.refreshes.request(self.router.contacts());
    }

    /// Takes no later call for a repeat.
    pub fn stop_pacing_repeats(&mut self) {
        self.repeats.disable();
    }

    /// Sends no more calls to the node until it responds to something.
    pub fn suspect(&mut self, node: NodeId) {
        self.router.suspect(node);
    }

    /// Fails if the token seems to be wrong or revoked. One node's refusal is not enough, because
    /// that node may be cut off and not know of a new token.
    pub fn check_login(&mut self) -> Result<(), NotAttempted> {
        if self.refused_by.len() < self.map().ring.len().clamp(1, 2) {
            return Ok(());
        }
        // A refresh will show if the token is valid after all.
        self.request_refresh();
        Err(Invalid::Unauthenticated.into())
    }

    /// Applies a description, including one that no metadata refresh asked for.
    pub fn learn(&mut self, now: Instant, description: ClusterDescription) {
        self.id_clock.learn(now, description.time);
        self.router.learn(description);
        self.have_routes_changed = true;
    }

    /// Whether a description that comes from the node now was asked for only a moment ago. A late one
    /// has a stale time, which would make a correct wall clock look fast.
    pub fn is_refresh_prompt(&self, now: Instant, node: NodeId) -> bool {
        self.refreshes.in_flight_since(node).is_some_and(|asked| now - asked < OVERDUE_AFTER)
    }

    /// Compares the wall clock with the cluster time that a node has just reported.
    pub fn compare_clocks(&mut self, now: Instant, wall_time: Timestamp) {
        self.id_clock.compare(now, wall_time);
    }

    /// Validates a new call, and gives its batch an ID. Limits are checked here because an
    /// oversized message would break a connection that other calls share.
    fn admit(
        &mut self,
        now: Instant,
        task: &mut ClientTask,
        wall_time: Timestamp,
    ) -> Result<(), NotAttempted> {
        if self.calls.len() + self.repeats.waiting() + self.held.len() >= CALLS_MAX {
            return Err(NotAttempted::Busy { retry_after: SILENCE_TIMEOUT });
        }
        let lacks_id = task.lacks_id();
        if let ClientTask::Request(request) = task {
            check(request)?;
            // A caller that shares the request has given it an ID, so nothing is copied here.
            if lacks_id && let Request::Batch(batch) = Arc::make_mut(request) {
                batch.id = Some(self.generate_id(now, batch, wall_time));
            }
        }
        Ok(())
    }

    /// What limits the call, if a group that it needs is overloaded.
    fn limit_of(&self, now: Instant, pending: &PendingCall) -> Option<ShareLimit> {
        self.shares.of(now, &self.map().catalog, pending.request()?)
    }

    /// Holds or fails a call that overload has refused.
    #[cold]
    fn on_overload(
        &mut self,
        now: Instant,
        mut call: Box<WaitingCall<W>>,
        limit: ShareLimit,
        effects: &mut Vec<Effect<W>>,
    ) {
        match prepare_hold(now, &mut call.pending, limit) {
            Some(until) if self.held.len() < HELD_MAX => {
                self.held.hold(now, limit.group, until, call)
            }
            _ => self.advance(now, call, Some(Response::NotAttempted(Share::REFUSAL)), effects),
        }
    }

    fn on_response(
        &mut self,
        now: Instant,
        node: NodeId,
        correlation_id: u64,
        response: Response,
        effects: &mut Vec<Effect<W>>,
    ) {
        self.note_heard(now, node);
        if let Response::Unknown(UnknownOutcome::TooOld)
        | Response::NotAttempted(NotAttempted::Invalid(Invalid::IdFromFuture)) = response
        {
            // Our estimate of cluster time may be wrong.
            self.refreshes.request([node]);
            if matches!(response, Response::NotAttempted(_)) {
                self.id_clock.suspect_wall_clock();
            }
        }
        let mut call = self.calls.remove(correlation_id);
        let confirmation = call.as_mut().and_then(|it| it.pending.confirmation.as_mut());
        let response = match confirmation {
            Some(confirmation) => confirmation.on_response(now, node, response),
            None => Some(response),
        };
        let Some(response) = response else {
            return self.confirm(
                now,
                correlation_id,
                call.expect("the call's confirmation has just taken the response"),
                effects,
            );
        };
        if let Some(call) = call
            .as_mut()
            .filter(|call| call.pending.is_redirect_to_home(&response, self.map().layout()))
        {
            call.pending.must_send_to_home = true;
        } else if let Response::NotAttempted(NotAttempted::NotLeader { partition, leader }) =
            response
        {
            let group = partition.map_or(GroupId::Control, |it| self.map().group_of(it));
            self.redirect(node, group, leader);
            // The node has found another home for the batch, so its stream has more partitions in
            // one of our two maps.
            let stage = call.as_ref().map(|call| call.pending.stage);
            if matches!(stage, Some(CallStage::Sent { group: ours, .. }) if ours != group) {
                self.refreshes.request([node]);
            }
        }
        if let Some(call) = call {
            self.end_attempt(now, call, response, effects);
        }
    }

    /// Finishes a get that has been confirmed. If confirming has failed, it sends the get again for
    /// the leader to confirm.
    fn confirm(
        &mut self,
        now: Instant,
        correlation_id: u64,
        mut call: Box<WaitingCall<W>>,
        effects: &mut Vec<Effect<W>>,
    ) {
        let confirmation =
            call.pending.confirmation.as_ref().expect("the client confirms this get");
        match confirmation.progress(now) {
            // The review that is already planned will check on the leader.
            ReadProgress::AwaitingLeader => self.calls.insert(correlation_id, now, call),
            ReadProgress::AwaitingFollowers { until } => {
                self.schedule(now, correlation_id, call, until)
            }
            ReadProgress::Confirmed(row) => {
                self.confirmers.note_success(confirmation);
                self.end_attempt(now, call, Response::Row(row), effects);
            }
            ReadProgress::Failed => {
                self.confirmers.note_failure(now, confirmation);
                if let Some(follower) = confirmation.follower_with_higher_term() {
                    self.refreshes.request([follower]);
                }
                (call.pending.stage, call.pending.confirmation) = (CallStage::Ready(now), None);
                self.advance(now, call, None, effects);
            }
        }
    }

    /// Chooses the followers to ask along with a get, if the nodes have the capacity for that.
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

    fn on_description(
        &mut self,
        now: Instant,
        node: NodeId,
        description: ClusterDescription,
        effects: &mut Vec<Effect<W>>,
    ) {
        if description.cluster != self.map().cluster {
            return self.disconnect(now, node, effects);
        }
        self.refused_by.clear();
        let asked = self.refreshes.finish(node);
        self.router.note_response(now, node);
        let is_replaced = description.node != node;
        self.learn(now, description);
        // While the control group has no leader, any node's map is the best there is.
        let is_best = self.router.leader(GroupId::Control).is_none_or(|leader| leader == node);
        let is_served =
            |stage| matches!(stage, CallStage::Refreshing(since) if asked >= Some(since));
        for mut call in self.take_calls(|stage| is_best && is_served(stage)) {
            let response = call.pending.on_map_refreshed(now, self.router.map(), &mut self.rng);
            self.advance(now, call, response, effects);
        }
        // A node answers for one that it has replaced, which may come back at another address.
        if is_replaced {
            self.disconnect(now, node, effects);
        }
        self.review_all(now, effects);
    }

    fn on_login_refused(
        &mut self,
        now: Instant,
        node: NodeId,
        why: NotAttempted,
        effects: &mut Vec<Effect<W>>,
    ) {
        if why == Invalid::Unauthenticated.into() {
            self.refused_by.insert(node);
        }
        self.fail_connection(now, node, Response::NotAttempted(why), effects);
        if let Err(why) = self.check_login() {
            // These calls wait for a leader or a map, and no node will give us either.
            for call in self.take_calls(|stage| !matches!(stage, CallStage::Sent { .. })) {
                let response = call.pending.not_attempted_or_unknown(why.clone());
                self.advance(now, call, Some(response), effects);
            }
        }
    }

    fn apply_leader_updates(&mut self, now: Instant, node: NodeId, leaders: Vec<Leadership>) {
        self.router.apply_leader_updates(node, leaders);
        // One call is about to get its response, and one more is not a backlog.
        if self.calls.len() > 2 {
            for call in self.calls.values_mut() {
                call.pending.stagger(now, &mut self.rng);
            }
        }
        // The review waits for the timer, because the responses that follow the update may show
        // that a copy was not run.
        self.note_route_change(now);
    }

    fn on_timer(&mut self, now: Instant, effects: &mut Vec<Effect<W>>) {
        if self.next_review.is_some_and(|due| now - due > STALL_THRESHOLD) {
            self.awake_since = now;
            self.refreshes.extend_timeouts(now);
        }
        while let Some(node) = self.refreshes.overdue(now, &self.router) {
            self.disconnect(now, node, effects);
        }
        self.repeats.note_timer(now);
        if let Some(probe) = self.repeats.pop_next(now) {
            self.advance(now, probe, None, effects);
        }
        while let Some(call) = self.repeats.pop_expired(now) {
            let busy = NotAttempted::Busy { retry_after: PROBE_GAP };
            let response = call.pending.not_attempted_or_unknown(busy);
            self.advance(now, call, Some(response), effects);
        }
        for call in self.held.take_due(now, &self.shares) {
            self.advance(now, call, None, effects);
        }
        self.review(now, effects);
    }

    fn disconnect(&mut self, now: Instant, node: NodeId, effects: &mut Vec<Effect<W>>) {
        effects.push(Effect::Disconnect(node));
        self.fail_connection(now, node, INTERRUPTED, effects);
    }

    /// Suspects the node, and gives `response` to every copy that was on its connection.
    fn fail_connection(
        &mut self,
        now: Instant,
        node: NodeId,
        response: Response,
        effects: &mut Vec<Effect<W>>,
    ) {
        self.router.suspect(node);
        self.refreshes.finish(node);
        let is_lost = |stage| matches!(stage, CallStage::Sent { node: to, .. } if to == node);
        for call in self.take_calls(is_lost) {
            self.end_attempt(now, call, response.clone(), effects);
        }
    }

    fn take_calls(&mut self, is_wanted: impl Fn(CallStage) -> bool) -> Vec<Box<WaitingCall<W>>> {
        let taken = self.calls.take(|_, call| is_wanted(call.pending.stage));
        taken.into_iter().map(|(_, call)| call).collect()
    }

    fn review_all(&mut self, now: Instant, effects: &mut Vec<Effect<W>>) {
        self.note_route_change(now);
        self.review(now, effects);
    }

    /// Checks calls for a passed deadline, a new leader, a silent node or a due retry.
    fn review(&mut self, now: Instant, effects: &mut Vec<Effect<W>>) {
        let is_of_all = std::mem::take(&mut self.have_routes_changed);
        let reviewed = self.calls.take(|review_at, _| is_of_all || review_at <= now);
        self.next_review = self.calls.next_review();
        for (correlation_id, call) in reviewed {
            let is_confirming =
                |it: &Confirmation| it.progress(now) != ReadProgress::AwaitingLeader;
            match call.pending.stage {
                _ if now < call.pending.deadline
                    && call.pending.confirmation.as_deref().is_some_and(is_confirming) =>
                {
                    self.confirm(now, correlation_id, call, effects);
                }
                CallStage::Sent { node, group, at } if now < call.pending.deadline => {
                    if self.router.leader(group).is_some_and(|leader| leader != node) {
                        self.end_attempt(now, call, INTERRUPTED, effects);
                    } else {
                        let wake = self.check_unanswered(now, node, group, at);
                        self.schedule(now, correlation_id, call, wake);
                    }
                }
                _ => self.advance(now, call, None, effects),
            }
        }
    }

    /// Checks on a copy that has no response yet. Returns when to check again.
    fn check_unanswered(
        &mut self,
        now: Instant,
        node: NodeId,
        group: GroupId,
        sent: Instant,
    ) -> Instant {
        // Calls with short timeouts expire one after another, so the node's silence is measured
        // across calls.
        let awaiting_since =
            self.router.awaiting_response_since(node).map_or(sent, |since| since.min(sent));
        let silent_at = awaiting_since.max(self.router.last_heard(node)).max(self.awake_since)
            + SILENCE_TIMEOUT;
        let overdue_at = sent.max(self.refreshes.last_round()) + OVERDUE_AFTER;
        if now < silent_at.min(overdue_at) {
            return silent_at.min(overdue_at);
        }
        if now >= silent_at {
            self.router.suspect(node);
        }
        self.refreshes.slow_down(now);
        self.refreshes.request(self.router.nodes_to_ask(group));
        self.refreshes.next_round()
    }

    /// Handles the end of the copy in flight, and then finishes or retries the call.
    fn end_attempt(
        &mut self,
        now: Instant,
        mut call: Box<WaitingCall<W>>,
        received: Response,
        effects: &mut Vec<Effect<W>>,
    ) {
        let sent = call.pending.stage;
        call.pending.was_busy =
            matches!(received, Response::NotAttempted(NotAttempted::Busy { .. }));
        if call.pending.was_busy
            && !call.pending.may_have_run()
            && let Some(limit) = self.limit_of(now, &call.pending)
        {
            return self.on_overload(now, call, limit, effects);
        }
        let mut response = call.pending.on_response(now, received, &mut self.budget, &mut self.rng);
        if call.pending.is_map_recent_enough(self.map()) {
            response = call.pending.on_map_refreshed(now, self.router.map(), &mut self.rng);
        }
        if let (CallStage::Sent { .. }, Some(Response::Final(_))) = (sent, &response)
            && let (Some(home), None) = (call.pending.routed_to, call.pending.coordinator)
        {
            self.hot_homes.on_decided_at(home);
        }
        if let CallStage::Sent { at, .. } = sent
            && response.as_ref().is_some_and(|it| !invites_retry(it))
        {
            let pending = &call.pending;
            self.repeats.note_served(pending.repeats.is_some(), now - at, pending.timeout());
        }
        self.advance(now, call, response, effects);
    }

    /// Finishes the call if it has a response or its deadline has passed. Otherwise it sends the
    /// call, or schedules it for later.
    fn advance(
        &mut self,
        now: Instant,
        mut call: Box<WaitingCall<W>>,
        response: Option<Response>,
        effects: &mut Vec<Effect<W>>,
    ) {
        let expired =
            || (now >= call.pending.deadline).then(|| call.pending.expire(&self.map().catalog));
        if let Some(response) = response.or_else(expired) {
            let digest = || RequestDigest::of(call.pending.request()?);
            if invites_retry(&response)
                && let Some(digest) = call.pending.repeats.or_else(digest)
            {
                self.repeats.note_failure(now, digest);
            }
            let WaitingCall { waiter, pending: PendingCall { task, attempts, .. } } = *call;
            self.stats.record(&task, attempts);
            return effects.push(Effect::Finish { waiter, response });
        }
        if matches!(call.pending.stage, CallStage::Ready(at) if at <= now)
            && let Some(limit) = self.limit_of(now, &call.pending)
            && is_refused(now, &mut call.pending, limit.share, &mut self.rng)
        {
            return self.on_overload(now, call, limit, effects);
        }
        self.last_correlation_id += 1;
        let wake = match call.pending.stage {
            CallStage::Ready(at) if now < at => Some(at),
            CallStage::Refreshing(_) => Some(self.request_map(now)),
            _ => self.send(now, &mut call.pending, effects),
        };
        match wake {
            Some(wake) => self.schedule(now, self.last_correlation_id, call, wake),
            None => self.repeats.hold(call.pending.deadline, self.last_correlation_id, call),
        }
    }

    /// Sends a copy if a leader is known. Returns when to check on the call again, or `None` for a
    /// repeat that must wait for its turn.
    fn send(
        &mut self,
        now: Instant,
        pending: &mut PendingCall,
        effects: &mut Vec<Effect<W>>,
    ) -> Option<Instant> {
        let Ok(partition) = pending.partition(&self.map().catalog) else {
            pending.stage = CallStage::Refreshing(now);
            return Some(self.request_map(now));
        };
        pending.routed_to = partition;
        pending.coordinator =
            pending.batch_for_remote().zip(partition).and_then(|(batch, home)| {
                let is_preferred = |it| (Some(it) == pending.coordinator) != pending.was_busy;
                self.hot_homes.coordinator(now, home, batch, is_preferred, &self.router)
            });
        let target = pending.coordinator.or(partition);
        let group = target.map_or(GroupId::Control, |it| self.map().group_of(it));
        let Some(node) = self.find_leader(group) else {
            pending.has_lost_leader = true;
            return Some(self.refreshes.next_round());
        };
        if pending.repeats.is_some() && !self.repeats.take_turn(now) {
            return None;
        }
        pending.confirmation = pending
            .is_first_get_attempt()
            .then(|| self.begin_confirmation(now, node, group))
            .flatten();
        let (correlation_id, options) = (self.last_correlation_id, pending.send(now, node, group));
        effects.extend(match pending.message() {
            ClientTask::Request(request) => {
                Some(Effect::Call { node, call: Call { correlation_id, options, request } })
            }
            ClientTask::AlterCluster(proposal) => Some(Effect::AlterCluster {
                node,
                correlation_id,
                request: AlterCluster { proposal, options },
            }),
            ClientTask::Refresh => None,
        });
        if let Some((confirmation, partition)) = pending.confirmation.as_ref().zip(partition) {
            effects.extend(confirmation.asked().iter().map(|&node| Effect::AskTerm {
                node,
                correlation_id,
                partition,
            }));
        }
        Some(self.router.expect_response(now, node) + SILENCE_TIMEOUT)
    }

    /// Requests the latest map, from the control group's leader if possible. Returns when to check
    /// again.
    fn request_map(&mut self, now: Instant) -> Instant {
        if let Some(leader) = self.router.leader(GroupId::Control) {
            match self.refreshes.in_flight_since(leader) {
                None => return self.refreshes.request_urgently(now, leader),
                Some(asked) if now < asked + SILENCE_TIMEOUT => return asked + SILENCE_TIMEOUT,
                Some(_) => self.router.suspect(leader),
            }
        }
        self.refreshes.request(self.router.nodes_to_ask(GroupId::Control));
        self.refreshes.next_round()
    }

    /// Stores the call, and schedules a review for `wake` or its deadline, whichever is sooner.
    fn schedule(
        &mut self,
        now: Instant,
        correlation_id: u64,
        call: Box<WaitingCall<W>>,
        wake: Instant,
    ) {
        let review_at = wake.max(now + REVIEW_GAP).min(call.pending.deadline);
        self.review_by(review_at);
        self.calls.insert(correlation_id, review_at, call);
    }

    fn note_heard(&mut self, now: Instant, node: NodeId) {
        if self.router.note_response(now, node) {
            self.note_route_change(now);
        }
    }

    fn note_route_change(&mut self, now: Instant) {
        self.have_routes_changed = true;
        self.review_by(now);
    }

    fn review_by(&mut self, at: Instant) {
        self.next_review = Some(self.next_review.map_or(at, |due| due.min(at)));
    }
}

/// Whether the same call, made again after this response, counts as a repeat. A lack of room lasts
/// whatever the load, so its repeats would take every turn from calls that could be served.
fn invites_retry(response: &Response) -> bool {
    use NotAttempted::{DiskFull, NearLimit, StreamFull};
    match response {
        Response::NotAttempted(DiskFull | NearLimit { .. } | StreamFull { .. }) => false,
        Response::NotAttempted(reason) => reason.is_retryable(),
        Response::Unknown(_) => true,
        _ => false,
    }
}

fn check(request: &Request) -> Result<(), Invalid> {
    match request {
        Request::Batch(batch) => limits::check_batch(batch).map(drop),
        Request::Get(key) => limits::check_key(key).map(drop),
        Request::EndOffset { stream, .. } => limits::check_name(stream),
        Request::Inspect(id) => limits::check_inspected_id(id),
        Request::Cancel(id) => limits::check_id(id),
        Request::Scan(scan) => limits::check_scan(scan),
        Request::Snapshot(_) | Request::Transaction(_) => Ok(()),
    }
}
