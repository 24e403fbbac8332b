//! Serves a pipeline on a bidirectional gRPC stream.
//!
//! The same poll reads calls and yields responses, which gives backpressure: if a client stops
//! reading responses, its stream is no longer polled, and so its calls are no longer read.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::{Stream, StreamExt};
use kore_budget::Evictor;
use kore_wire::pb;
use prost::Message;
use tonic::{Request, Status, Streaming};

use super::Api;
use crate::os::clock;
use crate::security::Principal;
use crate::shared::inbox::RequestCost;
use crate::shared::response_queue::GrpcResponseQueue;
use crate::shared::responses::ResponseSink;

/// A poll yields after this many calls, so that a flood of them does not delay responses.
const CALLS_PER_POLL: usize = 256;

/// The responses of one gRPC pipeline. Polling it also starts the client's calls.
pub struct PipelineStream {
    api: Arc<Api>,
    principal: Principal,
    /// The client's calls, or `None` once it has sent its last.
    calls: Option<Streaming<pb::Call>>,
    responses: Arc<GrpcResponseQueue>,
    unanswered: usize,
}

impl PipelineStream {
    pub(super) fn new(
        api: Arc<Api>,
        principal: Principal,
        calls: Request<Streaming<pb::Call>>,
    ) -> Self {
        let evictor = calls.extensions().get::<Evictor>().expect("every socket has one").clone();

        let responses = Arc::new(GrpcResponseQueue::new(&api.memory, evictor));
        Self { api, principal, calls: Some(calls.into_inner()), responses, unanswered: 0 }
    }

    fn begin(&mut self, call: pb::Call) {
        let (cost, sink) =
            (RequestCost::of(call.encoded_len()), ResponseSink::Grpc(self.responses.clone()));
        let submission = self.api.begin(
            &self.principal,
            call.into(),
            cost,
            self.unanswered,
            clock::instant(),
            sink,
        );
        if let Some(submission) = submission {
            self.api.node.inbox_of(&submission.job).submit([submission]);
        }
        self.unanswered += 1;
    }
}

impl Stream for PipelineStream {
    type Item = Result<pb::CallResponse, Status>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(pending) = self.responses.pop(cx.waker()) {
            assert!(self.unanswered > 0, "a call must get only one response");
            self.unanswered -= 1;
            return Poll::Ready(Some(Ok(pending.into_proto(&self.api.node))));
        }
        for _ in 0..CALLS_PER_POLL {
            let Some(calls) = &mut self.calls else {
                return if self.unanswered == 0 { Poll::Ready(None) } else { Poll::Pending };
            };
            match ready!(calls.poll_next_unpin(cx)?) {
                Some(call) => self.begin(call),
                None => self.calls = None,
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}
