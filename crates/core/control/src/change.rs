//! The entries of the control group's log, and how each changes the map.
//!
//! A dropped name is free again only once every Raft group has logged the drop. Until then, a
//! leader with an old map could take the name for the old table, and acknowledge a write that is
//! then lost. See `journal/names.md`.

use std::time::Duration;

use kore_model::{
    Collection, Invalid, KeyPlacement, Name, NodeId, NotAttempted, PartitionId, RaftGroupId,
    Retention, StreamId, StreamInfo, TableId, Timestamp, TopicConfigs, changes, limits,
};
use serde::{Deserialize, Serialize};

use crate::numbering::NUMBER_MAX;
use crate::stream_change::check_change_stream;
use crate::{
    ClusterMap, ClusterVersion, DiskId, FirstSend, GroupId, NodeKey, NodeState, NodeVersions,
    PlacementChange, StreamChange, UserChange,
};

/// Keeps the map, which is sometimes sent whole, within a few megabytes.
pub(crate) const NAMES_MAX: usize = 10_000;
const NAME_NOT_YET_FREE: NotAttempted =
    NotAttempted::Busy { retry_after: Duration::from_millis(100) };

/// One change to the [`ClusterMap`]. It is stored [tagged](kore_tagged), and must always apply as it
/// did when it was logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MetadataChange {
    /// Changes nothing. Its response gives the version that a map must have to include all earlier
    /// changes.
    Barrier,
    /// Admits a data directory at an address that no member has.
    Join {
        disk: DiskId,
        address: String,
        rack: String,
    },
    /// Retires the member at the address, and gives this directory its place in every group. Only
    /// [`ClusterMap::admission`] makes one.
    Replace {
        disk: DiskId,
        address: String,
        rack: String,
        /// The ring when the replacement was found to be safe. The change is refused if the ring
        /// differs.
        members: Vec<NodeId>,
    },
    /// Sets the address at which Kafka's clients reach a node. An empty address removes it.
    Advertise {
        node: NodeId,
        kafka: String,
    },
    /// Drains or removes a node, or cancels either.
    SetNodeState {
        node: NodeId,
        state: NodeState,
    },
    /// Sets the control group's voters. With an empty list, the planner chooses them again.
    ChooseVoters(Vec<NodeId>),
    CreateTable {
        name: Name,
    },
    DropTable {
        name: Name,
    },
    /// With no count of partitions, the stream spans all of them.
    CreateStream {
        name: Name,
        partitions: Option<u32>,
        retention: Retention,
    },
    DropStream {
        name: Name,
    },
    /// Frees a dropped name, once every Raft group has logged the drop. Only the control group's
    /// leader proposes it.
    FreeName {
        of: Collection,
    },
    /// Records which nodes have stopped answering and since when, and which are back (`None`). The
    /// planner proposes this and the next two.
    RecordLiveness(Vec<(NodeId, Option<Timestamp>)>),
    /// Changes the replicas or the preferred leader of some groups.
    StartMoves(Vec<PlacementChange>),
    /// Drops the leaving replicas of each group, if its [`crate::Placement::moves`] is still this
    /// number.
    FinishMoves(Vec<(GroupId, u32)>),
    AlterUser {
        name: Name,
        change: UserChange,
    },
    /// Replaces the map with a newer one, whose entries the log has lost. Only the control group's
    /// leader proposes it, after an operator has trusted a disk.
    Restore(Box<ClusterMap>),
    /// Creates a table together with its change stream.
    CreateTableWithChanges {
        table: Name,
        stream: Name,
        retention: Retention,
    },
    /// Sets [`ClusterMap::trusts_disks`].
    TrustDisks(bool),
    /// Records that a node has restarted at another address.
    SetAddress {
        node: NodeId,
        address: String,
    },
    /// Retires these nodes for good, even if that leaves groups without a majority.
    DeclareLost(Vec<NodeId>),
    /// Creates a stream together with the settings that a Kafka client gave it.
    CreateTopic {
        name: Name,
        partitions: Option<u32>,
        retention: Retention,
        configs: TopicConfigs,
    },
    AlterStream {
        name: Name,
        change: StreamChange,
    },
    /// Records the cluster versions with which a node can work. Only earlier releases proposed it.
    ReportVersions {
        node: NodeId,
        versions: NodeVersions,
    },
    /// Sets [`ClusterMap::target_cluster_version`], if every node can follow it. After an
    /// [`Self::Upgrade`] none can follow a higher one.
    RaiseClusterVersion(ClusterVersion),
    /// Raises the cluster version. Only the control group's leader proposes it.
    Upgrade(ClusterVersion),
    /// Takes the map past this version, which some node has of a map from a lost history.
    Supersede(u64),
    /// Ends the poll that follows a new epoch, in which no Raft group knew a higher number of a
    /// table or stream. Only the control group's leader proposes it.
    ReserveNumbers {
        poll: Collection,
        highest: u32,
    },
    /// Drops a stream only if the name still has this ID, as a Kafka client may ask.
    DropTopic {
        name: Name,
        id: StreamId,
    },
    /// Records the key of a node's certificate. Only that node proposes it.
    ReportKey {
        node: NodeId,
        key: NodeKey,
    },
    /// Records that a replica has proved a batch to be torn. Only the control group's leader proposes it.
    RecordTear {
        #[serde(rename = "partition")]
        group: RaftGroupId,
        tear: u64,
    },
    /// An operator has dealt with the torn batches.
    ClearTears,
    /// Sets [`ClusterMap::tier`], unless it is set. A node that has `--tier` proposes it.
    EnableTier(crate::TierId),
    /// Creates a table that keeps its keys in order, and its change stream if one is named.
    CreateOrderedTable {
        table: Name,
        changes: Option<(Name, Retention)>,
    },
    /// Changes [`ClusterMap::standby`].
    Standby(crate::StandbyChange),
    /// Records that a node has restarted with another rack. Only that node proposes it.
    SetRack {
        node: NodeId,
        rack: String,
    },
    /// Defines a secondary index, which each replica of the table then builds.
    CreateIndex {
        table: Name,
        name: Name,
        definition: kore_model::IndexDefinition,
    },
    DropIndex {
        table: Name,
        name: Name,
    },
    /// Replaces the map, whatever it was, and raises it to [`ClusterVersion::STORED_ORIGIN`]. Only
    /// the control group's leader proposes it.
    Rebase(Box<ClusterMap>),
}

