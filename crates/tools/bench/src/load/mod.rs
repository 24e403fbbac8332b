//! The load generator: real clients and consumers, spread over a few threads.
//!
//! See `journal/load-generator.md`.

pub mod audit;
mod caller;
mod clock;
mod consumer;
mod executor;
mod export;
mod gateway;
mod plant;
mod replay;
pub mod setup;
mod shared;
mod update_task;

use std::collections::BTreeMap;
use std::io;
use std::iter::repeat;
use std::ops::{Add, Sub};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use kore_client::Client;
use kore_model::StreamPartition;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use self::clock::Clock;
use self::consumer::Group;
use self::executor::ExecutorPool;
pub use self::executor::{Executor, Work};
pub use self::export::Exports;
use self::gateway::Gateway;
pub use self::plant::Plant;
pub use self::shared::Shared;
use crate::Error;
use crate::core_allocation::CoreAllocation;
use crate::job::{GroupLayout, STREAM};
use crate::measure::{Bystanders, Latencies, Tally};
use crate::plan::Plan;
use crate::seeds::Seeds;
use crate::team::Team;

/// These keep an executor about two-thirds busy. An idler one loses its core between polls, and
/// with it all that was cached. What an executor adds to an update's start is reported as lateness.
const GATEWAYS: ExecutorPool =
    ExecutorPool { name: "gateway", per_executor: 12_000, period: Duration::from_micros(450) };
const CONSUMERS: ExecutorPool =
    ExecutorPool { name: "consumer", per_executor: 250_000, period: Duration::from_millis(2) };
/// For each executor. More at once could overflow a node's queue of new connections.
const CONNECTING_AT_ONCE: usize = 8;
/// Files that are not a client's connections.
const OTHER_FILES: u64 = 256;
const CONSUMERS_CATCH_UP_WITHIN: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(20);

/// A running load: its gateways, its consumers and their threads.
#[derive(Debug)]
pub struct Load {
    pub shared: Arc<Shared>,
    gateways: Vec<Arc<Gateway>>,
    /// One for each of the consumers' executors.
    deliveries: Vec<Arc<Mutex<Tally>>>,
    _executors: [Vec<Executor>; 4],
}

/// What is still at work.
pub struct Offering {
    /// They end when the last update has.
    offers: Vec<Work<io::Result<()>>>,
    /// They end once `go_on` is dropped, or by the clock if they replay or export.
    groups: Vec<Work<()>>,
    go_on: watch::Sender<()>,
}

/// How many copies of batches were sent, and how many batches got a final outcome.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Attempts {
    copies: u64,
    final_outcomes: u64,
}

impl Attempts {
    pub fn per_commit(self) -> Option<f64> {
        (self.final_outcomes > 0).then(|| self.copies as f64 / self.final_outcomes as f64)
    }
}

impl Add for Attempts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            copies: self.copies + other.copies,
            final_outcomes: self.final_outcomes + other.final_outcomes,
        }
    }
}

impl Sub for Attempts {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        let final_outcomes = self.final_outcomes.saturating_sub(earlier.final_outcomes);
        Self { copies: self.copies - earlier.copies, final_outcomes }
    }
}

impl Load {
    /// How many threads its clients should have, on a machine with cores enough.
    pub fn gateways(plan: &Plan) -> usize {
        plan.threads.unwrap_or(plan.rate.div_ceil(GATEWAYS.per_executor) as usize)
    }

