//! Amendments, and what a node says of the cluster and of itself.

use std::sync::Arc;
use std::time::Duration;

use kore_control::{Amendment, ClusterId, ClusterMap, DiskId, GroupId, Proposal};
use kore_model::{Invalid, NodeId};
use serde::Serialize;

use crate::Options;
use crate::field::{each, group, group_number, millis, node_numbers, nodes, required};
use crate::pb::{self, amend_request};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amend {
    /// A token of 0 asks the node to draw one.
    pub proposal: Proposal,
    pub options: Options,
}

/// What one node believes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    pub cluster: ClusterId,
    pub node: NodeId,
    /// Left out unless it is newer than the asker's.
    pub map: Option<Arc<ClusterMap>>,
    pub leaders: Vec<Leadership>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Leadership {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NodeStatus {
    pub node: NodeId,
    pub replicas: Vec<ReplicaStatus>,
    /// User and system time since the process started.
    pub cpu: Duration,
    pub peak_rss_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub last_index: u64,
    pub applied_index: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// The replica takes no part until it has heard from these, as its disk may be an old one.
    pub waiting_for: Vec<NodeId>,
    pub keys: u64,
    pub request_ids: u64,
    /// Shares of batches that hold locks here, or wait for them.
    pub intents: u64,
    pub oldest_intent: Option<Duration>,
    /// Committed batches that some other partition has yet to apply.
    pub records: u64,
}

impl From<Amend> for pb::AmendRequest {
    fn from(Amend { proposal, options }: Amend) -> Self {
        use amend_request::{Amendment as Kind, CreateStream, Join};
        let amendment = match proposal.amendment {
            Amendment::Join { disk, address } => Kind::Join(Join { disk: disk.0, address }),
            Amendment::CreateTable { name } => Kind::CreateTable(name.into()),
            Amendment::DropTable { name } => Kind::DropTable(name.into()),
            Amendment::CreateStream { name, partitions, retention } => {
                let retention = Some(retention.into());
                Kind::CreateStream(CreateStream { name: name.into(), partitions, retention })
            }
            Amendment::DropStream { name } => Kind::DropStream(name.into()),
        };
        Self { token: proposal.token, options: Some(options.into()), amendment: Some(amendment) }
    }
}

impl TryFrom<pb::AmendRequest> for Amend {
    type Error = Invalid;

    fn try_from(request: pb::AmendRequest) -> Result<Self, Invalid> {
        use amend_request::{Amendment as Kind, CreateStream, Join};
        let amendment = match required(request.amendment, "the amendment")? {
            Kind::Join(Join { disk, address }) => Amendment::Join { disk: DiskId(disk), address },
            Kind::CreateTable(name) => Amendment::CreateTable { name: name.into() },
            Kind::DropTable(name) => Amendment::DropTable { name: name.into() },
            Kind::CreateStream(CreateStream { name, partitions, retention }) => {
                let retention = retention.map(Into::into).unwrap_or_default();
                Amendment::CreateStream { name: name.into(), partitions, retention }
            }
            Kind::DropStream(name) => Amendment::DropStream { name: name.into() },
        };
        let proposal = Proposal { token: request.token, amendment };
        Ok(Self { proposal, options: request.options.into() })
    }
}

impl From<Description> for pb::Description {
    fn from(Description { cluster, node, map, leaders }: Description) -> Self {
        let map = map.as_deref().map(Into::into);
        Self { cluster: cluster.0, node: node.0, map, leaders: each(leaders) }
    }
}

impl TryFrom<pb::Description> for Description {
    type Error = Invalid;

    fn try_from(description: pb::Description) -> Result<Self, Invalid> {
        Ok(Self {
            cluster: ClusterId(description.cluster),
            node: NodeId(description.node),
            map: description.map.map(ClusterMap::try_from).transpose()?.map(Arc::new),
            leaders: each(description.leaders),
        })
    }
}

impl From<Leadership> for pb::Leadership {
    fn from(Leadership { group, leader, term }: Leadership) -> Self {
        Self { partition: group_number(group), leader: leader.map(|node| node.0), term }
    }
}

impl From<pb::Leadership> for Leadership {
    fn from(pb::Leadership { partition, leader, term }: pb::Leadership) -> Self {
        Self { group: group(partition), leader: leader.map(NodeId), term }
    }
}

impl From<NodeStatus> for pb::NodeStatus {
    fn from(status: NodeStatus) -> Self {
        Self {
            node: status.node.0,
            replicas: each(status.replicas),
            cpu_us: status.cpu.as_micros().try_into().unwrap_or(u64::MAX),
            peak_rss_bytes: status.peak_rss_bytes,
        }
    }
}

impl From<pb::NodeStatus> for NodeStatus {
    fn from(status: pb::NodeStatus) -> Self {
        Self {
            node: NodeId(status.node),
            replicas: each(status.replicas),
            cpu: Duration::from_micros(status.cpu_us),
            peak_rss_bytes: status.peak_rss_bytes,
        }
    }
}

impl From<ReplicaStatus> for pb::ReplicaStatus {
    fn from(replica: ReplicaStatus) -> Self {
        Self {
            partition: group_number(replica.group),
            leader: replica.leader.map(|node| node.0),
            term: replica.term,
            last_index: replica.last_index,
            applied_index: replica.applied_index,
            voters: node_numbers(&replica.voters),
            learners: node_numbers(&replica.learners),
            waiting_for: node_numbers(&replica.waiting_for),
            keys: replica.keys,
            request_ids: replica.request_ids,
            intents: replica.intents,
            oldest_intent_ms: replica.oldest_intent.map(millis),
            records: replica.records,
        }
    }
}

impl From<pb::ReplicaStatus> for ReplicaStatus {
    fn from(replica: pb::ReplicaStatus) -> Self {
        Self {
            group: group(replica.partition),
            leader: replica.leader.map(NodeId),
            term: replica.term,
            last_index: replica.last_index,
            applied_index: replica.applied_index,
            voters: nodes(replica.voters),
            learners: nodes(replica.learners),
            waiting_for: nodes(replica.waiting_for),
            keys: replica.keys,
            request_ids: replica.request_ids,
            intents: replica.intents,
            oldest_intent: replica.oldest_intent_ms.map(Duration::from_millis),
            records: replica.records,
        }
    }
}
