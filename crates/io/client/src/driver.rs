//! Gives the [`Dispatcher`] a clock and connections.
//!
//! There is no task in the middle. A caller or a link takes the lock, steps the dispatcher and
//! carries out its effects, none of which blocks.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use kore_control::ClusterMap;
use kore_model::{UnknownOutcome, Instant, NodeId, NotAttempted, Response, Timestamp};
use kore_wire::{Fetch, Page};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::policy::{Dispatcher, Effect, Input, ClientTask};
use crate::transport::{Connection, Credentials, Link, Report, Target};

/// How often a client asks for news unprompted. Otherwise, if it were idle while every node that it
/// knows was removed, it would be lost.
const KEEP_IN_TOUCH: Duration = Duration::from_secs(30);

type Waiter = oneshot::Sender<Response>;

thread_local! {
    /// Empty between steps, and kept for its capacity.
    static EFFECTS: Cell<Vec<Effect<Waiter>>> = const { Cell::new(Vec::new()) };
}

#[derive(Debug)]
pub struct Driver {
    state: Mutex<State>,
    origin: tokio::time::Instant,
    pub credentials: Arc<Credentials>,
    myself: Weak<Self>,
}

#[derive(Debug)]
struct State {
    dispatcher: Dispatcher<Waiter>,
    links: BTreeMap<NodeId, (LinkId, Link)>,
    last_link: LinkId,
    /// What the alarm is set for, and the way to tell the task that rings it.
    alarm: (Option<Instant>, watch::Sender<Option<Instant>>),
}

/// Tells a node's link from an earlier one, whose last reports may still be on their way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct LinkId(u64);

impl Driver {
    pub fn start(map: Arc<ClusterMap>, credentials: Arc<Credentials>) -> Arc<Self> {
        let (alarm, settings) = watch::channel(None);
        let state = State {
            dispatcher: Dispatcher::new(map, rand::random()),
            links: BTreeMap::new(),
            last_link: LinkId(0),
            alarm: (None, alarm),
        };
        let origin = tokio::time::Instant::now();
        Arc::new_cyclic(|myself| Self {
            state: Mutex::new(state),
            origin,
            credentials,
            myself: myself.clone(),
        })
        .ringing(settings)
    }

    /// The node of the map, and no other that may be at its address.
    pub fn member(&self, map: &ClusterMap, node: NodeId) -> Target {
        Target::member(map, node, self.credentials.clone())
    }

    /// Whichever node is at the address.
    pub fn any(&self, address: &str) -> Target {
        Target::any(address, self.credentials.clone())
    }

    pub async fn run(&self, task: ClientTask, timeout: Duration) -> Response {
        let (waiter, response) = oneshot::channel();
        self.step(&mut self.state.lock(), Input::Submit { waiter, task, timeout, wall: wall() });
        response.await.unwrap_or(Response::Unknown(UnknownOutcome::Interrupted))
    }

    /// Asks one node, once. `None` if its link fails.
    pub async fn fetch(&self, node: NodeId, fetch: Fetch) -> Option<Result<Page, NotAttempted>> {
        self.grpc(node).await?.fetch(fetch).await.ok()
    }

    /// For questions that the dispatcher has no part in. `None` if the node cannot be reached.
    pub async fn grpc(&self, node: NodeId) -> Option<Connection> {
        let connection = self.link(&mut self.state.lock(), node).grpc();
        connection.await
    }

    /// For all that the dispatcher does without an input.
    pub fn with<T>(&self, action: impl FnOnce(&mut Dispatcher<Waiter>) -> T) -> T {
        let mut state = self.state.lock();
        let result = action(&mut state.dispatcher);
        state.set_alarm();
        result
    }

    pub fn now(&self) -> Instant {
        Instant(0) + self.origin.elapsed()
    }

