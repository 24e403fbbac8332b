//! The size and settings of a simulated cluster.

use std::time::Duration;

use kore_control::{ClusterSettings, ClusterVersion};
use kore_node::TICK;

use crate::HostId;
use crate::rng::SimRng;
use crate::workload::FOR_EVER;

/// The size and settings of a simulated cluster, and which kinds of fault it may meet.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub settings: ClusterSettings,
    pub cluster_version: ClusterVersion,
    /// How many nodes bootstrap the cluster. The others join, and partitions are placed once they
    /// have.
    pub initial_nodes: u32,
    pub clients: usize,
    /// The period of ticks. Workers go by the clock, so fewer ticks only make their timers coarser
    /// and a run cheaper.
    pub tick: Duration,
    pub segment_bytes: u64,
    pub log_cache_bytes: usize,
    pub log_bytes: u64,
    pub usual_log_bytes: u64,
    pub slice_bytes: usize,
    /// How many slices of snapshots may be on their way to one node.
    pub transfer_window_slices: usize,
    pub backlog_bytes: usize,
    /// Whether nodes have as few neighbours as in a large cluster.
    pub has_few_neighbours: bool,
    pub scrubs_log: bool,
    /// Whether nodes reuse their files, as a server does while it has plenty of room.
    pub reuses_files: bool,
    /// Whether the event store writes enough at once for a run of deltas to pay.
    pub has_long_extents: bool,
    pub jobs_per_iteration: usize,
    pub queued_bytes: usize,
    pub hot_batches_per_second: u32,
    /// Whether clients confirm their gets themselves.
    pub fast_gets: bool,
    /// Whether workers get their ticks after their other inputs, as the server's do.
    pub ticks_last: bool,
    /// How many of a shard's iterations do not end their round, as on a busy server.
    pub mid_round_percent: u32,
    /// Whether partitions keep migrating between shards.
    pub migrates_partitions: bool,
    /// Whether one node's wall clock may go wrong.
    pub wrong_clock: bool,
    /// Whether most or all wall clocks may jump, by a minute or more.
    pub clock_jumps: bool,
    pub ntp: Ntp,
    /// Whether NTP keeps slewing both clocks of each machine, back and forth.
    pub slews: bool,
    /// How many machines may be paused at once, with their clocks.
    pub paused_max: u32,
    /// Whether volumes are mounted late, nodes are cloned and addresses are swapped.
    pub has_identity_faults: bool,
    /// Whether nodes come and go, and the planner runs.
    pub churns: bool,
    /// How many machines are off until the operator adds them.
    pub spares: u32,
    pub racks: u32,
    /// The time between the starts of the nodes that join.
    pub start_gap: Duration,
}

/// Which machines' kernels say that their clocks are synchronised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ntp {
    Absent,
    Everywhere,
    /// All, but only some seconds after each boot.
    Late,
    /// All but every third.
    OnMost,
}

impl Ntp {
    pub(crate) fn runs_on(self, host: HostId) -> bool {
        self != Self::Absent && (self != Self::OnMost || host.0 % 3 != 1)
    }
}

impl Shape {
    /// The shape for a scripted test: three replicas of each partition, and nothing unusual.
    pub fn plain(nodes: u32, partitions: u32) -> Self {
        Self {
            settings: ClusterSettings {
                partitions,
                nodes,
                id_window: FOR_EVER,
                ..ClusterSettings::default()
            },
            cluster_version: ClusterVersion::latest(),
            initial_nodes: nodes,
            clients: 1,
            tick: TICK,
            segment_bytes: 64 << 10,
            log_cache_bytes: 1 << 20,
            log_bytes: 1 << 30,
            usual_log_bytes: u64::MAX,
            slice_bytes: 256 << 10,
            transfer_window_slices: 48,
            backlog_bytes: 512 << 20,
            has_few_neighbours: false,
            scrubs_log: false,
            reuses_files: false,
            has_long_extents: false,
            jobs_per_iteration: 128,
            queued_bytes: 128 << 20,
            hot_batches_per_second: u32::MAX,
            fast_gets: false,
            ticks_last: false,
            mid_round_percent: 0,
            migrates_partitions: false,
            wrong_clock: false,
            clock_jumps: false,
            ntp: Ntp::Everywhere,
            slews: false,
            paused_max: 0,
            has_identity_faults: false,
            churns: false,
            spares: 0,
            racks: 1,
            start_gap: Duration::ZERO,
        }
    }

    /// The shape of a large cluster in ten racks. Five nodes found it, and the rest start over
    /// five seconds.
    pub fn large(nodes: u32, partitions: u32) -> Self {
        Self {
            initial_nodes: 5,
            churns: true,
            racks: 10,
            start_gap: Duration::from_secs(5) / nodes,
            segment_bytes: 256 << 10,
            log_bytes: 2 << 20,
            ..Self::plain(nodes, partitions)
        }
    }

