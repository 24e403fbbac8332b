//! Serves `NodeSizes`: what each table and stream takes on this node.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::future::join_all;
use kore_model::{Collection, RaftGroupId, StreamId};
use kore_node::{LocalReplicaStatus, WorkerStatus};
use kore_wire::{CollectionSizes, IndexSizes, NodeSizes};

use super::Api;

type Replicas<'a> = BTreeMap<RaftGroupId, &'a LocalReplicaStatus>;

impl Api {
    pub async fn sizes(&self) -> NodeSizes {
        let (statuses, node) = (self.worker_statuses().await, self.node.clone());
        let mut led = replicas(&statuses);
        led.retain(|_, replica| replica.leader == Some(node.id));
        let led_groups = Vec::from_iter(led.keys().copied());
        let groups = led_groups.clone();
        let streams = tokio::task::spawn_blocking(move || {
            let is_led = |it| groups.binary_search(&node.layout.group_of(it)).is_ok();
            let mut sizes = node.events.stream_sizes_on(is_led);
            for (stream, bytes) in node.hole_sizes(|_, partition| is_led(partition)) {
                *sizes.entry(stream).or_default() += bytes;
            }
            sizes
        });
        let mut led_indexes = IndexSizes::new();
        for (table, name, size) in led.values().flat_map(|it| &it.index_sizes) {
            let sum = led_indexes.entry((*table, name.clone())).or_default();
            *sum = sum.plus(*size);
        }
        let led = add_tables(streams.await.unwrap_or_default(), &led);
        NodeSizes { held: self.held_sizes(&statuses), led, led_groups, led_indexes }
    }

    pub(super) async fn worker_statuses(&self) -> Vec<WorkerStatus> {
        join_all(self.node.inboxes.iter().map(|inbox| inbox.status())).await
    }

    pub(super) fn held_sizes(&self, statuses: &[WorkerStatus]) -> CollectionSizes {
        add_tables(self.node.events.stream_sizes(), &replicas(statuses))
    }

    /// See [`kore_wire::NodeStatus::uncounted_streams`].
    pub(super) fn uncounted_streams(&self) -> Vec<StreamId> {
        let (map, events) = (self.node.view.map(), &self.node.events);
        let all = map.catalog.streams.values();
        all.filter(|it| events.has_uncounted_events(it.id, it.retention)).map(|it| it.id).collect()
    }

    /// See [`kore_wire::NodeStatus::largest`].
    pub(super) fn largest(&self, statuses: &[WorkerStatus]) -> Vec<(Collection, u64)> {
        let disk = self.gauges.read().disk;
        if disk.used <= disk.limit / 2 {
            return Vec::new();
        }
        let sizes = self.held_sizes(statuses).into_iter();
        let mut largest = Vec::from_iter(sizes.filter(|&(_, bytes)| bytes >= disk.used / 10));
        largest.sort_by_key(|&(_, bytes)| Reverse(bytes));
        largest
    }
}

/// Two shards report a replica while it migrates from one to the other, and it counts once.
fn replicas(statuses: &[WorkerStatus]) -> Replicas<'_> {
    let all = statuses.iter().flat_map(|it| &it.replicas);
    all.filter_map(|it| Some((it.group.data_group()?, it))).collect()
}

fn add_tables(streams: BTreeMap<StreamId, u64>, replicas: &Replicas) -> CollectionSizes {
    let streams = streams.into_iter().map(|(id, bytes)| (Collection::Stream(id), bytes));
    let mut sizes = CollectionSizes::from_iter(streams);
    for &(table, bytes) in replicas.values().flat_map(|it| &it.table_bytes) {
        *sizes.entry(Collection::Table(table)).or_default() += bytes;
    }
    sizes
}
