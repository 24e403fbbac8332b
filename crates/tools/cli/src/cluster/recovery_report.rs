//! What `kore cluster recover` prints: its plan, and then its outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use kore_client::ClusterStatus;
use kore_control::{ClusterMap, GroupId, PlannedRebuild, RecoveryPlan};
use kore_health::{AffectedGroups, nodes};
use kore_model::{LogIndex, NodeId, PartitionId, UnsettledBatch};
use serde::Serialize;

use crate::data::JsonBytes;
use crate::output::{columns, count, or_dash};

#[derive(Serialize)]
pub struct PlanReport {
    lost: Vec<NodeId>,
    rebuilds: Vec<Rebuild>,
}

#[derive(Serialize)]
struct Rebuild {
    /// The first of `partitions`, or `None` for the control group.
    partition: Option<PartitionId>,
    partitions: Vec<PartitionId>,
    /// `None` if nothing of the group is left.
    survivor: Option<NodeId>,
    last_index: LogIndex,
    /// `None` if the survivor is restoring, and has no rows in memory to count.
    keys: Option<u64>,
    missing_events: u64,
    /// The survivor's own log is damaged, or was never complete.
    is_incomplete: bool,
}

#[derive(Serialize)]
pub struct Outcome {
    fenced: Vec<NodeId>,
    rebuilt: AffectedGroups,
    /// How many batches were under way, and commit whole.
    settled: usize,
    in_doubt: Vec<InDoubt>,
}

#[derive(Serialize)]
struct InDoubt {
    batch: String,
    committed: bool,
    /// If it is committed, the partitions that may lack their part.
    unconfirmed: Vec<PartitionId>,
    /// What its intents held. If it is not committed, this is what was dropped.
    writes: Vec<WrittenKey>,
    events: Vec<(String, u32)>,
}

/// A table, a key, and its routing key if it has one.
#[derive(Serialize)]
struct WrittenKey(
    String,
    JsonBytes,
    #[serde(skip_serializing_if = "Option::is_none")] Option<JsonBytes>,
);

impl WrittenKey {
    fn new(table: String, stored: &[u8]) -> Self {
        let (key, routing_key) = kore_model::unqualify(stored);
        let copy = |bytes: &[u8]| JsonBytes(bytes.to_vec().into());
        Self(table, copy(key), routing_key.map(copy))
    }
}

impl fmt::Display for WrittenKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(table, key, routing_key) = self;
        write!(f, "key {key} of {table}")?;
        routing_key.iter().try_for_each(|it| write!(f, ", with routing key {it}"))
    }
}

impl PlanReport {
    pub fn new(plan: &RecoveryPlan, status: &ClusterStatus) -> Self {
        let rebuild = |(&group, planned): (&GroupId, &PlannedRebuild)| {
            let member = status.members.iter().filter(|it| it.node == planned.survivor);
            let mut replicas = member.flat_map(|it| &it.status).flat_map(|it| &it.replicas);
            let replica = replicas.find(|replica| replica.group == group);
            Rebuild {
                partition: status.map.partitions_of(group).next(),
                partitions: status.map.partitions_of(group).collect(),
                survivor: replica.map(|_| planned.survivor),
                last_index: planned.last_entry.1,
                keys: replica
                    .map_or(Some(0), |it| (it.keys > 0 || !it.restoring).then_some(it.keys)),
                missing_events: replica.map_or(0, |it| it.missing_events),
                is_incomplete: replica.is_some_and(|it| it.recovery.is_incomplete || it.restoring),
            }
        };
        Self { lost: plan.unfenced.clone(), rebuilds: plan.rebuilds.iter().map(rebuild).collect() }
    }
}

impl Rebuild {
    fn row(&self) -> [String; 5] {
        let mut loss = match (self.partition, self.survivor) {
            (None, _) => "changes that no running node has heard of",
            (_, None) => "ALL its rows and events",
            _ if self.is_incomplete => "later entries, unless they can be salvaged",
            _ => "later entries, if it was behind",
        }
        .to_owned();
        if self.missing_events > 0 {
            loss += &format!("; {} old events that it lacks", self.missing_events);
        }
        let partitions = Vec::from_iter(self.partitions.iter().map(ToString::to_string));
        [
            if partitions.is_empty() { "control".into() } else { partitions.join(",") },
            or_dash(self.survivor),
            self.last_index.to_string(),
            or_dash(self.partition.and(self.keys)),
            loss,
        ]
    }
}