/// An entry of the control group's log: a change, and a token that deduplicates it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataProposal {
    /// It is random, and the same in every retry. So a late duplicate of a drop does not drop a new
    /// table of the same name.
    pub token: u64,
    pub change: MetadataChange,
    #[serde(default)]
    pub first_send: FirstSend,
}

impl MetadataProposal {
    /// A node's own proposal.
    pub fn new(token: u64, change: MetadataChange) -> Self {
        Self { token, change, first_send: FirstSend::ByNode }
    }
}

impl MetadataChange {
    /// The name of the table or stream that it drops, if it drops one.
    pub fn dropped_name(&self) -> Option<&Name> {
        match self {
            Self::DropTable { name } | Self::DropStream { name } | Self::DropTopic { name, .. } => {
                Some(name)
            }
            _ => None,
        }
    }
}

impl ClusterMap {
    /// Applies a committed proposal, unless it is a duplicate. On an error the map is unchanged.
    pub fn apply(&mut self, proposal: MetadataProposal) -> Result<(), NotAttempted> {
        if self.recent_tokens.contains(&proposal.token) {
            return Ok(());
        }
        if self.may_have_forgotten(&proposal) {
            return Err(Self::forgotten_change());
        }
        if self.standby.is_fenced() && proposal.change.reaches_standby() {
            return Err(kore_model::FenceChange::refusal());
        }
        match proposal.change {
            MetadataChange::Barrier => return Ok(()),
            MetadataChange::Restore(map)
                if self.cluster_version >= ClusterVersion::SAFE_RECOVERY
                    && map.predates_fence_of(self) =>
            {
                let change = MetadataChange::Supersede(map.version);
                return self.apply(MetadataProposal::new(proposal.token, change));
            }
            MetadataChange::Supersede(rival) if rival < self.version => return Ok(()),
            MetadataChange::Supersede(rival) if rival == self.version => {}
            MetadataChange::Supersede(rival) => self.skip_to_version(rival),
            MetadataChange::Restore(map) => {
                if map.version > self.version {
                    *self = *map;
                }
                return Ok(());
            }
            MetadataChange::Rebase(map) => {
                *self = *map;
                let change = MetadataChange::Upgrade(ClusterVersion::STORED_ORIGIN);
                return self.apply(MetadataProposal::new(proposal.token, change));
            }
            MetadataChange::Join { disk, address, rack } => {
                self.join(self.newcomer(disk, address, rack))?
            }
            MetadataChange::Replace { disk, address, rack, members } => {
                self.replace(self.newcomer(disk, address, rack), &members)?
            }
            MetadataChange::Advertise { node, kafka } if self.advertises(node, &kafka) => {
                return Ok(());
            }
            MetadataChange::Advertise { node, kafka } => self.advertise(node, kafka)?,
            MetadataChange::ReportVersions { node, versions } => {
                self.members.entry(node).and_modify(|member| member.versions = versions);
            }
            MetadataChange::RaiseClusterVersion(target) => {
                self.check_upgrade(target)?;
                self.target_cluster_version = target;
            }
            MetadataChange::Upgrade(to) if to <= self.cluster_version => return Ok(()),
            MetadataChange::Upgrade(to) => self.upgrade(to),
            MetadataChange::SetNodeState { node, state } => self.set_node_state(node, state)?,
            MetadataChange::ChooseVoters(voters) => self.choose_voters(voters)?,
            MetadataChange::DeclareLost(nodes) => self.declare_lost(&nodes)?,
            MetadataChange::ReportKey { node, key } => self.report_key(node, key),
            MetadataChange::RecordTear { group, tear } => self.tears.record(group, tear),
            MetadataChange::Standby(change) => self.standby.apply(&change),
            MetadataChange::ClearTears => self.tears.clear(),
            MetadataChange::EnableTier(id) => self.tier = self.tier.or(Some(id)),
            MetadataChange::TrustDisks(is_on) => self.trusts_disks = is_on,
            MetadataChange::SetAddress { node, address } => self.set_address(node, address)?,
            MetadataChange::SetRack { node, rack } => self.set_rack(node, rack)?,
            MetadataChange::CreateTable { name } => self.create_table(name)?,
            MetadataChange::CreateTableWithChanges { table, stream, retention } => {
                self.create_table_with_changes(table, stream, retention)?;
            }
            MetadataChange::CreateOrderedTable { table, changes } => {
                match changes {
                    None => self.create_table(table.clone())?,
                    Some((stream, retention)) => {
                        self.create_table_with_changes(table.clone(), stream, retention)?
                    }
                }
                self.catalog.ordered_tables.insert(self.catalog.tables[&table]);
            }
            MetadataChange::DropTable { name } => {
                let id = self.catalog.tables.remove(&name);
                let id = id.ok_or_else(|| Invalid::UnknownTable(name.clone()))?;
                self.catalog.ordered_tables.remove(&id);
                self.catalog.indexes.remove(&id);
                self.dropping.insert(Collection::Table(id), name);
            }
            MetadataChange::CreateIndex { table, name, definition } => {
                self.create_index(&table, name, definition)?;
            }
            MetadataChange::DropIndex { table, name } => self.drop_index(&table, &name)?,
            MetadataChange::CreateStream { name, partitions, retention } => {
                self.create_stream(name, partitions, retention)?;
            }
            MetadataChange::CreateTopic { name, partitions, retention, configs } => {
                self.check_topic_configs(None, &configs)?;
                let id = self.create_stream(name, partitions, retention)?;
                self.set_topic_configs(id, configs);
            }
            MetadataChange::AlterStream { name, change } => self.alter_stream(&name, change)?,
            MetadataChange::DropTopic { name, id } if self.catalog.stream(&name)?.id != id => {
                return Err(Invalid::UnknownStream(name).into());
            }
            MetadataChange::DropStream { name } | MetadataChange::DropTopic { name, .. } => {
                let id = self.catalog.stream(&name)?.id;
                if let Some(table) = self.catalog.changed_table_of(id) {
                    let why =
                        format!("`{name}` is the change stream of `{table}`: drop that first");
                    return Err(Invalid::Malformed(why).into());
                }
                self.catalog.streams.remove(&name);
                self.catalog.topic_configs.remove(&id);
                self.dropping.insert(Collection::Stream(id), name);
            }
            MetadataChange::AlterUser { name, change } => {
                let is_drop = change == UserChange::Drop;
                self.users.alter(name.clone(), change)?;
                if is_drop && self.cluster_version >= ClusterVersion::DROPPED_USERS {
                    self.users.record_dropped(&name);
                }
            }
            MetadataChange::FreeName { of } => _ = self.dropping.remove(&of),
            MetadataChange::ReserveNumbers { poll, highest } => self.reserve_numbers(poll, highest),
            MetadataChange::RecordLiveness(changes) => {
                for (node, since) in changes {
                    self.members.entry(node).and_modify(|member| member.silent_since = since);
                }
            }
            MetadataChange::StartMoves(moves) => self.start_moves(moves),
            MetadataChange::FinishMoves(groups) => {
                for (group, moves) in groups {
                    self.finish_move(group, moves);
                }
            }
        }
        self.advance_cluster_version();
        self.version += 1;
        self.remember(proposal.token, proposal.first_send);
        Ok(())
    }

