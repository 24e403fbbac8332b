//! Every request that the workload made, and every answer to it.

use std::time::Duration;

use kore_model::{Batch, FinalOutcome, Request, Response};

/// One sending of a request. It may have several answers, if it went to several nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallId(pub(crate) usize);

/// The record of a run. Its times all come from one clock.
#[derive(Debug, Default)]
pub struct History {
    pub(crate) batches: Vec<SentBatch>,
    pub(crate) calls: Vec<Call>,
}

#[derive(Debug)]
pub(crate) struct SentBatch {
    pub batch: Batch,
    /// The first final answer, and when it came.
    pub outcome: Option<(Duration, FinalOutcome)>,
}

#[derive(Debug)]
pub(crate) struct Call {
    pub request: Request,
    /// The batch that it sends, inspects or cancels.
    pub batch: Option<usize>,
    pub sent: Duration,
    pub answers: Vec<Response>,
}

impl History {
    pub fn request(&self, call: CallId) -> &Request {
        &self.calls[call.0].request
    }

    pub(crate) fn begin(
        &mut self,
        request: Request,
        batch: Option<usize>,
        now: Duration,
    ) -> CallId {
        self.calls.push(Call { request, batch, sent: now, answers: Vec::new() });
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
        let (Response::Final(outcome) | Response::Replayed(outcome)) = response else {
            return None;
        };
        let number = call.batch.filter(|&number| self.batches[number].outcome.is_none())?;
        let (_, outcome) = self.batches[number].outcome.insert((now, outcome));
        outcome.is_ok().then_some(number)
    }
}
