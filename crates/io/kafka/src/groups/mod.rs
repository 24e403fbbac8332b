//! Kafka's consumer groups, translated into requests to the coordinator that native
//! consumers use too.

mod admin;
mod assignment;
mod incremental;
mod membership;
mod offsets;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::find_coordinator_response::Coordinator;
use kafka_protocol::messages::{BrokerId, FindCoordinatorRequest, FindCoordinatorResponse};
use kafka_protocol::protocol::StrBytes;
use kore_model::group::{GroupError, MemberIdentity, StreamPartitionRef};
use kore_model::{Generation, Invalid, Name, NotAttempted, StreamPartition, limits};

pub use self::offsets::checked_offset;
use crate::error::KafkaError;
use crate::request::RequestHead;
use crate::{Broker, BrokerBackend, metadata};

/// The key types of FindCoordinator.
const GROUP_KEY: i8 = 0;
const TRANSACTION_KEY: i8 = 1;
/// The first version of FindCoordinator that may have several keys.
const BATCHED_KEYS_SINCE: i16 = 4;

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn find_coordinator(
        &self,
        head: &RequestHead,
        request: FindCoordinatorRequest,
    ) -> FindCoordinatorResponse {
        let is_batched = head.version >= BATCHED_KEYS_SINCE;
        let keys = if is_batched { request.coordinator_keys } else { vec![request.key] };
        let map = self.backend.map();
        let partition = |key: &StrBytes| map.catalog.partition_of_group(key);
        let leaders = self.leaders(&map, keys.iter().map(partition).collect()).await;
        let find = |key: &StrBytes| match request.key_type {
            // A transactional ID's row is placed by its name, like a group.
            GROUP_KEY | TRANSACTION_KEY => (leaders.get(&partition(key)))
                .and_then(|node| metadata::broker(*node, &map.members[node]))
                .ok_or(Code::CoordinatorNotAvailable.into()),
            _ => Err(Code::InvalidRequest.into()),
        };
        let mut coordinators = keys.into_iter().map(|key| {
            let found = find(&key);
            let (code, why) = KafkaError::code_and_message(&found);
            let it =
                Coordinator::default().with_key(key).with_error_code(code).with_error_message(why);
            match found {
                Ok(at) => it.with_node_id(at.node_id).with_host(at.host).with_port(at.port),
                Err(_) => it.with_node_id(BrokerId(-1)).with_port(-1),
            }
        });
        let response = FindCoordinatorResponse::default();
        if is_batched {
            return response.with_coordinators(coordinators.collect());
        }
        let Coordinator { node_id, host, port, error_code, error_message, .. } =
            coordinators.next().unwrap_or_default();
        let response = response.with_node_id(node_id).with_host(host).with_port(port);
        response.with_error_code(error_code).with_error_message(error_message)
    }
}

fn name(text: &str) -> Name {
    text.into()
}

/// Pairs a topic with each of its listed partitions. It yields nothing if no stream could have that
/// name.
fn partition_refs(
    topic: &str,
    partitions: Vec<i32>,
) -> impl Iterator<Item = StreamPartitionRef> + use<> {
    let stream = limits::check_name_size(topic).ok().map(|_| name(topic));
    let partition_ref = move |it| {
        Some(StreamPartitionRef { stream: stream.clone()?, partition: StreamPartition(it as u32) })
    };
    partitions.into_iter().map_while(partition_ref)
}

/// Whom a commit names, if anybody.
pub fn committer(member: &str, instance: Option<&str>, generation: i32) -> Option<MemberIdentity> {
    (generation >= 0 || !member.is_empty()).then(|| member_identity(member, instance, generation))
}

fn member_identity(member: &str, instance: Option<&str>, generation: i32) -> MemberIdentity {
    let generation = Generation(generation as u32);
    MemberIdentity { member: name(member), instance: instance.map(name), generation }
}

fn code_of<T>(result: &Result<T, GroupError>) -> i16 {
    result.as_ref().err().map_or(0, |error| code(error).code())
}

fn error(reason: GroupError) -> KafkaError {
    KafkaError::new(code(&reason), reason)
}

pub fn code(error: &GroupError) -> Code {
    match error {
        GroupError::NotAttempted(NotAttempted::NotLeader { .. }) => Code::NotCoordinator,
        GroupError::NotAttempted(NotAttempted::Invalid(invalid)) => match invalid {
            Invalid::UnknownStream(_) | Invalid::UnknownPartition { .. } => {
                Code::UnknownTopicOrPartition
            }
            Invalid::TooLarge { .. } => Code::GroupMaxSizeReached,
            Invalid::PermissionDenied { needs, .. } if needs.starts_with("read:stream:") => {
                Code::TopicAuthorizationFailed
            }
            Invalid::PermissionDenied { .. } | Invalid::Unauthenticated => {
                Code::GroupAuthorizationFailed
            }
            _ => Code::InvalidRequest,
        },
        GroupError::NotAttempted(NotAttempted::Busy { .. }) | GroupError::Unmatched(_) => {
            Code::CoordinatorLoadInProgress
        }
        // On this code a client looks up the coordinator again, which may no longer be this node.
        GroupError::NotAttempted(_) | GroupError::UnknownOutcome => Code::CoordinatorNotAvailable,
        GroupError::InvalidName => Code::InvalidGroupId,
        GroupError::UnknownGroup => Code::GroupIdNotFound,
        GroupError::UnknownMember => Code::UnknownMemberId,
        GroupError::MemberIdRequired(_) => Code::MemberIdRequired,
        GroupError::StaleGeneration => Code::IllegalGeneration,
        GroupError::Rebalancing => Code::RebalanceInProgress,
        GroupError::StreamReplaced => Code::UnknownTopicOrPartition,
        GroupError::InstanceReplaced => Code::FencedInstanceId,
        GroupError::Incompatible => Code::InconsistentGroupProtocol,
        GroupError::InvalidTimeout => Code::InvalidSessionTimeout,
        GroupError::NotEmpty => Code::NonEmptyGroup,
        GroupError::MemberFenced => Code::FencedMemberEpoch,
        GroupError::StaleMemberEpoch => Code::StaleMemberEpoch,
        GroupError::InstanceInUse => Code::UnreleasedInstanceId,
        GroupError::InvalidPattern(_) => Code::InvalidRegularExpression,
    }
}
