//! Routes the calls of a pipeline, framed or gRPC. This is the hot path.
//!
//! Each call gets exactly one response, in any order, with the call's correlation ID. A `direct`
//! call needs no task, timer or channel of its own. See `journal/pipeline-transport.md`.

use std::sync::Arc;

use kore_model::group::{GroupError, GroupResult};
use kore_model::{Instant, NotAttempted, Request, Response, ScanView, UnknownOutcome};
use kore_node::Job;
use kore_wire::{
    AlterCluster, Call, CallResponse, DEFAULT_TIMEOUT, GroupCall, PipelineRequest, pb,
};

use super::{Api, TaskPermit};
use crate::metrics::{self, hot_keys};
use crate::peer::forwarder::may_be_in_newer_map;
use crate::security::Principal;
use crate::shared::inbox::{BUSY, RequestCost, Submission};
use crate::shared::response_queue::{copied_bytes, message_bytes};
use crate::shared::responses::{PendingResponse, ReplyTo, ResponseSink};

/// The most unanswered calls on one pipeline. More are refused as busy. To stop reading instead
/// would let one stuck partition block the calls to all others.
const UNANSWERED_MAX: usize = 1 << 16;
/// A response up to this size is not counted, because it takes about as much memory as its call
/// did.
const UNCOUNTED_BYTES: usize = 1 << 10;

/// Where a call runs: straight on its partition's worker, or on a task that may wait or forward it.
enum Route {
    Worker { job: Job, deadline: Instant },
    Task(Call, TaskPermit),
    Group(Box<GroupCall>, TaskPermit),
    AlterCluster(Box<AlterCluster>, TaskPermit),
}

impl Api {
    /// Starts one call, whose response will go to `sink`. If the call is for a worker, this returns
    /// the submission, which the caller must put in that worker's inbox.
    pub(super) fn begin(
        self: &Arc<Self>,
        principal: &Principal,
        request: PipelineRequest,
        cost: RequestCost,
        unanswered: usize,
        now: Instant,
        sink: ResponseSink,
    ) -> Option<Submission> {
        let (correlation_id, route) = match request {
            PipelineRequest::Call(call) if unanswered >= UNANSWERED_MAX => {
                (call.correlation_id, Err(BUSY))
            }
            PipelineRequest::Call(call) => {
                (call.correlation_id, self.route(principal, call, cost, now))
            }
            PipelineRequest::Term { correlation_id, .. } if unanswered >= UNANSWERED_MAX => {
                (correlation_id, Err(BUSY))
            }
            PipelineRequest::Term { correlation_id, partition } => {
                let route = self.node.auth.charge_term(principal).and_then(|()| {
                    let job = Job::term(&self.node.view.borrow_map(), partition)?;
                    Ok(Route::Worker { job, deadline: now + DEFAULT_TIMEOUT })
                });
                (correlation_id, route)
            }
            PipelineRequest::Group { correlation_id, .. }
            | PipelineRequest::AlterCluster { correlation_id, .. }
                if unanswered >= UNANSWERED_MAX =>
            {
                (correlation_id, Err(BUSY))
            }
            PipelineRequest::Group { correlation_id, call } => (
                correlation_id,
                self.reserve_task(principal, cost).map(|permit| Route::Group(call, permit)),
            ),
            PipelineRequest::UnknownGroupCall { correlation_id } => {
                sink.deliver(
                    self.count_group_result(correlation_id, Err(GroupError::Incompatible)),
                );
                return None;
            }
            PipelineRequest::AlterCluster { correlation_id, request } => {
                let permit = self.reserve_task(principal, cost);
                (correlation_id, permit.map(|permit| Route::AlterCluster(request, permit)))
            }
            PipelineRequest::Invalid { correlation_id, why } => (correlation_id, Err(why.into())),
            PipelineRequest::Describe { correlation_id, known_version } => {
                match self.node.auth.charge_description(principal, known_version) {
                    Ok(()) => {
                        sink.deliver(PendingResponse::Description {
                            correlation_id,
                            known_version,
                        });
                        return None;
                    }
                    Err(why) => (correlation_id, Err(why)),
                }
            }
        };
        match route {
            Ok(Route::Worker { job, deadline }) => {
                let reply_to = ReplyTo::Pipeline { sink, correlation_id };
                return Some(Submission { job: job.behind(unanswered), cost, deadline, reply_to });
            }
            Ok(Route::Task(call, permit)) => {
                let (api, principal) = (self.clone(), principal.clone());
                self.runtime.spawn(async move {
                    let is_read = is_plain_read(&call.request);
                    let reply = api.call(&principal, call, permit).await;
                    sink.deliver(api.count_forwarded(reply, is_read));
                });
            }
            Ok(Route::Group(call, permit)) => {
                let (api, principal) = (self.clone(), principal.clone());
                self.runtime.spawn(async move {
                    let result =
                        api.visible_group_response(&principal, *call, None, permit.cost).await;
                    sink.deliver(api.count_group_result(correlation_id, result));
                    drop(permit);
                });
            }
            Ok(Route::AlterCluster(request, permit)) => {
                let (api, principal) = (self.clone(), principal.clone());
                self.runtime.spawn(async move {
                    let response = api.alter_cluster(&principal, *request, permit.cost).await;
                    sink.deliver(PendingResponse::new(correlation_id, response));
                    drop(permit);
                });
            }
            Err(why) => {
                metrics::not_attempted(&why);
                sink.deliver(PendingResponse::new(correlation_id, Response::NotAttempted(why)));
            }
        }
        None
    }

