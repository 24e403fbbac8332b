//! Translates the cluster map. Its users are left out, because only nodes may see them, and so are
//! the founders' first addresses and the reservations, which only nodes need.

use std::time::Duration;

use bytes::Bytes;
use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, ClusterVersion, DiskId, NodeState,
    NodeVersions, Placement,
};
use kore_model::{
    Catalog, Collection, Compaction, Invalid, Name, NodeId, PartitionId, Retention, StreamId,
    StreamInfo, TableId, Timestamp, TopicConfigs,
};
use prost::Message;

use crate::field::{each, millis, node_numbers, nodes, required, try_each};
use crate::pb;

/// The map as a [`pb::ClusterDescription`] holds it.
pub fn encode_map(map: &ClusterMap) -> Bytes {
    pb::ClusterMap::from(map).encode_to_vec().into()
}

impl pb::ClusterDescription {
    pub fn decoded_map(&self) -> Result<Option<pb::ClusterMap>, Invalid> {
        let map = (!self.map.is_empty()).then(|| pb::ClusterMap::decode(self.map.clone()));
        map.transpose().map_err(|why| Invalid::Malformed(why.to_string()))
    }
}

impl From<&ClusterMap> for pb::ClusterMap {
    fn from(map: &ClusterMap) -> Self {
        let members = map.members.iter().map(|(node, member)| pb::Member {
            node: node.0,
            disk: member.disk.0,
            address: member.address.clone(),
            kafka: member.kafka.clone(),
            rack: member.rack.clone(),
            state: pb::NodeState::from(member.state).into(),
            silent_since_ms: member.silent_since.map(|since| since.0),
            min_cluster_version: member.versions.min.0,
            max_cluster_version: member.versions.max.0,
        });

        let tables = map.catalog.tables.iter();
        let streams = map.catalog.streams.iter().map(|(name, stream)| pb::StreamInfo {
            name: name.to_string(),
            id: stream.id.0,
            first: stream.first.0,
            partitions: stream.partitions,
            retention: Some(stream.retention.into()),
            revision: stream.revision,
            configs: map.catalog.topic_configs.get(&stream.id).cloned().map(Into::into),
        });
        Self {
            cluster: map.cluster.0,
            version: map.version,
            settings: Some(map.settings.into()),
            members: members.collect(),
            control: Some((&map.control).into()),
            partitions: map.partitions().map(|(_, placement)| placement.into()).collect(),
            tables: tables
                .map(|(name, id)| pb::TableInfo {
                    name: name.to_string(),
                    id: id.0,
                    ordered: map.catalog.is_ordered(name),
                    indexes: each(
                        map.catalog.indexes.get(id).cloned().into_iter().flatten().collect(),
                    ),
                })
                .collect(),
            streams: streams.collect(),
            dropping: map.dropping.iter().map(Into::into).collect(),
            last_name_id: map.last_name_id,
            recent_change_ids: map.recent_tokens.iter().copied().collect(),
            last_initial_node: map.last_founder.0,
            ring: node_numbers(&map.ring),
            voters_are_chosen: map.voters_are_chosen,
            trusts_disks: map.trusts_disks,
            lost: map.lost.iter().map(|node| node.0).collect(),
            cluster_version: map.cluster_version.0,
            target_cluster_version: map.target_cluster_version.0,
            first_cluster_version: map.first_cluster_version.0,
            tier: map.tier.map(|id| id.0),
        }
    }
}

/// Checks everything that routing relies on, so that no map can make it divide by zero.
impl TryFrom<pb::ClusterMap> for ClusterMap {
    type Error = Invalid;

