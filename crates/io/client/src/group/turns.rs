//! Gives an event that has crashed a handler the process to itself, so that the crash of another
//! processor is not blamed on it.
//!
//! One handler may be waiting for another, or hang. So no wait for a turn is without a limit.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::time::{Instant, sleep_until, timeout_at};

/// How long a process may take to end after a handler's panic.
const DYING: Duration = Duration::from_secs(10);
const WAIT_MAX: Duration = Duration::from_secs(60);

static HANDLERS: RwLock<()> = RwLock::const_new(());
/// Until then, the process may be ending because of a handler's panic.
static DYING_UNTIL: Mutex<Option<Instant>> = Mutex::new(None);

/// Held for each call of any processor's handler.
pub(super) enum Turn {
    Shared { _guard: RwLockReadGuard<'static, ()> },
    Exclusive { _guard: RwLockWriteGuard<'static, ()> },
    Missed,
}

impl Turn {
    /// `since` is when the caller began to wait.
    pub async fn take(is_exclusive: bool, since: Instant) -> Self {
        let turn =
            async { if is_exclusive { Self::exclusive().await } else { Self::shared().await } };
        timeout_at(since + WAIT_MAX, turn).await.unwrap_or(Self::Missed)
    }

    async fn shared() -> Self {
        Self::Shared { _guard: HANDLERS.read().await }
    }

    /// Waits until no other handler is running, and none has just panicked.
    async fn exclusive() -> Self {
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
