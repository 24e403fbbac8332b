//! Implements the `Kore` service of `proto/`: converts each RPC to the model's types, and its
//! result back. [`super::grpc_login`] has already checked the token, and the right on the cluster
//! if the method needs one.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use kore_control::{Permission, RebuildOrder, Right};
use kore_model::group::GroupError;
use kore_model::{Invalid, NotAttempted, RaftGroupId, Response};
use kore_node::{Input, WorkerId};
use kore_wire::pb::UpgradeStep;
use kore_wire::pb::kore_server::Kore;
use kore_wire::status::{to_result, to_status};
use kore_wire::{AlterCluster, Call, CallResponse, Fetch, GroupCall, Page, Push, TailRequest, pb};
use prost::Message;
use tonic::{Request, Status, Streaming};
use tracing::warn;

use super::grpc_login::GrpcConnection;
use super::grpc_pipeline::PipelineStream;
use super::{Api, TaskPermit};
use crate::security::Principal;
use crate::shared::inbox::RequestCost;

type Reply<T> = Result<tonic::Response<T>, Status>;

/// The gRPC methods, as a thin layer over [`Api`].
pub struct GrpcService(pub(super) Arc<Api>);

impl GrpcService {
    /// Reserves memory for the message, and validates it.
    fn admit<M: Message, T>(
        &self,
        principal: &Principal,
        message: M,
    ) -> Result<(T, TaskPermit), NotAttempted>
    where
        T: TryFrom<M, Error: Into<NotAttempted>>,
    {
        let permit = self.0.reserve_task(principal, RequestCost::of(message.encoded_len()));
        let admitted =
            permit.and_then(|permit| Ok((T::try_from(message).map_err(Into::into)?, permit)));
        admitted.inspect_err(crate::metrics::not_attempted)
    }

    /// Returns the principal that the login layer found from the request's token.
    fn principal<M>(&self, request: &Request<M>) -> Result<Principal, Status> {
        match request.extensions().get::<Principal>() {
            Some(principal) => Ok(principal.clone()),
            None if !self.0.node.security.is_on() => Ok(Principal::UNCHECKED),
            None => Err(to_status(Invalid::Unauthenticated.into())),
        }
    }

    /// Authorizes, audits and runs an admin action that concerns this node alone.
    async fn audited_action(
        &self,
        request: &Request<impl Sync>,
        action: &str,
        run: impl FnOnce(),
    ) -> Reply<pb::Unit> {
        let attempt = || {
            run();
            Ok(())
        };
        self.audited_attempt(request, Permission::cluster(Right::Admin), action, attempt).await
    }

    /// The same, for an action that the node may refuse.
    async fn audited_attempt(
        &self,
        request: &Request<impl Sync>,
        needed: Permission<'_>,
        action: &str,
        run: impl FnOnce() -> Result<(), Invalid>,
    ) -> Reply<pb::Unit> {
        let principal = self.principal(request)?;
        self.0.node.auth.check_in_touch(&principal).map_err(to_status)?;
        let done =
            self.0.node.auth.audited(&principal, needed, action, async { run() }, |result| {
                match result {
                    Ok(()) => "done".into(),
                    Err(why) => why.to_string(),
                }
            });
        done.await.and_then(|result| result).map_err(|why| to_status(why.into()))?;
        reply(pb::Unit {})
    }

    async fn call(&self, request: Request<impl Into<pb::Call>>) -> Reply<pb::CallResponse> {
        let principal = self.principal(&request)?;
        match self.admit::<pb::Call, Call>(&principal, request.into_inner().into()) {
            Ok((call, permit)) => {
                let request = call.request.clone();
                let responding = self.0.call(&principal, call, permit);
                let response = self.0.node.network_delay.around(responding).await;
                let key = match (&request, &response.response) {
                    (
                        kore_model::Request::Batch(batch),
                        Response::Final(Err(why)) | Response::Replayed(Err(why)),
                    ) => why.key(batch),
                    _ => None,
                };
                reply(to_result(response, key)?)
            }
            Err(why) => unary_response(Response::NotAttempted(why)),
        }
    }
}

#[tonic::async_trait]
impl Kore for GrpcService {
    type PipelineStream = BoxStream<'static, Result<pb::CallResponse, Status>>;
    type TailStream = BoxStream<'static, Result<pb::Push, Status>>;

    async fn batch(&self, mut request: Request<pb::BatchRequest>) -> Reply<pb::CallResponse> {
        let trace = request.metadata().get(kore_model::Batch::TRACEPARENT).cloned();
        if let (Some(trace), Some(batch)) = (trace, &mut request.get_mut().batch)
            && batch.traceparent.is_empty()
        {
            batch.traceparent = trace.to_str().unwrap_or_default().into();
        }
        self.call(request).await
    }

    async fn get(&self, request: Request<pb::GetRequest>) -> Reply<pb::CallResponse> {
        self.call(request).await
    }