    /// Whether some Raft group may still serve a table or stream that had this name.
    pub fn is_dropping(&self, name: &Name) -> bool {
        self.dropping.values().any(|dropped| dropped == name)
    }

    fn create_stream(
        &mut self,
        name: Name,
        partitions: Option<u32>,
        retention: Retention,
    ) -> Result<StreamId, NotAttempted> {
        let all = self.catalog.partitions;
        let partitions = partitions.unwrap_or(all);
        if !(1..=all).contains(&partitions) {
            return Err(Invalid::Malformed(format!("a stream has 1 to {all} partitions")).into());
        }
        let id = self.allocate_name_id(&name, self.catalog.streams.contains_key(&name))?;
        // Streams with few partitions start at different ones. Otherwise partition 0 would carry
        // them all.
        let start = u64::from(id) * u64::from(partitions) % u64::from(all);
        let stream = StreamInfo {
            id: StreamId(id),
            first: PartitionId(start as u32),
            partitions,
            retention,
            revision: self.version + 1,
        };
        self.catalog.streams.insert(name, stream);
        if self.cluster_version >= ClusterVersion::KEY_PLACEMENT {
            KeyPlacement::Open.store_in(self.catalog.topic_configs.entry(stream.id).or_default());
        }
        Ok(stream.id)
    }

