//! Runs the real [`kore_backup::create`] or [`kore_backup::follow`] against a simulated cluster. Its requests and their
//! answers are delayed, lost and duplicated, and its timers run on simulated time.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::num::NonZero;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::executor::LocalPool;
use futures::task::LocalSpawnExt;
use kore_backup::protocol::{NodeRequest, NodeResponse};
use kore_backup::{Error, Manifest, Options, Progress, Repository, Source, SourceError};
use kore_control::ClusterMap;
use kore_model::{CutRequest, CutResponse, Instant, NodeId, Timestamp};
use kore_node::Caller;
use tracing::info;

use crate::rng::SimRng;
use crate::schedule::Schedule;
use crate::world::WorldEvent;
use crate::{Time, World, wall_clock};

/// One run of `kore backup create`, or of `kore backup follow`.
pub struct BackupRun {
    pub began: Time,
    pool: LocalPool,
    source: Rc<SimSource>,
    result: oneshot::Receiver<Result<Manifest, Error>>,
    /// For each step that a replica has yet to answer, its request and its place there.
    steps: BTreeMap<Caller, (Rc<PendingSteps>, usize)>,
}

pub(super) struct SimSource {
    rng: RefCell<SimRng>,
    schedule: RefCell<Schedule<Due>>,
    /// Whether a cut has been begun since this was last taken.
    has_begun_cut: Cell<bool>,
    restorable: RefCell<Vec<(Timestamp, Time)>>,
    /// How many milliseconds its machine's clock is ahead.
    clock_error: Cell<i64>,
    bytes_per_second: Option<NonZero<u64>>,
    /// The most bytes of states, and of events, that any one try has copied.
    copied: [Cell<u64>; 2],
    /// How long it has waited for reads that got no answer.
    lost_reads: Cell<Duration>,
}

/// Where a request's answer goes. The first of the answers and the timeout wins.
type ReplyTo = Rc<Cell<Option<oneshot::Sender<Option<NodeResponse>>>>>;

struct PendingSteps {
    reply_to: ReplyTo,
    answers: RefCell<Vec<Option<CutResponse>>>,
}

enum Due {
    Wake(oneshot::Sender<()>),
    Arrival(NodeId, NodeRequest, ReplyTo),
    Answer(ReplyTo, Option<NodeResponse>),
}

impl BackupRun {
    pub fn start(
        world: &mut World,
        repository: Repository,
        options: Options,
        follow: Option<kore_backup::Schedule>,
        rng: SimRng,
    ) -> Self {
        let map = world.cluster.map().clone();
        Self::spawn(world, options.bytes_per_second, rng, async move |source| match follow {
            Some(schedule) => {
                let ended = kore_backup::follow(source, map, &repository, &options, schedule);
                ended.await.map(|never| match never {})
            }
            None => kore_backup::create(source, map, &repository, &options).await,
        })
    }

    /// Runs any task that speaks the backup's protocol.
    pub(super) fn spawn(
        world: &mut World,
        bytes_per_second: Option<NonZero<u64>>,
        rng: SimRng,
        task: impl AsyncFnOnce(&SimSource) -> Result<Manifest, Error> + 'static,
    ) -> Self {
        let (began, mut schedule) = (world.now(), Schedule::new());
        schedule.skip_to(began);
        let (rng, schedule) = (rng.into(), schedule.into());
        let source = Rc::new(SimSource {
            rng,
            schedule,
            has_begun_cut: Cell::default(),
            restorable: RefCell::default(),
            clock_error: Cell::default(),
            bytes_per_second,
            copied: Default::default(),
            lost_reads: Cell::default(),
        });
        let (mut pool, (finished, result), ours) =
            (LocalPool::new(), oneshot::channel(), source.clone());
        let run = async move { _ = finished.send(task(&ours).await) };
        pool.spawner().spawn_local(run).expect("the pool is running");
        pool.run_until_stalled();
        world.set_timer(source.schedule.borrow().next_due());
        Self { began, pool, source, result, steps: BTreeMap::new() }
    }

    /// The cuts that it has said can be restored, since the last call, and when each began.
    pub fn take_restorable(&self) -> Vec<(Timestamp, Time)> {
        self.source.restorable.take()
    }

    /// The time that its rate limit and its lost reads have taken so far. A copy that starts again earns none
    /// for the same bytes.
    pub fn imposed_delay(&self) -> Duration {
        let SimSource { bytes_per_second, copied, lost_reads, .. } = &*self.source;
        let bytes: u64 = copied.iter().map(Cell::get).sum();
        lost_reads.get() + Duration::from_secs(bytes_per_second.map_or(0, |rate| bytes / rate))
    }

    pub fn set_clock_error(&self, millis: i64) {
        self.source.clock_error.set(millis);
    }

    /// Whether the backup has begun the first round of a cut since the last call.
    pub fn has_begun_cut(&self) -> bool {
        self.source.has_begun_cut.take()
    }

