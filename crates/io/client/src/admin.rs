//! Administration: creating and dropping tables and streams, and reading the cluster's status.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, stream};
use kore_control::{
    ClusterMap, ClusterVersion, FirstSend, GroupId, MetadataChange, MetadataProposal, NodeState,
    StreamChange,
};
use kore_health::ClusterHealth;
use kore_model::{
    Name, NodeId, NotAttempted, Response, Retention, StreamInfo, StreamPartition, Timestamp,
    UnknownOutcome,
};
use kore_wire::{Leadership, NodeStatus};

use crate::policy::ClientTask;
use crate::transport::{ConnectTarget, GrpcClient};
use crate::{Client, Error};

/// This is short, so that one frozen node does not delay the status of the rest for a whole
/// timeout.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The most nodes that are asked at once. A thousand would pass the usual limit on open files, and
/// on a small machine would time out on our own work.
pub(crate) const ASKED_AT_ONCE: usize = 256;
/// The longest wait for the control group, where another map may serve. It allows for an election.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a node whose map is behind is asked again.
const MAP_POLL: Duration = Duration::from_millis(20);
/// How long a node may wait to read its neighbours' clocks, before it accepts them.
const ACCEPT_DELAY_MAX: Duration = Duration::from_secs(4);
/// How long a trusted node may listen for its peers: two seconds after its start, and two for a response.
const TRUST_DELAY_MAX: Duration = Duration::from_secs(4);

/// The cluster map, and the status of every node.
#[derive(Clone, Debug)]
pub struct ClusterStatus {
    pub map: Arc<ClusterMap>,
    /// The members that are not retired.
    pub members: Vec<MemberStatus>,
}

/// One node's status, or the reason why it gave none.
#[derive(Clone, Debug)]
pub struct MemberStatus {
    pub node: NodeId,
    pub address: String,
    pub status: Result<NodeStatus, Error>,
}

impl ClusterStatus {
    /// Returns the node that says it leads each Raft group. If two do, the one with the later term
    /// counts.
    pub fn leaders(&self) -> BTreeMap<GroupId, NodeId> {
        kore_health::leaders(self.members.iter().flat_map(|member| &member.status))
    }

    /// Whether the cluster is healthy, and if not, why.
    pub fn health(&self) -> ClusterHealth {
        let statuses = self.members.iter();
        let statuses = statuses.map(|it| (it.node, it.status.as_ref().map_err(Error::to_string)));
        let now = Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        kore_health::assess(&self.map, &statuses.collect::<Vec<_>>(), now)
    }
}

impl Client {
    pub async fn create_table(&self, name: impl Into<Name>) -> Result<(), Error> {
        self.change(MetadataChange::CreateTable { name: name.into() }).await
    }

    /// Creates a table together with its change stream. [`kore_model::changes::Change::parse`] reads
    /// that stream's events.
    pub async fn create_table_with_changes(
        &self,
        table: impl Into<Name>,
        stream: impl Into<Name>,
        retention: Retention,
    ) -> Result<(), Error> {
        let (table, stream) = (table.into(), stream.into());
        self.change(MetadataChange::CreateTableWithChanges { table, stream, retention }).await
    }

    /// Creates a table that keeps its keys in order, and its change stream if one is named.
    pub async fn create_ordered_table(
        &self,
        table: impl Into<Name>,
        changes: Option<(Name, Retention)>,
    ) -> Result<(), Error> {
        self.change(MetadataChange::CreateOrderedTable { table: table.into(), changes }).await
    }

    pub async fn drop_table(&self, name: impl Into<Name>) -> Result<(), Error> {
        self.change(MetadataChange::DropTable { name: name.into() }).await
    }

    /// If `partitions` is `None`, the stream spans all of the cluster's partitions.
    pub async fn create_stream(
        &self,
        name: impl Into<Name>,
        partitions: Option<u32>,
        retention: Retention,
    ) -> Result<(), Error> {
        self.change(MetadataChange::CreateStream { name: name.into(), partitions, retention }).await
    }

