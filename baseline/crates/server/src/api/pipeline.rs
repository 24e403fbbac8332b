//! The hot path: calls stream in, and answers stream out.
//!
//! One poll does both, so a `direct` call costs no task, timer or channel of its own. A client that
//! stops reading answers is no longer polled, and so its calls are no longer read.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use futures::{Stream, StreamExt};
use kore_model::{Refusal, Response};
use kore_node::Job;
use kore_wire::{Answer, Call, pb};
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::oneshot;
use tonic::{Status, Streaming};

use super::{Api, may_be_new_name};
use crate::clock;
use crate::threads::{BUSY, Charge};

/// More are refused. Not reading them would let one stuck partition hold up calls to the rest.
const UNANSWERED_MAX: usize = 1 << 16;
/// So that a flood of calls does not keep answers waiting.
const CALLS_PER_POLL: usize = 256;

/// Who waits for a job's response.
pub enum ReplyTo {
    Pipeline { answers: Arc<Answers>, number: u64 },
    Task(oneshot::Sender<Response>),
}

#[derive(Default)]
pub struct Answers {
    queue: Mutex<VecDeque<Answer>>,
    waker: AtomicWaker,
}

pub struct Pipeline {
    api: Arc<Api>,
    /// `None` once the client has sent its last.
    calls: Option<Streaming<pb::Call>>,
    answers: Arc<Answers>,
    unanswered: usize,
}

impl ReplyTo {
    pub fn deliver(self, response: Response) {
        match self {
            Self::Pipeline { answers, number } => {
                answers.push(Answer { number, minted: None, response });
            }
            Self::Task(sender) => _ = sender.send(response),
        }
    }
}

impl Answers {
    fn push(&self, answer: Answer) {
        self.queue.lock().push_back(answer);
        self.waker.wake();
    }
}

impl Pipeline {
    pub fn new(api: Arc<Api>, calls: Streaming<pb::Call>) -> Self {
        Self { api, calls: Some(calls), answers: Arc::default(), unanswered: 0 }
    }

    fn start(&self, call: pb::Call) -> Result<(), Refusal> {
        if self.unanswered == UNANSWERED_MAX {
            return Err(BUSY);
        }
        let charge = Charge::of(call.encoded_len());
        let call = Call::try_from(call)?;
        let (node, answers) = (&self.api.node, self.answers.clone());
        if call.options.direct {
            match Job::new(&node.view.glance(), &call.request) {
                Ok(job) => {
                    let deadline = clock::instant() + call.options.timeout;
                    let reply_to = ReplyTo::Pipeline { answers, number: call.number };
                    return node.inbox_of(&job).offer(job, charge, deadline, reply_to);
                }
                Err(invalid) if may_be_new_name(&invalid) => {}
                Err(invalid) => return Err(invalid.into()),
            }
        }
        let (api, room) = (self.api.clone(), self.api.make_room(charge)?);
        tokio::spawn(async move { answers.push(api.call(call, room).await) });
        Ok(())
    }
}

impl Stream for Pipeline {
    type Item = Result<pb::Answer, Status>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.answers.waker.register(cx.waker());
        let next = self.answers.queue.lock().pop_front();
        if let Some(answer) = next {
            self.unanswered -= 1;
            return Poll::Ready(Some(Ok(answer.into())));
        }
        for _ in 0..CALLS_PER_POLL {
            let Some(calls) = &mut self.calls else {
                return if self.unanswered == 0 { Poll::Ready(None) } else { Poll::Pending };
            };
            let Some(call) = std::task::ready!(calls.poll_next_unpin(cx)?) else {
                self.calls = None;
                continue;
            };
            let number = call.number;
            if let Err(refusal) = self.start(call) {
                let answer = Answer { number, minted: None, response: Response::Refused(refusal) };
                return Poll::Ready(Some(Ok(answer.into())));
            }
            self.unanswered += 1;
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}
