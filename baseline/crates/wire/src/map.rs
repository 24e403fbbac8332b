//! The cluster's map. It travels whole, because a node that joins starts from it.

use std::time::Duration;

use kore_control::{ClusterId, ClusterMap, DiskId, Member, Placement, Settings};
use kore_model::{Catalog, Invalid, NodeId, PartitionId, Retention, Stream, StreamId, TableId};

use crate::field::{millis, node_numbers, nodes, required, try_each};
use crate::pb;

impl From<&ClusterMap> for pb::ClusterMap {
    fn from(map: &ClusterMap) -> Self {
        let members = map.members.iter().map(|(node, member)| pb::Member {
            node: node.0,
            disk: member.disk.0,
            address: member.address.clone(),
            retired: member.retired,
        });
        let tables = map.catalog.tables.iter();
        let streams = map.catalog.streams.iter().map(|(name, stream)| pb::Stream {
            name: name.to_string(),
            id: stream.id.0,
            first: stream.first.0,
            partitions: stream.partitions,
            retention: Some(stream.retention.into()),
        });
        Self {
            cluster: map.cluster.0,
            version: map.version,
            settings: Some(map.settings.into()),
            members: members.collect(),
            control: Some((&map.control).into()),
            partitions: map.partitions.iter().map(Into::into).collect(),
            tables: tables
                .map(|(name, id)| pb::Table { name: name.to_string(), id: id.0 })
                .collect(),
            streams: streams.collect(),
            last_name_id: map.last_name_id,
            recent_tokens: map.recent_tokens.iter().copied().collect(),
            last_founder: map.last_founder.0,
        }
    }
}

/// Checks all that routing relies on, so that no map can make it divide by zero.
impl TryFrom<pb::ClusterMap> for ClusterMap {
    type Error = Invalid;

    fn try_from(map: pb::ClusterMap) -> Result<Self, Invalid> {
        let settings = Settings::try_from(required(map.settings, "the map's settings")?)?;
        if ![0, settings.partitions as usize].contains(&map.partitions.len()) {
            return Err(Invalid::Malformed("the map places only some partitions".into()));
        }
        let members = map.members.into_iter().map(|pb::Member { node, disk, address, retired }| {
            (NodeId(node), Member { disk: DiskId(disk), address, retired })
        });
        Ok(Self {
            cluster: ClusterId(map.cluster),
            version: map.version,
            settings,
            members: members.collect(),
            control: required(map.control, "the control group's placement")?.try_into()?,
            partitions: try_each(map.partitions)?,
            catalog: catalog(settings.partitions, map.tables, map.streams)?,
            last_name_id: map.last_name_id,
            recent_tokens: map.recent_tokens.into(),
            last_founder: NodeId(map.last_founder),
        })
    }
}

fn catalog(all: u32, tables: Vec<pb::Table>, streams: Vec<pb::Stream>) -> Result<Catalog, Invalid> {
    let mut catalog = Catalog::new(all);
    catalog.tables.extend(tables.into_iter().map(|table| (table.name.into(), TableId(table.id))));
    for pb::Stream { name, id, first, partitions, retention } in streams {
        if first >= all || !(1..=all).contains(&partitions) {
            return Err(Invalid::Malformed(format!("`{name}` does not fit the cluster")));
        }
        let retention = required(retention, "a stream's retention")?.into();
        let stream = Stream { id: StreamId(id), first: PartitionId(first), partitions, retention };
        catalog.streams.insert(name.into(), stream);
    }
    Ok(catalog)
}

impl From<Settings> for pb::Settings {
    fn from(Settings { partitions, replicas, nodes, id_window }: Settings) -> Self {
        Self { partitions, replicas, nodes, id_window_ms: millis(id_window) }
    }
}

impl TryFrom<pb::Settings> for Settings {
    type Error = Invalid;

    fn try_from(settings: pb::Settings) -> Result<Self, Invalid> {
        let pb::Settings { partitions, replicas, nodes, id_window_ms } = settings;
        let id_window = Duration::from_millis(id_window_ms);
        let settings = Self { partitions, replicas, nodes, id_window };
        settings.check().map(|()| settings)
    }
}

impl From<&Placement> for pb::Placement {
    fn from(Placement { founders, replicas }: &Placement) -> Self {
        Self { replicas: node_numbers(replicas), founders: node_numbers(founders) }
    }
}

impl TryFrom<pb::Placement> for Placement {
    type Error = Invalid;

    fn try_from(pb::Placement { replicas, founders }: pb::Placement) -> Result<Self, Invalid> {
        required(replicas.first(), "a group's first replica")?;
        Ok(Self { founders: nodes(founders), replicas: nodes(replicas) })
    }
}

impl From<Retention> for pb::Retention {
    fn from(Retention { age, bytes }: Retention) -> Self {
        Self { age_ms: millis(age), bytes }
    }
}

impl From<pb::Retention> for Retention {
    fn from(pb::Retention { age_ms, bytes }: pb::Retention) -> Self {
        Self { age: Duration::from_millis(age_ms), bytes }
    }
}