    /// Creates a stream that refuses events while it takes `quota` bytes of disk or more.
    pub async fn create_stream_with_quota(
        &self,
        name: impl Into<Name>,
        partitions: Option<u32>,
        retention: Retention,
        quota: u64,
    ) -> Result<(), Error> {
        let (name, mut configs) = (name.into(), Default::default());
        kore_model::StreamQuota(Some(quota)).store_in(&mut configs);
        self.change(MetadataChange::CreateTopic { name, partitions, retention, configs }).await
    }

    /// Changes a live stream's retention, or adds partitions to it.
    pub async fn alter_stream(
        &self,
        name: impl Into<Name>,
        change: StreamChange,
    ) -> Result<(), Error> {
        self.change(MetadataChange::AlterStream { name: name.into(), change }).await
    }

    pub async fn drop_stream(&self, name: impl Into<Name>) -> Result<(), Error> {
        self.change(MetadataChange::DropStream { name: name.into() }).await
    }

    /// Drains a node, removes it, or makes it active again. Its replicas move after this returns.
    pub async fn set_node_state(&self, node: NodeId, state: NodeState) -> Result<(), Error> {
        self.change(MetadataChange::SetNodeState { node, state }).await
    }

    /// Sets the control group's voters. If the list is empty, the cluster chooses them itself.
    pub async fn choose_voters(&self, voters: Vec<NodeId>) -> Result<(), Error> {
        self.change(MetadataChange::ChooseVoters(voters)).await
    }

    /// Declares that the torn batches that are known have been dealt with, so that they no longer make
    /// the cluster unhealthy. It changes no data.
    pub async fn clear_torn_batches(&self) -> Result<(), Error> {
        self.change(MetadataChange::ClearTears).await
    }

    /// Declares that no disk is ever replaced with an old copy or cloned, or takes that back. If one
    /// is while this holds, acknowledged writes can be lost.
    ///
    /// Taking it back succeeds only once every member knows, since one that does not would still go
    /// on with an old copy of another's disk. [`Error::Unreachable`] names those that may not.
    pub async fn always_trust_disks(&self, is_on: bool) -> Result<(), Error> {
        self.change(MetadataChange::TrustDisks(is_on)).await?;
        if is_on {
            return Ok(());
        }
        // The change has been made, so no failure from here on may say that nothing was attempted.
        let map = self.latest_map().await.map_err(|_| UnknownOutcome::TimedOut)?;
        let deadline = tokio::time::Instant::now() + self.timeout;
        let asked: Vec<_> = map.nodes().map(|(node, _)| self.lacks(&map, node, deadline)).collect();
        let lacking: Vec<_> = stream::iter(asked).buffered(ASKED_AT_ONCE).collect().await;
        let name = |node: NodeId| (map.members[&node].address.clone(), format!("node {node}"));
        let (addresses, nodes): (Vec<_>, Vec<_>) = lacking.into_iter().flatten().map(name).unzip();
        if nodes.is_empty() {
            return Ok(());
        }
        let why = format!("the setting is off, but may not have reached {}", nodes.join(", "));
        Err(Error::Unreachable { address: addresses.join(", "), why })
    }

    /// Returns the node, unless it has synced a map as new as `map` by the deadline.
    async fn lacks(
        &self,
        map: &ClusterMap,
        node: NodeId,
        deadline: tokio::time::Instant,
    ) -> Option<NodeId> {
        let has_it = || async {
            self.member_status(map, node).await.is_ok_and(|it| it.synced_map_version >= map.version)
        };
        let wait = async {
            while !has_it().await {
                tokio::time::sleep(MAP_POLL).await;
            }
        };
        tokio::time::timeout_at(deadline, wait).await.is_err().then_some(node)
    }

    /// Fails unless the cluster has this version.
    #[deprecated = "the cluster version rises by itself"]
    pub async fn raise_cluster_version(&self, to: ClusterVersion) -> Result<(), Error> {
        self.change(MetadataChange::RaiseClusterVersion(to)).await
    }

    /// Returns a map that has every change acknowledged so far. It needs the control group.
    pub async fn latest_map(&self) -> Result<Arc<ClusterMap>, Error> {
        let deadline = tokio::time::Instant::now() + self.timeout;
        let unavailable = Error::NotAttempted(NotAttempted::Unavailable { partition: None });
        let catch_up = self.map_of(self.barrier().await?);
        tokio::time::timeout_at(deadline, catch_up).await.unwrap_or(Err(unavailable))
    }

