//! Reads that are made only to check the cluster. They are not timed, so they can afford to wait.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kore_client::{Client, Error};
use kore_model::{Key, Offset, StreamPartition};
use tokio::time::{Instant, sleep};

use super::Shared;
use crate::job::{Merchant, Order, STREAM};
use crate::verify::Stored;

const PATIENCE: Duration = Duration::from_secs(30);
const BACK_OFF_MS: std::ops::Range<u64> = 100..500;
/// Reads in flight, where there are many to make.
const AT_ONCE: usize = 1024;

pub async fn key(shared: &Shared, client: &Client, key: &Key, put: Option<Stored>) {
    match patiently(|| client.get(key.clone())).await {
        Ok(found) => _ = shared.verifier.read(&key.bytes, put, found.as_ref(), shared.clock.now()),
        Err(_) => shared.verifier.unchecked(),
    }
}

pub async fn status(shared: &Shared, client: &Client, order: Order) {
    key(shared, client, &shared.payloads.status_key(&order), order.status).await;
}

/// Once every update has ended: the orders that were left part-way, and the merchants' balances.
pub async fn remainder(shared: &Shared, client: &Client) {
    let orders = shared.waiting.iter().flat_map(|queue| std::iter::from_fn(|| queue.lock().pop()));
    stream::iter(orders).for_each_concurrent(AT_ONCE, |order| status(shared, client, order)).await;
    let merchants = stream::iter(shared.verifier.paid());
    merchants.for_each_concurrent(AT_ONCE, |merchant| balance(shared, client, merchant)).await;
}

pub async fn end_offsets(client: &Client) -> Result<Vec<Offset>, Error> {
    let end = |partition| patiently(move || client.end_offset(STREAM, StreamPartition(partition)));
    stream::iter(0..client.map().catalog.partitions).map(end).buffered(AT_ONCE).try_collect().await
}

/// Repeats a call that is safe to repeat.
pub async fn patiently<T, F>(call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let deadline = Instant::now() + PATIENCE;
    loop {
        match call().await {
            Err(Error::Refused(refusal)) if !refusal.is_retryable() => return Err(refusal.into()),
            Err(_) if Instant::now() < deadline => back_off().await,
            result => return result,
        }
    }
}

pub async fn back_off() {
    sleep(Duration::from_millis(rand::random_range(BACK_OFF_MS))).await;
}

async fn balance(shared: &Shared, client: &Client, merchant: Merchant) {
    match patiently(|| client.get(shared.payloads.balance_key(merchant))).await {
        Ok(found) => shared.verifier.balance(merchant, found.as_ref()),
        Err(_) => shared.verifier.unchecked(),
    }
}
