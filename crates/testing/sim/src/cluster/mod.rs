//! The simulated machines and the network between them. Each machine (a *host*) has a disk, a clock
//! and at most one Kore process.
//!
//! This is a driver in the sense of [`kore_node::Input`] and [`kore_node::Effect`]. It delays,
//! reorders and drops whatever their contracts allow, and nothing else.

mod backup;
mod checkpoints;
mod clocks;
mod disk;
mod disk_faults;
mod events;
mod fencing;
mod host;
mod joining;
mod network;
mod planning;
mod process;
mod retention;
mod tier;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterId, ClusterMap, ClusterMember, DiskId, GroupId};
use kore_model::{Event, NodeId, Offset, PartitionId, Response, StreamId, Timestamp};
use kore_node::{Caller, DiskState, Epoch, Incarnation, Input, Job, WorkerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::clocks::REJOINING;
pub use disk_faults::{DiskCopy, DiskDamage};
pub use host::{Host, SYNC_MICROS};
pub use network::{Delivery, Endpoint, Network, NetworkConditions, Packet};
pub use process::Process;

use self::host::HostState;
use crate::rng::SimRng;
use crate::schedule::Schedule;
use crate::trace::set_trace_context;
use crate::{Ntp, Shape, Time};

/// A machine, shown as a letter, or as a number once the letters run out. It keeps its address when
/// it loses its disk and its node ID.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId(pub usize);

/// The hosts, their network, and the schedule of what happens next on them.
pub struct Cluster {
    /// An operator has trusted a disk that forgot, so the history is no longer judged.
    pub(crate) has_lost_writes: bool,
    /// A test has put the whole control group back on old disks, which nobody can notice.
    pub may_reuse_map_versions: bool,
    /// The partitions that lost every whole copy of their events. The operator deletes up to the end
    /// of any gap that nobody can fill.
    pub(crate) without_whole_copy: Vec<PartitionId>,
    /// Where the first such gap to be found began. Deleting up to it makes others, for new replicas.
    pub(crate) first_gaps: BTreeMap<(StreamId, PartitionId), Offset>,
    /// When a machine last came back while more than a minority was away or had just been, or an
    /// operator ended the wait for the time. A replica that is new since the stop has not measured that wait.
    pub(crate) last_gap: Time,
    true_times: clocks::TrueTimes,
    /// See [`Self::lie_until_a_boot`].
    liars: Vec<HostId>,
    /// No thread is kept waiting for a core.
    pub has_idle_cores: bool,
    /// The machines that have no memory left, and the time until which others keep running out.
    pub(crate) out_of_memory: Option<(BTreeSet<HostId>, Time)>,
    pub network: Network,
    /// The tier's object store, in a run that has one.
    pub(crate) store: Option<tier::SimStore>,
    pub(crate) schedule: Schedule<Due>,
    /// The observations that the world has yet to take.
    pub(crate) observations: VecDeque<Observation>,
    /// The addresses that members have given up.
    last_addresses: BTreeMap<NodeId, String>,
    shape: Shape,
    rng: SimRng,
    hosts: Vec<Host>,
    /// The newest map that any node has had.
    map: Arc<ClusterMap>,
    last_caller: Caller,
    /// The trace hash of every envelope and log chunk so far, with their times.
    hash: u64,
}

/// Something that is scheduled to happen. It is dropped if its process has ended by then.
pub(crate) enum Due {
    Tick(HostId, Incarnation),
    Wake(HostId, Incarnation, WorkerId),
    Input(HostId, Incarnation, WorkerId, Box<Input>),
    Flushed(HostId, Incarnation),
    Checkpointed(HostId, Incarnation),
    Join(HostId, Incarnation),
    Plan(HostId, Incarnation),
    TierRound(HostId, Incarnation),
    /// A request reaches the tier's store, whatever has become of its process.
    StoreRequest(Box<(tier::StoreCall, kore_tier::Request)>),
    StoreAnswer(HostId, Incarnation, Box<(tier::StoreCall, Option<kore_tier::Found>)>),
    /// The process has been told of this later epoch of its node.
    Fenced(HostId, Incarnation, Epoch),
    /// The process has found that its machine was resumed from a snapshot.
    GoneBack(HostId, Incarnation, kore_node::Rollback),
    /// A supervisor restarts the process, if the machine has still had only so many power cuts.
    Start(HostId, u64),
    /// A packet arrives, for whichever process of its node then runs on the host.
    Arrival(HostId, Box<Packet>),
}

/// Something that the cluster did, for the world to record or react to.
#[derive(Debug)]
pub enum Observation {
    Replied {
        host: HostId,
        caller: Caller,
        response: Response,
    },
    Published {
        host: HostId,
        stream_partition: (StreamId, PartitionId),
        first: Offset,
        timestamp: Timestamp,
        events: Vec<Event>,
    },
    /// The partition will publish from these offsets, or from 0 for a stream not among them.
    Resumed {
        host: HostId,
        partition: PartitionId,
        next_offsets: BTreeMap<StreamId, Offset>,
    },
    Mapped(Arc<ClusterMap>),
    Hot(PartitionId),
    Flushing(HostId),
    /// The pauses that no majority saw now add up to this.
    Unseen(Duration),
    Elected(HostId),
    Stopped(HostId),
}

impl Cluster {
    pub(crate) fn bootstrap(shape: Shape, mut rng: SimRng) -> Self {
        let mut hosts: Vec<_> = (0..shape.settings.nodes + shape.spares)
            .map(|_| Host::new(DiskId(rng.bits())))
            .collect();
        // For clones.
        hosts.push(Host::new(DiskId(0)));
        for (index, host) in hosts.iter_mut().enumerate().filter(|_| shape.ntp != Ntp::Absent) {
            host.is_clock_synchronised = shape.ntp.runs_on(HostId(index));
            host.admits_clock_errors = true;
        }
        hosts[shape.settings.nodes as usize..]
            .iter_mut()
            .for_each(|host| host.state = HostState::OutOfService);
        let initial_nodes = &mut hosts[..shape.initial_nodes as usize];
        let addresses = (0..).map(HostId);
        let disks = initial_nodes
            .iter()
            .zip(addresses)
            .map(|(host, at)| ClusterMember::new(host.disk_id, at.to_string(), shape.rack(at)))
            .collect();
        let map = ClusterMap::bootstrap(ClusterId(rng.bits()), shape.settings, disks)
            .founded_at(shape.cluster_version);
        for (host, (node, _)) in initial_nodes.iter_mut().zip(map.nodes()) {
            host.identity = Some((node, map.clone()));
        }
        let mut cluster = Self::of_hosts(shape, rng, hosts, map);
        for host in cluster.hosts() {
            cluster[host].clock_error_ms = cluster.rng.within(-5..=5);
            match cluster[host].identity {
                Some(_) => cluster.boot(host, DiskState::New),
                None => cluster.begin_joining_after(host, shape.start_gap * host.0 as u32),
            }
        }
        cluster
    }

    fn of_hosts(shape: Shape, rng: SimRng, hosts: Vec<Host>, map: ClusterMap) -> Self {
        Self {
            has_lost_writes: false,
            may_reuse_map_versions: false,
            without_whole_copy: Vec::new(),
            first_gaps: BTreeMap::new(),
            last_gap: Time::ZERO,
            true_times: Default::default(),
            liars: Vec::new(),
            last_addresses: BTreeMap::new(),
            has_idle_cores: false,
            out_of_memory: None,
            network: Network::default(),
            store: None,
            schedule: Schedule::new(),
            observations: VecDeque::new(),
            shape,
            rng,
            hosts,
            map: Arc::new(map),
            last_caller: Caller(0),
            hash: 0,
        }
    }

    pub fn now(&self) -> Time {
        self.schedule.now()
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The hosts that are in service, whether or not they are running.
    pub fn hosts(&self) -> impl Iterator<Item = HostId> + Clone + use<> {
        let all = (0..self.hosts.len()).map(HostId);
        all.filter(|&host| !self[host].is_out_of_service()).collect::<Vec<_>>().into_iter()
    }

    pub fn out_of_service(&self) -> impl Iterator<Item = HostId> {
        (0..self.clone_host().0).map(HostId).filter(|&host| self[host].is_out_of_service())
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// Two runs with one hash did the same things at the same times.
    pub fn hash(&self) -> u64 {
        self.hash
    }

    /// The host at the node's address, or at its last one if it was removed.
    pub fn host_of(&self, node: NodeId) -> HostId {
        let address = &self.map.members[&node].address;
        let address =
            self.last_addresses.get(&node).filter(|_| address.is_empty()).unwrap_or(address);
        HostId(address.parse().unwrap_or_else(|_| usize::from(address.as_bytes()[0] - b'A')))
    }

    /// The host that this endpoint reaches at the node's address, which may be the wrong one.
    pub fn reached(&self, by: impl Into<Endpoint>, node: NodeId) -> HostId {
        self.network.resolve(by.into(), self.host_of(node))
    }

    /// The same as [`Self::leaders`], for the partition's group.
    pub fn leaders_of(&self, partition: PartitionId) -> Vec<HostId> {
        self.leaders(self.map().group_of(partition))
    }

    /// The running hosts that believe they lead the group, the one with the latest term first.
    pub fn leaders(&self, group: GroupId) -> Vec<HostId> {
        let claim = |host| Some((self[host].process()?.term_led(group)?, host));
        let mut claims: Vec<_> = self.hosts().filter_map(claim).collect();
        claims.sort_unstable();
        claims.into_iter().rev().map(|(_, host)| host).collect()
    }

    /// Whether the partitions are placed, and every running node has the newest map.
    pub fn has_spread_map(&self) -> bool {
        let mut running = self.hosts.iter().filter_map(Host::process);
        self.map.is_formed() && running.all(|it| it.map.version == self.map.version)
    }

    /// Whether the partitions are placed, and some running replica believes that it leads each group.
    pub fn is_led_everywhere(&self) -> bool {
        let leads = |node, group| self[self.host_of(node)].process()?.term_led(group);
        let mut groups = self.map.groups();
        self.map.is_formed()
            && groups.all(|(group, it)| it.holders().any(|node| leads(node, group).is_some()))
    }

    /// Gives a job to the host's process, which must be running.
    pub(crate) fn submit(&mut self, host: HostId, job: Job, timeout: Duration) -> Caller {
        self.last_caller.0 += 1;
        let (caller, deadline) = (self.last_caller, self.clocks(host).instant + timeout);
        let worker = self.running(host).worker_of(job.group());
        self.post(host, worker, Input::Job { caller, job, deadline });
        caller
    }

    /// Does the next thing that is due.
    pub(crate) fn step(&mut self) {
        let Some(due) = self.schedule.pop() else { return };
        let (host, incarnation) = match due {
            Due::Arrival(host, packet) => return self.deliver_at(host, *packet),
            Due::Start(host, cuts) if cuts == self[host].power_cuts => return self.start(host),
            Due::Start(..) => return,
            Due::StoreRequest(call) => return self.serve_store_request(*call),
            Due::Tick(host, incarnation)
            | Due::Wake(host, incarnation, _)
            | Due::Input(host, incarnation, ..)
            | Due::Flushed(host, incarnation)
            | Due::Checkpointed(host, incarnation)
            | Due::Plan(host, incarnation)
            | Due::TierRound(host, incarnation)
            | Due::StoreAnswer(host, incarnation, _)
            | Due::Fenced(host, incarnation, _)
            | Due::GoneBack(host, incarnation, _)
            | Due::Join(host, incarnation) => (host, incarnation),
        };
        if self[host].incarnation() != Some(incarnation) {
            return;
        }
        set_trace_context(self.now(), Some(host));
        match due {
            Due::Tick(..) => self.tick(host),
            Due::Wake(.., worker) => self.wake(host, worker),
            Due::Input(.., worker, input) => self.post(host, worker, *input),
            Due::Flushed(..) => self.finish_flush(host),
            Due::Checkpointed(..) => self.finish_task(host),
            Due::Plan(..) => self.plan(host),
            Due::TierRound(..) => self.run_tier_round(host, incarnation),
            Due::StoreAnswer(.., call) => self.finish_store_call(*call),
            Due::Join(..) => self.try_to_join(host),
            Due::Fenced(.., later) => self.stop_fenced(host, later),
            Due::GoneBack(.., rollback) => self.start_again(host, rollback),
            Due::Arrival(..) | Due::Start(..) | Due::StoreRequest(_) => {
                unreachable!("these are for no one process")
            }
        }
        set_trace_context(self.now(), None);
    }

    fn running(&mut self, host: HostId) -> &mut Process {
        match &mut self[host].state {
            HostState::Running(process) => process,
            _ => panic!("{host} has no process"),
        }
    }

    fn digest(&mut self, bytes: &[u8]) {
        self.hash = xxh3_64_with_seed(bytes, self.hash ^ self.now().as_nanos() as u64);
    }
}

impl Index<HostId> for Cluster {
    type Output = Host;

    fn index(&self, host: HostId) -> &Host {
        &self.hosts[host.0]
    }
}

impl IndexMut<HostId> for Cluster {
    fn index_mut(&mut self, host: HostId) -> &mut Host {
        &mut self.hosts[host.0]
    }
}

impl fmt::Display for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 < 26 { char::from(b'A' + self.0 as u8).fmt(f) } else { self.0.fmt(f) }
    }
}

impl fmt::Debug for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