    fn create_table(&mut self, name: Name) -> Result<(), NotAttempted> {
        let id = self.allocate_name_id(&name, self.catalog.tables.contains_key(&name))?;
        self.catalog.tables.insert(name, TableId(id));
        Ok(())
    }

    /// The stream spans all partitions from the first, so that a row and its events share one.
    fn create_table_with_changes(
        &mut self,
        table: Name,
        stream: Name,
        retention: Retention,
    ) -> Result<(), NotAttempted> {
        check_change_stream(retention)?;
        self.check_new_name(&table, self.catalog.tables.contains_key(&table))?;
        let number = self.allocate_name_id(&stream, self.catalog.streams.contains_key(&stream))?;
        let (id, partitions) = (changes::FIRST_ID + number, self.catalog.partitions);
        self.catalog.tables.insert(table, TableId(id));
        let info = StreamInfo {
            id: StreamId(id),
            first: PartitionId(0),
            partitions,
            retention,
            revision: self.version + 1,
        };
        self.catalog.streams.insert(stream, info);
        Ok(())
    }

    /// Checks a new name, and gives it the next table or stream ID.
    fn allocate_name_id(&mut self, name: &Name, taken: bool) -> Result<u32, NotAttempted> {
        self.check_new_name(name, taken)?;
        let (next, highest) = (self.last_name_id as usize + 1, NUMBER_MAX as usize);
        limits::at_most("the next ID of a table or stream", next, highest)?;
        self.last_name_id += 1;
        Ok(self.last_name_id)
    }

