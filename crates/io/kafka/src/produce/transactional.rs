//! A transactional producer's Produce request, whose records are staged and get no offsets yet.

use std::sync::Arc;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::ProduceRequest;
use kore_control::{ClusterMap, Permission, Right};
use kore_model::{Batch, Invalid, Offset};
use kore_transactions::{
    ClientKind, ProducerConnection, ProducerEpoch, SequencedEvents, StagedPosition, Transaction,
    TransactionError,
};

use super::client_kind::Software;
use super::sequence::{PriorSequence, ProducerSequence, RETRY_UNCHANGED, digest};
use super::{AppendAttempt, ProducedBatch, UnknownOffset};
use crate::error::KafkaError;
use crate::request::RequestHead;
use crate::transactions::Sender;
use crate::{Broker, BrokerBackend, StagingRequest, TopicPartition};

/// The first version of Produce that adds its own partitions to the transaction.
const ADDS_PARTITIONS_SINCE: i16 = 12;
/// The first of [`OffsetStyle::Negative`]'s numbers.
const NEGATIVE_BASE: i64 = -(1 << 62);

/// A failure goes to each record batch in its turn, so that the next one hears of it.
pub type FoundTransaction = Result<Arc<TransactionalProduce>, KafkaError>;

/// The transaction that a Produce request belongs to.
pub struct TransactionalProduce {
    transaction: Transaction,
    style: OffsetStyle,
    client: ClientKind,
    from: Arc<ProducerConnection>,
}

/// What a client is told in place of a staged record's offset. See `journal/kafka-transactions.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum OffsetStyle {
    /// A negative number that rises with each record. Some clients add a record's index to whatever
    /// they are told, and would make offsets that look real out of -1.
    Negative,
    /// -1, for Java's producer, whose `RecordMetadata.hasOffset` is then false.
    Unknown,
    /// The offset that the record will get unless another producer appends first. Its real one is
    /// never lower. Kafka Streams needs this for its checkpoints, and shows it to no application.
    LowerBound,
}

impl OffsetStyle {
    fn of(head: &RequestHead, unknown: UnknownOffset) -> Self {
        if head.is_from_streams_producer() {
            Self::LowerBound
        } else if unknown.software == Software::Java {
            Self::Unknown
        } else {
            Self::Negative
        }
    }

    /// `end` is the partition's end offset at some time before the transaction's commit.
    fn base_offset(self, position: StagedPosition, end: Offset) -> i64 {
        match self {
            Self::Negative => NEGATIVE_BASE + position.ever as i64,
            Self::Unknown => -1,
            Self::LowerBound => (end.0 + position.in_transaction) as i64,
        }
    }
}

impl<H: BrokerBackend> Broker<H> {
    /// Finds the open transaction of the request's producer.
    pub(crate) async fn transaction_of(
        &self,
        map: &ClusterMap,
        head: &RequestHead,
        sender: &Sender,
        request: &ProduceRequest,
        unknown: UnknownOffset,
    ) -> FoundTransaction {
        let id = request.transactional_id.as_ref().map_or("", |it| it.as_str());
        let coordinator = self.coordinator(id)?;
        let mut all = request.topic_data.iter().flat_map(|topic| &topic.partition_data);
        let first = all.next().and_then(|it| it.records.clone()).unwrap_or_default();
        let first = ProducedBatch::check(first)?;
        let producer = producer_of(&first)?.0;
        let client = unknown.software.kind(head, request, &first);
        let may_write = |name: &str| self.backend.allows(Permission::stream(Right::Write, name));
        let topics = request.topic_data.iter().filter(|it| may_write(&it.name));
        let found = topics.flat_map(|topic| {
            topic.partition_data.iter().filter_map(|it| {
                let to = TopicPartition::find(map, &topic.name, it.index).ok()?;
                Some((self.staging_target(map, &to).ok()?, it.records.clone().unwrap_or_default()))
            })
        });
        let (targets, records): (Vec<_>, Vec<_>) = found.unzip();
        let transaction = if head.version >= ADDS_PARTITIONS_SINCE {
            coordinator.add_partitions(&sender.connection, producer, &targets).await
        } else {
            coordinator.open_transaction(producer, &targets).await
        };
        let transaction = transaction.map_err(error)?;
        if client == ClientKind::KafkaJs {
            coordinator.note_kafkajs(&transaction).await.map_err(error)?;
        } else if client == ClientKind::Repeating {
            let records = targets.iter().zip(records).filter_map(|(to, records)| {
                Some((to, ProducedBatch::check(records).ok()?.sequence?.first))
            });
            transaction.check_records(&sender.connection, records).map_err(error)?;
        }
        let style = OffsetStyle::of(head, unknown);
        Ok(Arc::new(TransactionalProduce {
            transaction,
            style,
            client,
            from: sender.connection.clone(),
        }))
    }

