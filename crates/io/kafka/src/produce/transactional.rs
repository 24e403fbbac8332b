//! A transactional producer's Produce request, whose records are staged and get no offsets yet.

use std::sync::Arc;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use kafka_protocol::protocol::StrBytes;
use kore_control::{ClusterMap, Permission, Right};
use kore_model::{Batch, Invalid, Offset};
use kore_transactions::{
    ClientKind, ProducerConnection, ProducerEpoch, SequencedEvents, StagedPosition, StagingTarget,
    Transaction, TransactionError,
};

use super::client_kind::Software;
use super::produced_batch::ClaimedHeader;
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
    id: StrBytes,
    /// One for each of the request's partitions, in order. It is `None` if that cannot be staged.
    batches: Vec<Option<(StagingTarget, ProducerSequence)>>,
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
        let id = request.transactional_id.clone().unwrap_or_default().0;
        let coordinator = self.coordinator(&id)?;
        let mut all = request.topic_data.iter().flat_map(|topic| &topic.partition_data);
        let first = all.next().and_then(|it| it.records.as_deref()).unwrap_or_default();
        let first = ClaimedHeader::read(first)?;
        let producer = producer_of(Some(first.sequence), first.is_transactional())?.0;
        let client = unknown.software.kind(head, &first, self.is_kafkajs(head, sender));
        let batches = request.topic_data.iter().flat_map(|topic| {
            let may_write = self.backend.allows(Permission::stream(Right::Write, &topic.name));
            topic.partition_data.iter().map(move |it| {
                let to = TopicPartition::find(map, &topic.name, it.index).ok();
                let to = self.staging_target(map, &to.filter(|_| may_write)?).ok()?;
                Some((to, ClaimedHeader::read(it.records.as_deref()?).ok()?.sequence))
            })
        });
        let batches = Vec::from_iter(batches);
        let targets = Vec::from_iter(batches.iter().flatten().map(|it| it.0.clone()));
        let transaction = if head.version >= ADDS_PARTITIONS_SINCE {
            coordinator.add_partitions(&sender.connection, producer, &targets).await
        } else {
            coordinator.open_transaction(producer, &targets).await
        };
        if let Err(TransactionError::Invalid(_)) = transaction {
            match coordinator.open_transaction(producer, &[]).await {
                Err(TransactionError::WrongState) => {}
                open => coordinator.forbid_commit(&open.map_err(error)?).await.map_err(error)?,
            }
        }
        let transaction = transaction.map_err(error)?;
        if client == ClientKind::Repeating {
            let records = batches.iter().flatten().map(|(to, sequence)| (to, sequence.first));
            transaction.check_records(&sender.connection, records).map_err(error)?;
        }
        let (style, from) = (OffsetStyle::of(head, unknown), sender.connection.clone());
        Ok(Arc::new(TransactionalProduce { id, batches, transaction, style, client, from }))
    }

    /// Saves each of the response's refusals, so that the transaction cannot commit without those records.
    /// One that cannot be saved gives way to an error on which the client sends its records again.
    pub(crate) async fn save_refusals(
        &self,
        found: &FoundTransaction,
        response: &mut ProduceResponse,
    ) {
        let answers = response.responses.iter_mut().flat_map(|it| &mut it.partition_responses);
        let mut saved = Ok(());
        for (nth, answer) in answers.enumerate() {
            let Some(code) = Code::try_from_code(answer.error_code).filter(|&it| is_final(it))
            else {
                continue;
            };
            if saved.is_ok() {
                let found = found.as_deref().map_err(KafkaError::clone);
                saved = async { self.save_refusal(found?, nth, code).await }.await;
                saved = saved.or_else(|it| if is_final(it.code) { Ok(()) } else { Err(it) });
            }
            if saved.is_err() {
                (answer.error_code, answer.error_message) = KafkaError::code_and_message(&saved);
            }
        }
    }

    async fn save_refusal(
        &self,
        TransactionalProduce { id, batches, transaction, client, .. }: &TransactionalProduce,
        nth: usize,
        code: Code,
    ) -> Result<(), KafkaError> {
        let added =
            batches[nth].as_ref().filter(|it| transaction.partitions().any(|to| *to == it.0));
        let may_split = |count| count > 1 && *client == ClientKind::Repeating;
        let saved = match (code, added) {
            // The request is of a transaction that has ended.
            (Code::InvalidTxnState | Code::InvalidProducerEpoch, _) => Ok(()),
            (_, Some((to, it)))
                if code == Code::OutOfOrderSequenceNumber
                    || (code == Code::MessageTooLarge && may_split(it.count)) =>
            {
                transaction.note_owed(self, to, it.first, it.count).await
            }
            _ => self.coordinator(id)?.forbid_commit(transaction).await,
        };
        saved.map_err(error)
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
        let TransactionalProduce { ref transaction, style, client, ref from, .. } = **found;
        let (producer, first_sequence) = producer_of(produced.sequence, produced.is_transactional)?;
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
fn producer_of(
    sequence: Option<ProducerSequence>,
    is_transactional: bool,
) -> Result<(ProducerEpoch, u32), KafkaError> {
    let sequence = sequence.filter(|it| is_transactional && it.producer >= 0);
    let why = "a request with a transactional ID may have only transactional records";
    let ProducerSequence { producer, epoch, first, .. } =
        sequence.ok_or_else(|| KafkaError::new(Code::InvalidRecord, why))?;
    Ok((ProducerEpoch { id: producer, epoch }, first))
}

/// Whether a client may give up a record batch that gets this code. Python's do so for a wrong checksum.
fn is_final(code: Code) -> bool {
    !code.is_retriable() || code == Code::CorruptMessage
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
