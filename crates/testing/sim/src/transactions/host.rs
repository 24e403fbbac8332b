//! Runs the processors' futures in simulated time, and takes their calls to the cluster.
//!
//! A call goes to any host that believes it leads, including a deposed one. Its caller may give up
//! while it still runs.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use kore_groups::GroupCaller;
use kore_model::group::{GroupError, GroupRequest, GroupResult, StreamPartitionRef};
use kore_model::transaction::TransactionRequest;
use kore_model::{
    Catalog, GeneratedId, Invalid, Name, Request, Response, StreamId, Timestamp, UnknownOutcome,
};
use kore_node::Caller;
use kore_transactions::{StagingTarget, Transaction, TransactionHost};

use super::check::TransactionHistory;
use super::remade::RemadeStream;
use super::self_assigned::GrowingStream;
use crate::rng::SimRng;
use crate::world::WorldEvent;
use crate::{Time, World, wall_clock};

/// Long enough for a join, which waits for the other members.
const GROUP_TIMEOUT: Duration = Duration::from_secs(2);

/// A handle through which a future reaches the world.
#[derive(Clone)]
pub struct SimHost(Arc<Mutex<Shared>>);

/// What the futures and their executor share.
pub struct Shared {
    pub rng: SimRng,
    /// How often a step is followed by a pause, a death or a repeated request.
    pub fault_percent: u32,
    pub history: TransactionHistory,
    pub remade: RemadeStream,
    pub growing: GrowingStream,
    head_ttl_margin: Duration,
    connections: u16,
    now: Time,
    spawned: Vec<BoxFuture<'static, ()>>,
    asked: Vec<Asked>,
}

/// Something that a future has begun to wait for.
enum Asked {
    Sleep(Duration, oneshot::Sender<()>),
    Call(Request, oneshot::Sender<Response>),
    Group(Name, GroupRequest, oneshot::Sender<GroupResult>),
}

/// What a future waits for. Dropping it wakes the future with no answer.
enum Waiting {
    Sleep { _wake: oneshot::Sender<()> },
    Call(Option<Caller>, oneshot::Sender<Response>),
    Group(Option<GroupCaller>, oneshot::Sender<GroupResult>),
}

pub struct Executor {
    host: SimHost,
    tasks: Vec<BoxFuture<'static, ()>>,
    /// By the time at which to give up, and then by order of asking.
    waiting: BTreeMap<(Time, u64), Waiting>,
    asked: u64,
}

impl SimHost {
    pub fn shared(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect("a panic ends the run")
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.shared().spawned.push(task.boxed());
    }

    pub async fn sleep(&self, millis: std::ops::Range<u64>) {
        let span = self.shared().rng.millis(millis);
        self.ask(|wake| Asked::Sleep(span, wake)).await;
    }

    pub fn name_connection(&self) -> u16 {
        let mut shared = self.shared();
        shared.connections = shared.connections.wrapping_add(1);
        shared.connections
    }

    pub fn percent(&self, percent: u32) -> bool {
        self.shared().rng.percent(percent)
    }

    pub fn is_unlucky(&self) -> bool {
        let percent = self.shared().fault_percent;
        self.percent(percent)
    }

    /// The pause may be longer than the session, or than the transaction's timeout.
    pub async fn maybe_pause(&self) {
        if self.is_unlucky() && self.percent(50) {
            self.sleep(if self.percent(80) { 1..2500 } else { 2500..5000 }).await;
        }
    }

    /// Looks the target up by its name, as a node would.
    pub fn resolve(&self, target: &StagingTarget) -> StagingTarget {
        let has_old_map = self.is_unlucky();
        self.shared().remade.resolve(target, has_old_map)
    }

    pub async fn run(&self, request: Request) -> Response {
        let answer = self.ask(|sender| Asked::Call(request, sender)).await;
        answer.unwrap_or(Response::Unknown(UnknownOutcome::TimedOut))
    }

    async fn ask<T>(&self, asked: impl FnOnce(oneshot::Sender<T>) -> Asked) -> Option<T> {
        let (sender, answer) = oneshot::channel();
        self.shared().asked.push(asked(sender));
        answer.await.ok()
    }
}

impl TransactionHost for SimHost {
    /// Each reading is off by up to a second, as if from another node.
    fn now(&self) -> Timestamp {
        let mut shared = self.shared();
        wall_clock(shared.now + shared.rng.millis(1..1000))
    }

    /// These runs never restore a backup.
    fn cluster_id(&self) -> u64 {
        1
    }

    fn new_producer_id(&self) -> i64 {
        (self.shared().rng.bits() >> 1) as i64
    }

    fn has_dropped(&self, stream: StreamId) -> bool {
        self.shared().remade.has_dropped(stream)
    }

    fn head_ttl_margin(&self) -> Duration {
        self.shared().head_ttl_margin
    }

    fn authorize_commit(&self, _: &Transaction) -> Result<(), Invalid> {
        Ok(())
    }

    async fn call(&self, request: TransactionRequest) -> Response {
        // A step may wait on its node, and be overtaken by those of later requests.
        if self.is_unlucky() && self.percent(20) {
            self.sleep(1..500).await;
        }
        self.run(request.into()).await
    }