    /// Counts a response against the bound on forwarded bytes. A call of a few bytes can bring back
    /// megabytes, faster than the client takes them.
    fn count_forwarded(&self, mut reply: CallResponse, is_read: bool) -> PendingResponse {
        let bytes = copied_bytes(&reply.response);
        if bytes > UNCOUNTED_BYTES {
            match self.forwarded_bytes.clone().try_acquire_many_owned(bytes as u32) {
                Ok(permit) => return PendingResponse::Copied(Box::new((reply, permit))),
                Err(_) if is_read => reply.response = Response::NotAttempted(BUSY),
                // The batch has run, so it cannot be refused. A retry will get its outcome.
                Err(_) => reply.response = Response::Unknown(UnknownOutcome::Interrupted),
            }
        }
        PendingResponse::Call(reply)
    }

    /// Like [`Self::count_forwarded`], for a group's response.
    fn count_group_result(&self, correlation_id: u64, result: GroupResult) -> PendingResponse {
        let response = Some(pb::call_response::Response::Group(Box::new(result.into())));
        let message = pb::CallResponse { correlation_id, response, ..Default::default() };
        let bytes = message_bytes(&message);
        let permit = (bytes > UNCOUNTED_BYTES)
            .then(|| self.forwarded_bytes.clone().try_acquire_many_owned(bytes as u32));
        match permit.transpose() {
            Ok(permit) => PendingResponse::Message(Box::new((message, permit))),
            Err(_) => {
                PendingResponse::new(correlation_id, Response::Unknown(UnknownOutcome::Interrupted))
            }
        }
    }

    fn route(
        &self,
        principal: &Principal,
        mut call: Call,
        cost: RequestCost,
        now: Instant,
    ) -> Result<Route, NotAttempted> {
        let is_audited = self.action_to_audit(&call.request) != Ok(None);
        // A scan's snapshot is taken and renewed by a task.
        let has_snapshot = matches!(&call.request, Request::Scan(it) if it.view != ScanView::Live);
        if call.options.direct
            && !is_audited
            && !has_snapshot
            && !matches!(&call.request, Request::Batch(it) if it.checks_offsets)
            && !principal.may_reroute(&call.request)
            && !self.node.auth.may_find_anothers_outcome(principal, &call.request)
        {
            self.node
                .auth
                .authorize_request(principal, &call.request)
                .map_err(|it| principal.refusal(it))?;
            let map = self.node.view.borrow_map();
            self.node.shares.admit(now, &map.catalog, &call.request, &mut call.options.ticket)?;
            self.node.auth.charge_request(principal, &call.request, cost.request_bytes())?;
            kore_model::limits::check_undated(&call.request)?;
            let given_id = principal.make_id_private(&mut call.request);
            match Job::new(&map, &call.request) {
                // The task waits for a claim, or refuses the batch.
                Ok(_) if self.key_claims.admit(&map, &call.request) != Ok(true) => {}
                Ok(_) if matches!(&call.request, Request::Scan(it) if it.is_merged(&map.catalog)) =>
                    {}
                Ok(job) => {
                    hot_keys::observe(&call.request);
                    let job = job
                        .coordinated_by(call.options.coordinator, map.layout())
                        .unconfirmed(call.options.unconfirmed);
                    return Ok(Route::Worker { job, deadline: now + call.options.timeout });
                }
                Err(invalid) if may_be_in_newer_map(&invalid) => {}
                // It may be a retry, which the task looks up.
                Err(_) if matches!(&call.request, Request::Batch(it) if it.id.is_some()) => {}
                Err(invalid) => return Err(invalid.into()),
            }
            // The task starts afresh, and must not make the ID private twice.
            if let Some((private, given)) = call.request.id_mut().zip(given_id) {
                *private = given;
            }
        }
        Ok(Route::Task(call, self.reserve_task(principal, cost)?))
    }
}

/// Whether the request changes nothing, so that it can be reported as not attempted after it has
/// run.
fn is_plain_read(request: &Request) -> bool {
    match request {
        Request::Batch(batch) => batch.id.is_none() && batch.is_read_only(),
        Request::Cancel(_) | Request::Snapshot(_) | Request::Transaction(_) => false,
        Request::Get(_) | Request::EndOffset { .. } | Request::Inspect(_) | Request::Scan(_) => {
            true
        }
    }
}