impl Outcome {
    pub fn new(
        lost: &BTreeSet<NodeId>,
        groups: &BTreeSet<GroupId>,
        batches: BTreeMap<String, UnsettledBatch>,
        map: &ClusterMap,
    ) -> Self {
        let (tables, streams) = (&map.catalog.tables, &map.catalog.streams);
        let table = |id| {
            tables.iter().find(|it| *it.1 == id).map_or(format!("#{id}"), |it| it.0.to_string())
        };
        let stream = |id| {
            streams.iter().find(|it| it.1.id == id).map_or(format!("#{id}"), |it| it.0.to_string())
        };
        let (in_doubt, settled): (Vec<_>, Vec<_>) =
            batches.into_iter().partition(|it| it.1.is_in_doubt());
        let describe = |(batch, it): (String, UnsettledBatch)| InDoubt {
            batch,
            committed: it.is_committed,
            unconfirmed: partitions_of(it.unconfirmed.into_iter().map(GroupId::from), map),
            writes: it
                .writes
                .into_iter()
                .map(|(id, key)| WrittenKey::new(table(id), &key))
                .collect(),
            events: it.events.into_iter().map(|(id, at)| (stream(id), at.0)).collect(),
        };
        Self {
            fenced: lost.iter().copied().collect(),
            rebuilt: AffectedGroups {
                control: groups.contains(&GroupId::Control),
                partitions: partitions_of(groups.iter().copied(), map),
            },
            settled: settled.len(),
            in_doubt: in_doubt.into_iter().map(describe).collect(),
        }
    }
}

fn partitions_of(groups: impl Iterator<Item = GroupId>, map: &ClusterMap) -> Vec<PartitionId> {
    BTreeSet::from_iter(groups.flat_map(|it| map.partitions_of(it))).into_iter().collect()
}

impl fmt::Display for PlanReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.lost.is_empty() {
            writeln!(f, "To be removed for good, and never let back in: {}.", nodes(&self.lost))?;
        }
        if self.rebuilds.is_empty() {
            return writeln!(f, "No group has lost its majority.");
        }
        writeln!(f, "To be rebuilt from one replica: {}.\n", count(self.rebuilds.len(), "group"))?;
        let heading = ["PARTITION", "FROM NODE", "LAST ENTRY", "KEYS", "WHAT MAY BE LOST"];
        columns(f, heading, self.rebuilds.iter().map(Rebuild::row))?;
        writeln!(f)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.fenced.is_empty() {
            writeln!(f, "Removed {}.", nodes(&self.fenced))?;
        }
        if self.rebuilt != AffectedGroups::default() {
            writeln!(f, "Rebuilt {}, which now serve.", self.rebuilt)?;
            let (settled, in_doubt) = (self.settled, self.in_doubt.len());
            writeln!(
                f,
                "Batches that were under way: {settled} commit whole, {in_doubt} may be torn."
            )?;
        }
        self.in_doubt.iter().try_for_each(|batch| writeln!(f, "- {batch}"))?;
        if self.rebuilt != AffectedGroups::default() {
            writeln!(f, "{}", super::torn::ADVICE)?;
        }
        writeln!(f, "Add nodes if need be, and wait for `kore cluster status` to be healthy.")
    }
}

impl fmt::Display for InDoubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.committed {
            let groups = AffectedGroups { control: false, partitions: self.unconfirmed.clone() };
            write!(f, "{} is committed, but its part may be missing in {groups}.", self.batch)?;
        } else {
            write!(f, "{} is aborted, but other parts of it may have committed.", self.batch)?;
        }
        self.writes.iter().try_for_each(|key| write!(f, "\n  {key}"))?;
        self.events
            .iter()
            .try_for_each(|(stream, at)| write!(f, "\n  an event for partition {at} of {stream}"))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_key_in_doubt_is_listed_as_it_was_written() {
        let listed = |stored| json!(WrittenKey::new("orders".into(), stored));
        assert_eq!(listed(b"order/1"), json!(["orders", "order/1"]));
        assert_eq!(listed(b"\xff\0\0\0\x04m/9order/1"), json!(["orders", "order/1", "m/9"]));
    }
}
