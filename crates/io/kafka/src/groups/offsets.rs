//! OffsetCommit, OffsetFetch and OffsetDelete. Native consumers use the same committed offsets.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_commit_request::OffsetCommitRequestPartition;
use kafka_protocol::messages::offset_commit_response::*;
use kafka_protocol::messages::offset_delete_response::*;
use kafka_protocol::messages::offset_fetch_response::*;
use kafka_protocol::messages::{
    OffsetCommitRequest, OffsetDeleteRequest, OffsetFetchRequest, TopicName,
};
use kore_control::ClusterMap;
use kore_groups::OFFSET_METADATA_BYTES;
use kore_model::group::{GroupError, GroupRequest, GroupResponse, StreamPartitionRef};
use kore_model::{CommittedOffset, Offset};
use tokio::io::AsyncWrite;

use super::{code, code_of, committer, name, partition_refs};
use crate::error::CloseReason;
use crate::listing::ListingWriter;
use crate::requester::Requester;
use crate::topic_partition::{partitions_of, text};
use crate::{Broker, BrokerBackend, TopicPartition};

/// The first version of OffsetFetch that may ask about several groups.
const MANY_GROUPS_SINCE: i16 = 8;

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn offset_commit(
        &self,
        request: OffsetCommitRequest,
        requester: &Requester<'_>,
    ) -> OffsetCommitResponse {
        let asked =
            last_partitions(request.topics.iter().map(partitions_of!(partitions, partition_index)));
        let (map, is_sure) = match self.map_for_group(&asked).await {
            Ok(map) => (map, true),
            Err(_) => (self.backend.map(), false),
        };
        let offsets = request.topics.iter().flat_map(|topic| {
            topic.partitions.iter().filter_map(|it| committed_offset(&map, &topic.name, it).ok())
        });
        let offsets = offsets.collect::<BTreeMap<_, _>>().into_iter().collect();
        let generation = request.generation_id_or_member_epoch;
        let identity =
            committer(&request.member_id, request.group_instance_id.as_deref(), generation);
        let commit = GroupRequest::CommitOffsets { is_native: false, identity, offsets };
        // The error is for the refused partitions, or for all if there is no list of them.
        let (error, refused) =
            match self.change_group(requester, name(&request.group_id), commit).await {
                Ok(GroupResponse::CommittedExcept(refused, why)) => {
                    (code(&why).code(), Some(BTreeSet::from_iter(refused)))
                }
                Err(GroupError::NotEmpty) => (Code::UnknownMemberId.code(), None),
                result => (code_of(&result), None),
            };
        let topics = request.topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|it| {
                let error = match committed_offset(&map, &topic.name, it) {
                    Ok((it, _)) if refused.as_ref().is_some_and(|all| !all.contains(&it)) => 0,
                    Ok(_) => error,
                    Err(Code::UnknownTopicOrPartition) if !is_sure => {
                        Code::CoordinatorNotAvailable.code()
                    }
                    Err(code) => code.code(),
                };
                let response = OffsetCommitResponsePartition::default().with_error_code(error);
                response.with_partition_index(it.partition_index)
            });
            let response =
                OffsetCommitResponseTopic::default().with_partitions(partitions.collect());
            response.with_name(topic.name)
        });
        OffsetCommitResponse::default().with_topics(topics.collect())
    }

    pub(crate) async fn offset_fetch(
        &self,
        request: OffsetFetchRequest,
        out: ListingWriter<'_, impl AsyncWrite + Unpin>,
    ) -> Result<(), CloseReason> {
        let (head, is_stable) = (out.head, request.require_stable);
        if head.version < MANY_GROUPS_SINCE {
            let asked =
                request.topics.map(|it| it.into_iter().map(|it| (it.name, it.partition_indexes)));
            let fetched =
                self.fetch_offsets(&request.group_id, asked.map(Vec::from_iter), is_stable);
            return out.send_whole(fetched.await).await;
        }
        let groups = request.groups.into_iter().unique_by(|it| it.group_id.clone()).collect_vec();
        let groups = stream::iter(groups).then(|group| async move {
            let asked =
                group.topics.map(|it| it.into_iter().map(|it| (it.name, it.partition_indexes)));
            let fetched = self.fetch_offsets(&group.group_id, asked.map(Vec::from_iter), is_stable);
            as_one_of_many(fetched.await).with_group_id(group.group_id)
        });
        out.gather(groups, |all| OffsetFetchResponse::default().with_groups(all)).await
    }

    /// Returns one group's offsets, in the form that the versions for one group have. An error of the whole
    /// request is also on each partition, because aiokafka reads no other, and resets a partition that is missing.
    async fn fetch_offsets(
        &self,
        group: &str,
        asked: Option<Vec<(TopicName, Vec<i32>)>>,
        requires_stable: bool,
    ) -> OffsetFetchResponse {
        let asked = asked.map(|topics| {
            let all = topics.into_iter().flat_map(|(name, all)| partition_refs(&name, all));
            all.sorted().dedup().collect_vec()
        });
        let map = self.map_for_group(asked.as_deref().unwrap_or_default()).await;
        let unstable = match requires_stable && map.is_ok() {
            true => Box::pin(self.unstable_offsets(group, asked.as_deref())).await,
            false => Some(BTreeSet::new()),
        };
        let fetch = GroupRequest::FetchOffsets(asked.clone());
        let result = match map {
            Ok(_) => self.backend.call_coordinator(name(group), fetch).await,
            Err(error) => Err(error),
        };
        let error = code_of(&result);
        let mut offsets = BTreeMap::from_iter(asked.into_iter().flatten().map(|it| (it, None)));
        if let Ok(GroupResponse::Offsets(found)) = result {
            offsets.extend(
                found
                    .into_iter()
                    .map(|(partition_ref, committed)| (partition_ref, Some(committed))),
            );
        }
        let partition =
            |(partition_ref, committed): (StreamPartitionRef, Option<CommittedOffset>)| {
                let is_unstable = unstable.as_ref().is_none_or(|it| it.contains(&partition_ref));
                let (committed, error) = match error == 0 && is_unstable {
                    true => (None, Code::UnstableOffsetCommit.code()),
                    // Both send a client to look for the coordinator, but aiokafka knows only one.
                    false if error == Code::CoordinatorNotAvailable.code() => {
                        (None, Code::NotCoordinator.code())
                    }
                    false => (committed, error),
                };
                OffsetFetchResponsePartition::default()
                    .with_partition_index(partition_ref.partition.0 as i32)
                    .with_committed_offset(committed.as_ref().map_or(-1, |it| it.offset.0 as i64))
                    .with_metadata(Some(text(committed.unwrap_or_default().metadata)))
                    .with_error_code(error)
            };
        let by_stream =
            offsets.into_iter().chunk_by(|(partition_ref, _)| partition_ref.stream.clone());
        let topics = by_stream.into_iter().map(|(stream, offsets)| {
            let response = OffsetFetchResponseTopic::default().with_name(text(stream));
            response.with_partitions(offsets.map(partition).collect())
        });
        OffsetFetchResponse::default().with_error_code(error).with_topics(topics.collect())
    }

    pub(crate) async fn offset_delete(
        &self,
        request: OffsetDeleteRequest,
        requester: &Requester<'_>,
    ) -> OffsetDeleteResponse {
        let asked =
            last_partitions(request.topics.iter().map(partitions_of!(partitions, partition_index)));
        let map = match self.map_for_group(&asked).await {
            Ok(map) => map,
            Err(error) => {
                return OffsetDeleteResponse::default().with_error_code(code(&error).code());
            }
        };
        let mut response = OffsetDeleteResponse::default();
        for topic in request.topics {
            let partitions = topic.partitions.iter().map(|it| it.partition_index);
            let topic_partitions = partitions
                .map(|it| (it, TopicPartition::find(&map, &topic.name, it)))
                .collect_vec();
            let known = topic_partitions
                .iter()
                .filter(|(_, topic_partition)| topic_partition.is_ok())
                .map(|(it, _)| *it);
            let delete =
                GroupRequest::DeleteOffsets(partition_refs(&topic.name, known.collect()).collect());
            let error = match self.change_group(requester, name(&request.group_id), delete).await {
                Ok(_) => 0,
                Err(GroupError::NotEmpty) => Code::GroupSubscribedToTopic.code(),
                Err(error) => {
                    return OffsetDeleteResponse::default().with_error_code(code(&error).code());
                }
            };
            let partitions = topic_partitions.into_iter().map(|(partition, topic_partition)| {
                OffsetDeleteResponsePartition::default()
                    .with_partition_index(partition)
                    .with_error_code(topic_partition.map_or_else(|code| code.code(), |_| error))
            });
            let deleted = OffsetDeleteResponseTopic::default().with_name(topic.name);
            response.topics.push(deleted.with_partitions(partitions.collect()));
        }
        response
    }
}

