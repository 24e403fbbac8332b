//! Hands one response from the dispatcher to its caller.
//!
//! It is a one-shot channel that can be prefetched, along with the caller's task. Tokio's hides both
//! addresses. See `journal/responses-together.md`.

use std::pin::Pin;
use std::ptr::{slice_from_raw_parts, without_provenance};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use kore_model::{Response, UnknownOutcome, prefetch, prefetch_shared};
use parking_lot::Mutex;

/// An executor's waker points at its task, whose future follows a short header.
const TASK_BYTES: usize = 1024;

/// The dispatcher's end. If a panic drops it unanswered, the caller is told that the outcome is unknown.
#[derive(Debug)]
pub struct Waiter {
    /// `None` once it has been answered.
    slot: Option<Arc<Mutex<Slot>>>,
    /// The address in the caller's first waker. It is only a hint, and is never read through.
    task: usize,
}

#[derive(Debug)]
enum Slot {
    Waiting(Waker),
    Answered(Response),
    Taken,
}

/// The caller's end.
#[derive(Debug)]
pub struct PendingResponse(Arc<Mutex<Slot>>);

impl Waiter {
    pub fn new(waker: &Waker) -> (Self, PendingResponse) {
        let slot = Arc::new(Mutex::new(Slot::Waiting(waker.clone())));
        (Self { slot: Some(slot.clone()), task: waker.data().addr() }, PendingResponse(slot))
    }

    pub fn answer(&mut self, response: Response) {
        let Some(slot) = self.slot.take() else { return };
        let before = std::mem::replace(&mut *slot.lock(), Slot::Answered(response));
        if let Slot::Waiting(waker) = before {
            waker.wake();
        }
    }

    pub fn prefetch(&self) {
        self.slot.iter().for_each(prefetch_shared);
        prefetch(slice_from_raw_parts(without_provenance::<u8>(self.task), TASK_BYTES));
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        self.answer(Response::Unknown(UnknownOutcome::Interrupted));
    }
}

impl Future for PendingResponse {
    type Output = Response;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Response> {
        let slot = &mut *self.0.lock();
        if let Slot::Waiting(waker) = slot {
            waker.clone_from(context.waker());
            return Poll::Pending;
        }
        match std::mem::replace(slot, Slot::Taken) {
            Slot::Answered(response) => Poll::Ready(response),
            _ => unreachable!("a future is not polled after it has completed"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_task_that_polled_last_gets_the_answer_or_learns_that_none_will_come() {
        for answer in [Some(Response::NoOutcome), None] {
            let (mut waiter, pending) = Waiter::new(Waker::noop());
            let caller = tokio::spawn(pending);
            tokio::task::yield_now().await;
            answer.iter().for_each(|it| waiter.answer(it.clone()));
            drop(waiter);
            let unknown = Response::Unknown(UnknownOutcome::Interrupted);
            assert_eq!(caller.await.unwrap(), answer.unwrap_or(unknown));
        }
    }
}
