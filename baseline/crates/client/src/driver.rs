//! Gives the [`Dispatcher`] a clock and connections.
//!
//! There is no task in the middle. A caller or a link takes the lock, steps the dispatcher and
//! carries out its effects, none of which blocks. An idle driver has no timer running.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use kore_control::ClusterMap;
use kore_model::{Doubt, Instant, NodeId, Refusal, Response, Timestamp};
use kore_wire::{Fetch, Page};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::policy::{Dispatcher, Effect, Input, Task};
use crate::transport::{Link, Report};

type Waiter = oneshot::Sender<Response>;

#[derive(Debug)]
pub struct Driver {
    state: Mutex<State>,
    origin: tokio::time::Instant,
    myself: Weak<Self>,
}

#[derive(Debug)]
struct State {
    dispatcher: Dispatcher<Waiter>,
    links: BTreeMap<NodeId, (LinkId, Link)>,
    last_link: LinkId,
    /// What the alarm is set for, and the way to tell the task that rings it.
    alarm: (Option<Instant>, watch::Sender<Option<Instant>>),
    /// Empty between steps, and kept for its capacity.
    effects: Vec<Effect<Waiter>>,
}

/// Tells a node's link from an earlier one, whose last reports may still be on their way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct LinkId(u64);

impl Driver {
    pub fn start(map: Arc<ClusterMap>) -> Arc<Self> {
        let (alarm, settings) = watch::channel(None);
        let state = State {
            dispatcher: Dispatcher::new(map, rand::random()),
            links: BTreeMap::new(),
            last_link: LinkId(0),
            alarm: (None, alarm),
            effects: Vec::new(),
        };
        let origin = tokio::time::Instant::now();
        Arc::new_cyclic(|myself| Self { state: Mutex::new(state), origin, myself: myself.clone() })
            .ringing(settings)
    }

    pub async fn run(&self, task: Task, timeout: Duration) -> Response {
        let (waiter, response) = oneshot::channel();
        self.step(&mut self.state.lock(), Input::Submit { waiter, task, timeout, wall: wall() });
        response.await.unwrap_or(Response::Unknown(Doubt::Interrupted))
    }

    /// Asks one node, once. `None` if its link fails.
    pub async fn fetch(&self, node: NodeId, fetch: Fetch) -> Option<Result<Page, Refusal>> {
        let connection = self.link(&mut self.state.lock(), node).connection();
        connection.await?.fetch(fetch).await.ok()
    }

    /// For all that the dispatcher does without an input.
    pub fn with<T>(&self, action: impl FnOnce(&mut Dispatcher<Waiter>) -> T) -> T {
        let mut state = self.state.lock();
        let result = action(&mut state.dispatcher);
        state.set_alarm();
        result
    }

    fn step(&self, state: &mut State, input: Input<Waiter>) {
        let now = Instant(0) + self.origin.elapsed();
        let mut effects = std::mem::take(&mut state.effects);
        let mut bounced = VecDeque::new();
        let mut next = Some(input);
        while let Some(input) = next {
            state.dispatcher.step(now, input, &mut effects);
            bounced.extend(effects.drain(..).filter_map(|effect| self.perform(state, effect)));
            next = bounced.pop_front().map(|(node, report)| state.input(node, report));
        }
        state.effects = effects;
        state.set_alarm();
    }

    /// Returns what a link reported at once.
    fn perform(&self, state: &mut State, effect: Effect<Waiter>) -> Option<(NodeId, Report)> {
        let (node, report) = match effect {
            Effect::Call { node, call } => (node, self.link(state, node).call(call)),
            Effect::Amend { node, number, amend } => {
                (node, self.link(state, node).amend(number, amend))
            }
            Effect::Survey { node, known_version } => {
                (node, self.link(state, node).survey(known_version))
            }
            Effect::Hangup(node) => {
                state.links.remove(&node);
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
            (id, Link::open(address(dispatcher.map(), node), report))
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
            loop {
                let due = settings.borrow_and_update().map(|at| origin + (at - Instant(0)));
                tokio::select! {
                    changed = settings.changed() => if changed.is_err() { return },
                    () = tokio::time::sleep_until(due.unwrap_or(origin)), if due.is_some() => {
                        let Some(driver) = driver.upgrade() else { return };
                        driver.step(&mut driver.state.lock(), Input::Alarm);
                    }
                }
            }
        });
        self
    }
}

impl State {
    fn input(&mut self, node: NodeId, report: Report) -> Input<Waiter> {
        if matches!(report, Report::Broken | Report::Unreachable) {
            self.links.remove(&node);
        }
        match report {
            Report::Answered { number, response } => Input::Answered { node, number, response },
            Report::Described(description) => Input::Described { node, description },
            Report::Broken => Input::Broken(node),
            Report::Unreachable => Input::Unreachable(node),
        }
    }

    fn set_alarm(&mut self) {
        let (due, (set_for, ringer)) = (self.dispatcher.alarm(), &mut self.alarm);
        if due != *set_for {
            *set_for = due;
            ringer.send_replace(due);
        }
    }
}

/// Empty, and so unreachable, for a node that the map does not have.
pub fn address(map: &ClusterMap, node: NodeId) -> String {
    map.members.get(&node).map(|member| member.address.clone()).unwrap_or_default()
}

pub fn wall() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
