//! Gives an event that has crashed a handler the process to itself, so that the crash of another
//! processor is not blamed on it. See `journal/bug-274-blamed-for-another-processor.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::time::{Instant, sleep_until};

/// How long a process may take to end after a handler's panic.
const DYING: Duration = Duration::from_secs(10);

static HANDLERS: RwLock<()> = RwLock::const_new(());
/// Until then, the process may be ending because of a handler's panic.
static DYING_UNTIL: Mutex<Option<Instant>> = Mutex::new(None);

/// Held for each call of any processor's handler.
pub(super) enum Turn {
    Shared { _guard: RwLockReadGuard<'static, ()> },
    Exclusive { _guard: RwLockWriteGuard<'static, ()> },
}

impl Turn {
    pub async fn shared() -> Self {
        Self::Shared { _guard: HANDLERS.read().await }
    }

    /// Waits until no other handler is running, and none has just panicked.
    pub async fn exclusive() -> Self {
        loop {
            let _guard = HANDLERS.write().await;
            let until = DYING_UNTIL.lock().filter(|it| *it > Instant::now());
            let Some(until) = until else { return Self::Exclusive { _guard } };
            drop(_guard);
            sleep_until(until).await;
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if std::thread::panicking() {
            *DYING_UNTIL.lock() = Some(Instant::now() + DYING);
        }
    }
}
