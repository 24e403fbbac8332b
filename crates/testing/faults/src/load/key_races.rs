//! A default librdkafka producer and native batches race to write the same keys to a new stream. Either
//! may be refused, but no key may be acknowledged on two partitions.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use kore_drivers::lines::{self, Said};
use kore_drivers::{Child, Client, Codec, Drivers, Role};
use kore_model::{Event, Retention, StreamPartition, Timestamp};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::clients::Clients;
use crate::wait;

/// Races alternate. A producer claims a few keys one by one, and with more it claims the whole stream.
const KEYS: [usize; 2] = [8, 32];
const GAP: Duration = Duration::from_secs(3);
/// Each race leaves a stream behind.
const RACES_MAX: usize = 500;

pub struct KeyRaces {
    tally: Arc<Mutex<RaceTally>>,
    /// It is empty if Kafka's clients are not installed.
    racer: JoinSet<Result<()>>,
}

/// How many races had a native event acknowledged, and how many only the producer's records.
#[derive(Clone, Copy, Debug, Default)]
pub struct RaceTally {
    native: u64,
    producer: u64,
}

impl KeyRaces {
    pub fn start(clients: &Arc<Clients>, drivers: Option<Drivers>) -> Self {
        let (tally, mut racer) = (Arc::default(), JoinSet::new());
        if let Some(drivers) = drivers {
            racer.spawn(keep_racing(clients.clone(), drivers, Arc::clone(&tally)));
        }
        Self { tally, racer }
    }

    /// Every fault is over, so some race must have a winner.
    pub async fn judge(&mut self) -> Result<RaceTally> {
        let has_winner = || async {
            let RaceTally { native, producer } = *self.tally.lock();
            ensure!(self.racer.is_empty() || native + producer > 0, "no writer was served");
            Ok(())
        };
        let won = wait::until("a race for a stream's keys has a winner", has_winner).await;
        self.racer.try_join_next().transpose()?.transpose()?;
        self.racer.shutdown().await;
        won.map(|()| *self.tally.lock())
    }
}

async fn keep_racing(
    clients: Arc<Clients>,
    drivers: Drivers,
    tally: Arc<Mutex<RaceTally>>,
) -> Result<()> {
    let client = &clients.libraries[0];
    for keys in KEYS.into_iter().cycle().take(RACES_MAX) {
        sleep(GAP).await;
        let stream = format!("{}-race-{}", clients.names.payments, clients.label());
        if client.create_stream(&*stream, None, Retention::default()).await.is_err() {
            continue;
        }
        let role = Role::Produce { codec: Codec::None, headers: &[], is_like_java: false };
        let mut producer = drivers.start("racer", Client::Python, &stream, role)?;
        // A record with no key chooses nothing, and shows that the producer is ready.
        produce(&mut producer, &[Event { key: None, ..Event::new("", "ready") }]).await?;

        let events = Vec::from_iter((0..keys).map(|n| Event::new(format!("merchant/{n}"), "paid")));
        let append = async {
            sleep(Duration::from_millis(rand::random_range(0..30))).await;
            join_all(events.iter().map(|event| client.append(&*stream, event.clone()))).await
        };
        let (produced, appended) = tokio::join!(produce(&mut producer, &events), append);
        let produced = produced?;
        for (key, pair) in produced.iter().zip(&appended).enumerate() {
            if let (Some(by_producer), Ok(native)) = pair {
                ensure!(
                    *by_producer == native.partition,
                    "key {key} of {stream} is split: {pair:?}"
                );
            }
        }
        let mut tally = tally.lock();
        if appended.iter().any(Result::is_ok) {
            tally.native += 1;
        } else if produced.iter().any(Option::is_some) {
            tally.producer += 1;
        }
    }
    Ok(())
}

/// Returns the partition on which each event was acknowledged, if it was.
async fn produce(producer: &mut Child, events: &[Event]) -> Result<Vec<Option<StreamPartition>>> {
    for (number, event) in (0..).zip(events) {
        // The producer stamps a record whose time is zero.
        producer.tell(&lines::send(Client::Python, number, Timestamp(0), event)).await?;
    }
    let mut partitions = vec![None; events.len()];
    for _ in events {
        match producer.hear().await?.parse()? {
            Said::Acked { number, partition, .. } => partitions[number as usize] = Some(partition),
            Said::Failed { .. } => {}
            other => bail!("the producer said {other:?}"),
        }
    }
    Ok(partitions)
}
