//! A client that appends at a steady rate, however the cluster is doing.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kore_client::{Client, Error};
use kore_model::{Batch, Event, EventOffset, Instant, Outcome};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::digest::Appended;
use super::{Brief, Score};
use crate::job::{Merchant, STREAM, fingerprint};
use crate::load::audit::retrying;

const TICK: Duration = Duration::from_millis(1);
/// Beyond this many, appends start late, which counts in their latency.
const IN_FLIGHT_MAX: usize = 4096;

pub async fn write(
    Brief { seeds, clock, is_over }: Brief,
    score: Score,
    rate: f64,
    event_bytes: usize,
) -> Result<Vec<Appended>, Error> {
    let (client, key) = (seeds.connect().await?, Merchant::HOT.to_string());
    let (began, mut rng) = (clock.now(), SmallRng::from_rng(&mut rand::rng()));
    let (mut flying, mut appended) = (FuturesUnordered::new(), Vec::new());
    let mut ticks = tokio::time::interval(TICK);
    while !*is_over.borrow() || !flying.is_empty() {
        tokio::select! {
            Some((intended, result)) = flying.next() => {
                appended.push(result?);
                score.lock().record(Some(clock.now() - intended));
                continue;
            }
            _ = ticks.tick() => {}
        }
        while flying.len() < IN_FLIGHT_MAX
            && !*is_over.borrow()
            && let sent = appended.len() + flying.len()
            && let intended = began + Duration::from_secs_f64(sent as f64 / rate)
            && intended <= clock.now()
        {
            let event = Event::new(key.clone(), value(intended, event_bytes, &mut rng));
            let client = &client;
            flying.push(async move { (intended, append(client, event).await) });
        }
    }
    Ok(appended)
}

/// It opens with the time from which readers count its latency.
fn value(intended: Instant, bytes: usize, rng: &mut SmallRng) -> Vec<u8> {
    let mut value = vec![0; bytes];
    rng.fill_bytes(&mut value);
    value[..size_of::<u64>()].copy_from_slice(&intended.0.to_be_bytes());
    value
}

/// Sends it under one ID until its outcome is final, as every offset has to be accounted for.
async fn append(client: &Client, event: Event) -> Result<Appended, Error> {
    let fingerprint = fingerprint(event.key.as_deref(), event.value.as_deref());
    let batch = Batch::new().append(STREAM, event);
    let batch = Batch { id: Some(client.generate_id(&batch)), ..batch };
    let commit = || async {
        match client.commit_outcome(batch.clone()).await {
            Outcome::Committed(receipt) => Ok(receipt.events[0]),
            Outcome::Aborted(why) => Err(why.into()),
            Outcome::NotAttempted(why) => Err(why.into()),
            Outcome::Unknown(why) => Err(why.into()),
        }
    };
    let EventOffset { offset, .. } = retrying(commit).await?;
    Ok(Appended { offset, fingerprint })
}
