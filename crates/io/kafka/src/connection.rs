//! One client's connection. Its requests are answered in the order that they arrived.
//!
//! Produce requests run concurrently, because some clients send one for each partition. Any other
//! request waits for those before it, and runs alone.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::poll_immediate;
use futures::stream::FuturesOrdered;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{
    ConsumerGroupHeartbeatRequest, ProduceRequest, SaslAuthenticateResponse, SaslHandshakeResponse,
};
use kore_budget::{Evictor, LogLimit, MemoryClaim};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::{JoinError, JoinHandle};
use tokio::time::{Instant, sleep_until};
use tracing::{debug, warn};

use crate::error::CloseReason;
use crate::fetch::FetchSession;
use crate::frame::RequestFrames;
use crate::listing::ListingWriter;
use crate::produce::{ProduceOrder, UnknownOffset};
use crate::read_queue::Turn;
use crate::request::{self, KafkaRequest, RequestBody, RequestHead};
use crate::requester::Requester;
use crate::response::EncodedResponse;
use crate::topic_partition::partitions_of;
use crate::transactions::Sender;
use crate::{Broker, BrokerBackend, QuotaClass, cluster};

/// The most produce requests in flight. At this limit the connection is not read.
const PRODUCING_MAX: usize = 256;
/// A connection may have this many small requests under way that do not count against the budget.
const UNCOUNTED_MAX: usize = 8;
const SMALL_BYTES: usize = 16 << 10;

/// A produce request's response, or `None` for `acks=0`. The request's memory claim is held until
/// the response is sent.
type ProduceResult = Result<Option<(EncodedResponse, MemoryClaim)>, CloseReason>;

struct Connection<H: BrokerBackend, W> {
    broker: Arc<Broker<H>>,
    caller: IpAddr,
    outgoing: W,
    has_hung_up: fn(&W) -> bool,
    /// The memory claim of the response that is being sent.
    unsent: MemoryClaim,
    /// The produce requests in flight. Each is a task, so that it finishes and releases shared
    /// memory even if its client stops reading.
    producing: FuturesOrdered<JoinHandle<ProduceResult>>,
    produce_order: ProduceOrder,
    /// The end of the `throttle_time_ms` that the last Produce was given, if it had one.
    throttled_until: Option<Instant>,
    unknown_offset: UnknownOffset,
    sender: Sender,
    session: FetchSession<H>,
}

impl<H: BrokerBackend> Broker<H> {
    /// Serves one connection until it ends. `has_hung_up` says whether the client has closed it,
    /// even if some of its requests are still unread. `unknown_offset` is from its login, if it had one.
    pub async fn serve<W: AsyncWrite + Unpin + Sync>(
        self: Arc<Self>,
        incoming: impl AsyncRead + Unpin,
        outgoing: W,
        has_hung_up: fn(&W) -> bool,
        caller: SocketAddr,
        unknown_offset: UnknownOffset,
    ) {
        let Some(_slot) = self.memory.connection_slot(self.backend.user()) else {
            return debug!(%caller, "turned away a Kafka connection, as there are too many");
        };
        let evictor = Evictor::default();
        let frames = RequestFrames::new(
            incoming,
            self.memory.requests.claim(&evictor),
            self.read_queue.clone(),
        );
        let unsent = self.memory.responses.claim(&evictor);

        let connection = Connection {
            sender: Sender::new(&*self, unknown_offset),
            broker: self,
            caller: caller.ip(),
            outgoing,
            has_hung_up,
            unsent,
            producing: FuturesOrdered::new(),
            produce_order: ProduceOrder::default(),
            throttled_until: None,
            unknown_offset,
            session: FetchSession::default(),
        };
        let served = tokio::select! {
            biased;
            why = evictor.evicted() => Err(why.into()),
            served = connection.run(frames) => served,
        };
        match served {
            Ok(()) => {}
            Err(CloseReason::Io(error)) if matches!(error.kind(), BrokenPipe | ConnectionReset) => {
                debug!(%caller, %error, "lost a Kafka connection");
            }
            Err(why) => {
                static LIMIT: LogLimit = LogLimit::new();
                if let Some(skipped) = LIMIT.admit() {
                    warn!(%caller, %why, skipped, "closed a Kafka connection");
                }
            }
        }
    }
}

