//! Builds the JSON document that the console draws. It is not a public API, and changes together
//! with `assets/`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kore_control::{ClusterMap, NodeState};
use kore_health::{ClusterHealth, Problem, ProblemCause};
use kore_model::{Collection, Key, Name, NodeId, RaftGroupId};
use kore_wire::json::data::JsonBytes;
use kore_wire::{NodeStatus, ReplicaStatus, ResourceUsage};
use serde::Serialize;

use super::ClusterSample;
use super::rates::{ClusterRates, RequestRates, statuses};

/// Intents are shown only from this age. Younger ones belong to ordinary batches in flight.
const UNDECIDED_AGE_MIN: Duration = Duration::from_millis(500);
const HOT_KEYS_MAX: usize = 40;

/// All that the console's overview page shows.
#[derive(Clone, Serialize)]
pub struct ConsoleOverview {
    #[serde(skip)]
    pub(super) made: Instant,
    cluster: String,
    served_by: NodeId,
    healthy: bool,
    problems: Vec<ProblemLine>,
    pub(super) history: VecDeque<RequestRates>,
    nodes: Vec<NodeRow>,
    partitions: Vec<PartitionTile>,
    pub hot_keys: Vec<HotKeyRow>,
    pub groups: Vec<GroupRow>,
    undecided: Vec<UndecidedRow>,
    catching_up: Vec<CatchUpRow>,
    streams: Vec<SizeRow>,
    tables: Vec<SizeRow>,
}

/// A table or a stream. Its size is unknown while a partition has no leader.
#[derive(Clone, Serialize)]
struct SizeRow {
    name: Name,
    bytes: Option<u64>,
    quota: Option<u64>,
}

#[derive(Clone, Serialize)]
struct ProblemLine {
    text: String,
    is_fault: bool,
}

#[derive(Clone, Serialize)]
struct NodeRow {
    node: NodeId,
    address: String,
    rack: String,
    state: String,
    leads: Option<usize>,
    replicas: Option<usize>,
    memory: Option<ResourceUsage>,
    disk: Option<ResourceUsage>,
    committed: Option<f64>,
    p99_ms: Option<f64>,
    sync_p99_ms: Option<f64>,
    cpu_cores: Option<f64>,
}

#[derive(Clone, Serialize)]
struct PartitionTile {
    /// All the partitions of the Raft group that the tile shows.
    partitions: Vec<kore_model::PartitionId>,
    state: &'static str,
    leader: Option<NodeId>,
    replicas: Vec<NodeId>,
    requests: f32,
    keys: u64,
    bytes: u64,
}

/// A frequently used key of a table or stream, with its estimated requests a second.
#[derive(Clone, Serialize)]
pub struct HotKeyRow {
    pub name: Name,
    pub is_event: bool,
    key: JsonBytes,
    routing_key: Option<JsonBytes>,
    /// The Raft partition of a row, or the stream partition of an event's key.
    partition: Option<u32>,
    requests: f64,
}

/// One consumer group's lag in one stream.
#[derive(Clone, Serialize)]
pub struct GroupRow {
    pub group: String,
    stream: String,
    members: u32,
    lag: u64,
    is_partial: bool,
}

#[derive(Clone, Serialize)]
struct UndecidedRow {
    partition: RaftGroupId,
    batches: u64,
    oldest_ms: u64,
}

#[derive(Clone, Serialize)]
struct CatchUpRow {
    node: NodeId,
    replicas: usize,
    behind: usize,
    snapshots: usize,
    bytes_per_second: f64,
    entries: u64,
    events: u64,
}

/// A sample, with the indexes from which the document's rows are built.
struct SampleIndex<'a> {
    sample: &'a ClusterSample,
    map: &'a ClusterMap,
    rates: &'a ClusterRates,
    health: ClusterHealth,
    /// The replica of each partition that has applied the most.
    freshest: BTreeMap<RaftGroupId, &'a ReplicaStatus>,
    answered: BTreeSet<NodeId>,
    /// For each node, the partitions in which it does not yet count as a full copy.
    behind: BTreeMap<NodeId, BTreeSet<RaftGroupId>>,
}

impl ConsoleOverview {
    pub(super) fn new(
        served_by: NodeId,
        sample: &ClusterSample,
        rates: &ClusterRates,
        history: VecDeque<RequestRates>,
    ) -> Self {
        let index = SampleIndex::new(sample, rates);
        let problems = index.health.problems.iter();
        let problems =
            problems.map(|it| ProblemLine { text: it.to_string(), is_fault: it.is_fault() });
        Self {
            made: Instant::now(),
            cluster: index.map.cluster.to_string(),
            served_by,
            healthy: index.health.is_healthy(),
            problems: problems.collect(),
            history,
            nodes: index.nodes(),
            partitions: index.partitions(),
            hot_keys: index.hot_keys(),
            groups: index.groups(),
            undecided: index.undecided(),
            streams: index.sizes(|it| matches!(it, Collection::Stream(_))),
            tables: index.sizes(|it| matches!(it, Collection::Table(_))),
            catching_up: statuses(sample).filter_map(|it| index.catch_up(it)).collect(),
        }
    }
}