    /// Like [`Self::latest_map`], but any node's map serves while the control group does not answer.
    /// It also returns whether the map may be stale.
    pub(crate) async fn latest_or_any_map(&self) -> Result<(Arc<ClusterMap>, bool), Error> {
        let limit = (self.timeout / 2).min(BARRIER_TIMEOUT);
        match self.with_timeout(limit).latest_map().await {
            Ok(map) => Ok((map, false)),
            Err(_) => Ok((self.describe().await?, true)),
        }
    }

    /// Lists the tables. It needs the control group.
    pub async fn tables(&self) -> Result<Vec<Name>, Error> {
        Ok(self.latest_map().await?.catalog.tables.keys().cloned().collect())
    }

    /// Lists the streams. It needs the control group.
    pub async fn streams(&self) -> Result<BTreeMap<Name, StreamInfo>, Error> {
        Ok(self.latest_map().await?.catalog.streams.clone())
    }

    /// Returns the stream that has this name now, with all its partitions. It needs the control group.
    pub async fn stream(&self, name: &Name) -> Result<StreamInfo, Error> {
        Ok(*self.latest_map().await?.catalog.stream(name)?)
    }

    /// Returns the stream from a map that has this partition of it, and may otherwise be stale.
    pub(crate) async fn stream_with(
        &self,
        name: &Name,
        partition: StreamPartition,
    ) -> Result<StreamInfo, Error> {
        let find = || {
            let catalog = &self.map().catalog;
            let stream = *catalog.stream(name)?;
            catalog.cluster_partition(&stream, partition).map(|_| stream)
        };
        if find().is_err() {
            // A request for the partition waits until the map is known to be current.
            self.end_offset(name.clone(), partition).await?;
        }
        Ok(find()?)
    }

    /// Returns the map of the control group's leader, or of any node if this client knows of no
    /// leader. So it may be stale, unlike [`Self::latest_map`].
    pub async fn describe(&self) -> Result<Arc<ClusterMap>, Error> {
        match self.driver.run(ClientTask::Refresh, self.timeout).await {
            Response::Changed { .. } => Ok(self.map()),
            other => Err(Error::from_unexpected(other)),
        }
    }

    /// Asks every node for its status. A node that does not respond has an error in its place.
    ///
    /// While the control group has no leader, nodes may differ about the map. The status then goes
    /// by the newest that any of them has.
    pub async fn status(&self) -> ClusterStatus {
        let quick = self.with_timeout(self.timeout.min(STATUS_TIMEOUT));
        let mut map = quick.describe().await.unwrap_or_else(|_| self.map());
        loop {
            let members: Vec<_> = map.nodes().map(|(node, _)| quick.member(&map, node)).collect();
            let mut members: Vec<_> =
                stream::iter(members).buffer_unordered(ASKED_AT_ONCE).collect().await;
            members.sort_by_key(|member| member.node);
            match quick.newer_map(&map, &members).await {
                Some(newer) => map = newer,
                None => return ClusterStatus { members, map },
            }
        }
    }

    /// The newest map of the members that answer, if it is newer than `map` and none of them leads
    /// the control group.
    async fn newer_map(
        &self,
        map: &ClusterMap,
        members: &[MemberStatus],
    ) -> Option<Arc<ClusterMap>> {
        let mut replicas = members.iter().flat_map(|it| &it.status).flat_map(|it| &it.replicas);
        if replicas.any(|it| it.group == GroupId::Control && it.serving) {
            return None;
        }
        let ask = |member: &MemberStatus| {
            let target = self.driver.member_by_any_way(map, member.node);
            GrpcClient::ask(target, self.timeout, |node| node.describe(map.version))
        };
        let asked: Vec<_> = members.iter().filter(|it| it.status.is_ok()).map(ask).collect();
        let answers: Vec<_> = stream::iter(asked).buffer_unordered(ASKED_AT_ONCE).collect().await;
        let maps = answers.into_iter().filter_map(|answer| answer.ok()?.map);
        maps.filter(|it| it.version > map.version).max_by_key(|it| it.version)
    }

