//! Creating and deleting topics.

use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::create_topics_response::CreatableTopicResult;
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{
    CreateTopicsRequest, CreateTopicsResponse, DeleteTopicsRequest, DeleteTopicsResponse,
};
use kore_control::{ClusterMap, MetadataChange, Right};
use kore_model::{Invalid, NotAttempted, Response, limits};
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::error::KafkaError;
use crate::request::millis;
use crate::topic_partition::{Topic, text};
use crate::{Broker, BrokerBackend, configs};

/// Some clients send a timeout of zero, meaning that they will not wait for leaders to be elected.
const TIMEOUT_MIN: Duration = Duration::from_secs(5);

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn create_topics(&self, request: CreateTopicsRequest) -> CreateTopicsResponse {
        let (deadline, mut results) = (deadline(request.timeout_ms), Vec::new());
        for topic in request.topics {
            let allowed = self.authorize(Right::Admin, &topic.name).map_err(KafkaError::from);
            let created =
                match allowed.and_then(|()| create_stream_change(&self.backend.map(), &topic)) {
                    Ok(_) if request.validate_only => self.check_free(&topic.name),
                    Ok(change) => self.alter_cluster(change, deadline).await,
                    Err(error) => Err(error),
                };
            let ((code, why), map) = (KafkaError::code_and_message(&created), self.backend.map());
            let mut result = CreatableTopicResult::default().with_error_code(code);
            if let (Ok(()), Ok(made)) = (created, Topic::named(&map, &topic.name)) {
                result.topic_id = made.id();
                result.num_partitions = made.stream.partitions as i32;
                result.replication_factor = replication_factor(&map);
            }
            results.push(result.with_name(topic.name).with_error_message(why));
        }
        CreateTopicsResponse::default().with_topics(results)
    }

    pub(crate) async fn delete_topics(&self, request: DeleteTopicsRequest) -> DeleteTopicsResponse {
        let (deadline, mut results) = (deadline(request.timeout_ms), Vec::new());
        let by_name = request.topic_names.into_iter().map(|name| (Some(name), Uuid::nil()));
        let asked = by_name.chain(request.topics.into_iter().map(|it| (it.name, it.topic_id)));
        let map = self.map_satisfying(|_| false).await;
        for (name, id) in asked {
            let topic = Topic::find(&map, name.as_ref(), id);
            let dropped = match topic.map(|it| MetadataChange::DropStream { name: it.name.clone() })
            {
                Ok(change) => self.alter_cluster(change, deadline).await,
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

/// Validates a new topic, and returns the change that creates it. A topic that asks for fewer
/// replicas than the cluster keeps still gets them all.
fn create_stream_change(
    map: &ClusterMap,
    topic: &CreatableTopic,
) -> Result<MetadataChange, KafkaError> {
    limits::check_name(&topic.name)
        .map_err(|why| KafkaError::new(Code::InvalidTopicException, why))?;
    let (all, replication_factor) = (map.settings.partitions, replication_factor(map));
    let partitions = (topic.num_partitions != -1).then_some(topic.num_partitions as u32);
    if partitions.is_some_and(|count| !(1..=all).contains(&count)) {
        let why = format!("a topic of this cluster has 1 to {all} partitions");
        return Err(KafkaError::new(Code::InvalidPartitions, why));
    } else if topic.replication_factor != -1
        && !(1..=replication_factor).contains(&topic.replication_factor)
    {
        let why = format!("every topic of this cluster has {replication_factor} replicas");
        return Err(KafkaError::new(Code::InvalidReplicationFactor, why));
    } else if !topic.assignments.is_empty() {
        let why = "the cluster chooses where replicas go";
        return Err(KafkaError::new(Code::InvalidReplicaAssignment, why));
    }
    let retention = configs::retention(map, &topic.configs)?;
    Ok(MetadataChange::CreateStream { name: topic.name.as_str().into(), partitions, retention })
}

pub fn replication_factor(map: &ClusterMap) -> i16 {
    map.partitions.first().map_or(map.settings.replicas as i16, |it| it.replicas.len() as i16)
}

fn deadline(timeout_ms: i32) -> Instant {
    Instant::now() + millis(timeout_ms).clamp(TIMEOUT_MIN, limits::TIMEOUT)
}
