//! Connects the [`Dispatcher`] to a clock and to sockets.
//!
//! No task owns the dispatcher. A caller or a link takes the lock, steps the dispatcher and
//! performs its effects, none of which blocks. See `journal/client-cost.md`.

mod detours;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use kore_control::ClusterMap;
use kore_model::{Instant, NodeId, NotAttempted, Response, Timestamp};
use kore_wire::{Fetch, Page};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::detours::{Searches, Vias};
use crate::ClientBuilder;
use crate::policy::{ClientTask, Dispatcher, Effect, Input, PrefetchDepth};
use crate::small_map::SmallMap;
use crate::transport::{ClientCredentials, ConnectTarget, GrpcClient, Link, LinkOwner, LinkReport};
use crate::waiter::{PendingResponse, Waiter};

/// How often a client refreshes its metadata when nothing is wrong. Without this, a client that was
/// idle while all the nodes that it knows were replaced could not find the cluster again.
const IDLE_REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// Once this many nodes have failed in a row, or all that there are, they may all have moved. The
/// client then asks its seeds again, at most once in `REBOOTSTRAP_INTERVAL`.
const FAILURES_BEFORE_REBOOTSTRAP: usize = 5;
const REBOOTSTRAP_INTERVAL: Duration = Duration::from_secs(1);
/// In a large cluster, a link is closed when it has not been used for this many of those intervals.
const IDLE_INTERVALS_MAX: u32 = 10;

thread_local! {
    /// It is empty between steps, and is kept only to reuse its allocation.
    static EFFECTS: Cell<Vec<Effect<Waiter>>> = const { Cell::new(Vec::new()) };
}

/// The dispatcher, its links and its timer, shared by a client and its clones.
#[derive(Debug)]
pub struct Driver {
    state: Mutex<State>,
    origin: tokio::time::Instant,
    pub credentials: Arc<ClientCredentials>,
    vias: Vias,
    weak_self: Weak<Self>,
}

#[derive(Debug)]
struct State {
    dispatcher: Dispatcher<Waiter>,
    links: SmallMap<NodeId, OpenLink>,
    last_link: LinkId,
    /// The nodes whose links have failed since any node last described the cluster.
    failed: BTreeSet<NodeId>,
    searches: Searches,
    /// How the client first connected. It is taken out while the seeds are being asked again.
    seeds: Option<(ClientBuilder, Vec<String>)>,
    /// The timer's current deadline, and the channel that tells the timer's task of a new one.
    timer: (Option<Instant>, watch::Sender<Option<Instant>>),
}

#[derive(Debug)]
struct OpenLink {
    id: LinkId,
    link: Link,
    /// How many times [`IDLE_REFRESH_INTERVAL`] has ended since it was last used.
    idle_intervals: u32,
}

/// Distinguishes a node's link from an earlier one, whose last reports may still arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct LinkId(u64);

/// How one link reaches its driver.
#[derive(Clone)]
struct LinkHandle {
    driver: Weak<Driver>,
    node: NodeId,
    id: LinkId,
}

impl LinkOwner for LinkHandle {
    fn report(&self, report: LinkReport) {
        if let Some(driver) = self.driver.upgrade() {
            driver.report(self.node, self.id, report);
        }
    }

    fn prefetch(&self, depth: PrefetchDepth) {
        if depth == PrefetchDepth::Client {
            prefetch(self.driver.as_ptr());
        } else if let Some(driver) = self.driver.upgrade()
            && let Some(state) = driver.state.try_lock()
        {
            state.dispatcher.prefetch(self.node, depth, Waiter::prefetch);
        }
    }
}

impl Driver {
    pub fn start(map: Arc<ClusterMap>, credentials: Arc<ClientCredentials>) -> Arc<Self> {
        let (timer, deadlines) = watch::channel(None);
        let state = State {
            dispatcher: Dispatcher::new(map, rand::random()),
            links: SmallMap::default(),
            last_link: LinkId(0),
            failed: BTreeSet::new(),
            searches: Searches::default(),
            seeds: None,
            timer: (None, timer),
        };
        let origin = tokio::time::Instant::now();
        Arc::new_cyclic(|weak_self| Self {
            state: Mutex::new(state),
            origin,
            credentials,
            vias: Vias::default(),
            weak_self: weak_self.clone(),
        })
        .spawn_timer_task(deadlines)
    }

    pub fn set_seeds(&self, builder: ClientBuilder, seeds: Vec<String>) {
        self.state.lock().seeds = Some((builder, seeds));
    }

    /// Returns a target that accepts only this member, and no other node that may be at its
    /// address.
    pub fn member(&self, map: &ClusterMap, node: NodeId) -> ConnectTarget {
        ConnectTarget::member(map, node, self.credentials.clone()).through(map, self.via(node))
    }

