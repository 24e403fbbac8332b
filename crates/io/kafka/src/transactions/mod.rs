//! Kafka's transactions, translated into calls to [`kore_transactions`].
//!
//! That crate keeps all its state in rows, so any node answers for any transactional ID. Clients are
//! sent to the leader of the ID's row only because it is nearest.

mod admin;
mod sender;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::add_partitions_to_txn_response::*;
use kafka_protocol::messages::txn_offset_commit_response::*;
use kafka_protocol::messages::{
    AddOffsetsToTxnRequest, AddOffsetsToTxnResponse, AddPartitionsToTxnRequest, EndTxnRequest,
    EndTxnResponse, InitProducerIdRequest, InitProducerIdResponse, ProducerId,
    TxnOffsetCommitRequest,
};
use kore_budget::LogLimit;
use kore_control::{ClusterMap, Permission, Right};
use kore_model::group::{GroupRequest, GroupResponse, GroupResult, StreamPartitionRef};
use kore_model::transaction::TransactionRequest;
use kore_model::{Invalid, Name, Response, StreamId, Timestamp};
use kore_transactions::{
    ProducerEpoch, StagingTarget, Transaction, TransactionCoordinator, TransactionError,
    TransactionHost, TransactionOffset, limits,
};
use tracing::warn;

pub use self::sender::{DeferredInits, Sender};
use crate::error::KafkaError;
use crate::request::{RequestHead, millis};
use crate::topic_partition::partitions_of;
use crate::{Broker, BrokerBackend, TopicPartition, groups};

/// The timeout of each read or batch. It is well below a client's request timeout.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The first versions that know `PRODUCER_FENCED`: of InitProducerId, and of the other requests.
const INIT_FENCED_SINCE: i16 = 4;
const FENCED_SINCE: i16 = 2;
/// The first version of EndTxn and of TxnOffsetCommit in which each transaction has a new epoch.
const BUMPS_SINCE: i16 = 5;
/// The last version of TxnOffsetCommit that KafkaJS knows, and the one that kafka-python 2 sends.
const KAFKAJS_OFFSETS_UNTIL: i16 = 1;
const KAFKA_PYTHON_OFFSETS: i16 = 2;

impl<H: BrokerBackend> TransactionHost for Broker<H> {
    fn now(&self) -> Timestamp {
        self.backend.now()
    }

    fn cluster_id(&self) -> u64 {
        self.backend.map().cluster.0
    }

    fn new_producer_id(&self) -> i64 {
        self.producer_ids.issue(self.backend.id(), self.backend.now())
    }

    fn may_grow(&self, id: &str, bytes: std::ops::Range<usize>) -> bool {
        self.backend.may_grow_transaction(id, bytes)
    }

    fn has_dropped(&self, stream: StreamId) -> bool {
        let map = self.backend.map();
        stream.number() <= map.last_name_id
            && map.catalog.streams.values().all(|it| it.id != stream)
    }

    fn authorize_commit(&self, transaction: &Transaction) -> Result<(), Invalid> {
        for stream in transaction.partitions().map(|it| &it.stream).dedup() {
            self.backend.authorize(Permission::stream(Right::Write, stream))?;
        }
        let mut groups = transaction.groups().dedup();
        groups.try_for_each(|it| self.backend.authorize(Permission::group(Right::Write, it)))
    }

    async fn call(&self, request: TransactionRequest) -> Response {
        // The future is boxed, because a commit has many in flight.
        Box::pin(self.backend.call(request.into(), CALL_TIMEOUT)).await
    }