    async fn end_offset(&self, request: Request<pb::EndOffsetRequest>) -> Reply<pb::CallResponse> {
        self.call(request).await
    }

    async fn inspect(&self, request: Request<pb::InspectRequest>) -> Reply<pb::CallResponse> {
        self.call(request).await
    }

    async fn cancel(&self, request: Request<pb::CancelRequest>) -> Reply<pb::CallResponse> {
        self.call(request).await
    }

    async fn scan(&self, request: Request<pb::ScanRequest>) -> Reply<pb::CallResponse> {
        self.call(request).await
    }

    async fn pipeline(&self, calls: Request<Streaming<pb::Call>>) -> Reply<Self::PipelineStream> {
        let responses = PipelineStream::new(self.0.clone(), self.principal(&calls)?, calls);
        reply(self.0.node.network_delay.responses(responses.boxed()))
    }

    async fn fetch(&self, request: Request<pb::FetchRequest>) -> Reply<pb::FetchResponse> {
        let (principal, decoded) = (self.principal(&request)?, request.get_ref().decoded);
        let page = match self.admit::<_, Fetch>(&principal, request.into_inner()) {
            Ok((fetch, permit)) => self.0.fetch(&principal, fetch, permit).await,
            Err(why) => Err(why),
        };
        match page {
            Ok(page) => reply(Ok(render(page, decoded)?)),
            Err(why) => reply(Err(why)),
        }
    }

    async fn tail(&self, request: Request<pb::TailRequest>) -> Reply<Self::TailStream> {
        let principal = self.principal(&request)?;
        let subscription = TailRequest::try_from(request.into_inner())
            .map_err(|invalid| Status::invalid_argument(invalid.to_string()))?;
        if subscription.from.is_empty() {
            // A clean end would look like a stream that has no more events.
            return Err(to_status(
                Invalid::Malformed("a tail must name a partition".into()).into(),
            ));
        }
        let decoded = subscription.decoded;
        let pushes = self.0.fanout.tail(&principal, subscription).await.map(
            move |Push { pages, stops, partitions }| {
                let pages = pages.into_iter().map(|page| render(page, decoded));
                let stops = stops.into_iter().map(Into::into).collect();
                Ok(pb::Push { pages: pages.collect::<Result<_, _>>()?, stops, partitions })
            },
        );
        reply(pushes.boxed())
    }

    async fn group(&self, request: Request<pb::GroupRequest>) -> Reply<pb::GroupResponse> {
        let principal = self.principal(&request)?;
        let from = request.extensions().get::<GrpcConnection>().map(|connection| connection.from);
        if request.get_ref().request.is_none() {
            return reply(Err(GroupError::Incompatible));
        }
        reply(match self.admit::<_, GroupCall>(&principal, request.into_inner()) {
            Ok((call, permit)) => {
                self.0.visible_group_response(&principal, call, from, permit.cost).await
            }
            Err(why) => Err(why.into()),
        })
    }

    async fn list_groups(&self, request: Request<pb::ListGroupsRequest>) -> Reply<pb::GroupList> {
        let principal = self.principal(&request)?;
        self.0.node.auth.charge(&principal, 0).map_err(to_status)?;
        reply(self.0.list_groups(&principal, request.into_inner().options.into()).await)
    }

    async fn alter_cluster(
        &self,
        request: Request<pb::AlterClusterRequest>,
    ) -> Reply<pb::CallResponse> {
        let principal = self.principal(&request)?;
        unary_response(match self.admit::<_, AlterCluster>(&principal, request.into_inner()) {
            Ok((request, permit)) => self.0.alter_cluster(&principal, request, permit.cost).await,
            Err(why) => Response::NotAttempted(why),
        })
    }

    async fn list_users(&self, _: Request<pb::Unit>) -> Reply<pb::UserList> {
        reply(self.0.node.current_map().await.map_err(to_status)?.users.to_map())
    }

    async fn describe(
        &self,
        request: Request<pb::DescribeRequest>,
    ) -> Reply<pb::ClusterDescription> {
        let (principal, known_version) =
            (self.principal(&request)?, request.get_ref().known_version);
        self.0.node.auth.charge_description(&principal, known_version).map_err(to_status)?;
        reply(self.0.node.describe(known_version))
    }

    async fn node_status(&self, _: Request<pb::Unit>) -> Reply<pb::NodeStatus> {
        reply(self.0.status().await.encode(self.0.node.layout))
    }

    async fn node_sizes(&self, _: Request<pb::Unit>) -> Reply<pb::NodeSizes> {
        reply(self.0.sizes().await)
    }

    async fn node_activity(&self, _: Request<pb::Unit>) -> Reply<pb::NodeActivity> {
        reply(self.0.activity().await)
    }