    fn step(&self, state: &mut State, input: Input<Waiter>) {
        let now = self.now();
        let mut effects = EFFECTS.take();
        let mut bounced = VecDeque::new();
        let mut next = Some(input);
        while let Some(input) = next {
            state.dispatcher.step(now, input, &mut effects);
            bounced.extend(effects.drain(..).filter_map(|effect| self.perform(state, now, effect)));
            next = bounced.pop_front().map(|(node, report)| state.input(node, report));
        }
        EFFECTS.set(effects);
        state.set_alarm();
    }

    /// Returns what a link reported at once.
    fn perform(
        &self,
        state: &mut State,
        now: Instant,
        effect: Effect<Waiter>,
    ) -> Option<(NodeId, Report)> {
        let (node, report) = match effect {
            Effect::Call { node, call } => (node, self.link(state, node).call(now, call)),
            Effect::AskTerm { node, correlation_id: number, partition } => {
                (node, self.link(state, node).ask_term(now, number, partition))
            }
            Effect::AlterCluster { node, correlation_id: number, request: amend } => {
                (node, self.link(state, node).amend(number, amend))
            }
            Effect::RefreshMetadata { node, known_version } => {
                (node, self.link(state, node).survey(now, known_version))
            }
            Effect::Disconnect(node) => {
                if !state.links.get(&node).is_some_and(|(_, link)| link.keep_logging_in()) {
                    state.links.remove(&node);
                }
                return None;
            }
            Effect::Finish { waiter, response, .. } => {
                let _caller_may_have_left = waiter.send(response);
                return None;
            }
        };
        Some((node, report?))
    }

    fn link<'a>(&self, state: &'a mut State, node: NodeId) -> &'a Link {
        let State { links, last_link, dispatcher, .. } = state;
        let (_, link) = links.entry(node).or_insert_with(|| {
            last_link.0 += 1;
            let (id, driver) = (*last_link, self.myself.clone());
            let report = move |report| {
                if let Some(driver) = driver.upgrade() {
                    driver.report(node, id, report);
                }
            };
            (id, Link::open(self.member(dispatcher.map(), node), report))
        });
        link
    }

    fn report(&self, node: NodeId, link: LinkId, report: Report) {
        let mut state = self.state.lock();
        if state.links.get(&node).is_some_and(|(current, _)| *current == link) {
            let input = state.input(node, report);
            self.step(&mut state, input);
        }
    }

    /// Starts the task that rings the alarm. It ends when the driver is dropped.
    fn ringing(self: Arc<Self>, mut settings: watch::Receiver<Option<Instant>>) -> Arc<Self> {
        let (driver, origin) = (self.myself.clone(), self.origin);
        tokio::spawn(async move {
            let first = origin + KEEP_IN_TOUCH.mul_f64(rand::random_range(0.5..1.5));
            let mut news = tokio::time::interval_at(first, KEEP_IN_TOUCH);
            loop {
                let due = settings.borrow_and_update().map(|at| origin + (at - Instant(0)));
                tokio::select! {
                    changed = settings.changed() => if changed.is_err() { return },
                    _ = news.tick() => {
                        let Some(driver) = driver.upgrade() else { return };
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
    fn input(&mut self, node: NodeId, report: Report) -> Input<Waiter> {
        if matches!(report, Report::Broken | Report::Unreachable | Report::LoginRefused(_)) {
            self.links.remove(&node);
        }
        match report {
            Report::Answered { number, response } => {
                Input::Responded { node, correlation_id: number, response }
            }
            Report::Described(description) => Input::Described { node, description },
            Report::News(leaders) => Input::LeaderUpdates { node, leaders },
            Report::Hot(partitions) => Input::HotPartitions(partitions),
            Report::Capacity { has_spare } => Input::Capacity { node, has_spare },
            Report::Broken => Input::Broken(node),
            Report::Unreachable => Input::Unreachable(node),
            Report::LoginRefused(why) => Input::LoginRefused { node, why },
        }
    }

    fn set_alarm(&mut self) {
        let (due, (set_for, ringer)) = (self.dispatcher.next_timer(), &mut self.alarm);
        if due != *set_for {
            *set_for = due;
            ringer.send_replace(due);
        }
    }
}

pub fn wall() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
