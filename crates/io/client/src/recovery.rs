//! The calls with which `kore cluster recover` carries out a [`kore_control::RecoveryPlan`].

use std::collections::BTreeSet;

use kore_control::{ClusterMap, MetadataChange, RebuildOrder};
use kore_model::{NodeId, RaftGroupId, UnsettledPart};
use kore_wire::pb;

use crate::transport::GrpcClient;
use crate::{Client, Error};

impl Client {
    /// Retires the nodes for good, even if that leaves partitions without a majority.
    pub async fn declare_lost(&self, nodes: Vec<NodeId>) -> Result<(), Error> {
        self.change(MetadataChange::DeclareLost(nodes)).await
    }

    /// Has groups go on from this node's replicas. Whatever those lack is lost.
    pub async fn rebuild(
        &self,
        map: &ClusterMap,
        node: NodeId,
        orders: Vec<RebuildOrder>,
    ) -> Result<(), Error> {
        let request = pb::RebuildRequest { orders: orders.into_iter().map(Into::into).collect() };
        GrpcClient::ask(self.driver.member_by_any_way(map, node), self.timeout, |it| {
            it.rebuild(request)
        })
        .await
    }

    /// Returns the node's parts of the batches that depend on the `rebuilt` partitions.
    pub async fn list_unsettled(
        &self,
        map: &ClusterMap,
        node: NodeId,
        rebuilt: &BTreeSet<RaftGroupId>,
    ) -> Result<Vec<UnsettledPart>, Error> {
        let request = pb::ListUnsettledRequest { rebuilt: rebuilt.iter().map(|it| it.0).collect() };
        let target = self.driver.member_by_any_way(map, node);
        let list = GrpcClient::ask(target, self.timeout, |it| it.list_unsettled(request)).await?;
        Ok(list.parts.into_iter().map(Into::into).collect())
    }
}
