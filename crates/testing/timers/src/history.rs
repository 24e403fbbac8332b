//! Every request that the workload made, and every answer to it.

use std::time::Duration;

use kore_model::{Batch, FinalOutcome, Request, Response};

use crate::short_ids::ShortId;

/// One sending of a request. It may have several answers, if it went to several nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallId(pub(crate) usize);

/// The record of a run. Its times all come from one clock.
#[derive(Debug, Default)]
pub struct History {
    pub(crate) batches: Vec<SentBatch>,
    pub(crate) calls: Vec<Call>,
    pub(crate) short_ids: Vec<ShortId>,
}

#[derive(Debug)]
pub(crate) struct SentBatch {
    pub batch: Batch,
    /// When its first copy was sent.
    pub sent: Duration,
    /// The first final answer, and when it came.
    pub outcome: Option<(Duration, FinalOutcome)>,
}

#[derive(Debug)]
pub(crate) struct Call {
    pub request: Request,
    /// The batch that it sends, inspects or cancels.
    pub batch: Option<usize>,
    /// The same for a batch whose ID expires.
    pub short_id: Option<usize>,
    pub sent: Duration,
    pub answers: Vec<Response>,
}

impl History {
    pub fn request(&self, call: CallId) -> &Request {
        &self.calls[call.0].request
    }

    pub(crate) fn begin_short(&mut self, request: Request, number: usize, now: Duration) -> CallId {
        let call = self.begin(request, None, now);
        self.calls[call.0].short_id = Some(number);
        call
    }

    pub(crate) fn begin(
        &mut self,
        request: Request,
        batch: Option<usize>,
        now: Duration,
    ) -> CallId {
        self.calls.push(Call { request, batch, short_id: None, sent: now, answers: Vec::new() });
        CallId(self.calls.len() - 1)
    }

    /// Records an answer. Returns the batch if this is the first to say that it committed.
    pub(crate) fn answered(
        &mut self,
        call: CallId,
        response: Response,
        now: Duration,
    ) -> Option<usize> {
        let call = &mut self.calls[call.0];
        call.answers.push(response.clone());
        if let Some(short_id) = call.short_id.map(|number| &mut self.short_ids[number]) {
            short_id.answered(&response);
            short_id.is_settled |= matches!(
                (&call.request, &response),
                (
                    Request::Cancel(_),
                    Response::Final(_)
                        | Response::Replayed(_)
                        | Response::Unknown(kore_model::UnknownOutcome::TooOld)
                )
            );
        }
        let (Response::Final(outcome) | Response::Replayed(outcome)) = response else {
            return None;
        };
        let number = call.batch.filter(|&number| self.batches[number].outcome.is_none())?;
        let (_, outcome) = self.batches[number].outcome.insert((now, outcome));
        outcome.is_ok().then_some(number)
    }
}