    /// Returns one member's status. It fails if the member's address leads to another node, or to
    /// another cluster.
    pub async fn member_status(&self, map: &ClusterMap, node: NodeId) -> Result<NodeStatus, Error> {
        self.status_at(self.driver.member_by_any_way(map, node), map, node).await
    }

    /// The same with no detour, for a caller that must know whether it reaches the member itself.
    pub async fn direct_member_status(
        &self,
        map: &ClusterMap,
        node: NodeId,
    ) -> Result<NodeStatus, Error> {
        self.status_at(self.driver.member(map, node), map, node).await
    }

    async fn status_at(
        &self,
        target: ConnectTarget,
        map: &ClusterMap,
        node: NodeId,
    ) -> Result<NodeStatus, Error> {
        let status = GrpcClient::ask(target, self.timeout, GrpcClient::node_status).await?;
        if status.node != node {
            let why = format!("node {} answers in its place", status.node);
            return Err(Error::Unreachable { address: map.members[&node].address.clone(), why });
        }
        Ok(status)
    }

    /// Returns the status of whichever node is at the address.
    pub async fn node_status(&self, address: &str) -> Result<NodeStatus, Error> {
        GrpcClient::ask(self.driver.any(address), self.timeout, GrpcClient::node_status).await
    }

    /// Returns the node's request counts, its hot keys and the lag of the groups that it
    /// coordinates.
    pub async fn node_activity(&self, address: &str) -> Result<kore_wire::pb::NodeActivity, Error> {
        GrpcClient::ask(self.driver.any(address), self.timeout, GrpcClient::node_activity).await
    }

    /// Returns the leaders that the node knows for the Raft groups of which it has replicas.
    pub async fn leaders_at(&self, address: &str) -> Result<Vec<Leadership>, Error> {
        let description =
            GrpcClient::ask(self.driver.any(address), self.timeout, |node| node.describe(u64::MAX));
        Ok(description.await?.leaders)
    }

    /// Cluster time, from the first member that knows it.
    #[doc(hidden)]
    pub async fn cluster_time(&self) -> Option<kore_model::Timestamp> {
        let map = self.map();
        let ask = |(node, _)| {
            GrpcClient::ask(self.driver.member_by_any_way(&map, node), self.timeout, |it| {
                it.describe(u64::MAX)
            })
        };
        let answers =
            stream::iter(Vec::from_iter(map.nodes().map(ask))).buffer_unordered(ASKED_AT_ONCE);
        answers.filter_map(|it| std::future::ready(it.ok().and_then(|it| it.time))).next().await
    }

    /// Like [`Self::leaders_at`], for a member, on the connection that the client keeps.
    #[doc(hidden)]
    pub async fn leaders_on(&self, node: NodeId) -> Option<Vec<Leadership>> {
        Some(self.driver.grpc(node).await?.describe(u64::MAX).await.ok()?.leaders)
    }

    /// Tells the node to set cluster time to the wall clocks, and to tell the other nodes. Lifetimes
    /// keep their length, except that a stop of all machines now counts.
    ///
    /// Returns whether it did. It changes nothing unless it can read a majority of clocks that agree.
    /// It may try for four seconds, so this waits that much longer than the client's timeout.
    pub async fn accept_clocks(&self, node: NodeId) -> Result<bool, Error> {
        self.accept(node, false).await
    }

    /// Like [`Self::accept_clocks`], and also declares that the clocks are ahead because all machines
    /// were paused. Requests for a key wait if it may have expired by that.
    pub async fn accept_clocks_after_pause(&self, node: NodeId) -> Result<bool, Error> {
        self.accept(node, true).await
    }

    async fn accept(&self, node: NodeId, after_pause: bool) -> Result<bool, Error> {
        let timeout = self.timeout.saturating_add(ACCEPT_DELAY_MAX);
        let node = self.driver.member_by_any_way(&self.map(), node);
        GrpcClient::ask(node, timeout, |it| it.accept_clocks(after_pause)).await
    }

