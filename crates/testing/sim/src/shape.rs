//! A cluster's size and settings.

use std::time::Duration;

use kore_control::ClusterSettings;
use kore_node::TICK;

use crate::HostId;
use crate::chance::Chance;
use crate::workload::FOR_EVER;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub settings: ClusterSettings,
    /// The other nodes join, and partitions are placed once they have.
    pub founders: u32,
    pub clients: usize,
    /// Workers go by the clock, so fewer ticks only make their timers coarser, and a run cheaper.
    pub tick: Duration,
    pub segment_bytes: u64,
    pub log_cache_bytes: usize,
    pub log_bytes: u64,
    pub slice_bytes: usize,
    pub scrubs_log: bool,
    pub jobs_per_iteration: usize,
    pub queued_bytes: usize,
    pub hot_batches_per_second: u32,
    /// Whether clients confirm their gets themselves.
    pub fast_gets: bool,
    /// Whether workers do the urgent part of a turn first, as the server's do.
    pub hurries: bool,
    /// Whether partitions keep going from shard to shard.
    pub is_restless: bool,
    /// Whether one node's wall clock may go wrong.
    pub wrong_clock: bool,
    /// Whether most or all wall clocks may jump, by a minute or more.
    pub clock_jumps: bool,
    /// Whether volumes are mounted late, nodes are cloned and addresses are swapped.
    pub confuses_nodes: bool,
    /// Whether nodes come and go, and the planner runs.
    pub churns: bool,
    /// Machines that are off until the operator adds them.
    pub spares: u32,
    pub racks: u32,
}

impl Shape {
    /// For a script: three replicas of each partition, and nothing unusual.
    pub fn plain(nodes: u32, partitions: u32) -> Self {
        Self {
            settings: ClusterSettings {
                partitions,
                nodes,
                id_window: FOR_EVER,
                ..ClusterSettings::default()
            },
            founders: nodes,
            clients: 1,
            tick: TICK,
            segment_bytes: 64 << 10,
            log_cache_bytes: 1 << 20,
            log_bytes: 1 << 30,
            slice_bytes: 256 << 10,
            scrubs_log: false,
            jobs_per_iteration: 128,
            queued_bytes: 128 << 20,
            hot_batches_per_second: u32::MAX,
            fast_gets: false,
            hurries: false,
            is_restless: false,
            wrong_clock: false,
            clock_jumps: false,
            confuses_nodes: false,
            churns: false,
            spares: 0,
            racks: 1,
        }
    }

    pub(crate) fn draw(chance: &mut Chance) -> Self {
        let nodes = chance.pick(&[1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7]);
        let short_window = chance.millis(1000..8000).as_millis() as u64;
        let settings = ClusterSettings {
            nodes,
            partitions: chance.pick(&[1, 2, 2, 3, 3, 3, 4, 4, 5, 6, 7, 8]),
            replicas: chance.pick(&[1, 3, 3, 3, 3, 3, 3, 5, 5]),
            id_window: chance.pick(&[FOR_EVER, Duration::from_millis(short_window)]),
            ..ClusterSettings::default()
        };
        Self {
            settings,
            founders: chance.pick(&[1, 3, 3, nodes, nodes, nodes, nodes, nodes]).min(nodes),
            clients: chance.within(1..=4),
            tick: TICK * chance.pick(&[1, 2, 2, 2, 4, 4, 5, 5]),
            segment_bytes: 4096 << chance.within(0..6),
            log_cache_bytes: chance.pick(&[0, 300, 4000, 1 << 20]),
            // An idle node fills the least of these in a few seconds.
            log_bytes: chance.pick(&[16 << 10, 64 << 10, 64 << 10, 256 << 10, 1 << 20, 1 << 30]),
            slice_bytes: chance.pick(&[60, 200, 1000, 256 << 10]),
            scrubs_log: chance.percent(50),
            // It takes two sound clocks to outvote a wrong one.
            wrong_clock: nodes >= 3 && chance.percent(30),
            jobs_per_iteration: chance.pick(&[1, 2, 128, 128]),
            hot_batches_per_second: chance.pick(&[1, 1, 20, u32::MAX]),
            is_restless: chance.percent(40),
            hurries: chance.percent(75),
            fast_gets: chance.percent(70),
            ..Self::plain(nodes, settings.partitions)
        }
    }

    pub(crate) fn with_churn(self, chance: &mut Chance) -> Self {
        let replace_after = chance.millis(1000..4000);
        Self {
            settings: ClusterSettings { replace_after, ..self.settings },
            churns: true,
            spares: chance.within(1..=3),
            racks: chance.pick(&[1, 1, 2, 3]),
            // The sound clocks might be the ones to leave.
            wrong_clock: false,
            ..self
        }
    }

    pub(crate) fn rack(&self, host: HostId) -> String {
        (host.0 % self.racks as usize).to_string()
    }

    pub(crate) fn replicas(&self) -> u32 {
        self.settings.replicas.min(self.settings.nodes)
    }

    /// How many nodes may have forgotten something at once: a minority of every group.
    pub(crate) fn forgetful_max(&self) -> usize {
        let control = if self.founders >= 5 && !self.churns { 5 } else { self.founders.min(3) };
        (self.replicas().min(control) as usize - 1) / 2
    }
}
