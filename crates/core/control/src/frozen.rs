//! The map and its changes, with the positional layout in which cluster versions 1 to 3 stored them.
//!
//! **Never change these types.** They are only read, and are then converted to the live types of the
//! same names, field by field by name. So they use no live type but numbers and names, and the live
//! types say what each field means.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::time::Duration;

use kore_model::{Name, NodeId, PartitionId, StreamId, TableId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{ClusterId, ClusterVersion, DiskId, TokenHash, TokenId};

/// Starts the made-up name under which a map kept each reservation among its drops. The rest of the
/// name is the reservation's version.
const RESERVED: &str = "(reserved) ";

impl From<ClusterMap> for crate::ClusterMap {
    fn from(frozen: ClusterMap) -> Self {
        let mut map: Self = kore_tagged::convert(frozen);
        map.dropping.retain(|of, name| {
            let version = name.strip_prefix(RESERVED).and_then(|it| it.parse::<u64>().ok());
            map.reservations.0.extend(version.map(|it| (of.number(), it)));
            version.is_none()
        });
        map
    }
}

impl From<MetadataProposal> for crate::MetadataProposal {
    fn from(MetadataProposal { token, change }: MetadataProposal) -> Self {
        let change = match change {
            MetadataChange::Restore(map) => crate::MetadataChange::Restore(Box::new((*map).into())),
            change => kore_tagged::convert(change),
        };
        Self::new(token, change)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterMap {
    cluster: ClusterId,
    version: u64,
    settings: ClusterSettings,
    members: BTreeMap<NodeId, ClusterMember>,
    last_founder: NodeId,
    ring: Vec<NodeId>,
    control: Placement,
    voters_are_chosen: bool,
    partitions: Vec<Placement>,
    catalog: Catalog,
    dropping: BTreeMap<Collection, Name>,
    last_name_id: u32,
    recent_tokens: Vec<u64>,
    users: Users,
    trusts_disks: bool,
    first_addresses: BTreeMap<NodeId, String>,
    lost: Vec<NodeId>,
    cluster_version: ClusterVersion,
    target_cluster_version: ClusterVersion,
    first_cluster_version: ClusterVersion,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MetadataProposal {
    token: u64,
    change: MetadataChange,
}

#[derive(Debug, Serialize, Deserialize)]
enum MetadataChange {
    Barrier,
    Join { disk: DiskId, address: String, rack: String },
    Replace { disk: DiskId, address: String, rack: String, members: Vec<NodeId> },
    Advertise { node: NodeId, kafka: String },
    SetNodeState { node: NodeId, state: NodeState },
    ChooseVoters(Vec<NodeId>),
    CreateTable { name: Name },
    DropTable { name: Name },
    CreateStream { name: Name, partitions: Option<u32>, retention: Retention },
    DropStream { name: Name },
    FreeName { of: Collection },
    RecordLiveness(Vec<(NodeId, Option<Timestamp>)>),
    StartMoves(Vec<PlacementChange>),
    FinishMoves(Vec<(GroupId, u32)>),
    AlterUser { name: Name, change: UserChange },
    Restore(Box<ClusterMap>),
    CreateTableWithChanges { table: Name, stream: Name, retention: Retention },
    TrustDisks(bool),
    SetAddress { node: NodeId, address: String },
    DeclareLost(Vec<NodeId>),
    CreateTopic { name: Name, partitions: Option<u32>, retention: Retention, configs: Configs },
    AlterStream { name: Name, change: StreamChange },
    ReportVersions { node: NodeId, versions: NodeVersions },
    RaiseClusterVersion(ClusterVersion),
    Supersede(u64),
    ReserveNumbers { poll: Collection, highest: u32 },
    DropTopic { name: Name, id: StreamId },
}

#[derive(Debug, Serialize, Deserialize)]
struct ClusterSettings {
    partitions: u32,
    replicas: u32,
    nodes: u32,
    id_window: Duration,
    replace_after: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
struct ClusterMember {
    disk: DiskId,
    address: String,
    kafka: Option<String>,
    rack: String,
    state: NodeState,
    silent_since: Option<Timestamp>,
    versions: NodeVersions,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum NodeState {
    Active,
    Draining,
    Removing,
    Retired,
}

#[derive(Debug, Serialize, Deserialize)]
struct NodeVersions {
    min: ClusterVersion,
    max: ClusterVersion,
}

#[derive(Debug, Serialize, Deserialize)]
enum GroupId {
    Control,
    Partition(PartitionId),
}

#[derive(Debug, Serialize, Deserialize)]
struct Placement {
    founders: Vec<NodeId>,
    replicas: Vec<NodeId>,
    leaving: Vec<NodeId>,
    moves: u32,
}

#[derive(Debug, Serialize, Deserialize)]
struct PlacementChange {
    group: GroupId,
    after: u32,
    to: Vec<NodeId>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Catalog {
    partitions: u32,
    tables: BTreeMap<Name, TableId>,
    streams: BTreeMap<Name, StreamInfo>,
    topic_configs: BTreeMap<StreamId, Configs>,
}

type Configs = BTreeMap<Name, Name>;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Collection {
    Table(TableId),
    Stream(StreamId),
}

#[derive(Debug, Serialize, Deserialize)]
struct StreamInfo {
    id: StreamId,
    first: PartitionId,
    partitions: u32,
    retention: Retention,
    revision: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct StreamChange {
    partitions: Option<u32>,
    retention: Option<Retention>,
    configs: Option<Configs>,
    if_revision: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Retention {
    age: Duration,
    bytes: Option<u64>,
    compaction: Option<Compaction>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Compaction {
    tombstone_age: Duration,
    min_lag: Duration,
    max_lag: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
struct Users(BTreeMap<Name, User>);

#[derive(Debug, Serialize, Deserialize)]
struct User {
    tokens: Vec<(TokenHash, Timestamp)>,
    grants: Vec<Grant>,
    quotas: Quotas,
}

#[derive(Debug, Serialize, Deserialize)]
enum UserChange {
    Create(User),
    Drop,
    Grant(Vec<Grant>),
    Revoke(Vec<Grant>),
    AddToken(TokenHash, Timestamp),
    RevokeToken(TokenId),
    SetQuotas(Quotas),
}

#[derive(Debug, Serialize, Deserialize)]
struct Quotas {
    connections: Option<NonZero<u64>>,
    requests_per_second: Option<NonZero<u64>>,
    bytes_per_second: Option<NonZero<u64>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Grant {
    scope: Scope,
    pattern: Name,
    right: Right,
}

#[derive(Debug, Serialize, Deserialize)]
enum Scope {
    Cluster,
    Table,
    Stream,
    Group,
}

#[derive(Debug, Serialize, Deserialize)]
enum Right {
    Read,
    Write,
    Admin,
}
