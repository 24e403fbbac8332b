//! One lane's clients, and the open loop that feeds them.
//!
//! Each gateway has a Poisson process of its own, at its clients' share of the rate. Together they
//! make one Poisson process that picks among all clients evenly.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use kore_client::Client;
use kore_model::Instant;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Semaphore;

use super::Shared;
use super::clock::Pacer;
use super::errand::Errand;
use crate::job::{Arrivals, Order};
use crate::measure::Tally;

/// At least four seconds of a lane's work, or some 200 MB. An update that arrives beyond this is
/// not sent, and counts as infinitely slow.
const IN_FLIGHT_MAX: u32 = 65_536;

#[derive(Debug)]
pub struct Gateway {
    pub shared: Arc<Shared>,
    pub clients: Vec<Client>,
    pub tally: Mutex<Tally>,
    number: usize,
    room: Arc<Semaphore>,
}

impl Gateway {
    pub fn new(shared: Arc<Shared>, number: usize, clients: Vec<Client>) -> Self {
        let tally = Mutex::new(Tally::new(shared.measured.clone()));
        let room = Arc::new(Semaphore::new(IN_FLIGHT_MAX as usize));
        Self { shared, clients, tally, number, room }
    }

    /// Returns once the arrivals are over, and all that they started has ended.
    pub async fn offer(self: Arc<Self>, per_second: f64, mut rng: SmallRng) -> io::Result<()> {
        let Shared { clock, measured, stopped, .. } = &*self.shared;
        let pacer = Pacer::new(*clock)?;
        let arrivals = Arrivals::new(per_second, SmallRng::from_rng(&mut rng));
        for due in
            arrivals.take_while(|&due| due < measured.end && !stopped.load(Ordering::Relaxed))
        {
            pacer.wait_until(due).await?;
            self.arrive(due, &mut rng);
        }
        _ = self.room.acquire_many(IN_FLIGHT_MAX).await;
        Ok(())
    }

    pub fn in_flight(&self) -> u64 {
        u64::from(IN_FLIGHT_MAX) - self.room.available_permits() as u64
    }

    /// Moves on the order that has waited longest, or else a new one. Finished orders that are
    /// ahead of it are read back, on top of the load.
    fn arrive(self: &Arc<Self>, intended: Instant, rng: &mut SmallRng) {
        let shared = &self.shared;
        while let Ok(room) = self.room.clone().try_acquire_owned() {
            let errand =
                Errand::new(self.clone(), room, rng.random::<u64>() ^ shared.payloads.run.0);
            let ready = shared.waiting[self.number].lock().pop_ready(intended);
            if let Some(order) = ready.filter(Order::is_finished) {
                tokio::spawn(errand.read_back(order));
                continue;
            }
            let order =
                ready.unwrap_or_else(|| Order::new(shared.merchants.draw(rng), intended, rng));
            tokio::spawn(errand.update(order, intended));
            return;
        }
        self.tally.lock().ended(intended, false, shared.clock.now());
    }
}
