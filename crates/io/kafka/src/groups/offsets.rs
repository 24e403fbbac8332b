//! Committed offsets, which are the same positions that native consumers save.

use std::collections::BTreeMap;

use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_commit_request::OffsetCommitRequestPartition;
use kafka_protocol::messages::offset_commit_response::*;
use kafka_protocol::messages::offset_delete_response::*;
use kafka_protocol::messages::offset_fetch_response::*;
use kafka_protocol::messages::{OffsetCommitRequest, OffsetDeleteRequest, OffsetFetchRequest};
use kore_control::ClusterMap;
use kore_groups::{OFFSET_METADATA_BYTES};
use kore_model::group::{GroupResponse, GroupError, StreamPartitionRef, GroupRequest};
use kore_model::{Offset, CommittedOffset};

use super::{code, code_of, credentials, lanes, name};
use crate::topic_partition::text;
use crate::request::RequestHead;
use crate::{Broker, BrokerBackend, TopicPartition};

/// The version from which an error is the whole request's, and not each partition's.
const TOP_LEVEL_ERROR_SINCE: i16 = 2;

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn offset_commit(&self, request: OffsetCommitRequest) -> OffsetCommitResponse {
        let map = self.map_with_topics(request.topics.iter().map(|topic| &topic.name)).await;
        let positions = request.topics.iter().flat_map(|topic| {
            topic.partitions.iter().filter_map(|it| position(&map, &topic.name, it).ok())
        });
        let positions = positions.collect::<BTreeMap<_, _>>().into_iter().collect();
        let generation = request.generation_id_or_member_epoch;
        let by = credentials(&request.member_id, request.group_instance_id.as_deref(), generation);
        let by = (generation >= 0 || !by.member.is_empty()).then_some(by);
        let error = match self
            .backend
            .call_coordinator(
                name(&request.group_id),
                GroupRequest::CommitOffsets { identity: by, offsets: positions },
            )
            .await
        {
            Err(GroupError::NotEmpty) => Code::UnknownMemberId.code(),
            reply => code_of(&reply),
        };
        let topics = request.topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|it| {
                let error =
                    position(&map, &topic.name, it).map_or_else(|code| code.code(), |_| error);
                let answer = OffsetCommitResponsePartition::default().with_error_code(error);
                answer.with_partition_index(it.partition_index)
            });
            let answer = OffsetCommitResponseTopic::default().with_partitions(partitions.collect());
            answer.with_name(topic.name)
        });
        OffsetCommitResponse::default().with_topics(topics.collect())
    }

    pub(crate) async fn offset_fetch(
        &self,
        head: &RequestHead,
        request: OffsetFetchRequest,
    ) -> OffsetFetchResponse {
        let asked = request.topics.map(|topics| {
            let lanes = topics.iter().flat_map(|it| lanes(&it.name, it.partition_indexes.clone()));
            lanes.sorted().dedup().collect_vec()
        });
        let reply = self
            .backend
            .call_coordinator(name(&request.group_id), GroupRequest::FetchOffsets(asked.clone()))
            .await;
        let error = code_of(&reply);
        let mut positions = BTreeMap::new();
        if error == 0 || head.version < TOP_LEVEL_ERROR_SINCE {
            positions.extend(asked.into_iter().flatten().map(|lane| (lane, None)));
        }
        if let Ok(GroupResponse::Offsets(found)) = reply {
            positions.extend(found.into_iter().map(|(lane, saved)| (lane, Some(saved))));
        }
        let partition = |(lane, saved): (StreamPartitionRef, Option<CommittedOffset>)| {
            OffsetFetchResponsePartition::default()
                .with_partition_index(lane.partition.0 as i32)
                .with_committed_offset(saved.as_ref().map_or(-1, |it| it.offset.0 as i64))
                .with_metadata(Some(text(saved.unwrap_or_default().metadata)))
                .with_error_code(error)
        };
        let by_stream = positions.into_iter().chunk_by(|(lane, _)| lane.stream.clone());
        let topics = by_stream.into_iter().map(|(stream, positions)| {
            let answer = OffsetFetchResponseTopic::default().with_name(text(stream));
            answer.with_partitions(positions.map(partition).collect())
        });
        OffsetFetchResponse::default().with_error_code(error).with_topics(topics.collect())
    }

    pub(crate) async fn offset_delete(&self, request: OffsetDeleteRequest) -> OffsetDeleteResponse {
        let map = self.map_with_topics(request.topics.iter().map(|topic| &topic.name)).await;
        let mut answer = OffsetDeleteResponse::default();
        for topic in request.topics {
            let partitions = topic.partitions.iter().map(|it| it.partition_index);
            let topic_partitions = partitions
                .map(|it| (it, TopicPartition::find(&map, &topic.name, it)))
                .collect_vec();
            let known = topic_partitions
                .iter()
                .filter(|(_, topic_partition)| topic_partition.is_ok())
                .map(|(it, _)| *it);
            let unsave = GroupRequest::DeleteOffsets(lanes(&topic.name, known.collect()).collect());
            let error = match self.backend.call_coordinator(name(&request.group_id), unsave).await {
                Ok(_) => 0,
                Err(GroupError::NotEmpty) => Code::GroupSubscribedToTopic.code(),
                Err(denial) => {
                    return OffsetDeleteResponse::default().with_error_code(code(&denial).code());
                }
            };
            let partitions = topic_partitions.into_iter().map(|(partition, topic_partition)| {
                OffsetDeleteResponsePartition::default()
                    .with_partition_index(partition)
                    .with_error_code(topic_partition.map_or_else(|code| code.code(), |_| error))
            });
            let deleted = OffsetDeleteResponseTopic::default().with_name(topic.name);
            answer.topics.push(deleted.with_partitions(partitions.collect()));
        }
        answer
    }
}

fn position(
    map: &ClusterMap,
    topic: &str,
    asked: &OffsetCommitRequestPartition,
) -> Result<(StreamPartitionRef, CommittedOffset), Code> {
    let TopicPartition { name: stream, partition, .. } =
        TopicPartition::find(map, topic, asked.partition_index)?;
    // Kafka keeps a negative offset like any other. See `CommittedOffset::position`.
    let offset = asked.committed_offset as u64;
    let note = asked.committed_metadata.as_deref().unwrap_or_default();
    if note.len() > OFFSET_METADATA_BYTES {
        return Err(Code::OffsetMetadataTooLarge);
    }
    Ok((
        StreamPartitionRef { stream, partition },
        CommittedOffset { offset: Offset(offset), metadata: note.into() },
    ))
}