impl<'a> SampleIndex<'a> {
    fn new(sample: &'a ClusterSample, rates: &'a ClusterRates) -> Self {
        let health = sample.status.health();
        let mut freshest = BTreeMap::new();
        let mut behind = BTreeMap::<_, BTreeSet<_>>::new();
        for status in statuses(sample) {
            for (group, replica) in partitions_of(status) {
                let best = freshest.entry(group).or_insert(replica);
                if (!replica.restoring, replica.applied_index)
                    > (!best.restoring, best.applied_index)
                {
                    *best = replica;
                }
                // The health check ignores a replica that is being moved here, but we show it.
                if replica.restoring || replica.missing_events > 0 {
                    behind.entry(status.node).or_default().insert(group);
                }
            }
        }
        for problem in &health.problems {
            if let ProblemCause::Waiting { node, .. }
            | ProblemCause::CatchingUp { node }
            | ProblemCause::NoSiteLease { node }
            | ProblemCause::NoMemoryToCatchUp { node } = problem.cause
            {
                behind.entry(node).or_default().extend(groups_of(problem, &sample.status.map));
            }
        }
        let answered = statuses(sample).map(|status| status.node).collect();
        Self { sample, map: &sample.status.map, rates, health, freshest, answered, behind }
    }

    fn nodes(&self) -> Vec<NodeRow> {
        let mut leads = BTreeMap::<NodeId, usize>::new();
        for (&group, &leader) in &self.health.leaders {
            *leads.entry(leader).or_default() += self.map.partitions_of(group).count();
        }
        let faults = self.worst_fault_by_node();
        let rows = self.sample.status.members.iter().map(|answer| {
            let (node, status) = (answer.node, answer.status.as_ref().ok());
            let (member, rates) = (&self.map.members[&node], self.rates.nodes.get(&node));
            NodeRow {
                node,
                address: member.address.clone(),
                rack: member.rack.clone(),
                state: String::from(match member.state {
                    _ if status.is_none() => "unreachable",
                    NodeState::Draining => "draining",
                    NodeState::Removing => "removing",
                    _ if self.behind.contains_key(&node) => "catching up",
                    _ => faults.get(&node).map_or("up", String::as_str),
                }),
                leads: status.map(|_| leads.get(&node).copied().unwrap_or(0)),
                replicas: status.map(|status| {
                    status.replicas.iter().flat_map(|it| self.map.partitions_of(it.group)).count()
                }),
                memory: status.map(|status| status.memory),
                disk: status.map(|status| status.disk),
                committed: rates.map(|it| it.committed),
                p99_ms: rates.and_then(|it| it.p99_ms),
                sync_p99_ms: rates.and_then(|it| it.sync_p99_ms),
                cpu_cores: self.rates.cpu_cores.get(&node).copied(),
            }
        });
        rows.collect()
    }

    /// Names each node's worst fault as `kore cluster status --json` does, so that a new kind of
    /// fault shows without a change here.
    fn worst_fault_by_node(&self) -> BTreeMap<NodeId, String> {
        let faults = self.health.problems.iter().rev().filter(|problem| problem.is_fault());
        let named = faults.filter_map(|problem| {
            let cause = serde_json::json!(problem.cause);
            Some((
                NodeId(cause["node"].as_u64()? as u32),
                cause["kind"].as_str()?.replace('_', " "),
            ))
        });
        named.collect()
    }

    fn partitions(&self) -> Vec<PartitionTile> {
        let affected = |by: fn(&ProblemCause) -> bool| -> BTreeSet<_> {
            let problems = self.health.problems.iter().filter(|it| by(&it.cause));
            problems.flat_map(|it| groups_of(it, self.map)).collect()
        };
        let stopped =
            affected(|it| matches!(it, ProblemCause::NoMajority { .. } | ProblemCause::NoLeader));
        let short = affected(|it| {
            matches!(it, ProblemCause::NotFollowing { .. } | ProblemCause::UnderReplicated)
        });
        let tiles = (0..).map(RaftGroupId).zip(&self.map.placements).map(|(id, placement)| {
            // A leader that has lost its quorum takes a moment to notice, so do not show it.
            let leader = self.health.leaders.get(&id.into()).filter(|_| !stopped.contains(&id));
            let is_short = |node| {
                !self.answered.contains(node)
                    || self.behind.get(node).is_some_and(|behind| behind.contains(&id))
            };
            PartitionTile {
                state: match leader {
                    None => "down",
                    Some(_) if short.contains(&id) => "degraded",
                    Some(_) if placement.replicas.iter().any(is_short) => "degraded",
                    Some(_) => "good",
                },
                leader: leader.copied(),
                partitions: self.map.partitions_of(id.into()).collect(),
                replicas: placement.replicas.to_vec(),
                requests: self.rates.requests.get(&id).copied().unwrap_or(0.0) as f32,
                keys: self.freshest.get(&id).map_or(0, |replica| replica.keys),
                bytes: self.freshest.get(&id).map_or(0, |replica| replica.bytes),
            }
        });
        tiles.collect()
    }

