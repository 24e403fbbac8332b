//! Creating and deleting topics, and adding partitions to them.

use std::time::Duration;

use futures::{StreamExt, stream};
use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_partitions_response::CreatePartitionsTopicResult;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::create_topics_response::{
    CreatableTopicConfigs, CreatableTopicResult,
};
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::describe_configs_response::DescribeConfigsResourceResult;
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreatePartitionsResponse, CreateTopicsRequest, CreateTopicsResponse,
    DeleteTopicsRequest, DeleteTopicsResponse,
};
use kore_control::{ClusterMap, MetadataChange, Right, StreamChange};
use kore_model::{Invalid, NotAttempted, Response, TopicConfigs, limits};
use tokio::io::AsyncWrite;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::error::{CloseReason, KafkaError};
use crate::listing::ListingWriter;
use crate::request::millis;
use crate::requester::{ConfirmedMap, Requester};
use crate::topic_partition::{Topic, text};
use crate::{Broker, BrokerBackend, configs};

/// Some clients send a timeout of zero, meaning that they will not wait for leaders to be elected.
const TIMEOUT_MIN: Duration = Duration::from_secs(5);
/// How many of one request's topics are created at once.
const CONCURRENT_CHANGES: usize = 16;
const NAMED_TWICE: &str = "the topic is named twice";
const PLACES_REPLICAS: &str = "the cluster chooses where replicas go";

