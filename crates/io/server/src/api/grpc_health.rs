//! gRPC's standard health service, which reports the same as `/readyz`.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use kore_budget::FairPool;
use kore_wire::pb::kore_server::SERVICE_NAME;
use kore_wire::status::to_status;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::Health;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::Api;
use super::http::readiness;
use crate::security::Principal;

/// How often a watch checks. This is well within the time for which a stopping node still answers.
const WATCH_PERIOD: Duration = Duration::from_millis(250);
/// Watches need no right, so they have a pool of their own, and take nothing from tails.
static WATCHES: LazyLock<FairPool> = LazyLock::new(|| FairPool::new(1024));

/// Implements `grpc.health.v1.Health`.
pub struct HealthService(pub Arc<Api>);

fn status(api: &Arc<Api>, service: &str) -> ServingStatus {
    match service {
        "" | SERVICE_NAME if readiness(Some(api)).is_ok() => ServingStatus::Serving,
        "" | SERVICE_NAME => ServingStatus::NotServing,
        _ => ServingStatus::ServiceUnknown,
    }
}

#[tonic::async_trait]
impl Health for HealthService {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        match status(&self.0, &request.get_ref().service) {
            ServingStatus::ServiceUnknown => Err(Status::not_found("there is no such service")),
            status => Ok(Response::new(HealthCheckResponse { status: status.into() })),
        }
    }

    /// Like a tail, a watch counts as a request and as a connection against its user's quotas.
    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        let principal = request.extensions().get().cloned().unwrap_or(Principal::UNCHECKED);
        let auth = &self.0.node.auth;
        auth.charge(&principal, 0)
            .and_then(|()| auth.count_stream(&principal))
            .map_err(to_status)?;
        let permit = WATCHES.take(principal.user(), 1);
        let permit = permit.ok_or_else(|| Status::resource_exhausted("too many watches"))?;
        // Only the name of our own service is kept, since any other may be megabytes long.
        let service = request.into_inner().service;
        let service = ["", SERVICE_NAME].into_iter().find(|it| *it == service).unwrap_or("unknown");
        let watch = (self.0.clone(), service, permit, principal);
        let changes = stream::unfold((watch, None), async |(watch, last_sent)| {
            loop {
                let status = status(&watch.0, watch.1);
                if Some(status) != last_sent {
                    let response = HealthCheckResponse { status: status.into() };
                    return Some((Ok(response), (watch, Some(status))));
                }
                tokio::time::sleep(WATCH_PERIOD).await;
            }
        });
        Ok(Response::new(changes.boxed()))
    }
}
