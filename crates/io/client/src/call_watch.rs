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

tokio::task_local! {
    /// The watch of the handler that is being polled.
    static OWN_WATCH: Arc<CallWatch>;
}

/// Covers one call of a handler: the handler's own calls on any client, and all the calls that the
/// processor's client starts meanwhile, because the handler may wait for another task's.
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
    /// Runs the handler, and then closes the watch.
    pub async fn during<T>(self, handler: impl Future<Output = T>) -> (T, Arc<CallWatch>) {
        (OWN_WATCH.scope(self.0.clone(), handler).await, self.0.clone())
    }
}

impl Drop for OpenCallWatch {
    fn drop(&mut self) {
        self.0.is_closed.store(true, SeqCst);
    }
}

impl WatchedCall {
    /// Forgets a client's closed watches, and returns `None` if no watch covers the call.
    pub fn begin(watches: &mut Vec<Arc<CallWatch>>) -> Option<Box<Self>> {
        watches.retain(|it| it.is_open());
        let mut watches = watches.clone();
        _ = OWN_WATCH.try_with(|own| {
            if !watches.iter().any(|it| Arc::ptr_eq(it, own)) {
                watches.push(own.clone());
            }
        });
        for watch in &watches {
            watch.unanswered.fetch_add(1, SeqCst);
        }
        (!watches.is_empty()).then(|| Box::new(Self { watches, began: Instant::now() }))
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
            let ((), watch) = watch.during(async { call.note_answer(2, is_abandoned) }).await;
            assert_eq!(watch.has_seen_outage().await, is_abandoned);
        }
    }
}
