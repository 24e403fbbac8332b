//! Names, and the state of the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kore_control::{Amendment, ClusterMap, GroupId, Member, Proposal};
use kore_model::{Name, NodeId, Response, Retention, Stream};
use kore_wire::NodeStatus;

use crate::policy::Task;
use crate::transport::Connection;
use crate::{Client, Error};

/// So that one frozen node does not hold up the status of the rest for a whole timeout.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct ClusterStatus {
    pub map: Arc<ClusterMap>,
    /// Those that are not retired.
    pub members: Vec<MemberStatus>,
}

#[derive(Clone, Debug)]
pub struct MemberStatus {
    pub node: NodeId,
    pub address: String,
    pub status: Result<NodeStatus, Error>,
}

impl ClusterStatus {
    /// For each group, the node that says it leads. If two do, the one with the later term.
    pub fn leaders(&self) -> BTreeMap<GroupId, NodeId> {
        let mut claims = Vec::new();
        for status in self.members.iter().filter_map(|member| member.status.as_ref().ok()) {
            let led = status.replicas.iter().filter(|replica| replica.leader == Some(status.node));
            claims.extend(led.map(|replica| (replica.term, replica.group, status.node)));
        }
        claims.sort_unstable();
        claims.into_iter().map(|(_, group, node)| (group, node)).collect()
    }
}

impl Client {
    pub async fn create_table(&self, name: impl Into<Name>) -> Result<(), Error> {
        self.change(Amendment::CreateTable { name: name.into() }).await
    }

    pub async fn drop_table(&self, name: impl Into<Name>) -> Result<(), Error> {
        self.change(Amendment::DropTable { name: name.into() }).await
    }

    /// With no count of partitions, the stream spans all the cluster's.
    pub async fn create_stream(
        &self,
        name: impl Into<Name>,
        partitions: Option<u32>,
        retention: Retention,
    ) -> Result<(), Error> {
        self.change(Amendment::CreateStream { name: name.into(), partitions, retention }).await
    }

    pub async fn drop_stream(&self, name: impl Into<Name>) -> Result<(), Error> {
        self.change(Amendment::DropStream { name: name.into() }).await
    }

    pub async fn tables(&self) -> Result<Vec<Name>, Error> {
        Ok(self.describe().await?.catalog.tables.keys().cloned().collect())
    }

    pub async fn streams(&self) -> Result<BTreeMap<Name, Stream>, Error> {
        Ok(self.describe().await?.catalog.streams.clone())
    }

    /// The latest map: that of the control group's leader, or of any node if there is none.
    pub async fn describe(&self) -> Result<Arc<ClusterMap>, Error> {
        match self.driver.run(Task::Refresh, self.timeout).await {
            Response::Changed { .. } => Ok(self.map()),
            other => Err(Error::instead(other)),
        }
    }

    /// Asks every node. One that does not answer has an error in place of its status.
    pub async fn status(&self) -> ClusterStatus {
        let quick = self.with_timeout(self.timeout.min(STATUS_TIMEOUT));
        let map = quick.describe().await.unwrap_or_else(|_| self.map());
        let ask = |(node, member): (NodeId, &Member)| quick.member(node, member.address.clone());
        let members: Vec<_> = map.nodes().map(ask).collect();
        ClusterStatus { members: join_all(members).await, map }
    }

    pub async fn node_status(&self, address: &str) -> Result<NodeStatus, Error> {
        Connection::ask(address, self.timeout, Connection::node_status).await
    }

    /// Vouches that the node's disk is not an old copy. If it is, acknowledged writes can be lost.
    pub async fn trust_disk(&self, address: &str) -> Result<(), Error> {
        Connection::ask(address, self.timeout, Connection::trust_disk).await
    }

    /// What creating and dropping are made of.
    pub async fn amend(&self, proposal: Proposal, timeout: Duration) -> Response {
        self.driver.run(Task::Amend(proposal), timeout).await
    }

    async fn member(&self, node: NodeId, address: String) -> MemberStatus {
        MemberStatus { node, status: self.node_status(&address).await, address }
    }

    async fn change(&self, amendment: Amendment) -> Result<(), Error> {
        let proposal = Proposal { token: rand::random_range(1..=u64::MAX), amendment };
        match self.amend(proposal, self.timeout).await {
            // The change is made. Should the map not come now, it will when it is missed.
            Response::Changed { .. } => self.describe().await.map(drop).or(Ok(())),
            other => Err(Error::instead(other)),
        }
    }
}