    /// Follows every step of the world. Returns the backup's result once it has one.
    pub fn act(&mut self, world: &mut World) -> Option<Result<Manifest, Error>> {
        let source = self.source.clone();
        let was_due = source.schedule.borrow().next_due();
        source.schedule.borrow_mut().skip_to(world.now());
        for event in &world.step_events {
            if let WorldEvent::CutAnswered(caller, response) = event
                && let Some((pending, place)) = self.steps.remove(caller)
            {
                pending.answers.borrow_mut()[place] = Some(response.clone());
                if let Some(all) = pending.answers.borrow().iter().cloned().collect() {
                    source.send(Due::Answer(
                        pending.reply_to.clone(),
                        Some(NodeResponse::Steps(all)),
                    ));
                }
            }
        }
        while source.schedule.borrow().next_due() <= world.now() {
            let due = source.schedule.borrow_mut().pop().expect("something is due");
            match due {
                Due::Wake(sleeper) => _ = sleeper.send(()),
                Due::Answer(reply_to, response) => {
                    _ = reply_to.take().map(|it| it.send(response).is_ok())
                }
                Due::Arrival(node, request, reply_to) => {
                    self.deliver(node, request, reply_to, world)
                }
            }
            self.pool.run_until_stalled();
        }
        let next_due = source.schedule.borrow().next_due();
        if next_due != was_due && next_due != Time::MAX {
            world.set_timer(next_due);
        }
        self.result.try_recv().expect("the backup does not panic")
    }

    fn deliver(
        &mut self,
        node: NodeId,
        request: NodeRequest,
        reply_to: ReplyTo,
        world: &mut World,
    ) {
        let host = world.cluster.host_of(node);
        let process = world.cluster[host].process().filter(|process| process.node == node);
        let response = match (process.map(|process| process.is_paused), request) {
            (None, _) => None,
            // A paused process finds these in its inbox when it resumes.
            (Some(_), NodeRequest::Steps(steps)) => {
                let answers = vec![None; steps.len()].into();
                let pending = Rc::new(PendingSteps { reply_to, answers });
                for (place, (group, step)) in steps.into_iter().enumerate() {
                    self.steps.insert(world.send_step(host, group, step), (pending.clone(), place));
                }
                return;
            }
            (Some(true), _) => return,
            (_, NodeRequest::Map) => {
                Some(NodeResponse::Map(ClusterMap::clone(world.cluster.map()).into()))
            }
            (_, NodeRequest::HoldEvents(hold)) => Some(world.cluster.hold_events(host, hold)),
            (_, NodeRequest::Standby(change)) => {
                Some(world.cluster.change_standby(host, self.source.random(), change))
            }
            (_, NodeRequest::Ticket) => Some(NodeResponse::Ticket(world.cluster.ticket(host))),
            (_, NodeRequest::GrantLease(ticket, grantor)) => {
                Some(world.cluster.grant_site_lease(host, self.source.random(), ticket, grantor))
            }
            (_, NodeRequest::NeedsLease(id)) => Some(world.cluster.needs_lease(host, id)),
            (_, NodeRequest::Stored(partition)) => {
                Some(world.cluster.stored_offsets(host, partition))
            }
            (_, NodeRequest::ReadFile(read)) => Some(world.cluster.read_file(host, read)),
            (_, NodeRequest::ReadEvents(read)) => Some(world.cluster.read_events(host, read)),
        };
        self.source.send(Due::Answer(reply_to, response));
    }
}

impl SimSource {
    /// Schedules a message's arrival, unless it is lost.
    fn send(&self, arrival: Due) {
        let rng = &mut *self.rng.borrow_mut();
        let delay = match rng.within(0..1000) {
            0..2 => return,
            2..20 => rng.millis(20..300),
            20..200 => rng.millis(2..20),
            _ => rng.micros(50..2000),
        };
        self.schedule.borrow_mut().after(delay, arrival);
    }
}

impl Source for SimSource {
    async fn ask(
        &self,
        _: &ClusterMap,
        node: NodeId,
        request: NodeRequest,
        timeout: Duration,
    ) -> Result<NodeResponse, SourceError> {
        if let NodeRequest::Steps(steps) = &request
            && matches!(steps[0].1, CutRequest::Pause(Duration::ZERO))
        {
            self.has_begun_cut.set(true);
        }
        let is_read = matches!(request, NodeRequest::ReadFile(_) | NodeRequest::ReadEvents(_));
        let (began, (sender, answer)) = (self.now(), oneshot::channel());
        let reply_to = Rc::new(Cell::new(Some(sender)));
        if self.rng.borrow_mut().percent(2) {
            self.send(Due::Arrival(node, request.clone(), reply_to.clone()));
        }
        self.send(Due::Arrival(node, request, reply_to.clone()));
        self.schedule.borrow_mut().after(timeout, Due::Answer(reply_to, None));
        let answer = answer.await.ok().flatten();
        if is_read && answer.is_none() {
            self.lost_reads.update(|it| it + (self.now() - began));
        }
        answer.ok_or(SourceError::Unreachable)
    }

    async fn sleep(&self, span: Duration) {
        let (sleeper, woken) = oneshot::channel();
        self.schedule.borrow_mut().after(span, Due::Wake(sleeper));
        _ = woken.await;
    }

    fn now(&self) -> Instant {
        Instant::default() + self.schedule.borrow().now()
    }

    fn wall_clock(&self) -> Timestamp {
        wall_clock(self.schedule.borrow().now()).moved(self.clock_error.get())
    }

    fn random(&self) -> u64 {
        self.rng.borrow_mut().bits()
    }

    fn report(&self, progress: Progress<'_>) {
        match progress {
            Progress::Checkpointing { .. } => {}
            Progress::State { done, .. } => self.copied[0].update(|it| it.max(done)),
            Progress::Events { bytes, .. } => self.copied[1].update(|it| it.max(bytes)),
            Progress::Restorable { taken, age } => self
                .restorable
                .borrow_mut()
                .push((taken, self.schedule.borrow().now().saturating_sub(age))),
            _ => info!("backup: {progress:?}"),
        }
    }
}