    fn check_new_name(&self, name: &Name, taken: bool) -> Result<(), NotAttempted> {
        limits::check_name(name)?;
        if taken {
            return Err(Invalid::AlreadyExists(name.clone()).into());
        }
        if self.is_dropping(name) {
            return Err(NAME_NOT_YET_FREE);
        }
        if self.is_reserving_numbers() {
            return Err(NAME_NOT_YET_FREE);
        }
        let names = self.catalog.tables.len()
            + self.catalog.streams.len()
            + self.pending_drops().count()
            + 1;
        if names > NAMES_MAX {
            let what = "the number of tables and streams".into();
            let (size, limit) = (names as u64, NAMES_MAX as u64);
            return Err(Invalid::TooLarge { what, size, limit }.into());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, ClusterMember, ClusterSettings};

    fn three_nodes(expected: u32) -> ClusterMap {
        let founders =
            (1..=3).map(|n| ClusterMember::new(DiskId(n), format!("host{n}:1"), "")).collect();
        let settings =
            ClusterSettings { partitions: 8, nodes: expected, ..ClusterSettings::default() };
        ClusterMap::bootstrap(ClusterId(1), settings, founders)
    }

    fn join(token: u64, disk: u64, address: &str) -> MetadataProposal {
        let change =
            MetadataChange::Join { disk: DiskId(disk), address: address.into(), rack: "".into() };
        MetadataProposal::new(token, change)
    }

    #[test]
    fn partitions_are_placed_once_enough_nodes_have_joined() {
        let mut map = three_nodes(4);
        assert!(!map.is_formed());
        map.apply(join(1, 4, "host4:1")).unwrap();
        assert_eq!(map.placements[3].replicas, [NodeId(4), NodeId(1), NodeId(2)]);
    }

    #[test]
    fn an_empty_disk_inherits_the_place_of_the_lost_one() {
        let mut map = three_nodes(3);
        let (address, rack, members) = ("host2:1".into(), "".into(), map.ring.clone());
        let change = MetadataChange::Replace { disk: DiskId(9), address, rack, members };
        map.apply(MetadataProposal::new(1, change)).unwrap();
        assert!(map.is_retired(NodeId(2)));
        assert_eq!(map.control.replicas, [NodeId(1), NodeId(4), NodeId(3)]);
        assert_eq!(map.placements[0].founders, [NodeId(1), NodeId(2), NodeId(3)]);
    }

    #[test]
    fn a_dropped_name_is_not_free_at_once() {
        let mut map = three_nodes(3);
        let create =
            |token| MetadataProposal::new(token, MetadataChange::CreateTable { name: "t".into() });
        map.apply(create(1)).unwrap();
        map.apply(MetadataProposal::new(2, MetadataChange::DropTable { name: "t".into() }))
            .unwrap();
        assert_eq!(map.apply(create(3)), Err(NAME_NOT_YET_FREE));
    }

    #[test]
    fn a_repeated_drop_spares_a_new_table_of_the_same_name() {
        let mut map = three_nodes(3);
        let create = MetadataChange::CreateTable { name: "t".into() };
        let drop = MetadataChange::DropTable { name: "t".into() };
        let free = MetadataChange::FreeName { of: Collection::Table(TableId(1)) };
        for (token, change) in [(1, &create), (2, &drop), (3, &free), (4, &create), (2, &drop)] {
            map.apply(MetadataProposal::new(token, change.clone())).unwrap();
        }
        assert_eq!(map.catalog.table(&"t".into()), Ok(TableId(2)));
    }
}
