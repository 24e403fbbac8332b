//! Remembers the tier's last failure for the node's status, and logs failures without flooding.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tracing::{info, warn};

/// Whatever failed is tried again well within this time, so a lasting failure is always shown.
/// Its reason changes, and is logged, at most this often.
const SHOWN_FOR: Duration = Duration::from_secs(15);
/// A store's error may quote a whole response.
const CHARS_MAX: usize = 300;

/// The last failure of a request to the store.
#[derive(Default)]
pub struct RecentFailure(Mutex<Option<Failure>>);

struct Failure {
    why: String,
    began: Instant,
    last: Instant,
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