    /// Returns a target that accepts whichever node is at the address.
    pub fn any(&self, address: &str) -> ConnectTarget {
        ConnectTarget::any(address, self.credentials.clone())
    }

    /// Submits a task to the dispatcher when it is first polled, and waits for its response.
    pub fn run(&self, task: ClientTask, timeout: Duration) -> impl Future<Output = Response> {
        prefetch(self);
        let (mut task, mut pending) = (Some(task), None);
        poll_fn(move |context| {
            let Some(task) = task.take() else {
                return pending
                    .as_mut()
                    .map_or(Poll::Pending, |it: &mut PendingResponse| it.poll_unpin(context));
            };
            let (waiter, response) = Waiter::new(context.waker());
            pending = Some(response);
            let wall_time = if task.lacks_id() { wall_time() } else { Timestamp(0) };
            self.step(&mut self.state.lock(), Input::Submit { waiter, task, timeout, wall_time });
            Poll::Pending
        })
    }

    pub fn expire(&self, groups: Arc<BTreeSet<kore_control::GroupId>>) {
        self.step(&mut self.state.lock(), Input::Expire(groups));
    }

    /// Fetches from one node, with no retry. Returns `None` if the connection fails.
    pub async fn fetch(&self, node: NodeId, fetch: Fetch) -> Option<Result<Page, NotAttempted>> {
        self.grpc(node).await?.fetch(fetch).await.ok()
    }

    /// Returns a connection for requests that bypass the dispatcher, or `None` if the node cannot
    /// be reached.
    pub async fn grpc(&self, node: NodeId) -> Option<GrpcClient> {
        let connection = self.link(&mut self.state.lock(), node).grpc();
        connection.await
    }

    /// Calls the dispatcher's methods other than `step`, and then updates the timer.
    pub fn with<T>(&self, action: impl FnOnce(&mut Dispatcher<Waiter>) -> T) -> T {
        let mut state = self.state.lock();
        let result = action(&mut state.dispatcher);
        state.set_timer();
        result
    }

    pub fn now(&self) -> Instant {
        Instant(0) + self.origin.elapsed()
    }

    fn step(&self, state: &mut State, input: Input<Waiter>) {
        let (now, mut effects) = (self.now(), EFFECTS.take());
        state.dispatcher.step(now, input, &mut effects);
        while !effects.is_empty() {
            let mut immediate_reports = Vec::new();
            for effect in effects.drain(..) {
                if let Some(report) = self.perform(state, now, effect) {
                    immediate_reports.push(report);
                }
            }
            for (node, report) in immediate_reports {
                let input = state.input(node, report);
                state.dispatcher.step(now, input, &mut effects);
            }
        }
        EFFECTS.with(|it| it.set(effects));
        state.set_timer();
    }

    /// Performs one effect. Returns a report if the link gave one at once, as it does when its
    /// queue is full.
    fn perform(
        &self,
        state: &mut State,
        now: Instant,
        effect: Effect<Waiter>,
    ) -> Option<(NodeId, LinkReport)> {
        let (node, report) = match effect {
            Effect::Call { node, call } => (node, self.link(state, node).call(now, call)),
            Effect::AskTerm { node, correlation_id, partition } => {
                (node, self.link(state, node).ask_term(now, correlation_id, partition))
            }
            Effect::AlterCluster { node, correlation_id, request } => {
                (node, self.link(state, node).alter_cluster(correlation_id, request))
            }
            Effect::RefreshMetadata { node, known_version } => {
                self.seek_detours(state, now);
                (node, self.link(state, node).refresh_metadata(now, known_version))
            }
            Effect::Disconnect(node) => {
                if !state.links.get(&node).is_some_and(|it| it.link.keep_logging_in()) {
                    state.links.remove(&node);
                }
                return None;
            }
            Effect::Finish { mut waiter, response } => {
                waiter.answer(response);
                return None;
            }
        };
        Some((node, report?))
    }