    /// Declares that the node's disk is not an old copy. If it is one, acknowledged writes can be
    /// lost. The node refuses if its disk may be a copy of one that could still be started.
    ///
    /// The node answers once its replicas have acted on it, and it has saved that. They first listen for their
    /// peers, so this waits four seconds longer than the client's timeout.
    pub async fn trust_disk(&self, address: &str) -> Result<(), Error> {
        self.trust(self.driver.any(address), false).await
    }

    /// Like [`Self::trust_disk`], and also declares that no other copy of the disk runs or will ever
    /// be started.
    pub async fn trust_moved_disk(&self, address: &str) -> Result<(), Error> {
        self.trust(self.driver.any(address), true).await
    }

    /// Like [`Self::trust_disk`], but it fails if the member's address leads to another node.
    pub async fn trust_disk_of(&self, map: &ClusterMap, node: NodeId) -> Result<(), Error> {
        self.trust(self.driver.member_by_any_way(map, node), false).await
    }

    /// Like [`Self::trust_moved_disk`], but it fails if the member's address leads to another node.
    pub async fn trust_moved_disk_of(&self, map: &ClusterMap, node: NodeId) -> Result<(), Error> {
        self.trust(self.driver.member_by_any_way(map, node), true).await
    }

    async fn trust(&self, node: ConnectTarget, original_is_gone: bool) -> Result<(), Error> {
        let timeout = self.timeout.saturating_add(TRUST_DELAY_MAX);
        GrpcClient::ask(node, timeout, |it| it.trust_disk(original_is_gone)).await
    }

    /// Has a member take one step of an upgrade. `kore cluster upgrade` takes them all, in a safe order.
    pub async fn upgrade_step(
        &self,
        map: &ClusterMap,
        node: NodeId,
        request: kore_wire::pb::UpgradeRequest,
    ) -> Result<kore_wire::pb::UpgradeStatus, Error> {
        GrpcClient::ask(self.driver.member_by_any_way(map, node), self.timeout, |it| {
            it.upgrade(request)
        })
        .await
    }

    /// Proposes any metadata change. The methods above that create, drop or set something use this.
    pub async fn alter_cluster(&self, proposal: MetadataProposal, timeout: Duration) -> Response {
        self.driver.run(ClientTask::AlterCluster(proposal), timeout).await
    }

    async fn member(&self, map: &ClusterMap, node: NodeId) -> MemberStatus {
        let status = self.member_status(map, node).await;
        MemberStatus { node, status, address: map.members[&node].address.clone() }
    }

    pub(crate) async fn change(&self, change: MetadataChange) -> Result<(), Error> {
        let version = self.change_once(change).await?;
        // The change has been made. If the new map does not come now, the first request that
        // needs it will fetch it.
        let described = async {
            self.describe().await?;
            self.map_of(version).await
        };
        _ = tokio::time::timeout(self.timeout, described).await;
        Ok(())
    }

    /// Makes a change that no retry applies again, and returns the version of the map that has it.
    pub(crate) async fn change_once(&self, change: MetadataChange) -> Result<u64, Error> {
        let began = tokio::time::Instant::now();
        let first_send = FirstSend::After(self.barrier().await?);
        let proposal =
            MetadataProposal { token: rand::random_range(1..=u64::MAX), change, first_send };
        match self.alter_cluster(proposal, self.timeout.saturating_sub(began.elapsed())).await {
            Response::Changed { map_version } => Ok(map_version),
            other => Err(Error::from_unexpected(other)),
        }
    }

    /// The version that a map must have to include every change acknowledged so far.
    async fn barrier(&self) -> Result<u64, Error> {
        let proposal = MetadataProposal::new(0, MetadataChange::Barrier);
        match self.alter_cluster(proposal, self.timeout).await {
            Response::Changed { map_version } => Ok(map_version),
            // A barrier changes nothing, so it does not matter whether it ran.
            Response::Unknown(_) => Err(NotAttempted::Unavailable { partition: None }.into()),
            other => Err(Error::from_unexpected(other)),
        }
    }

    /// Waits for a map of at least this version.
    async fn map_of(&self, version: u64) -> Result<Arc<ClusterMap>, Error> {
        while self.map().version < version && self.describe().await?.version < version {
            tokio::time::sleep(MAP_POLL).await;
        }
        Ok(self.map())
    }
}