/// A tool that reads one of these would take an ordinary, empty topic for a cluster with no groups.
const KAFKAS_OWN_TOPICS: [&str; 3] =
    ["__consumer_offsets", "__transaction_state", "__share_group_state"];

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn create_topics(
        &self,
        request: CreateTopicsRequest,
        out: ListingWriter<'_, impl AsyncWrite + Unpin>,
    ) -> Result<(), CloseReason> {
        let (deadline, validate_only) = (deadline(request.timeout_ms), request.validate_only);
        let counts = &request.topics.iter().map(|topic| topic.name.clone()).counts();
        let create = |topic: CreatableTopic| async move {
            let created = match counts[&topic.name] {
                1 => self.create_topic(&topic, validate_only, deadline).await,
                _ => Err(KafkaError::new(Code::InvalidRequest, NAMED_TWICE)),
            };
            let id =
                Topic::named(&self.backend.map(), &topic.name).map_or(Uuid::nil(), |it| it.id());
            (topic.name, id, created)
        };
        let topics = request.topics.into_iter().unique_by(|topic| topic.name.clone()).collect_vec();
        let created: Vec<_> =
            stream::iter(topics).map(create).buffered(CONCURRENT_CHANGES).collect().await;
        let map = self.backend.map();
        let results = (0..created.len()).map(|nth| {
            let (name, id, created) = &created[nth];
            let (code, why) = KafkaError::code_and_message(created);
            let mut result = CreatableTopicResult::default().with_error_code(code);
            if let Ok((partitions, configs)) = created {
                let configs = configs::describe_topic(&map, configs).into_iter().map(creatable);
                result.topic_id = *id;
                result.num_partitions = *partitions as i32;
                result.replication_factor = replication_factor(&map);
                result.configs = Some(configs.collect());
            }
            result.with_name(name.clone()).with_error_message(why)
        });
        out.send(results, |all| CreateTopicsResponse::default().with_topics(all)).await
    }

    /// Creates each of the topics with default settings, and returns how that went. It is no error
    /// that another client was first.
    pub(crate) async fn create_on_first_use(&self, names: Vec<String>) -> Vec<Result<(), Code>> {
        let deadline = deadline(0);
        let create = |name: String| async move {
            let topic = CreatableTopic::default().with_name(text(name)).with_num_partitions(-1);
            match self.create_topic(&topic.with_replication_factor(-1), false, deadline).await {
                Ok(_) | Err(KafkaError { code: Code::TopicAlreadyExists, .. }) => Ok(()),
                Err(error) => Err(error.code),
            }
        };
        stream::iter(names).map(create).buffered(CONCURRENT_CHANGES).collect().await
    }

    /// Returns the topic's number of partitions, and its settings. A topic that asks for fewer
    /// replicas than the cluster keeps still gets them all.
    async fn create_topic(
        &self,
        topic: &CreatableTopic,
        validate_only: bool,
        deadline: Instant,
    ) -> Result<(u32, TopicConfigs), KafkaError> {
        if KAFKAS_OWN_TOPICS.contains(&topic.name.as_str()) {
            let why = "Kore keeps no such topic; ask a group's coordinator for its offsets";
            return Err(KafkaError::new(Code::InvalidTopicException, why));
        }
        self.authorize(Right::Admin, &topic.name)?;
        Topic::check_name(&topic.name)?;
        // A tool that makes sure of a topic ignores only the error that it exists, so that comes first.
        let (partitions, configs) = match self.check_topic(topic) {
            Ok(checked) => checked,
            Err(error) => return self.check_free(&topic.name).and(Err(error)),
        };
        if validate_only {
            self.check_free(&topic.name)?;
        } else {
            let change = MetadataChange::CreateTopic {
                name: topic.name.as_str().into(),
                partitions: Some(partitions),
                retention: configs::topic::retention(&configs),
                configs: configs.clone(),
            };
            self.alter_cluster(change, deadline).await?;
        }
        Ok((partitions, configs))
    }

    /// Checks a new topic in the order that Kafka does. Returns its number of partitions, and its settings.
    fn check_topic(&self, topic: &CreatableTopic) -> Result<(u32, TopicConfigs), KafkaError> {
        let map = self.backend.map();
        let asked = topic.configs.iter().map(|it| (it.name.as_str(), it.value.as_deref()));
        let configs = configs::topic::check_all(&map, asked)?;
        let (all, replicas) = (map.settings.partitions, replication_factor(&map));
        let (count, factor) = (topic.num_partitions, topic.replication_factor);
        let partitions = if count == -1 { self.default_partitions(&map) } else { count as u32 };
        let wrong_factor = || {
            let why = format!("every topic of this cluster has {replicas} replicas");
            Err(KafkaError::new(Code::InvalidReplicationFactor, why))
        };
        if !topic.assignments.is_empty() {
            let is_alone = (count, factor) == (-1, -1);
            let code = if is_alone { Code::InvalidReplicaAssignment } else { Code::InvalidRequest };
            Err(KafkaError::new(code, PLACES_REPLICAS))
        } else if factor < 1 && factor != -1 {
            wrong_factor()
        } else if !(1..=all).contains(&partitions) {
            let why = format!("a topic of this cluster has 1 to {all} partitions");
            Err(KafkaError::new(Code::InvalidPartitions, why))
        } else if factor > replicas {
            wrong_factor()
        } else {
            Ok((partitions, configs))
        }
    }

    pub(crate) fn default_partitions(&self, map: &ClusterMap) -> u32 {
        self.config.default_partitions.min(map.settings.partitions)
    }

    pub(crate) async fn create_partitions(
        &self,
        request: CreatePartitionsRequest,
        requester: &Requester<'_>,
    ) -> CreatePartitionsResponse {
        let (deadline, mut results) = (deadline(request.timeout_ms), Vec::new());
        let counts = request.topics.iter().map(|topic| &topic.name).counts();
        let map = self.map_for(requester).await;
        for asked in request.topics.iter().unique_by(|topic| &topic.name) {
            let grow = |map: &ClusterMap, topic: Topic| growth(map, topic, asked);
            let (name, validate_only) = (&asked.name, request.validate_only);
            let grown = match counts[name] {
                1 => {
                    self.alter_topic(requester, map.clone(), name, validate_only, deadline, grow)
                        .await
                }
                _ => Err(KafkaError::new(Code::InvalidRequest, NAMED_TWICE)),
            };
            let (code, why) = KafkaError::code_and_message(&grown);
            let result = CreatePartitionsTopicResult::default().with_name(asked.name.clone());
            results.push(result.with_error_code(code).with_error_message(why));
        }
        CreatePartitionsResponse::default().with_results(results)
    }

    /// Commits the change that `decide` makes of the topic in `map`. If the topic changes meanwhile,
    /// `decide` is asked again, so that concurrent edits do not undo each other.
    pub(crate) async fn alter_topic(
        &self,
        requester: &Requester<'_>,
        map: ConfirmedMap,
        name: &str,
        validate_only: bool,
        deadline: Instant,
        decide: impl Fn(&ClusterMap, Topic) -> Result<StreamChange, KafkaError>,
    ) -> Result<(), KafkaError> {
        self.authorize(Right::Admin, name)?;
        let mut map = map?;
        loop {
            let topic = Topic::named(&map, name)?;
            let if_revision = Some(topic.stream.revision);
            let change = StreamChange { if_revision, ..decide(&map, topic)? };
            if validate_only {
                return Ok(());
            }
            let change = MetadataChange::AlterStream { name: name.into(), change };
            match self.alter_cluster(change, deadline).await {
                Err(error) if error.code == Code::InvalidRequest => {
                    map = self.map_for(requester).await?;
                    if Some(Topic::named(&map, name)?.stream.revision) == if_revision {
                        return Err(error);
                    }
                }
                altered => return altered,
            }
        }
    }

    pub(crate) async fn delete_topics(
        &self,
        request: DeleteTopicsRequest,
        requester: &Requester<'_>,
    ) -> DeleteTopicsResponse {
        let (deadline, mut results) = (deadline(request.timeout_ms), Vec::new());
        let by_name = request.topic_names.into_iter().map(|name| (Some(name), Uuid::nil()));
        let asked = by_name.chain(request.topics.into_iter().map(|it| (it.name, it.topic_id)));
        let (asked, map) = (asked.collect_vec(), self.map_for(requester).await);
        let counts = asked.iter().counts();
        for asked @ (name, id) in asked.iter().unique() {
            let (name, id) = (name.clone(), *id);
            let topic = map.as_deref().map_err(|it| it.code);
            let topic = topic.and_then(|map| Topic::find(map, name.as_ref(), id));
            let invalid = |why| Err(KafkaError::new(Code::InvalidRequest, why));
            let dropped = match topic {
                _ if counts[asked] > 1 => invalid(NAMED_TWICE),
                _ if name.is_some() != id.is_nil() => invalid("give either a name or an ID"),
                Ok(topic) => self.drop_topic(topic, !id.is_nil(), deadline).await,
                Err(code) => Err(code.into()),
            };
            let (code, why) = KafkaError::code_and_message(&dropped);
            let (name, id) = topic.map_or((name, id), |it| (Some(text(it.name)), it.id()));
            let result = DeletableTopicResult::default().with_name(name).with_topic_id(id);
            results.push(result.with_error_code(code).with_error_message(why));
        }
        DeleteTopicsResponse::default().with_responses(results)
    }

    fn check_free(&self, name: &str) -> Result<(), KafkaError> {
        let is_taken = Topic::named(&self.backend.map(), name).is_ok();
        if is_taken { Err(Invalid::AlreadyExists(name.into()).into()) } else { Ok(()) }
    }

    /// Others may drop the topic and use its name again first. The drop then spares the new one.
    async fn drop_topic(
        &self,
        topic: Topic<'_>,
        is_by_id: bool,
        deadline: Instant,
    ) -> Result<(), KafkaError> {
        let (name, id) = (topic.name.clone(), topic.stream.id);
        let dropped = self.alter_cluster(MetadataChange::DropTopic { name, id }, deadline).await;
        dropped.map_err(|why| match why.code {
            Code::UnknownTopicOrPartition if is_by_id => Code::UnknownTopicId.into(),
            _ => why,
        })
    }

    /// Commits a metadata change. If need be, it waits for the name of a just-deleted topic to
    /// become free.
    async fn alter_cluster(
        &self,
        change: MetadataChange,
        deadline: Instant,
    ) -> Result<(), KafkaError> {
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            match self.backend.alter_cluster(change.clone(), left).await {
                Response::Changed { .. } => return Ok(()),
                Response::NotAttempted(NotAttempted::Busy { retry_after }) => {
                    sleep(retry_after).await
                }
                Response::NotAttempted(reason) if reason.is_retryable() => break,
                other => return Err(KafkaError::from_response(other)),
            }
        }
        Err(Code::RequestTimedOut.into())
    }
}

