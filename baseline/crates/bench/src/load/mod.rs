//! The load generator: real clients and consumers, spread over a few threads.

mod audit;
mod clock;
mod consumer;
mod errand;
mod gateway;
mod lane;
mod plant;
pub mod setup;
mod shared;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use kore_client::Client;
use kore_model::StreamPartition;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::consumer::Consumer;
use self::gateway::Gateway;
use self::lane::{Lane, Work};
pub use self::plant::Plant;
pub use self::shared::Shared;
use crate::Error;
use crate::job::STREAM;
use crate::measure::{Latencies, Tally};
use crate::plan::{Plan, cores};

/// These keep a lane well under half busy, so that it adds little to the latency it measures.
const UPDATES_PER_LANE: u64 = 8_000;
const DELIVERIES_PER_LANE: u64 = 50_000;
/// For each lane. More at once could overflow a node's queue of new connections.
const CONNECTING_AT_ONCE: usize = 8;
/// Files that are not a client's connections.
const OTHER_FILES: u64 = 256;
const CONSUMERS_CATCH_UP_WITHIN: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct Load {
    pub shared: Arc<Shared>,
    gateways: Vec<Arc<Gateway>>,
    consumers: Vec<Arc<Consumer>>,
    _lanes: [Vec<Lane>; 2],
}

/// Ends when the last update has.
pub struct Offering(Vec<Work<io::Result<()>>>);

/// Of batches, since the run began.
#[derive(Clone, Copy, Debug)]
pub struct Attempts {
    copies: u64,
    verdicts: u64,
}

impl Attempts {
    pub fn per_commit_since(self, earlier: Self) -> Option<f64> {
        let verdicts = self.verdicts.checked_sub(earlier.verdicts).filter(|&count| count > 0)?;
        Some((self.copies - earlier.copies) as f64 / verdicts as f64)
    }
}

impl Load {
    /// Connects every client and consumer, and only then starts the clock and the arrivals.
    pub async fn start(plan: &Plan, client: &Client) -> Result<(Self, Offering), Error> {
        let map = client.map();
        let seeds: Vec<String> = map.nodes().map(|(_, member)| member.address.clone()).collect();
        let needed = ((plan.clients + 2 * plan.groups) * seeds.len()) as u64 + OTHER_FILES;
        let limit = kore_local::raise_open_files_limit();
        if needed > limit {
            return Err(Error::TooFewFiles { needed, limit });
        }
        let threads = plan.threads.unwrap_or_else(|| lanes_for(plan.rate, UPDATES_PER_LANE));
        let writers = open_lanes("gateway", threads.min(plan.clients))?;
        let threads = lanes_for(plan.rate * plan.groups as u64, DELIVERIES_PER_LANE);
        let readers = open_lanes("consumer", threads.min(plan.groups))?;

        let starts = audit::end_offsets(client).await.map_err(Error::cannot("read the stream"))?;
        let connecting = writers.iter().enumerate().map(|(number, lane)| {
            let count = (number..plan.clients).step_by(writers.len()).count();
            lane.start(connect(seeds.clone(), count))
        });
        let clients = try_join_all(connecting).await.map_err(Error::cannot("connect a client"))?;
        let reader_lanes = || readers.iter().cycle().take(plan.groups);
        let subscribe =
            |lane: &Lane| lane.start(consumer::subscribe(seeds.clone(), starts.clone()));
        let tails = try_join_all(reader_lanes().map(subscribe)).await;
        let tails = tails.map_err(Error::cannot("tail the stream"))?;

        let shared = Arc::new(Shared::new(plan, map.catalog.clone(), &starts, writers.len()));
        let (mut consumers, mut gateways, mut offers) = (Vec::new(), Vec::new(), Vec::new());
        for (group, (lane, tail)) in reader_lanes().zip(tails).enumerate() {
            consumers.push(Arc::new(Consumer::new(shared.clone(), group)));
            drop(lane.start(consumers[group].clone().follow(tail)));
        }
        let mut rng = SmallRng::seed_from_u64(plan.seed);
        for (number, (lane, clients)) in writers.iter().zip(clients).enumerate() {
            let rate = plan.rate as f64 * clients.len() as f64 / plan.clients as f64;
            gateways.push(Arc::new(Gateway::new(shared.clone(), number, clients)));
            offers.push(
                lane.start(gateways[number].clone().offer(rate, SmallRng::from_rng(&mut rng))),
            );
        }
        Ok((Self { shared, gateways, consumers, _lanes: [writers, readers] }, Offering(offers)))
    }