impl<H: BrokerBackend, W: AsyncWrite + Unpin + Sync> Connection<H, W> {
    async fn run(
        mut self,
        mut frames: RequestFrames<impl AsyncRead + Unpin>,
    ) -> Result<(), CloseReason> {
        let mut was_counted = false;
        loop {
            let has_room = self.producing.len() < PRODUCING_MAX
                && (self.producing.is_empty()
                    || !was_counted
                    || frames.is_arriving()
                    || self.broker.read_queue.may_read_ahead());
            tokio::select! {
                Some(produced) = self.producing.next() => {
                    let sending = pin!(self.acknowledge(produced));
                    frames.step_aside_for(sending).await?;
                }
                frame = frames.next(), if has_room => {
                    let Some((frame, mut claim, turn)) = frame? else { return self.drain().await };
                    let frame_bytes = frame.len();
                    let request = KafkaRequest::decode(frame)?;
                    let bytes = request.bytes.max(claim.bytes());
                    was_counted = bytes > SMALL_BYTES || self.producing.len() >= UNCOUNTED_MAX;
                    if was_counted {
                        claim.set(bytes)?;
                    }
                    // Throttle only after the whole request has arrived, or the wait would count as
                    // the sender's stall.
                    let turn = self.throttle(&request.body, frame_bytes, turn).await?;
                    self.handle(request, claim, turn).await?;
                }
            }
        }
    }

    /// Awaits the user's quota, and a throttle that the producer has not heeded. Only a Produce that need not wait keeps its turn.
    async fn throttle(
        &mut self,
        body: &RequestBody,
        bytes: usize,
        mut turn: Turn,
    ) -> Result<Turn, CloseReason> {
        if let Some(until) =
            self.throttled_until.take_if(|_| matches!(body, RequestBody::Produce(_)))
        {
            turn = None;
            self.drain().await?;
            sleep_until(until).await;
        }
        let class = quota_class(body);
        let mut quota = pin!(self.broker.backend.throttle(bytes, class));
        if poll_immediate(&mut quota).await.is_some() {
            return Ok(turn.filter(|_| matches!(body, RequestBody::Produce(_))));
        }
        drop(turn);
        quota.await;
        // Its records would use up the quota that the client's next try is waiting for.
        if class == QuotaClass::Fetch && (self.has_hung_up)(&self.outgoing) {
            return Err(CloseReason::Abandoned);
        }
        Ok(None)
    }