    /// Connects every client and consumer, and only then starts the clock and the arrivals.
    pub async fn start(
        plan: &Plan,
        client: &Client,
        core_allocation: &CoreAllocation,
        team: &mut Team,
    ) -> Result<(Self, Offering), Error> {
        let map = client.map();
        let addresses = map.nodes().map(|(_, member)| member.address.clone()).collect();
        let seeds = Seeds { addresses, settings: client.to_builder() };
        let share = team.share;
        let (own_clients, own_groups) = (share.hand(plan.clients).len(), share.hand(plan.groups));
        let own_rate = plan.rate * own_clients as u64 / plan.clients as u64;
        let needed =
            ((own_clients + 3 * own_groups.len()) * seeds.addresses.len()) as u64 + OTHER_FILES;
        let limit = kore_local::raise_open_files_limit();
        if needed > limit {
            return Err(Error::TooFewFiles { needed, limit });
        }
        let own_cores = if core_allocation.gateways.is_empty() {
            usize::MAX
        } else {
            core_allocation.gateways.len()
        };
        let threads = plan.threads.unwrap_or(GATEWAYS.executors_for(own_rate).clamp(1, own_cores));
        let own_cores = core_allocation.gateways.chunks(1).cycle();
        let writers = GATEWAYS.open(threads.min(own_clients), own_rate, own_cores)?;
        if threads > 1 {
            core_allocation.among_others(|| kore_heap::start_prefaulter(u64::MAX))?;
        }
        let group_layout = GroupLayout::new(plan.groups, plan.reads, map.catalog.partitions);
        let deliveries =
            (plan.rate * group_layout.reads as u64).div_ceil(share.of.min(plan.groups) as u64);
        let threads = CONSUMERS.executors_for(deliveries).min(own_groups.len());
        let readers = CONSUMERS.open(threads, deliveries, repeat(core_allocation.consumers()))?;

        let starts = audit::end_offsets(client).await.map_err(Error::cannot("read the stream"))?;
        let connecting = writers.iter().enumerate().map(|(number, executor)| {
            let count = (number..own_clients).step_by(writers.len()).count();
            executor.start(connect(seeds.clone(), count))
        });
        let clients = try_join_all(connecting).await.map_err(Error::cannot("connect a client"))?;
        let join = |(group, executor): (usize, &Executor)| {
            executor.start(Group::join(seeds.clone(), group_layout, group, starts.clone()))
        };
        let joined = stream::iter(own_groups.zip(readers.iter().cycle()))
            .map(join)
            .buffered(CONNECTING_AT_ONCE);
        let joined: Vec<_> = joined.try_collect().await.map_err(Error::cannot("join a group"))?;

        let shared =
            Shared::new(plan, team, map.catalog.clone(), group_layout, &starts, writers.len());
        let shared = Arc::new(shared.await?);
        let tally = |_| Arc::new(Mutex::new(Tally::new(shared.measured.clone())));
        let deliveries: Vec<_> = readers.iter().map(tally).collect();
        let ((go_on, is_over), mut groups) = (watch::channel(()), Vec::new());
        for (group, (executor, tally)) in
            joined.into_iter().zip(readers.iter().zip(&deliveries).cycle())
        {
            groups.push(executor.start(group.follow(
                shared.clone(),
                tally.clone(),
                is_over.clone(),
            )));
        }
        let replayers =
            CONSUMERS.open(plan.replay.into(), 0, repeat(core_allocation.consumers()))?;
        for executor in &replayers {
            groups.push(executor.start(replay::replay(shared.clone(), seeds.clone(), plan.groups)));
        }
        let exporters = CONSUMERS.open(
            plan.export_every.is_some().into(),
            0,
            repeat(core_allocation.consumers()),
        )?;
        for (executor, period) in exporters.iter().zip(plan.export_every) {
            groups.push(executor.start(export::export(
                shared.clone(),
                seeds.clone(),
                period,
                plan.preload,
            )));
        }
        let (mut gateways, mut offers) = (Vec::new(), Vec::new());
        let mut rng = SmallRng::seed_from_u64(plan.seed ^ (share.index as u64).reverse_bits());
        for (number, (executor, clients)) in writers.iter().zip(clients).enumerate() {
            let rate = plan.rate as f64 * clients.len() as f64 / plan.clients as f64;
            gateways.push(Arc::new(Gateway::new(shared.clone(), number, clients)));
            offers.push(
                executor.start(gateways[number].clone().offer(rate, SmallRng::from_rng(&mut rng))),
            );
        }
        Ok((
            Self {
                shared,
                gateways,
                deliveries,
                _executors: [writers, readers, replayers, exporters],
            },
            Offering { offers, groups, go_on },
        ))
    }

