//! The Metadata request: brokers, topics and leaders. It also creates topics on first use.
//!
//! It reports no leader epochs. Clients use those to detect log truncation, and an event that a
//! Kore node has served is never truncated.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::metadata_response::*;
use kafka_protocol::messages::{BrokerId, MetadataRequest, TopicName};
use kore_control::{ClusterMap, ClusterMember, Permission, Right, Scope};
use kore_model::NodeId;
use rand::seq::IteratorRandom;
use tokio::io::AsyncWrite;

use crate::error::CloseReason;
use crate::leaders::{Leaders, live_replicas};
use crate::listing::ListingWriter;
use crate::topic_partition::{Topic, text};
use crate::{Broker, BrokerBackend, TopicPartition};

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn metadata(
        &self,
        request: MetadataRequest,
        out: ListingWriter<'_, impl AsyncWrite + Unpin>,
    ) -> Result<(), CloseReason> {
        let asked = request.topics.filter(|topics| out.head.version > 0 || !topics.is_empty());
        let (mut map, is_sure) = self.map_for_metadata().await?;
        let mut if_missing = BTreeMap::new();
        if is_sure && request.allow_auto_topic_creation && self.config.auto_create {
            if_missing = self.create_missing(&map, asked.iter().flatten()).await;
            if !if_missing.is_empty() {
                map = self
                    .map_satisfying(|map| if_missing.keys().all(|it| Topic::named(map, it).is_ok()))
                    .await;
            }
        }
        let (mut known, mut topics) = (Vec::new(), Vec::new());
        match &asked {
            None => known.extend(Topic::all(&map).filter(|it| self.may_describe(it.name))),
            Some(asked) => asked.iter().for_each(|it| match find(&map, it) {
                Ok(topic) => match self.authorize_describe(topic.name) {
                    Ok(()) => known.push(topic),
                    Err(code) => topics.push(unknown(it, code)),
                },
                Err(code) => {
                    let failure = it.name.as_ref().and_then(|name| if_missing.get(name.as_str()));
                    let code = if is_sure { code } else { Code::LeaderNotAvailable };
                    topics.push(unknown(it, failure.copied().unwrap_or(code)));
                }
            }),
        }
        let known: Vec<_> = known.into_iter().unique_by(|topic| topic.stream.id).collect();
        let mut cluster_partitions = BTreeSet::new();
        for topic in &known {
            if cluster_partitions.len() < map.catalog.partitions as usize {
                cluster_partitions.extend(topic.topic_partitions().map(|it| it.cluster_partition));
            }
        }
        let leaders = self.leaders(&map, cluster_partitions).await;
        let described = (0..known.len()).map(|at| {
            let is_asked = request.include_topic_authorized_operations;
            let operations = self.operations(is_asked, Scope::Stream, known[at].name);
            describe(&map, known[at], &leaders).with_topic_authorized_operations(operations)
        });
        let operations =
            self.operations(request.include_cluster_authorized_operations, Scope::Cluster, "");

        // Any node can change a topic, unless it is cut off from the control group.
        let (brokers, here) = (self.brokers(&map, &leaders).await, broker_id(self.backend.id()));
        let others = brokers.iter().map(|it| it.node_id).filter(|&it| !is_sure && it != here);
        let controller = others.choose(&mut rand::rng()).unwrap_or(here);
        let response = MetadataResponse::default()
            .with_cluster_authorized_operations(operations)
            .with_brokers(brokers)
            .with_cluster_id(Some(text(map.cluster)))
            .with_controller_id(controller);
        out.send(topics.into_iter().chain(described), |it| response.clone().with_topics(it)).await
    }

    /// Tools wait for every broker that is listed, so one that has fallen silent is not, unless it leads some
    /// partition. It then coordinates groups too. `leaders` are those that the same response names.
    pub(crate) async fn brokers(
        &self,
        map: &ClusterMap,
        leaders: &Leaders,
    ) -> Vec<MetadataResponseBroker> {
        let mut needed = self.leaders_beside_silent_nodes(map).await;
        needed.extend(leaders.values().copied().chain([self.backend.id()]));
        let listed =
            map.nodes().filter(|(id, it)| it.silent_since.is_none() || needed.contains(id));
        listed.filter_map(|(id, member)| broker(id, member)).collect()
    }

    /// Creates those of the topics that do not exist, and that the user may create. Returns for each
    /// the error to report if it is still missing afterwards.
    async fn create_missing(
        &self,
        map: &ClusterMap,
        asked: impl Iterator<Item = &MetadataRequestTopic>,
    ) -> BTreeMap<String, Code> {
        let missing = asked.filter(|it| it.topic_id.is_nil() && find(map, it).is_err());
        let names = missing.filter_map(|it| Some(it.name.as_ref()?.as_str())).unique();
        let names =
            names.filter(|name| self.backend.allows(Permission::stream(Right::Admin, name)));
        let names = names.map(String::from).collect_vec();
        let codes = self.create_on_first_use(names.clone()).await.into_iter().map(|it| match it {
            Ok(()) | Err(Code::RequestTimedOut) => Code::LeaderNotAvailable,
            Err(code @ Code::InvalidTopicException) => code,
            Err(_) => Code::UnknownTopicOrPartition,
        });
        names.into_iter().zip(codes).collect()
    }
}

