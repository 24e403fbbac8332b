//! The suite asserts no speeds: it waits for conditions, far longer than they should take.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep};

pub const PATIENCE: Duration = Duration::from_secs(90);
const PAUSE: Duration = Duration::from_millis(100);

/// Tries until it succeeds. No attempt is ever abandoned half way.
pub async fn until<T, F>(what: &str, mut attempt: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(PAUSE).await,
            result => return result.with_context(|| format!("waited {PATIENCE:?} until {what}")),
        }
    }
}