fn growth(
    map: &ClusterMap,
    topic: Topic,
    asked: &CreatePartitionsTopic,
) -> Result<StreamChange, KafkaError> {
    let (now, all) = (topic.stream.partitions, map.settings.partitions);
    if !(now + 1..=all).contains(&(asked.count as u32)) {
        let why = format!("the topic has {now} partitions, and can only grow, to {all} at most");
        return Err(KafkaError::new(Code::InvalidPartitions, why));
    } else if asked.assignments.as_ref().is_some_and(|assignments| !assignments.is_empty()) {
        return Err(KafkaError::new(Code::InvalidReplicaAssignment, PLACES_REPLICAS));
    }
    Ok(StreamChange { partitions: Some(asked.count as u32), ..StreamChange::default() })
}

fn creatable(config: DescribeConfigsResourceResult) -> CreatableTopicConfigs {
    let creatable = CreatableTopicConfigs::default().with_name(config.name);
    creatable.with_value(config.value).with_config_source(config.config_source)
}

pub fn replication_factor(map: &ClusterMap) -> i16 {
    map.placements.first().map_or(map.settings.replicas as i16, |it| it.replicas.len() as i16)
}

pub fn deadline(timeout_ms: i32) -> Instant {
    Instant::now() + millis(timeout_ms).clamp(TIMEOUT_MIN, limits::TIMEOUT)
}
