//! The requests with which consoles and exporters look at a cluster.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::describe_cluster_response::DescribeClusterBroker;
use kafka_protocol::messages::describe_log_dirs_response::*;
use kafka_protocol::messages::list_partition_reassignments_response::*;
use kafka_protocol::messages::metadata_response::MetadataResponseBroker;
use kafka_protocol::messages::{
    DescribeAclsRequest, DescribeAclsResponse, DescribeClusterRequest, DescribeClusterResponse,
    DescribeLogDirsRequest, ListPartitionReassignmentsRequest, TopicName,
};
use kore_control::{ClusterMap, Right, Scope};
use tokio::io::AsyncWrite;

use crate::error::CloseReason;
use crate::leaders::Leaders;
use crate::listing::ListingWriter;
use crate::metadata::broker_id;
use crate::topic_partition::{Topic, text};
use crate::{Broker, BrokerBackend, TopicPartition};

/// Kafka's code for the endpoints of brokers, as opposed to those of controllers.
const BROKERS: i8 = 1;
/// A node has one directory for events, and this is its path within the data directory.
const LOG_DIR: &str = "/events";

/// The partitions that a request names, by topic, or `None` for all.
type Selection<'a> = Option<BTreeMap<&'a str, BTreeSet<i32>>>;

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn describe_cluster(
        &self,
        request: DescribeClusterRequest,
    ) -> DescribeClusterResponse {
        let (map, response) = (self.backend.map(), DescribeClusterResponse::default());
        if request.endpoint_type != BROKERS {
            return response.with_error_code(Code::MismatchedEndpointType.code());
        }
        let broker = |MetadataResponseBroker { node_id, host, port, rack, .. }| {
            let broker = DescribeClusterBroker::default().with_broker_id(node_id);
            broker.with_host(host).with_port(port).with_rack(rack)
        };
        let brokers = self.brokers(&map, &Leaders::new()).await;
        let operations =
            self.operations(request.include_cluster_authorized_operations, Scope::Cluster, "");
        response
            .with_cluster_authorized_operations(operations)
            .with_cluster_id(text(map.cluster))
            .with_controller_id(broker_id(self.backend.id()))
            .with_brokers(brokers.into_iter().map(broker).collect())
    }

    /// Reports the size of each of this node's replicas.
    pub(crate) async fn describe_log_dirs(
        &self,
        request: DescribeLogDirsRequest,
        out: ListingWriter<'_, impl AsyncWrite + Unpin>,
    ) -> Result<(), CloseReason> {
        let (map, response) = (self.backend.map(), DescribeLogDirsResponse::default());
        if let Err(code) = self.authorize_cluster(Right::Read) {
            return out.send_whole(response.with_error_code(code.code())).await;
        }
        let asked =
            request.topics.as_ref().map(|it| it.iter().map(|it| (&it.topic, &it.partitions)));
        let selection = selection(asked);
        let replica = |it: TopicPartition| {
            it.is_held_by(self.backend.id(), &map).then(|| {
                let partition = DescribeLogDirsPartition::default();
                let partition = partition.with_partition_index(it.partition.0 as i32);
                partition.with_partition_size(self.backend.stored_bytes(&it) as i64)
            })
        };
        let topics = self.select(&map, &selection, replica);
        let topics = topics.map(|(name, all)| {
            DescribeLogDirsTopic::default().with_name(name).with_partitions(all)
        });
        let (used, limit) = self.backend.disk_usage();
        let signed = |bytes: u64| bytes.try_into().unwrap_or(i64::MAX);
        let dir = DescribeLogDirsResult::default().with_log_dir(text(LOG_DIR));
        let dir = dir
            .with_total_bytes(signed(limit))
            .with_usable_bytes(signed(limit.saturating_sub(used)));
        out.send(topics, |it| response.clone().with_results(vec![dir.clone().with_topics(it)]))
            .await
    }

    /// Lists the partitions whose replicas the planner is moving.
    pub(crate) async fn list_partition_reassignments(
        &self,
        request: ListPartitionReassignmentsRequest,
        out: ListingWriter<'_, impl AsyncWrite + Unpin>,
    ) -> Result<(), CloseReason> {
        let map = self.backend.map();
        let asked =
            request.topics.as_ref().map(|it| it.iter().map(|it| (&it.name, &it.partition_indexes)));
        let selection = selection(asked);
        let moving = |it: TopicPartition| {
            let placement = map.placement(map.group_of(it.cluster_partition))?;
            let leaving = placement.leaving.iter().copied().map(broker_id);
            (!placement.leaving.is_empty()).then(|| {
                OngoingPartitionReassignment::default()
                    .with_partition_index(it.partition.0 as i32)
                    .with_replicas(placement.holders().map(broker_id).collect())
                    .with_removing_replicas(leaving.collect())
            })
        };
        let topics = self.select(&map, &selection, moving);
        let topics = topics.map(|(name, all)| {
            OngoingTopicReassignment::default().with_name(name).with_partitions(all)
        });
        let response = ListPartitionReassignmentsResponse::default().with_error_message(None);
        out.send(topics, |it| response.clone().with_topics(it)).await
    }

    /// Describes the selected partitions of the topics that the user may see, and leaves out a topic
    /// of which there is nothing to say.
    fn select<'a, T>(
        &self,
        map: &'a ClusterMap,
        selection: &'a Selection,
        describe: impl Fn(TopicPartition) -> Option<T> + Clone,
    ) -> impl Iterator<Item = (TopicName, Vec<T>)> + Clone {
        let visible: Vec<_> = Topic::all(map).filter(|it| self.may_describe(it.name)).collect();
        let count = visible.len();
        let topic = move |at: usize| {
            let topic = visible[at];
            let asked = match selection {
                Some(selection) => Some(selection.get(topic.name.as_str())?),
                None => None,
            };
            let is_asked = |it: &TopicPartition| {
                asked.is_none_or(|all| all.contains(&(it.partition.0 as i32)))
            };
            let all: Vec<_> =
                topic.topic_partitions().filter(is_asked).filter_map(&describe).collect();
            (!all.is_empty()).then(|| (text(topic.name), all))
        };
        (0..count).filter_map(topic)
    }
}

/// Answers DescribeAcls as a broker with no authorizer does. Consoles then hide their page of ACLs.
pub fn describe_acls(_: DescribeAclsRequest) -> DescribeAclsResponse {
    let why = text("Kore has no Kafka ACLs; its rights are granted with `kore user`");
    let response = DescribeAclsResponse::default().with_error_code(Code::SecurityDisabled.code());
    response.with_error_message(Some(why))
}

fn selection<'a>(
    asked: Option<impl Iterator<Item = (&'a TopicName, &'a Vec<i32>)>>,
) -> Selection<'a> {
    let mut selection = BTreeMap::<_, BTreeSet<_>>::new();
    for (name, partitions) in asked? {
        selection.entry(name.as_str()).or_default().extend(partitions);
    }
    Some(selection)
}