    pub fn stop(&self) {
        self.shared.stopped.store(true, Ordering::Relaxed);
    }

    /// Waits for the last updates and their events, and makes the checks that are left.
    pub async fn finish(&self, offering: Offering, client: &Client) -> Result<(), Error> {
        let Shared { verifier, clock, .. } = &*self.shared;
        try_join_all(offering.0).await?;
        audit::remainder(&self.shared, client).await;
        let ends = audit::end_offsets(client).await.map_err(Error::cannot("read the stream"))?;
        let deadline = clock.now() + CONSUMERS_CATCH_UP_WITHIN;
        while !verifier.has_read_to(&ends) {
            if clock.now() > deadline {
                verifier.unchecked();
                break;
            }
            tokio::time::sleep(POLL).await;
        }
        verifier.close();
        Ok(())
    }

    pub fn in_flight(&self) -> u64 {
        self.gateways.iter().map(|gateway| gateway.in_flight()).sum()
    }

    /// Of the updates that have ended since it was last asked.
    pub fn take_recent(&self) -> Latencies {
        let mut recent = Latencies::default();
        for tally in self.tallies() {
            let taken = std::mem::take(&mut tally.lock().recent);
            recent.absorb(&taken);
        }
        recent
    }

    /// How many measured updates were late so far.
    pub fn late(&self) -> u64 {
        let measured = &self.shared.measured;
        self.tallies().map(|tally| tally.lock().timeline.during(measured.clone()).late).sum()
    }

    pub fn tally(&self) -> Tally {
        let mut total = Tally::default();
        self.tallies().for_each(|tally| total.absorb(&tally.lock()));
        total
    }

    pub fn attempts(&self) -> Attempts {
        let undecided = self.shared.undecided.load(Ordering::Relaxed);
        let counts = self.gateways.iter().flat_map(|gateway| &gateway.clients).map(Client::counts);
        let (copies, batches) = counts.fold((0, 0), |(copies, batches), counts| {
            (copies + counts.batch_attempts, batches + counts.batches)
        });
        Attempts { copies, verdicts: batches - undecided }
    }

    fn tallies(&self) -> impl Iterator<Item = &Mutex<Tally>> {
        let consumers = self.consumers.iter().map(|consumer| &consumer.tally);
        self.gateways.iter().map(|gateway| &gateway.tally).chain(consumers)
    }
}

fn lanes_for(per_second: u64, per_lane: u64) -> usize {
    (per_second.div_ceil(per_lane) as usize).min(cores().div_ceil(2))
}

fn open_lanes(name: &str, count: usize) -> io::Result<Vec<Lane>> {
    (0..count).map(|_| Lane::open(name)).collect()
}

async fn connect(seeds: Vec<String>, count: usize) -> Result<Vec<Client>, kore_client::Error> {
    let clients = stream::iter(0..count).map(|_| audit::patiently(|| connect_everywhere(&seeds)));
    clients.buffer_unordered(CONNECTING_AT_ONCE).try_collect().await
}

/// A client connects to a node when it first needs to, so ask each for something.
async fn connect_everywhere(seeds: &[String]) -> Result<Client, kore_client::Error> {
    let client = Client::connect(seeds).await?;
    let map = client.map();
    let leaders = map.partitions.iter().map(|placement| placement.replicas.first());
    let led: BTreeMap<_, _> = leaders.zip((0..).map(StreamPartition)).collect();
    try_join_all(led.into_values().map(|partition| client.end_offset(STREAM, partition))).await?;
    Ok(client)
}
