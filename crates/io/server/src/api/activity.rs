//! Serves `NodeActivity`: this node's counters, hot keys and group lags, which the console shows.

use kore_node::JobKind;
use kore_wire::pb::{NodeActivity, node_activity};

use super::Api;
use super::lag::GroupLag;
use crate::metrics::hot_keys::{self, SampledKey};
use crate::metrics::{KINDS, REASONS, RequestOutcome, total, total_distribution};
use crate::os::clock;

const HOT_KEYS_MAX: usize = 16;

impl Api {
    pub(super) async fn activity(&self) -> NodeActivity {
        let lags = self.group_lags().await;
        let count =
            |kind: usize, outcome: RequestOutcome| total(|it| &it.requests[kind][outcome as usize]);
        let (batch, get) = (JobKind::Batch as usize, JobKind::Get as usize);
        let refusals = (0..REASONS.len()).filter(|&reason| REASONS[reason] != "not_leader");
        let hot_key = |(SampledKey { is_event, name, key, routing_key }, requests_per_second)| {
            let (name, key) = (name.to_string(), key.into());
            node_activity::HotKey {
                name,
                is_event,
                key,
                routing_key: routing_key.map(Into::into),
                requests_per_second,
            }
        };
        let group_lag = |lag: &GroupLag| node_activity::GroupLag {
            group: lag.group.to_string(),
            stream: lag.stream.to_string(),
            members: lag.members,
            events: lag.events,
            partitions_unanswered: lag.partitions_unanswered,
        };
        NodeActivity {
            uptime_us: clock::instant().0,
            batches_committed: count(batch, RequestOutcome::Ok),
            batches_aborted: count(batch, RequestOutcome::Aborted),
            gets: count(get, RequestOutcome::Ok),
            requests_not_attempted: refusals
                .map(|reason| total(|it| &it.not_attempted[reason]))
                .sum(),
            requests_unknown: (0..KINDS.len())
                .map(|kind| count(kind, RequestOutcome::Unknown))
                .sum(),
            batch_durations: total_distribution(|it| &it.latency[batch]).buckets.into(),
            sync_durations: total_distribution(|it| &it.syncs).buckets.into(),
            hot_keys: hot_keys::hottest(HOT_KEYS_MAX).into_iter().map(hot_key).collect(),
            group_lags: lags.iter().map(group_lag).collect(),
        }
    }
}