    pub fn stop(&self) {
        self.shared.stopped.store(true, Ordering::Relaxed);
    }

    /// Waits for the last updates and their events, and makes the checks that are left. The first
    /// generator then has the findings of all.
    pub async fn finish(
        &self,
        offering: Offering,
        client: &Client,
        team: &mut Team,
    ) -> Result<(), Error> {
        let Shared { verifier, clock, .. } = &*self.shared;
        try_join_all(offering.offers).await?;
        audit::remainder(&self.shared, client).await;
        team.meet().await?;
        let ends = audit::end_offsets(client).await.map_err(Error::cannot("read the stream"))?;
        verifier.ends_at(&ends);
        let deadline = clock.now() + CONSUMERS_CATCH_UP_WITHIN;
        while !verifier.has_read_to(&ends) && !verifier.has_straggler() {
            if clock.now() > deadline {
                verifier.leave_behind();
            }
            tokio::time::sleep(POLL).await;
        }
        drop(offering.go_on);
        join_all(offering.groups).await;
        verifier.close();
        let others = team.gather(&verifier.partial_findings()).await?;
        if team.share.is_first() {
            verifier.merge_findings(others);
            audit::balances(&self.shared, client).await;
        }
        Ok(())
    }

    pub fn in_flight(&self) -> u64 {
        self.gateways.iter().map(|gateway| gateway.in_flight()).sum()
    }

    /// Empties one of every tally's latencies, and returns their sum.
    pub fn take(&self, which: fn(&mut Tally) -> &mut Latencies) -> Latencies {
        let mut recent = Latencies::default();
        for tally in self.tallies() {
            let taken = tally.lock().take(which);
            recent.absorb(&taken);
        }
        recent
    }

    pub fn take_bystanders(&self) -> Bystanders {
        let mut all = Bystanders::default();
        self.deliveries
            .iter()
            .for_each(|it| all.absorb(&std::mem::take(&mut it.lock().bystanders)));
        all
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

    /// Since the run began.
    pub fn attempts(&self) -> Attempts {
        let undecided = self.shared.undecided.load(Ordering::Relaxed);
        let counts = self.gateways.iter().flat_map(|gateway| &gateway.clients).map(Client::stats);
        let (copies, batches) = counts.fold((0, 0), |(copies, batches), counts| {
            (copies + counts.batch_attempts, batches + counts.batches)
        });
        Attempts { copies, final_outcomes: batches - undecided }
    }

    fn tallies(&self) -> impl Iterator<Item = &Mutex<Tally>> {
        let consumers = self.deliveries.iter().map(Arc::as_ref);
        self.gateways.iter().map(|gateway| &gateway.tally).chain(consumers)
    }
}

async fn connect(seeds: Seeds, count: usize) -> Result<Vec<Client>, kore_client::Error> {
    let clients = stream::iter(0..count).map(|_| audit::retrying(|| connect_everywhere(&seeds)));
    clients.buffer_unordered(CONNECTING_AT_ONCE).try_collect().await
}

/// A client connects to a node when it first needs to, so ask each for something. In a large cluster
/// that would be millions of connections at once, so there the warm-up opens those that are needed.
async fn connect_everywhere(seeds: &Seeds) -> Result<Client, kore_client::Error> {
    let client = seeds.connect().await?;
    let map = client.map();
    if map.is_large() {
        return Ok(client);
    }
    let leaders = map.placements.iter().map(|placement| placement.replicas.first());
    let led: BTreeMap<_, _> = leaders.zip((0..).map(StreamPartition)).collect();
    try_join_all(led.into_values().map(|partition| client.end_offset(STREAM, partition))).await?;
    Ok(client)
}