    fn try_from(mut map: pb::ClusterMap) -> Result<Self, Invalid> {
        let settings = ClusterSettings::try_from(required(map.settings, "the map's settings")?)?;
        if ![0, settings.partitions as usize].contains(&map.partitions.len()) {
            return Err(Invalid::Malformed("the map places only some partitions".into()));
        }
        // Each group's first partition has the group's number, and its others repeat that placement.
        map.partitions.truncate(settings.layout().group_count() as usize);
        Ok(Self {
            cluster: ClusterId(map.cluster),
            version: map.version,
            settings,
            members: try_each(map.members)?.into_iter().collect(),
            ring: nodes(map.ring),
            voters_are_chosen: map.voters_are_chosen,
            control: required(map.control, "the control group's placement")?.try_into()?,
            placements: try_each(map.partitions)?,
            catalog: catalog(settings, map.tables, map.streams)?,
            dropping: try_each(map.dropping)?.into_iter().collect(),
            reservations: Default::default(),
            last_name_id: map.last_name_id,
            recent_tokens: map.recent_change_ids.into(),
            last_founder: NodeId(map.last_initial_node),
            users: Default::default(),
            trusts_disks: map.trusts_disks,
            first_addresses: Default::default(),
            founders: Vec::new(),
            undated_tokens: Default::default(),
            node_keys: Default::default(),
            tears: Default::default(),
            standby: Default::default(),
            tier: map.tier.map(kore_control::TierId),
            lost: map.lost.into_iter().map(NodeId).collect(),
            cluster_version: ClusterVersion(map.cluster_version),
            target_cluster_version: ClusterVersion(map.target_cluster_version),
            first_cluster_version: ClusterVersion(map.first_cluster_version),
        })
    }
}

fn catalog(
    ClusterSettings { partitions: all, raft_groups, .. }: ClusterSettings,
    tables: Vec<pb::TableInfo>,
    streams: Vec<pb::StreamInfo>,
) -> Result<Catalog, Invalid> {
    let mut catalog = Catalog { raft_groups, ..Catalog::new(all) };
    catalog.ordered_tables.extend(tables.iter().filter(|it| it.ordered).map(|it| TableId(it.id)));
    for table in tables.iter().filter(|it| !it.indexes.is_empty()) {
        let indexes = try_each(table.indexes.clone())?.into_iter().collect();
        catalog.indexes.insert(TableId(table.id), indexes);
    }
    catalog.tables.extend(tables.into_iter().map(|table| (table.name.into(), TableId(table.id))));
    for pb::StreamInfo { name, id, first, partitions, retention, revision, configs } in streams {
        if first >= all || !(1..=all).contains(&partitions) {
            return Err(Invalid::Malformed(format!("`{name}` does not fit the cluster")));
        }
        let retention = required(retention, "a stream's retention")?.into();
        let stream = StreamInfo {
            id: StreamId(id),
            first: PartitionId(first),
            partitions,
            retention,
            revision,
        };
        catalog.topic_configs.extend(configs.map(|configs| (stream.id, configs.into())));
        catalog.streams.insert(name.into(), stream);
    }
    Ok(catalog)
}

impl TryFrom<pb::Member> for (NodeId, ClusterMember) {
    type Error = Invalid;

    fn try_from(member: pb::Member) -> Result<Self, Invalid> {
        let (node_state, silent_since) =
            (node_state(member.state)?, member.silent_since_ms.map(Timestamp));
        let versions = NodeVersions {
            min: ClusterVersion(member.min_cluster_version),
            max: ClusterVersion(member.max_cluster_version),
        };
        let joined = ClusterMember::new(DiskId(member.disk), member.address, member.rack);
        Ok((
            NodeId(member.node),
            ClusterMember {
                kafka: member.kafka,
                state: node_state,
                silent_since,
                versions,
                ..joined
            },
        ))
    }
}

impl From<NodeState> for pb::NodeState {
    fn from(node_state: NodeState) -> Self {
        match node_state {
            NodeState::Active => Self::Active,
            NodeState::Draining => Self::Draining,
            NodeState::Removing => Self::Removing,
            NodeState::Retired => Self::Retired,
        }
    }
}

pub fn node_state(number: i32) -> Result<NodeState, Invalid> {
    Ok(match required(pb::NodeState::try_from(number).ok(), "a node's state")? {
        pb::NodeState::Active => NodeState::Active,
        pb::NodeState::Draining => NodeState::Draining,
        pb::NodeState::Removing => NodeState::Removing,
        pb::NodeState::Retired => NodeState::Retired,
    })
}

