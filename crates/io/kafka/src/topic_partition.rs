//! Looks up Kafka's topics and partitions in the cluster map, and checks a user's rights to them.

use std::sync::Arc;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::TopicName;
use kafka_protocol::protocol::StrBytes;
use kore_control::{ClusterMap, Permission, Right};
use kore_model::group::{GroupError, StreamPartitionRef};
use kore_model::{
    EventLogId, Name, NodeId, PartitionId, StreamId, StreamInfo, StreamPartition, TopicConfigs,
    limits,
};
use uuid::Uuid;

use crate::error::KafkaError;
use crate::{Broker, BrokerBackend};

/// One partition of one topic, resolved to the stream and the Raft partition that store it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicPartition {
    pub name: Name,
    pub stream: StreamId,
    pub partition: StreamPartition,
    /// The Raft partition that stores its events.
    pub cluster_partition: PartitionId,
}

/// A stream in the cluster map, seen as a topic.
#[derive(Clone, Copy)]
pub struct Topic<'a> {
    map: &'a ClusterMap,
    pub name: &'a Name,
    pub stream: &'a StreamInfo,
}

impl<'a> Topic<'a> {
    pub fn all(map: &'a ClusterMap) -> impl Iterator<Item = Self> {
        map.catalog.streams.iter().map(move |(name, stream)| Self { map, name, stream })
    }

    pub fn named(map: &'a ClusterMap, name: &str) -> Result<Self, Code> {
        let found = map.catalog.streams.get_key_value(name).ok_or(Code::UnknownTopicOrPartition);
        found.map(|(name, stream)| Self { map, name, stream })
    }

    /// Refuses a name that no topic can have, so that its client does not wait for one to appear.
    pub fn check_name(name: &str) -> Result<(), KafkaError> {
        limits::check_name(name).map_err(|why| KafkaError::new(Code::InvalidTopicException, why))
    }

    /// Finds a topic by its ID, which newer requests give, or else by its name.
    pub fn find(map: &'a ClusterMap, name: Option<&TopicName>, id: Uuid) -> Result<Self, Code> {
        if id.is_nil() {
            return Self::named(map, name.map_or("", |name| name));
        }
        Self::all(map).find(|topic| topic.id() == id).ok_or(Code::UnknownTopicId)
    }

    /// The topic's ID. A later stream of the same name gets a different one.
    pub fn id(&self) -> Uuid {
        topic_id(self.map, self.stream.id)
    }

    pub fn stored_configs(&self) -> Option<&'a TopicConfigs> {
        self.map.catalog.topic_configs.get(&self.stream.id)
    }

    pub fn topic_partition(&self, partition: i32) -> Result<TopicPartition, Code> {
        let partition = StreamPartition(partition as u32);
        let cluster_partition = self.map.catalog.cluster_partition(self.stream, partition);
        let cluster_partition = cluster_partition.map_err(|_| Code::UnknownTopicOrPartition)?;
        Ok(TopicPartition {
            name: self.name.clone(),
            stream: self.stream.id,
            partition,
            cluster_partition,
        })
    }

    pub fn topic_partitions(self) -> impl Iterator<Item = TopicPartition> {
        (0..).map_while(move |partition| self.topic_partition(partition).ok())
    }
}

pub fn topic_id(map: &ClusterMap, stream: StreamId) -> Uuid {
    Uuid::from_u64_pair(map.cluster.0, stream.0.into())
}

impl TopicPartition {
    pub(crate) fn find(map: &ClusterMap, topic: &str, partition: i32) -> Result<Self, Code> {
        Topic::named(map, topic)?.topic_partition(partition)
    }

    pub fn log(&self) -> EventLogId {
        EventLogId { stream: self.stream, partition: self.cluster_partition }
    }

    pub(crate) fn is_held_by(&self, node: NodeId, map: &ClusterMap) -> bool {
        map.placement(map.group_of(self.cluster_partition))
            .is_some_and(|placement| placement.is_held_by(node))
    }
}

