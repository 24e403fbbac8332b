//! Tells a processor whether Kore left a call unanswered while its handler ran.
//!
//! A handler that puts its own timeout on a call fails with an error that says nothing of Kore. An
//! unfinished call alone shows no outage, because a handler may always fail in the middle of one. So
//! such a call is judged by its answer, which must be to its first copy, and prompt.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use tokio::time::{Instant, sleep};

const PROMPT: Duration = Duration::from_millis(500);
const CHECK_PERIOD: Duration = Duration::from_millis(5);

/// Covers all the calls that a client starts during one call of a handler, from any task.
#[derive(Debug, Default)]
pub struct CallWatch {
    unanswered: AtomicUsize,
    is_closed: AtomicBool,
}

/// Closes the watch when the handler ends or is cancelled.
pub struct OpenCallWatch(pub Arc<CallWatch>);

/// A call, which its watches count as unanswered until it says otherwise.
#[derive(Debug)]
pub struct WatchedCall {
    watches: Vec<Arc<CallWatch>>,
    began: Instant,
}

/// A call that ends when it is dropped. It then gets no answer, so it is judged by its age.
pub struct CancellableCall(pub Option<Box<WatchedCall>>);

impl CallWatch {
    pub fn is_open(&self) -> bool {
        !self.is_closed.load(SeqCst)
    }

    /// Waits for the answers that may still be prompt.
    pub async fn has_seen_outage(&self) -> bool {
        let deadline = Instant::now() + PROMPT;
        while self.unanswered.load(SeqCst) > 0 && Instant::now() < deadline {
            sleep(CHECK_PERIOD).await;
        }
        self.unanswered.load(SeqCst) > 0
    }
}

impl OpenCallWatch {
    pub fn close(self) -> Arc<CallWatch> {
        self.0.clone()
    }
}

impl Drop for OpenCallWatch {
    fn drop(&mut self) {
        self.0.is_closed.store(true, SeqCst);
    }
}

impl WatchedCall {
    /// Forgets the closed watches, and returns `None` if none is open.
    pub fn begin(watches: &mut Vec<Arc<CallWatch>>) -> Option<Box<Self>> {
        watches.retain(|it| it.is_open());
        for watch in watches.iter() {
            watch.unanswered.fetch_add(1, SeqCst);
        }
        (!watches.is_empty())
            .then(|| Box::new(Self { watches: watches.clone(), began: Instant::now() }))
    }

    pub fn note_answer(self, copies: u32, is_abandoned: bool) {
        let is_prompt = copies <= 1 && self.began.elapsed() < PROMPT;
        for watch in self.watches.iter().filter(|it| is_prompt || it.is_open() && !is_abandoned) {
            watch.unanswered.fetch_sub(1, SeqCst);
        }
    }
}

impl CancellableCall {
    pub fn end(mut self, is_answered: bool) {
        if let Some(call) = self.0.take().filter(|_| is_answered) {
            call.note_answer(1, false);
        }
    }
}

impl Drop for CancellableCall {
    fn drop(&mut self) {
        if let Some(call) = self.0.take() {
            call.note_answer(1, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_call_that_needed_retries_shows_an_outage_only_if_it_was_abandoned() {
        for is_abandoned in [false, true] {
            let watch = OpenCallWatch(Arc::default());
            let call = WatchedCall::begin(&mut vec![watch.0.clone()]).expect("the watch is open");
            call.note_answer(2, is_abandoned);
            assert_eq!(watch.close().has_seen_outage().await, is_abandoned);
        }
    }
}