pub fn broker_id(node: NodeId) -> BrokerId {
    BrokerId(node.0 as i32)
}

/// Describes a node as a broker. Returns `None` until the node has advertised a Kafka address.
pub fn broker(node: NodeId, member: &ClusterMember) -> Option<MetadataResponseBroker> {
    let (host, port) = member.kafka.as_ref()?.rsplit_once(':')?;
    let broker = MetadataResponseBroker::default()
        .with_node_id(broker_id(node))
        .with_host(text(host.trim_matches(['[', ']'])))
        .with_port(port.parse().ok()?)
        .with_rack((!member.rack.is_empty()).then(|| text(&member.rack)));
    Some(broker)
}

fn find<'a>(map: &'a ClusterMap, asked: &MetadataRequestTopic) -> Result<Topic<'a>, Code> {
    if let Some(name) = asked.name.as_ref().filter(|_| asked.topic_id.is_nil()) {
        Topic::check_name(name).map_err(|it| it.code)?;
    }
    Topic::find(map, asked.name.as_ref(), asked.topic_id)
}

fn unknown(asked: &MetadataRequestTopic, code: Code) -> MetadataResponseTopic {
    MetadataResponseTopic::default()
        .with_name(asked.name.clone().or(Some(TopicName::default())))
        .with_topic_id(asked.topic_id)
        .with_error_code(code.code())
}

fn describe(map: &ClusterMap, topic: Topic, leaders: &Leaders) -> MetadataResponseTopic {
    let partition = |TopicPartition { partition, cluster_partition, .. }| {
        let placement = map.placement(map.group_of(cluster_partition));
        let all =
            placement.iter().flat_map(|it| &it.replicas).copied().map(broker_id).collect_vec();
        let live = live_replicas(map, cluster_partition).map(broker_id).collect_vec();
        let leader = leaders.get(&cluster_partition).copied().map(broker_id);
        MetadataResponsePartition::default()
            .with_partition_index(partition.0 as i32)
            .with_error_code(leader.map_or(Code::LeaderNotAvailable.code(), |_| 0))
            .with_leader_id(leader.unwrap_or(BrokerId(-1)))
            .with_offline_replicas(all.iter().copied().filter(|it| !live.contains(it)).collect())
            .with_replica_nodes(all)
            .with_isr_nodes(live)
    };
    MetadataResponseTopic::default()
        .with_name(Some(text(topic.name)))
        .with_topic_id(topic.id())
        .with_partitions(topic.topic_partitions().map(partition).collect())
}
