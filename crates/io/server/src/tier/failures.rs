//! Remembers the tier's last failure for the node's status, and logs failures without flooding.

use std::time::{Duration, Instant};

use kore_tier::{ReadError, ReadFailures};
use parking_lot::Mutex;
use tracing::{info, warn};

/// Whatever failed is tried again well within this time, so a lasting failure is always shown.
/// Its reason changes, and is logged, at most this often.
const SHOWN_FOR: Duration = Duration::from_secs(15);
/// A store's error may quote a whole response.
const CHARS_MAX: usize = 300;

/// The last failure of a request to the store.
#[derive(Debug, Default)]
pub struct RecentFailure(Mutex<Option<Failure>>);

#[derive(Debug)]
struct Failure {
    why: String,
    began: Instant,
    last: Instant,
}

impl ReadFailures for RecentFailure {
    fn note_failed_read(&self, error: &ReadError) {
        // An object that is gone may just have expired. The node looks into that, and reports a real loss.
        if !error.is_not_found {
            self.note(error.to_string());
        }
    }
}

impl RecentFailure {
    pub fn note(&self, why: String) {
        let (mut last, now) = (self.0.lock(), Instant::now());
        match last.as_mut().filter(|it| it.began.elapsed() < SHOWN_FOR) {
            Some(failure) => failure.last = now,
            None => {
                let why: String =
                    why.chars().filter(|it| !it.is_control()).take(CHARS_MAX).collect();
                warn!(why, "the tier is failing");
                *last = Some(Failure { why, began: now, last: now });
            }
        }
    }

    pub fn clear(&self) {
        info!("the tier's store answers again");
        *self.0.lock() = None;
    }

    pub fn get(&self) -> Option<String> {
        self.0.lock().as_ref().filter(|it| it.last.elapsed() < SHOWN_FOR).map(|it| it.why.clone())
    }
}