impl<H: BrokerBackend> Broker<H> {
    /// Returns this node's map if it `suffices`, and otherwise the latest one that the control
    /// group can give.
    pub(crate) async fn map_satisfying(
        &self,
        suffices: impl FnOnce(&ClusterMap) -> bool,
    ) -> Arc<ClusterMap> {
        self.map_to_deny_by(suffices).await.0
    }

    /// The same, with whether the map shows that what it lacks does not exist.
    pub(crate) async fn map_to_deny_by(
        &self,
        suffices: impl FnOnce(&ClusterMap) -> bool,
    ) -> (Arc<ClusterMap>, Denial) {
        let map = self.backend.map();
        let latest = if suffices(&map) { None } else { self.backend.latest_map().await };
        latest.map_or((map, Denial::Unsure), |latest| (latest, Denial::Sure))
    }

    pub(crate) fn authorize(&self, right: Right, topic: &str) -> Result<(), Code> {
        let allowed = self.backend.authorize(Permission::stream(right, topic));
        allowed.map_err(|_| Code::TopicAuthorizationFailed)
    }

    pub(crate) fn authorize_cluster(&self, right: Right) -> Result<(), Code> {
        self.backend
            .authorize(Permission::cluster(right))
            .map_err(|_| Code::ClusterAuthorizationFailed)
    }

    /// Whether the user has any right on the topic, and so is shown it.
    pub(crate) fn may_describe(&self, topic: &str) -> bool {
        [Right::Read, Right::Write]
            .iter()
            .any(|&it| self.backend.allows(Permission::stream(it, topic)))
    }

    pub(crate) fn authorize_describe(&self, topic: &str) -> Result<(), Code> {
        if self.may_describe(topic) { Ok(()) } else { self.authorize(Right::Read, topic) }
    }

    /// Returns a map that has all of these partitions that exist, or else the error on which a client
    /// asks a group's coordinator again. The coordinator's map is then at least as new.
    pub(crate) async fn map_for_group(
        &self,
        partitions: &[StreamPartitionRef],
    ) -> Result<Arc<ClusterMap>, GroupError> {
        let map = self.backend.map();
        if partitions
            .iter()
            .all(|it| TopicPartition::find(&map, &it.stream, it.partition.0 as i32).is_ok())
        {
            return Ok(map);
        }
        self.backend.latest_map().await.ok_or(GroupError::UnknownOutcome)
    }

    /// Returns a map that has all these topics and partitions, if they exist. They may have just been
    /// created through another node.
    pub(crate) async fn map_with_topics(
        &self,
        topics: impl Iterator<Item = (&TopicName, impl Iterator<Item = i32>)>,
    ) -> Arc<ClusterMap> {
        self.map_satisfying(|map| has_topics(map, topics)).await
    }
}

/// Whether the map has all these topics and partitions.
pub fn has_topics<'a>(
    map: &ClusterMap,
    mut topics: impl Iterator<Item = (&'a TopicName, impl Iterator<Item = i32>)>,
) -> bool {
    topics.all(|(name, all)| TopicPartition::find(map, name, all.max().unwrap_or(0)).is_ok())
}

/// Whether a map is recent enough to tell a consumer that a topic or a partition does not exist.
#[derive(Clone, Copy)]
pub enum Denial {
    Sure,
    Unsure,
}

impl Denial {
    /// An unsure node sends the consumer elsewhere. If librdkafka asks for an offset and is told that the
    /// topic is unknown, it jumps to where `auto.offset.reset` says.
    pub fn code(self, code: Code) -> Code {
        match (self, code) {
            (Self::Unsure, Code::UnknownTopicOrPartition | Code::UnknownTopicId) => {
                Code::NotLeaderOrFollower
            }
            _ => code,
        }
    }
}

/// A closure from one of a request's topics to its name and its partitions' numbers. Each request
/// has its own types for those, with these names for their fields.
macro_rules! partitions_of {
    ($partitions:ident, $number:ident) => {
        |topic| (&topic.name, topic.$partitions.iter().map(|it| it.$number))
    };
}
pub(crate) use partitions_of;

/// Converts a value to one of the codec's string types.
pub fn text<T: From<StrBytes>>(text: impl ToString) -> T {
    StrBytes::from_string(text.to_string()).into()
}