    async fn call_group(&self, group: Name, request: GroupRequest) -> GroupResult {
        let answer = self.ask(|sender| Asked::Group(group, request, sender)).await;
        answer.unwrap_or(Err(GroupError::UnknownOutcome))
    }
}

impl Executor {
    pub fn new(mut rng: SimRng, fault_percent: u32) -> (Self, SimHost) {
        let (history, remade, growing, spawned, asked) = Default::default();
        let head_ttl_margin = Duration::from_millis(rng.pick(&[2200, 3_600_000]));
        let shared = Shared {
            rng,
            fault_percent,
            history,
            remade,
            growing,
            head_ttl_margin,
            connections: 0,
            now: Time::ZERO,
            spawned,
            asked,
        };
        let host = SimHost(Arc::new(shared.into()));
        (Self { host: host.clone(), tasks: Vec::new(), waiting: BTreeMap::new(), asked: 0 }, host)
    }

    pub fn stop_all(&mut self) {
        self.tasks.clear();
        self.waiting.clear();
    }

    /// Gives the futures the answers of the world's last step, and runs them until they wait again.
    pub fn step(&mut self, world: &mut World) {
        let count = self.waiting.len();
        world.step_events.iter().for_each(|event| self.deliver(event));
        while let Some(due) = self.waiting.first_entry().filter(|it| it.key().0 <= world.now()) {
            due.remove();
        }
        self.host.shared().now = world.now();
        let mut is_woken = self.waiting.len() < count;
        while take(&mut is_woken) || !self.host.shared().spawned.is_empty() {
            self.tasks.append(&mut self.host.shared().spawned);
            let mut context = Context::from_waker(Waker::noop());
            self.tasks.retain_mut(|task| task.poll_unpin(&mut context).is_pending());
            let asked = take(&mut self.host.shared().asked);
            asked.into_iter().for_each(|asked| self.begin(asked, world));
        }
    }

    fn deliver(&mut self, event: &WorldEvent) {
        let is_answered = |waiting: &Waiting| match (waiting, event) {
            (Waiting::Call(caller, _), WorldEvent::AsideAnswered(to, _)) => *caller == Some(*to),
            (Waiting::Group(caller, _), WorldEvent::Replied(to, _)) => *caller == Some(*to),
            _ => false,
        };
        let key = self.waiting.iter().find(|(_, it)| is_answered(it)).map(|(key, _)| *key);
        match (key.and_then(|key| self.waiting.remove(&key)), event) {
            (Some(Waiting::Call(_, to)), WorldEvent::AsideAnswered(_, it)) => {
                _ = to.send(it.clone())
            }
            (Some(Waiting::Group(_, to)), WorldEvent::Replied(_, it)) => _ = to.send(it.clone()),
            _ => {}
        }
    }

    fn begin(&mut self, asked: Asked, world: &mut World) {
        self.asked += 1;
        let (mut shared, catalog) = (self.host.shared(), &world.cluster.map().catalog);
        let (wait, waiting) = match asked {
            Asked::Sleep(span, wake) => (span, Waiting::Sleep { _wake: wake }),
            Asked::Call(mut request, sender) => {
                let home = catalog.route(&request).expect("it is valid");
                if let Request::Transaction(step) = &mut request
                    && let TransactionRequest::Batch(batch) = &mut step.request
                {
                    batch.id =
                        Some(GeneratedId::new(wall_clock(world.now()), home, shared.rng.bits()));
                }
                let host = shared.rng.pick_if_any(&world.cluster.leaders_of(home));
                let timeout = shared.rng.millis(200..3000);
                let caller = host.and_then(|it| world.send_aside(it, &request, timeout));
                let hasty_percent = shared.fault_percent / 2;
                let is_hasty = caller.is_none() || shared.rng.percent(hasty_percent);
                let wait = shared.rng.millis(if is_hasty { 1..20 } else { 500..3000 });
                (wait, Waiting::Call(caller, sender))
            }
            Asked::Group(group, request, sender) => {
                let partition = catalog.partition_of_group(&group);
                let host = shared.rng.pick_if_any(&world.cluster.leaders_of(partition));
                // A broker first gets a map with the partitions that a request names.
                let named = match &request {
                    GroupRequest::FetchOffsets(Some(named)) => &named[..],
                    _ => &[],
                };
                let knows = |catalog: &Catalog, it: &StreamPartitionRef| {
                    catalog
                        .stream(&it.stream)
                        .is_ok_and(|stream| it.partition.0 < stream.partitions)
                };
                let host = host.filter(|&host| {
                    let process = world.cluster[host].process();
                    process.is_some_and(|at| named.iter().all(|it| knows(&at.map.catalog, it)))
                });
                let caller = host.map(|host| world.ask_group(host, group, request));
                (
                    GROUP_TIMEOUT / if caller.is_some() { 1 } else { 20 },
                    Waiting::Group(caller, sender),
                )
            }
        };
        world.set_timer(world.now() + wait);
        self.waiting.insert((world.now() + wait, self.asked), waiting);
    }
}
