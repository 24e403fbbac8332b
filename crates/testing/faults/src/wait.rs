//! The suite asserts no speeds: it waits for conditions, far longer than they should take.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep};

pub const WAIT_TIMEOUT: Duration = Duration::from_secs(90);
const PAUSE: Duration = Duration::from_millis(100);

/// Tries until it succeeds. No attempt is ever abandoned half way.
pub async fn until<T, F>(what: &str, mut attempt: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(PAUSE).await,
            result => {
                return result.with_context(|| format!("waited {WAIT_TIMEOUT:?} until {what}"));
            }
        }
    }
}
