//! A backup's view of the cluster while it runs: the map, the nodes that have stopped answering,
//! and the pace of its reads.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kore_control::ClusterMap;
use kore_model::{CutRequest, CutResponse, Instant, NodeId, RaftGroupId, Timestamp};

use crate::dates::CutDates;
use crate::protocol::{HeldEvents, HoldEvents, NodeRequest, NodeResponse};
use crate::{Error, Options};

/// How long a node has to answer steps, which need no disk.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a read, or for the map.
pub const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// A backup that is done waits this long for the nodes to hear of it.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(100);
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A node that failed to answer is left alone for this long, or until it has answered another request.
/// Otherwise each group would wait for it.
const AVOID_FOR: Duration = Duration::from_secs(3);

/// A running cluster, with the clocks and the randomness of the machine that takes the backup.
pub trait Source {
    /// Sends one request, and fails if no answer comes within `timeout`.
    fn ask(
        &self,
        map: &ClusterMap,
        node: NodeId,
        request: NodeRequest,
        timeout: Duration,
    ) -> impl Future<Output = Result<NodeResponse, SourceError>>;

    fn sleep(&self, span: Duration) -> impl Future<Output = ()>;
    fn now(&self) -> Instant;
    fn wall_clock(&self) -> Timestamp;
    fn random(&self) -> u64;
    fn report(&self, progress: Progress<'_>);
}

/// Why a node gave no answer.
#[derive(Clone, Debug)]
pub enum SourceError {
    Unreachable,
    /// No node would answer, as when the user lacks the right.
    Refused(String),
}

/// What a backup is doing.
#[derive(Clone, Copy, Debug)]
pub enum Progress<'a> {
    /// This many replicas have written the checkpoint that precedes the cut.
    Checkpointing { done: u64, of: u64 },
    /// A cut was not taken, or was lost, and another will be tried.
    Retrying { why: &'a str },
    /// The cut has been taken. No leader was paused for longer than this.
    Cut { pause: Duration },
    /// Bytes of the groups' states.
    State { done: u64, of: u64 },
    /// Events, and the bytes that they took.
    Events { done: u64, of: u64, bytes: u64 },
    /// A continuous backup has stored a restore point, with this many bytes of entries.
    PointStored { bytes: u64 },
    /// It has stored a base, with this many new bytes.
    BaseStored { name: &'a str, bytes: u64 },
    /// The cut of this date, which began so long ago, can be restored.
    Restorable { taken: Timestamp, age: Duration },
    /// The base of those cuts has turned out to be damaged.
    Unrestorable,
    /// A cut has got a date that is far from this machine's clock.
    ClockDisagrees { date: Timestamp },
    /// It has missed entries, so no later point can be restored until it has a new base.
    SeriesEnded,
    /// It has stopped the cluster's commits, for a promotion.
    Fenced,
    /// A promotion waits for that, and it lacks the right.
    MayNotFence,
}

/// One step for one replica.
pub type Step = (NodeId, RaftGroupId, CutRequest);

/// The state that a backup's concurrent tasks share.
pub struct Session<'a, S> {
    pub source: &'a S,
    pub options: &'a Options,
    /// A continuous backup's bases share these with its points.
    pub dates: Rc<CutDates>,
    map: RefCell<Arc<ClusterMap>>,
    avoided_until: RefCell<BTreeMap<NodeId, Instant>>,
    /// When the rate allows the next read, given the bytes so far.
    clear_at: Cell<Instant>,
}

impl<'a, S: Source> Session<'a, S> {
    pub fn new(source: &'a S, map: Arc<ClusterMap>, options: &'a Options) -> Self {
        let (avoided_until, clear_at) = (RefCell::default(), Cell::default());
        Self { source, options, dates: Rc::default(), map: map.into(), avoided_until, clear_at }
    }

