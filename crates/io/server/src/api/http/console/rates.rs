//! Rates and percentiles, from the difference between two samples of the nodes' counters.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId, RaftGroupId};
use kore_wire::NodeStatus;
use kore_wire::pb::NodeActivity;
use serde::Serialize;

use super::ClusterSample;
use crate::metrics::BUCKET_BOUNDS_MICROS;
use crate::os::clock;

/// What a node or the whole cluster did each second.
#[derive(Clone, Default, Serialize)]
pub struct RequestRates {
    /// The time of the sample, by the monotonic clock of the node that serves the console.
    time_ms: u64,
    pub committed: f64,
    aborted: f64,
    gets: f64,
    not_attempted: f64,
    unknown: f64,
    p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub sync_p99_ms: Option<f64>,
}

/// The rates between two samples. Nodes that missed either, or restarted in between, are left out.
#[derive(Default)]
pub struct ClusterRates {
    pub total: RequestRates,
    pub nodes: BTreeMap<NodeId, RequestRates>,
    pub cpu_cores: BTreeMap<NodeId, f64>,
    pub snapshot_bytes: BTreeMap<NodeId, f64>,
    pub requests: BTreeMap<RaftGroupId, f64>,
}

impl ClusterRates {
    pub(super) fn between(earlier: &ClusterSample, later: &ClusterSample) -> Self {
        let mut rates = Self::default();
        let mut durations = vec![0; BUCKET_BOUNDS_MICROS.len() + 1];
        for (&node, new) in &later.activity {
            let old = earlier.activity.get(&node).filter(|old| old.uptime_us < new.uptime_us);
            let Some(old) = old else { continue };
            let own_durations = difference(&old.batch_durations, &new.batch_durations);
            for (sum, count) in durations.iter_mut().zip(&own_durations) {
                *sum += count;
            }
            let own = RequestRates::between(old, new, &own_durations);
            rates.total.add(&own);
            rates.nodes.insert(node, own);
        }
        rates.total.time_ms = clock::instant().0 / 1000;
        rates.total.p50_ms = percentile_ms(&durations, 0.5);
        rates.total.p99_ms = percentile_ms(&durations, 0.99);

        let seconds = (later.began - earlier.began).as_secs_f64();
        let before: BTreeMap<_, _> = statuses(earlier).map(|it| (it.node, it)).collect();
        for new in statuses(later) {
            if let Some(old) = before.get(&new.node).filter(|old| old.cpu <= new.cpu) {
                rates.add_status(old, new, seconds);
            }
        }
        rates
    }

    fn add_status(&mut self, old: &NodeStatus, new: &NodeStatus, seconds: f64) {
        self.cpu_cores.insert(new.node, (new.cpu - old.cpu).as_secs_f64() / seconds);
        let fetched = new.transferred_bytes.saturating_sub(old.transferred_bytes);
        self.snapshot_bytes.insert(new.node, fetched as f64 / seconds);
        let before: BTreeMap<_, _> =
            old.replicas.iter().map(|it| (it.group, it.requests)).collect();
        for replica in &new.replicas {
            if let Some((group, before)) =
                replica.group.data_group().zip(before.get(&replica.group))
            {
                let requests = replica.requests.saturating_sub(*before) as f64 / seconds;
                *self.requests.entry(group).or_default() += requests;
            }
        }
    }
}

impl RequestRates {
    fn between(old: &NodeActivity, new: &NodeActivity, durations: &[u64]) -> Self {
        let seconds = (new.uptime_us - old.uptime_us) as f64 / 1e6;
        let rate = |of: fn(&NodeActivity) -> u64| of(new).saturating_sub(of(old)) as f64 / seconds;
        Self {
            time_ms: 0,
            committed: rate(|it| it.batches_committed),
            aborted: rate(|it| it.batches_aborted),
            gets: rate(|it| it.gets),
            not_attempted: rate(|it| it.requests_not_attempted),
            unknown: rate(|it| it.requests_unknown),
            p50_ms: percentile_ms(durations, 0.5),
            p99_ms: percentile_ms(durations, 0.99),
            sync_p99_ms: percentile_ms(&difference(&old.sync_durations, &new.sync_durations), 0.99),
        }
    }

    fn add(&mut self, other: &Self) {
        self.committed += other.committed;
        self.aborted += other.aborted;
        self.gets += other.gets;
        self.not_attempted += other.not_attempted;
        self.unknown += other.unknown;
    }

    pub fn age(&self) -> Duration {
        clock::instant() - Instant(self.time_ms * 1000)
    }
}

pub(super) fn statuses(sample: &ClusterSample) -> impl Iterator<Item = &NodeStatus> {
    sample.status.members.iter().flat_map(|member| &member.status)
}

fn difference(old: &[u64], new: &[u64]) -> Vec<u64> {
    new.iter().zip(old).map(|(new, old)| new.saturating_sub(*old)).collect()
}

/// Interpolates a percentile within its bucket, as Prometheus does. Returns `None` if all are
/// empty.
fn percentile_ms(buckets: &[u64], fraction: f64) -> Option<f64> {
    let mut rank = fraction * buckets.iter().sum::<u64>() as f64;
    let mut lower = 0.0;
    for (&count, bound) in buckets.iter().zip(BUCKET_BOUNDS_MICROS) {
        let (count, upper) = (count as f64, bound as f64 / 1000.0);
        if count > 0.0 && rank <= count {
            return Some(lower + (upper - lower) * rank / count);
        }
        (rank, lower) = (rank - count, upper);
    }
    (rank > 0.0).then_some(lower)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_lies_within_its_bucket() {
        let mut buckets = vec![0; BUCKET_BOUNDS_MICROS.len() + 1];
        assert_eq!(percentile_ms(&buckets, 0.5), None);
        // Between 1.5 and 2 ms, and beyond the last bound.
        (buckets[7], buckets[BUCKET_BOUNDS_MICROS.len()]) = (80, 20);
        assert_eq!(percentile_ms(&buckets, 0.4), Some(1.75));
        assert_eq!(percentile_ms(&buckets, 0.99), Some(10_000.0));
    }
}