    pub(crate) fn draw(rng: &mut SimRng) -> Self {
        let nodes = rng.pick(&[1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7]);
        let short_window = rng.millis(1000..8000).as_millis() as u64;
        let settings = ClusterSettings {
            nodes,
            partitions: rng.pick(&[1, 2, 2, 3, 3, 3, 4, 4, 5, 6, 7, 8]),
            replicas: rng.pick(&[1, 3, 3, 3, 3, 3, 3, 5, 5]),
            id_window: rng.pick(&[FOR_EVER, Duration::from_millis(short_window)]),
            ..ClusterSettings::default()
        };
        let shape = Self {
            settings,
            initial_nodes: rng.pick(&[1, 3, 3, nodes, nodes, nodes, nodes, nodes]).min(nodes),
            clients: rng.within(1..=4),
            tick: TICK * rng.pick(&[1, 2, 2, 2, 4, 4, 5, 5]),
            segment_bytes: 4096 << rng.within(0..6),
            log_cache_bytes: rng.pick(&[0, 300, 4000, 1 << 20]),
            // An idle node fills the least of these in a few seconds.
            log_bytes: rng.pick(&[16 << 10, 64 << 10, 64 << 10, 256 << 10, 1 << 20, 1 << 30]),
            slice_bytes: rng.pick(&[60, 200, 1000, 256 << 10]),
            transfer_window_slices: rng.pick(&[1, 8, 48]),
            scrubs_log: rng.percent(50),
            reuses_files: true,
            // It takes two sound clocks to outvote a wrong one.
            wrong_clock: nodes >= 3 && rng.percent(30),
            jobs_per_iteration: rng.pick(&[1, 2, 128, 128]),
            hot_batches_per_second: rng.pick(&[1, 1, 20, u32::MAX]),
            migrates_partitions: rng.percent(40),
            ticks_last: rng.percent(75),
            mid_round_percent: rng.pick(&[0, 30, 75]),
            fast_gets: rng.percent(70),
            slews: settings.partitions >= 5,
            has_few_neighbours: settings.partitions % 2 == 1,
            usual_log_bytes: if settings.partitions.is_multiple_of(2) {
                16 << 10
            } else {
                u64::MAX
            },
            ..Self::plain(nodes, settings.partitions)
        };
        // A node with little memory for its log has little for a backlog.
        Self { backlog_bytes: 1000 + shape.log_cache_bytes, ..shape }
    }

    /// The same Raft groups, with this many partitions between them.
    pub fn with_partitions(self, partitions: u32) -> Self {
        let raft_groups = Some(self.settings.layout().group_count());
        Self { settings: ClusterSettings { partitions, raft_groups, ..self.settings }, ..self }
    }

    /// Most clusters get several partitions to a group. The rest are as earlier releases founded them.
    pub(crate) fn with_layout(self, rng: &mut SimRng) -> Self {
        let groups = self.settings.partitions;
        if rng.percent(65) {
            self.with_partitions(rng.within(groups + 1..=3 * groups))
        } else {
            self
        }
    }

    pub(crate) fn with_churn(self, rng: &mut SimRng) -> Self {
        let replace_after = rng.millis(1000..4000);
        Self {
            settings: ClusterSettings { replace_after, ..self.settings },
            churns: true,
            spares: rng.within(1..=3),
            racks: rng.pick(&[1, 1, 2, 3]),
            // The sound clocks might be the ones to leave.
            wrong_clock: false,
            ..self
        }
    }

    pub(crate) fn with_clocks(self, rng: &mut SimRng) -> Self {
        use Ntp::*;
        let ntp = rng.pick(&[Absent, Absent, Everywhere, Everywhere, Everywhere, Late, OnMost]);
        Self { ntp, paused_max: rng.pick(&[0, 0, 0, 1, u32::MAX]), ..self }
    }

    /// Whether all clocks are always right, and say that they are synchronised.
    pub(crate) fn has_perfect_clocks(&self) -> bool {
        self.ntp == Ntp::Everywhere && self.has_right_clocks()
    }

    pub(crate) fn has_right_clocks(&self) -> bool {
        !self.wrong_clock && !self.clock_jumps && self.paused_max == 0
    }

    pub(crate) fn rack(&self, host: HostId) -> String {
        if self.racks == 1 { String::new() } else { (host.0 % self.racks as usize).to_string() }
    }

    pub(crate) fn replicas(&self) -> u32 {
        self.settings.replicas.min(self.settings.nodes)
    }

    /// Whether the cluster has one node, and no machine to grow on.
    pub(crate) fn is_single_node(&self) -> bool {
        self.settings.nodes == 1 && self.spares == 0
    }

    /// How many nodes may have forgotten something at once: a minority of every group.
    pub(crate) fn forgetful_max(&self) -> usize {
        let control =
            if self.initial_nodes >= 5 && !self.churns { 5 } else { self.initial_nodes.min(3) };
        (self.replicas().min(control) as usize - 1) / 2
    }
}