    pub fn with_dates(self, dates: Rc<CutDates>) -> Self {
        Self { dates, ..self }
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    pub fn groups(&self) -> impl Iterator<Item = RaftGroupId> + use<S> {
        self.map().layout().groups()
    }

    /// The time at which a step that begins now must give up.
    pub fn deadline(&self) -> Instant {
        self.source.now() + self.options.stall_timeout
    }

    /// Waits before another try, or fails if the deadline has passed.
    pub async fn pause(&self, deadline: Instant, why: impl ToString) -> Result<(), Error> {
        if self.source.now() >= deadline {
            return Err(Error::Stalled(why.to_string()));
        }
        self.source.sleep(RETRY_PAUSE).await;
        Ok(())
    }

    /// Returns a map with every change that was acknowledged before the call.
    pub async fn latest_map(&self) -> Result<Arc<ClusterMap>, Error> {
        let deadline = self.deadline();
        loop {
            let known = self.map();
            let others = known.nodes().map(|(node, _)| node);
            for node in known.control.holders().chain(others).filter(|&it| !self.avoids(it)) {
                if let NodeResponse::Map(map) =
                    self.ask(node, NodeRequest::Map, STEP_TIMEOUT).await?
                    && map.cluster == known.cluster
                    && map.is_formed()
                {
                    self.map.replace(Arc::from(map));
                    return Ok(self.map());
                }
                if self.source.now() >= deadline {
                    break;
                }
            }
            self.pause(deadline, "the control group has no leader").await?;
        }
    }

    /// The nodes that hold the group and have been answering. Each group starts from
    /// another of its replicas, which spreads the reads.
    pub fn replicas(&self, group: RaftGroupId) -> Vec<NodeId> {
        let map = self.map();
        let mut nodes: Vec<_> = map.placements[group.0 as usize].holders().collect();
        // The first is the preferred leader, which has more to do.
        nodes.rotate_left(1);
        nodes.retain(|&node| !self.avoids(node));
        nodes
    }

    /// Sends one request. A node that does not answer counts as [`NodeResponse::Unavailable`].
    pub async fn ask(
        &self,
        node: NodeId,
        request: NodeRequest,
        timeout: Duration,
    ) -> Result<NodeResponse, Error> {
        match self.source.ask(&self.map(), node, request, timeout).await {
            Ok(response) => {
                self.avoided_until.borrow_mut().remove(&node);
                Ok(response)
            }
            Err(SourceError::Refused(why)) => Err(Error::Refused(why)),
            Err(SourceError::Unreachable) => {
                if timeout >= STEP_TIMEOUT {
                    self.avoided_until.borrow_mut().insert(node, self.source.now() + AVOID_FOR);
                }
                Ok(NodeResponse::Unavailable)
            }
        }
    }

    /// Sends each node all its steps in one request, and returns the answers that came in time.
    pub async fn run_steps(
        &self,
        steps: impl IntoIterator<Item = Step>,
        timeout: Duration,
    ) -> Result<Vec<(NodeId, RaftGroupId, CutResponse)>, Error> {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for (node, group, request) in steps {
            by_node.entry(node).or_default().push((group, request));
        }
        let ask = |(&node, steps): (_, &Vec<_>)| {
            self.ask(node, NodeRequest::Steps(steps.clone()), timeout)
        };
        let responses = join_all(by_node.iter().map(ask)).await;
        let mut answers = Vec::new();
        for ((node, steps), response) in by_node.into_iter().zip(responses) {
            if let NodeResponse::Steps(responses) = response? {
                answers.extend(steps.into_iter().zip(responses).map(|(it, to)| (node, it.0, to)));
            }
        }
        Ok(answers)
    }

    /// Sends the request to these nodes, and returns the answers that came in time.
    pub async fn hold_events(
        &self,
        nodes: BTreeSet<NodeId>,
        request: HoldEvents,
        timeout: Duration,
    ) -> Result<BTreeMap<NodeId, HeldEvents>, Error> {
        let ask = |&node| self.ask(node, NodeRequest::HoldEvents(request), timeout);
        let (responses, mut answers) = (join_all(nodes.iter().map(ask)).await, BTreeMap::new());
        for (node, response) in nodes.into_iter().zip(responses) {
            if let NodeResponse::Held(held) = response? {
                answers.insert(node, held);
            }
        }
        Ok(answers)
    }

    /// Tells every node, because any may come to lead or to plan moves. It waits only briefly. One that misses it does no
    /// harm, because a hold lasts for many renewals, and ends by itself.
    pub async fn tell_holders(&self, request: HoldEvents) -> BTreeMap<NodeId, HeldEvents> {
        let timeout = match request {
            HoldEvents::Renew(_) => STEP_TIMEOUT / 2,
            HoldEvents::Release(_) => RELEASE_TIMEOUT,
        };
        let nodes = self.map().ring.iter().copied().collect();
        self.hold_events(nodes, request, timeout).await.unwrap_or_default()
    }

    /// The same step for every replica of these groups.
    pub fn at_every_replica(
        &self,
        groups: impl IntoIterator<Item = RaftGroupId>,
        request: impl Fn(RaftGroupId) -> CutRequest,
    ) -> Vec<Step> {
        let mut steps = Vec::new();
        for id in groups {
            steps.extend(self.replicas(id).into_iter().map(|node| (node, id, request(id))));
        }
        steps
    }

    /// Counts bytes that a node has read, and waits until the rate allows more.
    pub async fn pace(&self, bytes: u64) {
        let Some(rate) = self.options.bytes_per_second else { return };
        let (now, cost) = (self.source.now(), bytes as f64 / rate.get() as f64);
        self.clear_at.set(self.clear_at.get().max(now) + Duration::from_secs_f64(cost));
        self.source.sleep(self.clear_at.get() - now).await;
    }

    pub fn avoid_no_node(&self) {
        self.avoided_until.borrow_mut().clear();
    }

    pub fn avoids(&self, node: NodeId) -> bool {
        self.avoided_until.borrow().get(&node).is_some_and(|&until| self.source.now() < until)
    }
}