    fn link<'a>(&self, state: &'a mut State, node: NodeId) -> &'a mut Link {
        let State { links, last_link, dispatcher, .. } = state;
        let open = links.get_or_insert_with(node, || {
            last_link.0 += 1;
            let id = *last_link;
            let owner = LinkHandle { driver: self.weak_self.clone(), node, id };
            let link = Link::open(self.member(dispatcher.map(), node), owner);
            OpenLink { id, link, idle_intervals: 0 }
        });
        open.idle_intervals = 0;
        &mut open.link
    }

    fn report(&self, node: NodeId, link: LinkId, report: LinkReport) {
        let mut state = self.state.lock();
        if state.links.get(&node).is_some_and(|current| current.id == link) {
            let has_time = matches!(&report, LinkReport::Described(it) if it.time.is_some())
                && state.dispatcher.is_refresh_prompt(self.now(), node);
            let input = state.input(node, report);
            let has_failed = matches!(input, Input::Broken(_) | Input::Unreachable(_));
            self.step(&mut state, input);
            if has_failed {
                self.rebootstrap_if_lost(&mut state, node);
            }
            if has_time {
                state.dispatcher.compare_clocks(self.now(), wall_time());
            }
        }
    }

    /// Asks the seeds for a map, if no node in ours can be reached. A seed's name may lead to
    /// wherever the nodes have gone.
    fn rebootstrap_if_lost(&self, state: &mut State, failed: NodeId) {
        state.failed.insert(failed);
        let known = state.dispatcher.map().nodes().take(FAILURES_BEFORE_REBOOTSTRAP).count();
        let is_lost = state.failed.len() >= known;
        let Some((builder, seeds)) = state.seeds.take_if(|_| is_lost) else { return };
        let driver = self.weak_self.clone();
        tokio::spawn(async move {
            let described = builder.describe(seeds.clone()).await;
            if let (Ok((_, description)), Some(driver)) = (described, driver.upgrade())
                && driver.with(|dispatcher| dispatcher.map().cluster) == description.cluster
            {
                driver.with(|dispatcher| dispatcher.learn(driver.now(), description));
            }
            tokio::time::sleep(REBOOTSTRAP_INTERVAL).await;
            if let Some(driver) = driver.upgrade() {
                driver.set_seeds(builder, seeds);
            }
        });
    }

    /// Starts the task that delivers [`Input::Timer`]. The task ends when the driver is dropped.
    fn spawn_timer_task(
        self: Arc<Self>,
        mut deadlines: watch::Receiver<Option<Instant>>,
    ) -> Arc<Self> {
        let (driver, origin) = (self.weak_self.clone(), self.origin);
        tokio::spawn(async move {
            let first = origin + IDLE_REFRESH_INTERVAL.mul_f64(rand::random_range(0.5..1.5));
            let mut idle_refresh = tokio::time::interval_at(first, IDLE_REFRESH_INTERVAL);
            loop {
                let due = deadlines.borrow_and_update().map(|at| origin + (at - Instant(0)));
                tokio::select! {
                    changed = deadlines.changed() => if changed.is_err() { return },
                    _ = idle_refresh.tick() => {
                        let Some(driver) = driver.upgrade() else { return };
                        driver.state.lock().close_idle_links();
                        driver.with(Dispatcher::request_refresh);
                    }
                    () = tokio::time::sleep_until(due.unwrap_or(origin)), if due.is_some() => {
                        let Some(driver) = driver.upgrade() else { return };
                        driver.step(&mut driver.state.lock(), Input::Timer);
                    }
                }
            }
        });
        self
    }
}

impl State {
    fn input(&mut self, node: NodeId, report: LinkReport) -> Input<Waiter> {
        if matches!(
            report,
            LinkReport::Broken | LinkReport::Unreachable | LinkReport::LoginRefused(_)
        ) {
            self.links.remove(&node);
        }
        match report {
            LinkReport::Responded { correlation_id, response } => {
                Input::Responded { node, correlation_id, response }
            }
            LinkReport::Described(description) => {
                self.failed.clear();
                Input::Described { node, description }
            }
            LinkReport::LeaderUpdates(leaders) => Input::LeaderUpdates { node, leaders },
            LinkReport::HotPartitions(partitions) => Input::HotPartitions(partitions),
            LinkReport::Shares(shares) => Input::Shares(shares),
            LinkReport::Capacity { has_spare } => Input::Capacity { node, has_spare },
            LinkReport::Heard => Input::Heard(node),
            LinkReport::Broken => Input::Broken(node),
            LinkReport::Unreachable => Input::Unreachable(node),
            LinkReport::LoginRefused(why) => Input::LoginRefused { node, why },
        }
    }

    /// No call waits on such a link, because an overdue call causes refreshes from its node.
    fn close_idle_links(&mut self) {
        if self.dispatcher.map().is_large() {
            self.links.retain(|it| {
                it.idle_intervals += 1;
                it.idle_intervals <= IDLE_INTERVALS_MAX
            });
        }
    }

    fn set_timer(&mut self) {
        let (due, (set_for, sender)) = (self.dispatcher.next_timer(), &mut self.timer);
        if due != *set_for {
            *set_for = due;
            sender.send_replace(due);
        }
    }
}

/// A process with many clients finds each one cold, and a step reads most of its state.
fn prefetch(driver: *const Driver) {
    // The counts of its `Arc` come first.
    kore_model::prefetch(std::ptr::slice_from_raw_parts(driver.cast::<usize>().wrapping_sub(2), 1));
    kore_model::prefetch(std::ptr::slice_from_raw_parts(driver, 1));
}

pub fn wall_time() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