impl From<(&Collection, &Name)> for pb::PendingDrop {
    fn from((collection, name): (&Collection, &Name)) -> Self {
        let id = match collection {
            Collection::Table(id) => pb::pending_drop::Id::Table(id.0),
            Collection::Stream(id) => pb::pending_drop::Id::Stream(id.0),
        };
        Self { name: name.to_string(), id: Some(id) }
    }
}

impl TryFrom<pb::PendingDrop> for (Collection, Name) {
    type Error = Invalid;

    fn try_from(pb::PendingDrop { name, id }: pb::PendingDrop) -> Result<Self, Invalid> {
        let collection = match required(id, "the number of what was dropped")? {
            pb::pending_drop::Id::Table(id) => Collection::Table(TableId(id)),
            pb::pending_drop::Id::Stream(id) => Collection::Stream(StreamId(id)),
        };
        Ok((collection, name.into()))
    }
}

impl From<ClusterSettings> for pb::ClusterSettings {
    fn from(
        ClusterSettings { partitions, raft_groups, replicas, nodes, id_window, replace_after }: ClusterSettings,
    ) -> Self {
        Self {
            partitions,
            raft_groups,
            replicas,
            nodes,
            id_window_ms: millis(id_window),
            replace_after_ms: millis(replace_after),
        }
    }
}

impl TryFrom<pb::ClusterSettings> for ClusterSettings {
    type Error = Invalid;

    fn try_from(settings: pb::ClusterSettings) -> Result<Self, Invalid> {
        let pb::ClusterSettings {
            partitions,
            raft_groups,
            replicas,
            nodes,
            id_window_ms,
            replace_after_ms,
        } = settings;
        let id_window = Duration::from_millis(id_window_ms);
        let replace_after = Duration::from_millis(replace_after_ms);
        let settings = Self { partitions, raft_groups, replicas, nodes, id_window, replace_after };
        settings.check().map(|()| settings)
    }
}

impl From<&Placement> for pb::Placement {
    fn from(Placement { founders, replicas, leaving, moves }: &Placement) -> Self {
        let (founders, leaving) = (node_numbers(founders), node_numbers(leaving));
        Self { replicas: node_numbers(replicas), initial_voters: founders, leaving, moves: *moves }
    }
}

impl TryFrom<pb::Placement> for Placement {
    type Error = Invalid;

    fn try_from(placement: pb::Placement) -> Result<Self, Invalid> {
        let pb::Placement { replicas, initial_voters: founders, leaving, moves } = placement;
        required(replicas.first(), "a group's first replica")?;
        let (founders, leaving) = (nodes(founders), nodes(leaving));
        Ok(Self { founders, replicas: nodes(replicas), leaving, moves })
    }
}

impl From<Retention> for pb::Retention {
    fn from(Retention { age, bytes, compaction }: Retention) -> Self {
        let compaction = compaction.map(|it| pb::Compaction {
            tombstone_age_ms: millis(it.tombstone_age),
            min_lag_ms: millis(it.min_lag),
            max_lag_ms: millis(it.max_lag),
        });
        Self { age_ms: millis(age), bytes, compaction }
    }
}

impl From<pb::Retention> for Retention {
    fn from(pb::Retention { age_ms, bytes, compaction }: pb::Retention) -> Self {
        let compaction = compaction.map(|it| Compaction {
            tombstone_age: Duration::from_millis(it.tombstone_age_ms),
            min_lag: Duration::from_millis(it.min_lag_ms),
            max_lag: Duration::from_millis(it.max_lag_ms),
        });
        Self { age: Duration::from_millis(age_ms), bytes, compaction }
    }
}

impl From<TopicConfigs> for pb::TopicConfigs {
    fn from(configs: TopicConfigs) -> Self {
        let entry = |(name, value): (Name, Name)| pb::topic_configs::Entry {
            name: name.into(),
            value: value.into(),
        };
        Self { entries: configs.into_iter().map(entry).collect() }
    }
}

impl From<pb::TopicConfigs> for TopicConfigs {
    fn from(configs: pb::TopicConfigs) -> Self {
        configs.entries.into_iter().map(|it| (it.name.into(), it.value.into())).collect()
    }
}