/// The last partition that a request names of each topic.
fn last_partitions<'a>(
    topics: impl Iterator<Item = (&'a TopicName, impl Iterator<Item = i32>)>,
) -> Vec<StreamPartitionRef> {
    topics.flat_map(|(name, all)| partition_refs(name, Vec::from_iter(all.max()))).collect()
}

fn as_one_of_many(fetched: OffsetFetchResponse) -> OffsetFetchResponseGroup {
    let partition = |it: OffsetFetchResponsePartition| {
        let partition = OffsetFetchResponsePartitions::default().with_metadata(it.metadata);
        partition
            .with_partition_index(it.partition_index)
            .with_committed_offset(it.committed_offset)
            .with_error_code(it.error_code)
    };
    let topic = |it: OffsetFetchResponseTopic| {
        let topic = OffsetFetchResponseTopics::default().with_name(it.name);
        topic.with_partitions(it.partitions.into_iter().map(partition).collect())
    };
    let group = OffsetFetchResponseGroup::default().with_error_code(fetched.error_code);
    group.with_topics(fetched.topics.into_iter().map(topic).collect())
}

fn committed_offset(
    map: &ClusterMap,
    topic: &str,
    asked: &OffsetCommitRequestPartition,
) -> Result<(StreamPartitionRef, CommittedOffset), Code> {
    let metadata = asked.committed_metadata.as_deref();
    checked_offset(map, topic, asked.partition_index, asked.committed_offset, metadata)
}

pub fn checked_offset(
    map: &ClusterMap,
    topic: &str,
    partition: i32,
    offset: i64,
    metadata: Option<&str>,
) -> Result<(StreamPartitionRef, CommittedOffset), Code> {
    let TopicPartition { name: stream, partition, .. } =
        TopicPartition::find(map, topic, partition)?;
    // Kafka keeps a negative offset like any other. See `CommittedOffset::committed_offset`.
    let (offset, metadata) = (offset as u64, metadata.unwrap_or_default());
    if metadata.len() > OFFSET_METADATA_BYTES {
        return Err(Code::OffsetMetadataTooLarge);
    }
    Ok((
        StreamPartitionRef { stream, partition },
        CommittedOffset { offset: Offset(offset), metadata: metadata.into() },
    ))
}