    async fn handle(
        &mut self,
        request: KafkaRequest,
        claim: MemoryClaim,
        turn: Turn,
    ) -> Result<(), CloseReason> {
        let KafkaRequest { head, body, .. } = request;
        if !matches!(body, RequestBody::Produce(_)) {
            self.drain().await?;
        }
        let has_hung_up = || (self.has_hung_up)(&self.outgoing);
        if is_harmful_if_late(&body) && has_hung_up() {
            return Err(CloseReason::Abandoned);
        }
        let (broker, head, sender) = (&self.broker, &head, &self.sender);
        let listing = |socket, claim| ListingWriter { head, socket, claim };
        let response = match body {
            RequestBody::Produce(it) => return self.produce(head.clone(), it, claim, turn).await,
            RequestBody::ApiVersions(unknown_offset) => {
                self.unknown_offset = unknown_offset;
                self.sender.is_named = unknown_offset.is_named();
                api_versions(head)
            }
            RequestBody::InitProducerId(it) => EncodedResponse::new(
                head,
                &Box::pin(broker.init_producer_id(head, sender, it)).await,
            ),
            RequestBody::AddPartitionsToTxn(it) => EncodedResponse::new(
                head,
                &Box::pin(broker.add_partitions_to_txn(head, sender, it)).await,
            ),
            RequestBody::AddOffsetsToTxn(it) => EncodedResponse::new(
                head,
                &Box::pin(broker.add_offsets_to_txn(head, sender, it)).await,
            ),
            RequestBody::TxnOffsetCommit(it) => EncodedResponse::new(
                head,
                &Box::pin(broker.txn_offset_commit(head, sender, it)).await,
            ),
            RequestBody::EndTxn(it) => {
                EncodedResponse::new(head, &Box::pin(broker.end_txn(head, sender, it)).await)
            }
            RequestBody::ListTransactions(it) => {
                EncodedResponse::new(head, &Box::pin(broker.list_transactions(it)).await)
            }
            RequestBody::DescribeProducers(it) => {
                EncodedResponse::new(head, &Box::pin(broker.describe_producers(it)).await)
            }
            RequestBody::DescribeTransactions(it) => {
                return Box::pin(
                    broker.describe_transactions(it, listing(&mut self.outgoing, &mut self.unsent)),
                )
                .await;
            }
            RequestBody::Fetch(it) => {
                let may_deal = self.unknown_offset.leaves_dead_follower();
                self.session.fetch(broker, head, it, may_deal, claim).await
            }
            RequestBody::ListOffsets(it) => {
                EncodedResponse::new(head, &broker.list_offsets(it).await)
            }
            RequestBody::Metadata(it) => {
                return broker.metadata(it, listing(&mut self.outgoing, &mut self.unsent)).await;
            }
            RequestBody::CreateTopics(it) => {
                return Box::pin(
                    broker.create_topics(it, listing(&mut self.outgoing, &mut self.unsent)),
                )
                .await;
            }
            RequestBody::DeleteTopics(it) => EncodedResponse::new(
                head,
                &broker.delete_topics(it, &Requester::new(&has_hung_up)).await,
            ),
            RequestBody::DescribeConfigs(it) => {
                let map = broker.map_to_describe(&it, &Requester::new(&has_hung_up)).await;
                return Box::pin(broker.describe_configs(
                    it,
                    map,
                    listing(&mut self.outgoing, &mut self.unsent),
                ))
                .await;
            }
            RequestBody::AlterConfigs(it) => EncodedResponse::new(
                head,
                &broker.alter_configs(it, &Requester::new(&has_hung_up)).await,
            ),
            RequestBody::IncrementalAlterConfigs(it) => EncodedResponse::new(
                head,
                &broker.incremental_alter_configs(it, &Requester::new(&has_hung_up)).await,
            ),
            RequestBody::CreatePartitions(it) => EncodedResponse::new(
                head,
                &broker.create_partitions(it, &Requester::new(&has_hung_up)).await,
            ),
            RequestBody::DeleteRecords(it) => EncodedResponse::new(
                head,
                &broker.delete_records(it, &Requester::new(&has_hung_up)).await,
            ),
            RequestBody::DescribeCluster(it) => {
                EncodedResponse::new(head, &broker.describe_cluster(it).await)
            }
            RequestBody::DescribeLogDirs(it) => {
                return broker
                    .describe_log_dirs(it, listing(&mut self.outgoing, &mut self.unsent))
                    .await;
            }
            RequestBody::ListPartitionReassignments(it) => {
                return broker
                    .list_partition_reassignments(it, listing(&mut self.outgoing, &mut self.unsent))
                    .await;
            }
            RequestBody::DescribeAcls(it) => {
                EncodedResponse::new(head, &cluster::describe_acls(it))
            }
            RequestBody::FindCoordinator(it) => {
                EncodedResponse::new(head, &broker.find_coordinator(head, it).await)
            }
            RequestBody::JoinGroup(it) => {
                EncodedResponse::new(head, &broker.join_group(head, self.caller, it).await)
            }
            RequestBody::SyncGroup(it) => EncodedResponse::new(head, &broker.sync_group(it).await),
            RequestBody::Heartbeat(it) => EncodedResponse::new(head, &broker.heartbeat(it).await),
            RequestBody::LeaveGroup(it) => {
                EncodedResponse::new(head, &broker.leave_group(head, it).await)
            }
            RequestBody::ConsumerGroupHeartbeat(it) => {
                let response = broker.consumer_group_heartbeat(head, self.caller, it).await;
                EncodedResponse::new(head, &response)
            }
            RequestBody::ConsumerGroupDescribe(it) => {
                return Box::pin(
                    broker
                        .consumer_group_describe(it, listing(&mut self.outgoing, &mut self.unsent)),
                )
                .await;
            }
            RequestBody::OffsetCommit(it) => EncodedResponse::new(
                head,
                &broker.offset_commit(it, &Requester::new(&has_hung_up)).await,
            ),
            RequestBody::OffsetFetch(it) => {
                return Box::pin(
                    broker.offset_fetch(it, listing(&mut self.outgoing, &mut self.unsent)),
                )
                .await;
            }
            RequestBody::OffsetDelete(it) => EncodedResponse::new(
                head,
                &broker.offset_delete(it, &Requester::new(&has_hung_up)).await,
            ),
            RequestBody::ListGroups(it) => {
                EncodedResponse::new(head, &broker.list_groups(it).await)
            }
            RequestBody::DescribeGroups(it) => {
                return Box::pin(
                    broker.describe_groups(it, listing(&mut self.outgoing, &mut self.unsent)),
                )
                .await;
            }
            RequestBody::DeleteGroups(it) => EncodedResponse::new(
                head,
                &broker.delete_groups(it, &Requester::new(&has_hung_up)).await,
            ),
            // The connection has logged in already, or needs no login.
            RequestBody::SaslHandshake(_) => {
                let code = Code::IllegalSaslState.code();
                EncodedResponse::new(head, &SaslHandshakeResponse::default().with_error_code(code))
            }
            RequestBody::SaslAuthenticate(_) => {
                let code = Code::IllegalSaslState.code();
                EncodedResponse::new(
                    head,
                    &SaslAuthenticateResponse::default().with_error_code(code),
                )
            }
        };
        response?.send(&mut self.outgoing, &mut self.unsent).await
    }

