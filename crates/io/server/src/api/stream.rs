//! A pipeline as a gRPC stream.
//!
//! One poll both reads calls and yields answers. A client that stops reading answers is no longer
//! polled, and so its calls are no longer read.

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
use crate::shared::inbox::Charge;
use crate::shared::response_queue::Dues;
use crate::shared::responses::Outlet;

/// So that a flood of calls does not keep answers waiting.
const CALLS_PER_POLL: usize = 256;

pub struct PipelineStream {
    api: Arc<Api>,
    principal: Principal,
    /// `None` once the client has sent its last.
    calls: Option<Streaming<pb::Call>>,
    dues: Arc<Dues>,
    unanswered: usize,
}

impl PipelineStream {
    pub(super) fn new(
        api: Arc<Api>,
        principal: Principal,
        calls: Request<Streaming<pb::Call>>,
    ) -> Self {
        let evictor = calls.extensions().get::<Evictor>().expect("every socket has one").clone();

        let dues = Arc::new(Dues::new(&api.memory, evictor));
        Self { api, principal, calls: Some(calls.into_inner()), dues, unanswered: 0 }
    }

    fn begin(&mut self, call: pb::Call) {
        let (charge, outlet) = (Charge::of(call.encoded_len()), Outlet::Stream(self.dues.clone()));
        let offer = self.api.begin(
            &self.principal,
            call.into(),
            charge,
            self.unanswered,
            clock::instant(),
            outlet,
        );
        if let Some(offer) = offer {
            self.api.node.inbox_of(&offer.job).offer([offer]);
        }
        self.unanswered += 1;
    }
}

impl Stream for PipelineStream {
    type Item = Result<pb::CallResponse, Status>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(due) = self.dues.pop(cx.waker()) {
            self.unanswered -= 1;
            return Poll::Ready(Some(Ok(due.into_answer(&self.api.node))));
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