    fn hot_keys(&self) -> Vec<HotKeyRow> {
        let mut sums = BTreeMap::<_, f64>::new();
        for it in self.sample.activity.values().flat_map(|activity| &activity.hot_keys) {
            let key = (&it.name, it.is_event, &it.key, &it.routing_key);
            *sums.entry(key).or_default() += it.requests_per_second;
        }
        let mut sums = Vec::from_iter(sums);
        sums.sort_by(|a, b| b.1.total_cmp(&a.1));
        let rows = sums.into_iter().map(|((name, is_event, key, routing_key), requests)| {
            let name = Name::new(name);
            HotKeyRow {
                partition: self.partition_of(&name, is_event, key, routing_key),
                key: JsonBytes(key.clone()),
                routing_key: routing_key.clone().map(JsonBytes),
                name,
                is_event,
                requests,
            }
        });
        rows.take(HOT_KEYS_MAX).collect()
    }

    fn partition_of(
        &self,
        name: &Name,
        is_event: bool,
        key: &Bytes,
        routing_key: &Option<Bytes>,
    ) -> Option<u32> {
        let catalog = &self.map.catalog;
        if crate::metrics::hot_keys::may_be_cut(routing_key.as_ref().unwrap_or(key)) {
            None
        } else if is_event {
            Some(catalog.stream(name).ok()?.partition_of_key(key).0)
        } else {
            let row =
                Key { routing_key: routing_key.clone(), ..Key::new(name.clone(), key.clone()) };
            Some(catalog.partition_of_row(&row).0)
        }
    }

    fn groups(&self) -> Vec<GroupRow> {
        let lags = self.sample.activity.values().flat_map(|activity| &activity.group_lags);
        // Two nodes may report a group just after its coordinator has moved.
        let lags: BTreeMap<_, _> = lags.map(|it| ((&it.group, &it.stream), it)).collect();
        let rows = lags.into_values().map(|it| GroupRow {
            group: it.group.clone(),
            stream: it.stream.clone(),
            members: it.members,
            lag: it.events,
            is_partial: it.partitions_unanswered > 0,
        });
        let mut rows: Vec<_> = rows.collect();
        rows.sort_by_key(|row| Reverse(row.lag));
        rows
    }

    fn sizes(&self, is_wanted: fn(Collection) -> bool) -> Vec<SizeRow> {
        let wanted = self.map.catalog.collections().filter(|it| is_wanted(it.1));
        let mut rows = Vec::from_iter(wanted.map(|(name, collection)| SizeRow {
            name: name.clone(),
            bytes: self.sample.sizes.as_ref().map(|it| it.get(&collection).copied().unwrap_or(0)),
            quota: match collection {
                Collection::Stream(id) => self.map.catalog.quota(id),
                Collection::Table(_) => None,
            },
        }));
        rows.sort_by_key(|row| Reverse(row.bytes));
        rows
    }

    fn undecided(&self) -> Vec<UndecidedRow> {
        let rows = self.freshest.iter().filter_map(|(&group, replica)| {
            let oldest = replica.oldest_intent.filter(|&age| age > UNDECIDED_AGE_MIN)?;
            let oldest_ms = oldest.as_millis() as u64;
            Some(UndecidedRow { partition: group, batches: replica.intents, oldest_ms })
        });
        let mut rows: Vec<_> = rows.collect();
        rows.sort_by_key(|row| Reverse(row.oldest_ms));
        rows
    }

    fn catch_up(&self, status: &NodeStatus) -> Option<CatchUpRow> {
        let behind = self.behind.get(&status.node)?;
        let late = || partitions_of(status).filter(|(group, _)| behind.contains(group));
        let entries = late().map(|(group, replica)| {
            self.freshest[&group].applied_index.ahead_of(replica.applied_index)
        });
        Some(CatchUpRow {
            node: status.node,
            replicas: partitions_of(status).count() + behind.len() - late().count(),
            behind: behind.len(),
            snapshots: late().filter(|(_, replica)| replica.restoring).count(),
            bytes_per_second: self.rates.snapshot_bytes.get(&status.node).copied().unwrap_or(0.0),
            entries: entries.sum(),
            events: late().map(|(_, replica)| replica.missing_events).sum(),
        })
        .filter(|row| row.behind > 0)
    }
}

fn partitions_of(status: &NodeStatus) -> impl Iterator<Item = (RaftGroupId, &ReplicaStatus)> {
    status.replicas.iter().filter_map(|replica| Some((replica.group.data_group()?, replica)))
}

fn groups_of(problem: &Problem, map: &ClusterMap) -> impl Iterator<Item = RaftGroupId> {
    problem.groups.partitions.iter().map(|&it| map.layout().group_of(it))
}
