//! ListTransactions and DescribeTransactions.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::describe_transactions_response::{self as described, TopicData};
use kafka_protocol::messages::list_transactions_response as listed;
use kafka_protocol::messages::{
    DescribeTransactionsRequest, DescribeTransactionsResponse, ListTransactionsRequest,
    ListTransactionsResponse, TransactionalId,
};
use kore_control::{Permission, Right};
use kore_model::transaction::TransactionRequest;
use kore_model::{PartitionId, Response};
use kore_transactions::{Transaction, TransactionCoordinator, TransactionHost, TransactionState};
use tokio::io::AsyncWrite;

use super::code;
use crate::error::CloseReason;
use crate::listing::ListingWriter;
use crate::topic_partition::text;
use crate::{Broker, BrokerBackend};

/// All of Kafka's states. A filter may name those that never occur here.
const STATES: [&str; 8] = [
    "Empty",
    "Ongoing",
    "CompleteCommit",
    "CompleteAbort",
    "PrepareCommit",
    "PrepareAbort",
    "PrepareEpochFence",
    "Dead",
];
/// How many partitions are scanned at once.
const SCANS_MAX: usize = 16;

impl<H: BrokerBackend> Broker<H> {
    /// Lists the transactional IDs whose rows this node leads. A client asks every node.
    pub(crate) async fn list_transactions(
        &self,
        request: ListTransactionsRequest,
    ) -> ListTransactionsResponse {
        let partitions = (0..self.backend.map().catalog.partitions).map(PartitionId);
        let led = partitions.filter(|&it| self.backend.leader(it) == Some(self.backend.id()));
        let scans = stream::iter(led.collect_vec()).map(|it| self.list_on(it, &request));
        let listed: Result<Vec<_>, Code> = scans.buffered(SCANS_MAX).try_concat().await;
        let unknown = request.state_filters.iter().filter(|it| !STATES.contains(&it.as_str()));
        let response = ListTransactionsResponse::default();
        match listed {
            Ok(all) => response
                .with_transaction_states(all)
                .with_unknown_state_filters(unknown.cloned().collect()),
            Err(code) => response.with_error_code(code.code()),
        }
    }

    async fn list_on(
        &self,
        partition: PartitionId,
        request: &ListTransactionsRequest,
    ) -> Result<Vec<listed::TransactionState>, Code> {
        let (mut all, now) = (Vec::new(), self.backend.now());
        let ListTransactionsRequest { state_filters, producer_id_filters, .. } = request;
        let mut cursor = Default::default();
        loop {
            let Response::Scanned(page) =
                self.call(TransactionRequest::List { partition, cursor }).await
            else {
                return Err(Code::CoordinatorLoadInProgress);
            };
            for row in page.rows {
                let id = String::from_utf8_lossy(row.routing_key.as_deref().unwrap_or_default());
                let it = match Transaction::decode(&row.row.value) {
                    _ if !self.may_describe_transaction(&id) => continue,
                    Some(it) if it.may_have_timed_out(now) => self.read_transaction(&id).await?,
                    it => it,
                };
                let Some(it) = it else { continue };
                let state = text(state_name(&it));
                let age = now.0 as i64 - it.began.0 as i64;
                if (state_filters.is_empty() || state_filters.contains(&state))
                    && (producer_id_filters.is_empty()
                        || producer_id_filters.contains(&it.producer.id.into()))
                    && (request.duration_filter < 0 || age > request.duration_filter)
                {
                    let listed =
                        listed::TransactionState::default().with_transactional_id(text(id));
                    all.push(
                        listed
                            .with_producer_id(it.producer.id.into())
                            .with_transaction_state(state),
                    );
                }
            }
            if page.is_done {
                return Ok(all);
            }
            cursor = page.cursor;
        }
    }

    pub(crate) async fn describe_transactions(
        &self,
        request: DescribeTransactionsRequest,
        out: ListingWriter<'_, impl AsyncWrite + Unpin>,
    ) -> Result<(), CloseReason> {
        let all =
            stream::iter(request.transactional_ids.into_iter().unique()).then(|id| async move {
                let failed = |code: Code| {
                    described::TransactionState::default().with_error_code(code.code())
                };
                let described = self.describe_transaction(&id).await.unwrap_or_else(failed);
                described.with_transactional_id(id)
            });
        out.gather(all, |all| DescribeTransactionsResponse::default().with_transaction_states(all))
            .await
    }

    async fn describe_transaction(
        &self,
        id: &TransactionalId,
    ) -> Result<described::TransactionState, Code> {
        if !self.may_describe_transaction(id) {
            let allowed = self.backend.authorize(Permission::transaction(Right::Read, id));
            allowed.or(Err(Code::TransactionalIdAuthorizationFailed))?;
        }
        let it = self.read_transaction(id).await?.ok_or(Code::TransactionalIdNotFound)?;
        let shown = it.partitions().filter(|it| self.may_describe(&it.stream));
        let by_topic = shown.chunk_by(|it| &it.stream);
        let topics = by_topic.into_iter().map(|(topic, all)| {
            let partitions = all.map(|it| it.partition.0 as i32).collect();
            TopicData::default().with_topic(text(topic)).with_partitions(partitions)
        });
        Ok(described::TransactionState::default()
            .with_transaction_state(text(state_name(&it)))
            .with_transaction_timeout_ms(it.timeout.as_millis() as i32)
            .with_transaction_start_time_ms(if it.is_open() { it.began.0 as i64 } else { -1 })
            .with_producer_id(it.producer.id.into())
            .with_producer_epoch(it.producer.epoch)
            .with_topics(topics.collect()))
    }

    /// Reads the ID's row, and aborts its transaction if that has timed out.
    async fn read_transaction(&self, id: &str) -> Result<Option<Transaction>, Code> {
        let coordinator = TransactionCoordinator::new(self, id).or(Err(Code::InvalidRequest))?;
        coordinator.describe().await.map_err(|it| code(&it, true))
    }

    fn may_describe_transaction(&self, id: &str) -> bool {
        [Right::Read, Right::Write]
            .iter()
            .any(|&it| self.backend.allows(Permission::transaction(it, id)))
    }
}

fn state_name(transaction: &Transaction) -> &'static str {
    match transaction.state {
        TransactionState::Empty => "Empty",
        TransactionState::Ongoing | TransactionState::AbortOnly => "Ongoing",
        TransactionState::Committed => "CompleteCommit",
        TransactionState::Aborted => "CompleteAbort",
    }
}
