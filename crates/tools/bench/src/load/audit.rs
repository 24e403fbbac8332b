//! Reads that are made only to check the cluster. They are not timed, so they can afford to wait.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kore_client::{Client, Error};
use kore_model::{Key, Offset, StreamPartition};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::Shared;
use crate::job::{Merchant, Order, STREAM, lasting_key};
use crate::verify::{Stored, Verifier};

const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const BACK_OFF_MS: std::ops::Range<u64> = 100..500;
/// Reads in flight, where there are many to make.
const AT_ONCE: usize = 1024;
/// Enough to meet each of 512 partitions some twenty times.
const PRELOADED_READ: u64 = 10_000;

/// Every update that times out leaves a check to be retried. Unbounded, those retries would
/// outgrow the job itself, and keep a cluster that stumbled once from ever getting up. Under
/// overload each waits a tenth of a second, and with far fewer the checks would fall ever behind.
static RETRIES: Semaphore = Semaphore::const_new(16_384);

pub async fn key(shared: &Shared, client: &Client, key: &Key, put: Option<Stored>) {
    match retrying(|| client.get(key.clone())).await {
        Ok(found) => _ = shared.verifier.read(&key.bytes, put, found.as_ref(), shared.clock.now()),
        Err(_) => shared.verifier.unchecked(),
    }
}

pub async fn status(shared: &Shared, client: &Client, order: Order) {
    key(shared, client, &shared.payloads.status_key(&order), order.status).await;
}

/// Once every update has ended: the orders that were left part-way.
pub async fn remainder(shared: &Shared, client: &Client) {
    let orders = shared.waiting.iter().flat_map(|queue| std::iter::from_fn(|| queue.lock().pop()));
    stream::iter(orders).for_each_concurrent(AT_ONCE, |order| status(shared, client, order)).await;
}

/// Once every generator's payments are known.
pub async fn balances(shared: &Shared, client: &Client) {
    let merchants = stream::iter(shared.verifier.paid());
    merchants.for_each_concurrent(AT_ONCE, |merchant| balance(shared, client, merchant)).await;
}

/// Reads back a sample of the records that were preloaded.
pub async fn preloaded(verifier: &Verifier, client: &Client, records: u64) {
    let numbers = (0..records.min(PRELOADED_READ)).map(|_| rand::random_range(0..records));
    let check = async |key: Key| match retrying(|| client.get(key.clone())).await {
        Ok(found) => verifier.preloaded(&key, found.as_ref()),
        Err(_) => verifier.unchecked(),
    };
    stream::iter(numbers.map(lasting_key)).for_each_concurrent(AT_ONCE, check).await;
}

pub async fn end_offsets(client: &Client) -> Result<Vec<Offset>, Error> {
    let end = |partition| retrying(move || client.end_offset(STREAM, StreamPartition(partition)));
    stream::iter(0..client.map().catalog.partitions).map(end).buffered(AT_ONCE).try_collect().await
}

/// Repeats a call that is safe to repeat.
pub async fn retrying<T, F>(call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let deadline = Instant::now() + RETRY_TIMEOUT;
    let mut result = call().await;
    loop {
        match result {
            Err(Error::NotAttempted(refusal)) if !refusal.is_retryable() => {
                return Err(refusal.into());
            }
            Err(_) if Instant::now() < deadline => result = Box::pin(retry(&call)).await,
            result => return result,
        }
    }
}

/// Makes a call again, after a pause and in its turn.
pub async fn retry<F: Future>(call: impl FnOnce() -> F) -> F::Output {
    sleep(Duration::from_millis(rand::random_range(BACK_OFF_MS))).await;
    let _turn = RETRIES.acquire().await;
    call().await
}

async fn balance(shared: &Shared, client: &Client, merchant: Merchant) {
    match retrying(|| client.get(shared.payloads.balance_key(merchant))).await {
        Ok(found) => shared.verifier.balance(merchant, found.as_ref()),
        Err(_) => shared.verifier.unchecked(),
    }
}
