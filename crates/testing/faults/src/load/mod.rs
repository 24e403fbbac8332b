//! The load: workloads started at a steady rate, whether or not earlier ones have finished, and
//! consumers that follow the streams, alone and in groups.

mod actor;
mod consumers;
mod groups;
mod kafka;
mod key_races;
mod look_ups;
mod native_member;
mod probes;
mod raw;
mod relay;
mod snapshot_scans;
mod timers;
mod workloads;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kore_drivers::Drivers;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval};

use self::actor::Actor;
use self::consumers::Consumers;
use self::groups::Groups;
use self::key_races::KeyRaces;
use self::look_ups::LookUps;
use self::relay::Relay;
use self::snapshot_scans::SnapshotScans;
use self::timers::Timers;
use crate::clients::Clients;

/// In an outage, workloads beyond this many are skipped.
const ACTORS_MAX: u32 = 1024;
const BEAT: Duration = Duration::from_millis(2);

pub struct Load {
    pub clients: Arc<Clients>,
    pub timers: Timers,
    pub scans: SnapshotScans,
    pub look_ups: LookUps,
    pub key_races: KeyRaces,
    /// There is none without Kafka's clients.
    pub relay: Option<Relay>,
    rate: u32,
    stage: Stage,
    consumers: Consumers,
    groups: Groups,
    _pacer: JoinSet<()>,
}

/// Starts actors, and knows when the last has finished.
#[derive(Clone)]
struct Stage {
    clients: Arc<Clients>,
    places: Arc<Semaphore>,
    /// Each actor holds a receiver, so the channel closes when all are done.
    ending: watch::Sender<bool>,
}

impl Stage {
    fn actor(&self, rng: &mut impl Rng) -> Actor {
        Actor::new(self.clients.clone(), StdRng::from_rng(rng), self.ending.subscribe())
    }

    fn start<F>(&self, rng: &mut impl Rng, play: impl FnOnce(Actor) -> F)
    where
        F: Future + Send + 'static,
    {
        let actor = self.actor(rng);
        let Ok(place) = self.places.clone().try_acquire_owned() else { return };
        let play = play(actor);
        tokio::spawn(async move {
            play.await;
            drop(place);
        });
    }
}

impl Load {
    /// `rate` is in workloads a second. Each makes two or three calls.
    pub fn start(clients: Arc<Clients>, drivers: Option<Drivers>, rate: u32, seed: u64) -> Self {
        let places = Arc::new(Semaphore::new(ACTORS_MAX as usize));
        let stage = Stage { clients: clients.clone(), places, ending: watch::Sender::new(false) };
        let mut pacer = JoinSet::new();
        pacer.spawn(pace(stage.clone(), rate, seed));
        let key_races = KeyRaces::start(&clients, drivers.clone());
        let relay = drivers.as_ref().map(|drivers| Relay::start(&clients, drivers));
        let (consumers, groups) =
            (Consumers::start(&stage), Groups::start(&clients, drivers, rate / 3));
        let timers = Timers::start(&clients, seed);
        let scans = SnapshotScans::start(&clients, seed);
        let look_ups = LookUps::start(&clients);
        Self {
            clients,
            timers,
            scans,
            look_ups,
            key_races,
            relay,
            rate,
            consumers,
            groups,
            stage,
            _pacer: pacer,
        }
    }

    /// Starts two seconds' worth of actors at one instant, however many are at work already.
    pub fn surge(&self, rng: &mut impl Rng) {
        for _ in 0..2 * self.rate {
            let mut actor = self.stage.actor(rng);
            tokio::spawn(async move {
                workloads::any(actor.fork()).await;
                workloads::write_widely(&mut actor).await;
            });
        }
    }

    /// Starts no more actors, and waits for those at work and then for the groups. The lone
    /// consumers go on.
    pub async fn end(&mut self) -> Result<()> {
        self.stage.places.close();
        self.stage.ending.send_replace(true);
        self.stage.ending.closed().await;
        self.groups.end().await
    }

    /// Waits until the consumers have got all that is in the streams.
    pub async fn drain(&self) -> Result<()> {
        self.consumers.drain(&self.clients).await
    }
}

async fn pace(stage: Stage, rate: u32, seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (began, mut started, mut beats) = (Instant::now(), 0, interval(BEAT));
    while !stage.places.is_closed() {
        beats.tick().await;
        let due = (began.elapsed().as_secs_f64() * f64::from(rate)) as u64;
        (started..due).for_each(|_| stage.start(&mut rng, workloads::any));
        started = due;
    }
}