    async fn produce(
        &mut self,
        head: RequestHead,
        it: ProduceRequest,
        claim: MemoryClaim,
        turn: Turn,
    ) -> Result<(), CloseReason> {
        let wants_response = it.acks != 0;
        let asked = it.topic_data.iter().map(partitions_of!(partition_data, index));
        let map = self.broker.map_with_topics(asked).await;
        let transaction = match it.transactional_id {
            Some(_) => Some(
                Box::pin(self.broker.transaction_of(
                    &map,
                    &head,
                    &self.sender,
                    &it,
                    self.unknown_offset,
                ))
                .await,
            ),
            None => None,
        };
        let response = self.broker.produce(
            &map,
            it,
            transaction.clone(),
            &mut self.produce_order,
            self.unknown_offset,
        );
        let pause = self.broker.backend.overload_pause();
        self.throttled_until = (!pause.is_zero()).then(|| Instant::now() + pause);
        let transaction = transaction.map(|it| (self.broker.clone(), it));
        self.producing.push_back(tokio::spawn(async move {
            let mut response = response.await.with_throttle_time_ms(pause.as_millis() as i32);
            if let Some((broker, transaction)) = transaction {
                Box::pin(broker.save_refusals(&transaction, &mut response)).await;
            }
            drop(turn);
            let mut results =
                response.responses.iter().flat_map(|topic| &topic.partition_responses);
            if wants_response {
                Ok(Some((EncodedResponse::new(&head, &response)?, claim)))
            } else if results.all(|result| result.error_code == 0) {
                Ok(None)
            } else {
                // With `acks=0`, closing the connection is the only way to make the producer
                // refresh its metadata.
                Err(CloseReason::UnackedProduceFailed)
            }
        }));
        Ok(())
    }

    async fn acknowledge(
        &mut self,
        produced: Result<ProduceResult, JoinError>,
    ) -> Result<(), CloseReason> {
        let Some((response, _claim)) = produced.expect("a panic ends the process")? else {
            return Ok(());
        };
        response.send(&mut self.outgoing, &mut self.unsent).await
    }

    /// Waits for the produce requests in flight, and sends their responses.
    async fn drain(&mut self) -> Result<(), CloseReason> {
        while let Some(produced) = self.producing.next().await {
            self.acknowledge(produced).await?;
        }
        Ok(())
    }
}

/// A client that tires of waiting closes its connection, and repeats its requests on another. These
/// have no sequence number, so a first copy that waited behind a slow request would undo whatever the
/// client has done since.
fn is_harmful_if_late(body: &RequestBody) -> bool {
    use RequestBody::*;
    matches!(
        body,
        OffsetCommit(_)
            | TxnOffsetCommit(_)
            | EndTxn(_)
            | InitProducerId(_)
            | OffsetDelete(_)
            | DeleteGroups(_)
            | DeleteTopics(_)
            | DeleteRecords(_)
            | AlterConfigs(_)
            | IncrementalAlterConfigs(_)
            // A late list of owned partitions could pass for a release. A late leave does no harm.
            | ConsumerGroupHeartbeat(ConsumerGroupHeartbeatRequest { member_epoch: 0.., .. })
    )
}

fn quota_class(body: &RequestBody) -> QuotaClass {
    use RequestBody::*;
    match body {
        Fetch(_) => QuotaClass::Fetch,
        FindCoordinator(_)
        | JoinGroup(_)
        | SyncGroup(_)
        | Heartbeat(_)
        | LeaveGroup(_)
        | ConsumerGroupHeartbeat(_)
        | OffsetCommit(_)
        | OffsetFetch(_) => QuotaClass::GroupCall,
        _ => QuotaClass::Other,
    }
}

/// Answers ApiVersions. A version that is too new is answered in version 0, which every client can
/// read. That answer offers only ApiVersions, so that the client asks again: version 0 has no features.
pub fn api_versions(head: &RequestHead) -> Result<EncodedResponse, CloseReason> {
    let mut response = request::api_versions();
    if request::is_served(head.key, head.version) {
        return EncodedResponse::new(head, &response);
    }
    response.api_keys.retain(|it| it.api_key == head.key as i16);
    let response = response.with_error_code(Code::UnsupportedVersion.code());
    EncodedResponse::new(&RequestHead { version: 0, ..head.clone() }, &response)
}