    async fn call_group(&self, group: Name, request: GroupRequest) -> GroupResult {
        self.backend.call_coordinator(group, request).await
    }
}

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn init_producer_id(
        &self,
        head: &RequestHead,
        sender: &Sender,
        request: InitProducerIdRequest,
    ) -> InitProducerIdResponse {
        let init = async {
            let Some(id) = &request.transactional_id else {
                return Ok(ProducerEpoch { id: self.new_producer_id(), epoch: 0 });
            };
            let (coordinator, timeout) =
                (self.coordinator(id)?, millis(request.transaction_timeout_ms));
            if timeout.is_zero() || timeout > limits::TIMEOUT {
                return Err(Code::InvalidTransactionTimeout);
            }
            let current = producer(request.producer_id, request.producer_epoch);
            self.deferred_inits.pass_on(id, sender);
            let current = Some(current).filter(|it| it.id >= 0);
            match coordinator.init(&sender.connection, current, timeout).await {
                // Most releases of Sarama give up on the usual code.
                Err(TransactionError::MayBeLate) => {
                    self.deferred_inits.note(sender);
                    Err(Code::CoordinatorLoadInProgress)
                }
                result => result.map_err(|it| code(&it, head.version >= INIT_FENCED_SINCE)),
            }
        };
        let (error, it) = code_and_producer(init.await);
        let response = InitProducerIdResponse::default().with_error_code(error);
        response.with_producer_id(it.id.into()).with_producer_epoch(it.epoch)
    }

    /// As in Kafka, either all the partitions are added or none.
    pub(crate) async fn add_partitions_to_txn(
        &self,
        head: &RequestHead,
        sender: &Sender,
        request: AddPartitionsToTxnRequest,
    ) -> AddPartitionsToTxnResponse {
        let topics = &request.v3_and_below_topics;
        let map = self
            .map_with_topics(topics.iter().map(|it| (&it.name, it.partitions.iter().copied())))
            .await;
        let target = |topic: &str, partition| {
            self.authorize(Right::Write, topic)?;
            self.staging_target(&map, &TopicPartition::find(&map, topic, partition)?)
        };
        let targets = topics
            .iter()
            .flat_map(|topic| topic.partitions.iter().map(|&it| target(&topic.name, it)));
        let targets: Vec<Result<_, Code>> = targets.collect();
        let coordinator = self.coordinator(&request.v3_and_below_transactional_id);
        let producer =
            producer(request.v3_and_below_producer_id, request.v3_and_below_producer_epoch);
        let added = match (&coordinator, targets.iter().cloned().collect::<Result<Vec<_>, _>>()) {
            (Err(code), _) => Err(*code),
            (Ok(_), Err(_)) => Err(Code::OperationNotAttempted),
            (Ok(coordinator), Ok(targets)) => {
                (coordinator.add_partitions(&sender.connection, producer, &targets).await)
                    .map_err(|it| code(&it, head.version >= FENCED_SINCE))
            }
        };
        let mut errors = targets.into_iter().map(|it| it.err().filter(|_| coordinator.is_ok()));
        let results = topics.iter().map(|topic| {
            let results = topic.partitions.iter().zip(&mut errors).map(|(&partition, error)| {
                let error = error.or(added.as_ref().err().copied());
                AddPartitionsToTxnPartitionResult::default()
                    .with_partition_index(partition)
                    .with_partition_error_code(error.map_or(0, |it| it.code()))
            });
            let result = AddPartitionsToTxnTopicResult::default().with_name(topic.name.clone());
            result.with_results_by_partition(results.collect())
        });
        AddPartitionsToTxnResponse::default().with_results_by_topic_v3_and_below(results.collect())
    }

    /// Only begins the transaction. The group's partition takes part once there are offsets.
    pub(crate) async fn add_offsets_to_txn(
        &self,
        head: &RequestHead,
        sender: &Sender,
        request: AddOffsetsToTxnRequest,
    ) -> AddOffsetsToTxnResponse {
        let add = async {
            let coordinator = (self.coordinator(&request.transactional_id)?)
                .for_kafkajs(self.is_kafkajs(head, sender));
            self.authorize_offsets(&request.group_id)?;
            let producer = producer(request.producer_id, request.producer_epoch);
            let add = coordinator.add_group(&sender.connection, producer, &request.group_id);
            add.await.map_err(|it| code(&it, head.version >= FENCED_SINCE))
        };
        AddOffsetsToTxnResponse::default()
            .with_error_code(add.await.err().map_or(0, |it| it.code()))
    }

    pub(crate) async fn txn_offset_commit(
        &self,
        head: &RequestHead,
        sender: &Sender,
        request: TxnOffsetCommitRequest,
    ) -> TxnOffsetCommitResponse {
        let asked = request.topics.iter().map(partitions_of!(partitions, partition_index));
        let map = self.map_with_topics(asked).await;
        let mut offsets = BTreeMap::new();
        let mut refusals = Vec::new();
        for topic in &request.topics {
            let allowed = self.authorize(Right::Read, &topic.name);
            for it in &topic.partitions {
                let (partition, metadata) = (it.partition_index, it.committed_metadata.as_deref());
                let checked = allowed.and_then(|()| {
                    groups::checked_offset(
                        &map,
                        &topic.name,
                        partition,
                        it.committed_offset,
                        metadata,
                    )
                });
                refusals.push(checked.as_ref().err().copied());
                offsets.extend(checked);
            }
        }
        let offsets = offsets.into_iter().map(|(partition, offset)| {
            let stream_id = map.catalog.streams[&partition.stream].id;
            TransactionOffset { partition, stream_id, offset }
        });
        let offsets: Vec<_> = offsets.collect();
        let add = async {
            let coordinator = (self.coordinator(&request.transactional_id)?)
                .without_repeated_offsets(head.version == KAFKA_PYTHON_OFFSETS);
            self.authorize_offsets(&request.group_id)?;
            let (member, generation) = (&request.member_id, request.generation_id_or_member_epoch);
            let identity =
                groups::committer(member, request.group_instance_id.as_deref(), generation);
            let (producer, group) = (
                producer(request.producer_id, request.producer_epoch),
                request.group_id.as_str().into(),
            );
            coordinator
                .add_offsets(
                    &sender.connection,
                    producer,
                    head.version >= BUMPS_SINCE,
                    group,
                    identity,
                    &offsets,
                )
                .await
                .map_err(|it| match it {
                    // KafkaJS repeats this request on the same connection after no other code.
                    TransactionError::MayBeLate if head.version <= KAFKAJS_OFFSETS_UNTIL => {
                        Code::UnknownTopicOrPartition
                    }
                    // This is the only one on which both sarama and franz-go 1.18 do.
                    TransactionError::MayBeLate => Code::CoordinatorLoadInProgress,
                    other => code(&logged(&request.transactional_id, other), false),
                })
        };
        let (error, mut refusals) = (add.await.err(), refusals.into_iter());
        let topics = request.topics.iter().map(|topic| {
            let partitions = topic.partitions.iter().zip(&mut refusals).map(|(it, refusal)| {
                TxnOffsetCommitResponsePartition::default()
                    .with_partition_index(it.partition_index)
                    .with_error_code(refusal.or(error).map_or(0, |it| it.code()))
            });
            let response = TxnOffsetCommitResponseTopic::default().with_name(topic.name.clone());
            response.with_partitions(partitions.collect())
        });
        TxnOffsetCommitResponse::default().with_topics(topics.collect())
    }

    pub(crate) async fn end_txn(
        &self,
        head: &RequestHead,
        sender: &Sender,
        request: EndTxnRequest,
    ) -> EndTxnResponse {
        let bumps = head.version >= BUMPS_SINCE;
        let end = async {
            let mut coordinator = (self.coordinator(&request.transactional_id)?)
                .for_kafkajs(self.is_kafkajs(head, sender));
            if head.is_from_streams_producer() {
                coordinator = coordinator.for_kafka_streams();
            }
            let producer = producer(request.producer_id, request.producer_epoch);
            let end = coordinator.end(&sender.connection, producer, request.committed, bumps);
            end.await.map_err(|it| {
                code(&logged(&request.transactional_id, it), head.version >= FENCED_SINCE)
            })
        };
        let (error, next) = code_and_producer(end.await);
        let response = EndTxnResponse::default().with_error_code(error);
        if bumps {
            response.with_producer_id(next.id.into()).with_producer_epoch(next.epoch)
        } else {
            response
        }
    }

    pub(crate) fn is_kafkajs(&self, head: &RequestHead, sender: &Sender) -> bool {
        !sender.is_named && self.config.kafkajs_clients.iter().any(|it| *it == *head.client)
    }

    fn authorize_offsets(&self, group: &str) -> Result<(), Code> {
        let allowed = self.backend.authorize(Permission::group(Right::Write, group));
        allowed.or(Err(Code::GroupAuthorizationFailed))
    }

    /// Checks that the user may use the transactional ID.
    pub(crate) fn coordinator<'a>(
        &'a self,
        id: &'a str,
    ) -> Result<TransactionCoordinator<'a, Self>, Code> {
        let allowed = self.backend.authorize(Permission::transaction(Right::Write, id));
        allowed.or(Err(Code::TransactionalIdAuthorizationFailed))?;
        let coordinator = TransactionCoordinator::new(self, id);
        coordinator.ok().filter(|_| !id.is_empty()).ok_or(Code::InvalidRequest)
    }

    /// Returns those of a group's partitions whose offsets an open transaction may yet commit, or
    /// `None` if that cannot be told. `asked` is `None` for all that have offsets.
    pub(crate) async fn unstable_offsets(
        &self,
        group: &str,
        asked: Option<&[StreamPartitionRef]>,
    ) -> Option<BTreeSet<StreamPartitionRef>> {
        let (map, group) = (self.backend.map(), Name::from(group));
        let may_read = self.backend.allows(Permission::group(Right::Read, &group));
        if !may_read || group.is_empty() {
            return Some(BTreeSet::new());
        }
        let asked = match asked {
            Some(asked) => asked.to_vec(),
            None => match self.call_group(group.clone(), GroupRequest::FetchOffsets(None)).await {
                Ok(GroupResponse::Offsets(all)) => all.into_iter().map(|it| it.0).collect(),
                _ => return None,
            },
        };
        let with_id = |it: StreamPartitionRef| {
            let stream = map.catalog.streams.get(&it.stream)?;
            (it.partition.0 < stream.partitions).then_some(((stream.id, it.partition), it))
        };
        let mut by_id: BTreeMap<_, _> = asked.into_iter().filter_map(with_id).collect();
        let ids: Vec<_> = by_id.keys().copied().collect();
        let unstable = kore_transactions::unstable_offsets(self, &group, &ids).await.ok()?;
        Some(unstable.iter().filter_map(|it| by_id.remove(it)).collect())
    }

    /// Refuses a change stream, to which the commit could not write.
    pub(crate) fn staging_target(
        &self,
        map: &ClusterMap,
        it: &TopicPartition,
    ) -> Result<StagingTarget, Code> {
        if it.stream.changed_table().is_some() {
            return Err(Code::InvalidTopicException);
        }
        Ok(StagingTarget {
            stream: it.name.clone(),
            stream_id: it.stream,
            partition: it.partition,
            routing_key: self.routing_keys(map).of(it.cluster_partition),
        })
    }
}

