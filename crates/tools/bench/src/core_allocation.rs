//! Divides the cores between a local cluster and its load generator. See `journal/cores.md`.
//!
//! Once a machine is two thirds busy, Linux stops looking for an idle core, and leaves a woken
//! thread behind another for milliseconds. So each busy thread gets a core of its own, as it would
//! if the nodes and the clients had their own machines.

use std::panic::resume_unwind;
use std::sync::LazyLock;
use std::thread;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// With fewer cores the shares below cannot be met, and the scheduler does better.
const CORES_MIN: usize = 15;
/// What the main job asks of the shards, and at least of flushes, consumers and all else that is
/// not a gateway. In percent.
const FOR_SHARDS: usize = 60;
const FOR_OTHERS: usize = 13;

/// Read once, before any thread has been kept to fewer.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(None).expect("a thread may ask where it can run");
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
});

/// The cores of each kind of thread. By default no thread is pinned.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CoreAllocation {
    /// By node.
    pub shards: Vec<Vec<usize>>,
    pub gateways: Vec<usize>,
    pub others: Vec<usize>,
}

impl CoreAllocation {
    /// `shards` is for each node, if it has been chosen. At most `gateways` cores go to the
    /// generator.
    pub fn new(nodes: usize, shards: Option<usize>, gateways: usize) -> Self {
        Self::share(&CORES, nodes, shards, gateways).unwrap_or_default()
    }

    /// Leaves the nodes to share all but the gateways' cores as they see fit. The gateways get what
    /// they would beside three nodes, even if the nodes outnumber the cores.
    pub fn for_gateways(wanted: usize) -> Self {
        Self::new(3, None, wanted).without_shards(wanted)
    }

    /// The gateways go beyond their share if they would have under three quarters of those `wanted`,
    /// for they would then fall behind.
    fn without_shards(self, wanted: usize) -> Self {
        let count = std::env::var("K_GATEWAYS").map_or(self.gateways.len().max(wanted * 3 / 4), |it| it.parse().unwrap());
        let mut others = [self.shards.concat(), self.others, self.gateways].concat();
        let gateways = others.split_off(others.len() - count.min(others.len() / 2));
        Self { shards: Vec::new(), gateways, others }
    }

    /// The cores of the generator's consumers. Nodes that choose their own leave the last eighth free.
    pub fn consumers(&self) -> &[usize] {
        let claimable = if self.shards.is_empty() { self.others.len() * 7 / 8 } else { 0 };
        &self.others[claimable..]
    }

    /// For each node's `kore serve`.
    pub fn flags(&self) -> Vec<Vec<String>> {
        let flag = |name, cores: &[usize]| {
            let cores: Vec<_> = cores.iter().map(usize::to_string).collect();
            format!("--{name}-cores={}", cores.join(","))
        };
        self.shards
            .iter()
            .map(|own| vec![flag("shard", own), flag("other", &self.others)])
            .collect()
    }

    /// The threads that `start` starts keep off the shards' and the gateways' cores.
    pub fn among_others<T: Send>(&self, start: impl FnOnce() -> T + Send) -> T {
        let seated = || {
            keep_to(&self.others);
            start()
        };
        thread::scope(|scope| scope.spawn(seated).join()).unwrap_or_else(|it| resume_unwind(it))
    }

    fn share(
        cores: &[usize],
        nodes: usize,
        shards: Option<usize>,
        gateways: usize,
    ) -> Option<Self> {
        let percent = |share: usize, among: usize| (cores.len() * share / among + 50) / 100;
        let each = shards.unwrap_or(percent(FOR_SHARDS, nodes));
        let (shards, rest) = cores.split_at_checked(each * nodes)?;
        let free = rest.len().checked_sub(percent(FOR_OTHERS, 1)).filter(|&free| free > 0)?;
        let (others, gateways) = rest.split_at(rest.len() - gateways.min(free));
        (cores.len() >= CORES_MIN && each > 0).then(|| Self {
            shards: shards.chunks(each).map(Vec::from).collect(),
            gateways: gateways.into(),
            others: others.into(),
        })
    }
}

/// Keeps this thread to these cores, if there are any. If the kernel declines, it is only slower.
pub fn keep_to(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    _ = sched_setaffinity(None, &set);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateways_exceed_their_share_only_at_rates_that_need_it() {
        let cores: Vec<_> = (0..32).collect();
        let count = |wanted| {
            let shared = CoreAllocation::share(&cores, 3, None, wanted).unwrap();
            let CoreAllocation { gateways, others, .. } = shared.without_shards(wanted);
            assert_eq!([others, gateways.clone()].concat(), cores);
            gateways.len()
        };
        assert_eq!([7, 17, 21, 34, 99].map(count), [7, 12, 15, 16, 16]);
        assert_eq!(CoreAllocation::default().without_shards(9), CoreAllocation::default());
    }

    #[test]
    fn every_core_has_one_use_or_nobody_has_a_seat() {
        let cores: Vec<_> = (0..31).collect();
        let CoreAllocation { shards, gateways, others } =
            CoreAllocation::share(&cores, 3, None, 99).unwrap();
        assert_eq!([shards.concat(), others, gateways].concat(), cores);
        assert_eq!(CoreAllocation::share(&cores[..8], 3, None, 1), None);
        assert_eq!(CoreAllocation::share(&cores, 40, None, 1), None);
        assert_eq!(CoreAllocation::share(&cores, 3, Some(10), 1), None);
    }
}