    async fn trust_disk(&self, request: Request<pb::TrustDiskRequest>) -> Reply<pb::Unit> {
        let is_gone = request.get_ref().original_is_gone;
        let action = if is_gone { "trust disk whose original is gone" } else { "trust disk" };
        let saved = self.0.node.trusted.notified();
        let reply = self
            .audited_attempt(&request, Permission::cluster(Right::Admin), action, || {
                self.0.node.trust_disk(is_gone)
            })
            .await?;
        saved.await;
        Ok(reply)
    }

    async fn rebuild(&self, request: Request<pb::RebuildRequest>) -> Reply<pb::Unit> {
        let (node, orders) = (&self.0.node, &request.get_ref().orders);
        self.audited_action(&request, &format!("rebuild {} groups", orders.len()), || {
            for order in orders.iter().cloned().map(RebuildOrder::from) {
                node.inbox(node.worker_of(order.group)).post([Input::Rebuild(order)]);
            }
        })
        .await
    }

    async fn list_unsettled(
        &self,
        request: Request<pb::ListUnsettledRequest>,
    ) -> Reply<pb::UnsettledList> {
        let rebuilt = Arc::new(request.into_inner().rebuilt.into_iter().map(RaftGroupId).collect());
        let mut parts = Vec::new();
        for shard in self.0.node.shards() {
            parts.extend(shard.unsettled(Arc::clone(&rebuilt)).await.into_iter().map(Into::into));
        }
        reply(pb::UnsettledList { parts })
    }

    async fn accept_clocks(
        &self,
        request: Request<pb::AcceptClocksRequest>,
    ) -> Reply<pb::AcceptClocksResponse> {
        let mut is_accepted = self.0.node.clocks_accepted.subscribe();
        let after_pause = request.get_ref().after_pause;
        let action = if after_pause { "accept clocks after a pause" } else { "accept clocks" };
        self.audited_action(&request, action, || {
            let ahead_ms = self.0.node.view.clocks().median_ahead_ms;
            warn!(ahead_ms, after_pause, "an operator declares that the wall clocks are right");
            self.0.node.inbox(WorkerId::SYSTEM).post([Input::AcceptClocks { after_pause }]);
        })
        .await?;
        is_accepted.changed().await.expect("the node has the sender");
        let refused = !*is_accepted.borrow();
        reply(pb::AcceptClocksResponse { refused })
    }

    async fn upgrade(&self, request: Request<pb::UpgradeRequest>) -> Reply<pb::UpgradeStatus> {
        let refuse = |why| to_status(Invalid::Malformed(why).into());
        let pb::UpgradeRequest { step, release } = request.get_ref().clone();
        let step = UpgradeStep::try_from(step).map_err(|error| refuse(error.to_string()))?;
        let action = match step {
            UpgradeStep::Inspect => return reply(self.0.inspect_program().await),
            UpgradeStep::Prepare if self.0.quick_start.is_active() => None,
            UpgradeStep::Prepare => Some("prepare for the installed program"),
            UpgradeStep::Restart => Some("restart with the installed program"),
            UpgradeStep::Switch => Some("switch all nodes to their installed programs"),
        };
        let release = release.unwrap_or_default().into();
        if let Some(action) = action {
            let confirm = || self.0.node.upgrade.confirm(&release).map_err(Invalid::Malformed);
            self.audited_attempt(&request, Permission::cluster(Right::Admin), action, confirm)
                .await?;
        }
        reply(self.0.take_upgrade_step(step, release).await.map_err(refuse)?)
    }

    async fn backup(&self, request: Request<pb::BackupMessage>) -> Reply<pb::BackupMessage> {
        let from = request.extensions().get::<GrpcConnection>().map(|connection| connection.from);
        if self.0.backups.last_reader.is_new(from) {
            self.audited_attempt(&request, Permission::BACKUP, "read for a backup", || Ok(()))
                .await?;
        }
        let malformed = || Invalid::Malformed("this node runs another version of Kore".into());
        let body = kore_backup::protocol::decode(&request.get_ref().body);
        let body: kore_backup::protocol::NodeRequest =
            body.ok_or_else(|| to_status(malformed().into()))?;
        if body.needs_right_to_fence() {
            let is_new = self.0.backups.last_fencer.is_new(from);
            if is_new || !self.0.node.auth.allows(&self.principal(&request)?, Permission::FENCE) {
                let action = "raise or lift the fence for a standby";
                self.audited_attempt(&request, Permission::FENCE, action, || Ok(())).await?;
            }
        }
        let response = self.0.backup(body).await;
        reply(pb::BackupMessage { body: kore_backup::protocol::encode(&response) })
    }
}

fn reply<T>(value: impl Into<T>) -> Reply<T> {
    Ok(tonic::Response::new(value.into()))
}

fn unary_response(response: Response) -> Reply<pb::CallResponse> {
    reply(to_result(CallResponse { correlation_id: 0, generated_id: None, response }, None)?)
}

fn render(page: Page, decoded: bool) -> Result<pb::Page, Status> {
    if !decoded {
        return Ok(page.into());
    }
    page.decoded().map_err(|error| Status::data_loss(error.to_string()))
}