fn producer(id: ProducerId, epoch: i16) -> ProducerEpoch {
    ProducerEpoch { id: id.0, epoch }
}

fn code_and_producer(result: Result<ProducerEpoch, Code>) -> (i16, ProducerEpoch) {
    result.map_or_else(|code| (code.code(), ProducerEpoch { id: -1, epoch: -1 }), |it| (0, it))
}

/// Logs an error that its code does not explain. These responses have no field for a message.
fn logged(transactional_id: &str, why: TransactionError) -> TransactionError {
    static LIMIT: LogLimit = LogLimit::new();
    if matches!(why, TransactionError::UnnamedOffsets(_) | TransactionError::OutcomeLost)
        && let Some(skipped) = LIMIT.admit()
    {
        warn!(?transactional_id, why = ?why.to_string(), skipped, "refused a Kafka transaction");
    }
    why
}

/// The code for a coordinator's response. `knows_fenced` says whether the request's version has
/// `PRODUCER_FENCED`.
pub fn code(error: &TransactionError, knows_fenced: bool) -> Code {
    match error {
        TransactionError::Fenced if knows_fenced => Code::ProducerFenced,
        TransactionError::Fenced => Code::InvalidProducerEpoch,
        TransactionError::UnknownId => Code::InvalidProducerIdMapping,
        // No client takes this code to mean that the transaction was aborted.
        TransactionError::OutcomeLost => Code::UnknownServerError,
        TransactionError::UnnamedOffsets(_) => Code::UnknownMemberId,
        TransactionError::WrongState => Code::InvalidTxnState,
        // On this code a client sends the same again, on the same connection.
        TransactionError::MayBeLate => Code::ConcurrentTransactions,
        TransactionError::Early => Code::NotEnoughReplicas,
        TransactionError::OutOfOrder => Code::OutOfOrderSequenceNumber,
        // On this code a client looks up the coordinator again, and then sends the same.
        TransactionError::Contended
        | TransactionError::Refused(_)
        | TransactionError::Unavailable(_) => Code::CoordinatorNotAvailable,
        TransactionError::Invalid(Invalid::Unauthenticated) => {
            Code::TransactionalIdAuthorizationFailed
        }
        TransactionError::Invalid(Invalid::PermissionDenied { needs, .. })
            if needs.starts_with("write:group:") =>
        {
            Code::GroupAuthorizationFailed
        }
        TransactionError::Invalid(invalid) => KafkaError::from(invalid.clone()).code,
        TransactionError::Group(error) => match groups::code(error) {
            // No client expects this one in a transaction.
            Code::StaleMemberEpoch => Code::IllegalGeneration,
            code => code,
        },
    }
}
