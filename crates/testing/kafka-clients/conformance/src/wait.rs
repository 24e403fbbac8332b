//! No speed is asserted. A client with default settings may wait out a session of 45 s.

use std::time::Duration;

use anyhow::{Context, Result};
use kore_client::{Client, ClientBuilder};
use tokio::time::{Instant, sleep, timeout};

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(200);

/// For the native client, whose calls often follow a kill, and are not what is on trial.
pub fn patient_client() -> ClientBuilder {
    Client::builder().timeout(WAIT_TIMEOUT / 2)
}

/// Tries until it succeeds.
pub async fn until<T>(mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(PAUSE).await,
            result => return result.with_context(|| format!("after {WAIT_TIMEOUT:?}")),
        }
    }
}

/// For a whole act. It outlasts [`until`], which can say better what is wrong.
pub async fn within(act: impl Future<Output = Result<()>>) -> Result<()> {
    timeout(3 * WAIT_TIMEOUT, act).await.context("a client hangs")?
}