    /// Stages one record batch, and returns what to report as its base offset.
    pub(super) async fn stage(
        &self,
        &AppendAttempt { topic_partition, transaction, connection, .. }: &AppendAttempt<'_>,
        produced: &ProducedBatch,
        batch: Batch,
        prior: PriorSequence,
    ) -> Result<i64, KafkaError> {
        let Some(Ok(found)) = transaction else {
            return Err(KafkaError::new(
                Code::InvalidRecord,
                "the request has no transactional ID",
            ));
        };
        let TransactionalProduce { ref transaction, style, client, ref from } = **found;
        let (producer, first_sequence) = producer_of(produced)?;
        if producer != transaction.producer {
            return Err(Code::InvalidProducerEpoch.into());
        }
        self.check_new_records(topic_partition, &batch).await?;
        let events = Vec::from_iter(batch.events.into_iter().map(|it| it.event));
        let target = self.staging_target(&self.backend.map(), topic_partition)?;
        let end = self.backend.retained_offsets(topic_partition).end;
        let is_resent = produced.sequence.is_some_and(|it| it.is_first_resent(prior));
        let digest = digest(events.iter());
        let events = SequencedEvents { first_sequence, digest, events, is_resent, client };
        let limit = self.config.transaction_bytes;
        let admit = |bytes| {
            let bytes =
                connection.staged.lock().admit(transaction, topic_partition, bytes, limit)?;
            let request = StagingRequest { seniority: (transaction.began, producer.id), bytes };
            self.backend.admit_staging(topic_partition, request).map_err(TransactionError::Refused)
        };
        let position =
            transaction.stage(self, from, &target, events, admit).await.map_err(error)?;
        Ok(style.base_offset(position, end))
    }
}

/// The producer of a transactional record batch, and its first sequence number.
fn producer_of(produced: &ProducedBatch) -> Result<(ProducerEpoch, u32), KafkaError> {
    let sequence = produced.sequence.filter(|_| produced.is_transactional);
    let why = "a request with a transactional ID may have only transactional records";
    let ProducerSequence { producer, epoch, first, .. } =
        sequence.ok_or_else(|| KafkaError::new(Code::InvalidRecord, why))?;
    Ok((ProducerEpoch { id: producer, epoch }, first))
}

fn error(error: TransactionError) -> KafkaError {
    let code = match &error {
        TransactionError::Contended | TransactionError::MayBeLate => RETRY_UNCHANGED,
        TransactionError::Refused(reason) => return reason.clone().into(),
        // The records may have been staged, and a retry will find that out.
        TransactionError::Unavailable(_) => Code::RequestTimedOut,
        // On `MESSAGE_TOO_LARGE` Java's producer would split the record batch, and try again.
        TransactionError::Invalid(Invalid::TooLarge { what, .. })
            if what.starts_with("a transaction") =>
        {
            Code::RecordListTooLarge
        }
        other => crate::transactions::code(other, false),
    };
    KafkaError::new(code, error)
}
