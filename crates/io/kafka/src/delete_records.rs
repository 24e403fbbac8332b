//! The DeleteRecords request, which raises a partition's log start offset. The new start is
//! committed in the partition's log before the client is answered. As in Kafka, each replica that is alive
//! has it by then too, since its readers do not ask the leader again.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::DeleteRecordsRequest;
use kafka_protocol::messages::delete_records_request::DeleteRecordsPartition;
use kafka_protocol::messages::delete_records_response::*;
use kore_control::{ClusterMap, Permission, Right};
use kore_model::{Offset, Response, start_offsets};

use crate::error::KafkaError;
use crate::leaders::live_replicas;
use crate::requester::Requester;
use crate::topic_partition::{Topic, partitions_of};
use crate::{Broker, BrokerBackend};

/// The offset that stands for the end of the partition.
const HIGH_WATERMARK: i64 = -1;
const TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_DELETIONS: usize = 64;

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn delete_records(
        &self,
        request: DeleteRecordsRequest,
        requester: &Requester<'_>,
    ) -> DeleteRecordsResponse {
        let asked = request.topics.iter().map(partitions_of!(partitions, partition_index));
        let (map, mut topics) = (&self.map_with_topics(asked).await, Vec::new());
        for asked in request.topics {
            let topic =
                self.authorize(Right::Admin, &asked.name).and(Topic::named(map, &asked.name));
            let delete = |it: DeleteRecordsPartition| async move {
                let start = async { self.delete_before(requester, map, topic?, &it).await }.await;
                DeleteRecordsPartitionResult::default()
                    .with_partition_index(it.partition_index)
                    .with_low_watermark(start.map_or(-1, |start| start.0 as i64))
                    .with_error_code(start.err().map_or(0, |code| code.code()))
            };
            let results = stream::iter(asked.partitions).map(delete).buffered(CONCURRENT_DELETIONS);
            let result =
                DeleteRecordsTopicResult::default().with_partitions(results.collect().await);
            topics.push(result.with_name(asked.name));
        }
        DeleteRecordsResponse::default().with_topics(topics)
    }

    /// Returns the new log start offset.
    async fn delete_before(
        &self,
        requester: &Requester<'_>,
        map: &ClusterMap,
        topic: Topic<'_>,
        asked: &DeleteRecordsPartition,
    ) -> Result<Offset, Code> {
        let topic_partition = topic.topic_partition(asked.partition_index)?;
        if !topic.allows_deleting_records() {
            return Err(Code::PolicyViolation);
        } else if !topic_partition.is_held_by(self.backend.id(), map) {
            return Err(Code::NotLeaderOrFollower);
        }
        let end = self.end_offset(&topic_partition).await?;
        // That went by the name. This fails if our map gives the name to a stream that has been dropped.
        self.backend.catch_up(&topic_partition).await.map_err(|_| Code::NotLeaderOrFollower)?;
        let offset = if asked.offset == HIGH_WATERMARK { end } else { Offset(asked.offset as u64) };
        if offset > end {
            return Err(Code::OffsetOutOfRange);
        } else if requester.has_hung_up() {
            // The end may cover records that were written since.
            return Err(Code::RequestTimedOut);
        }
        let routing_key = self.routing_keys(map).of(topic_partition.cluster_partition);
        let batch = start_offsets::delete_before(topic_partition.stream, routing_key, offset);
        let action = format!("delete {}/{} before {offset}", topic.name, topic_partition.partition);
        let needed = Permission::stream(Right::Admin, topic.name);
        match self.backend.commit_as_admin(needed, action, batch, TIMEOUT).await {
            Response::Final(Ok(_)) => {
                let replicas = live_replicas(map, topic_partition.cluster_partition);
                join_all(replicas.map(|it| self.backend.catch_up_replica(&topic_partition, it)))
                    .await;
                Ok(self.backend.retained_offsets(&topic_partition).start.max(offset))
            }
            other => Err(KafkaError::from_response(other).code),
        }
    }
}
