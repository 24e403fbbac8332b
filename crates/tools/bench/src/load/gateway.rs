//! One executor's clients, and the open loop that feeds them.
//!
//! Each gateway has a Poisson process of its own, at its clients' share of the rate. Together they
//! make one Poisson process that picks among all clients evenly.
//!
//! A gateway that is short of CPU finishes the updates that it has begun before it begins many more.
//! The wait counts in their latency, and is reported as lateness.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kore_client::Client;
use kore_model::Instant;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;

use super::clock::Pacer;
use super::update_task::UpdateTask;
use super::{POLL, Shared, audit};
use crate::job::{Arrivals, Order};
use crate::measure::Tally;

/// Four seconds of an executor's work at 250,000 updates a second on 32 cores. An update that
/// arrives beyond this is not sent, and counts as infinitely slow.
const IN_FLIGHT_MAX: u64 = 65_536;
/// Nor is one that the gateway comes to this late.
const LATENESS_MAX: Duration = Duration::from_secs(5);
/// After so many arrivals in a row, each of the executor's other tasks has its turn.
const ARRIVALS_AT_ONCE: u32 = 128;
/// Finished orders are gathered for this long and then read back by one client, so that their gets
/// share a few packets. These gets are checks, and no part of the job.
const READ_BACK_GAP: Duration = Duration::from_millis(10);

/// The clients of one executor, which stand for an application's servers.
#[derive(Debug)]
pub struct Gateway {
    pub shared: Arc<Shared>,
    pub clients: Vec<Client>,
    /// The same clients, with the timeout of the calls that are timed.
    pub timed_clients: Vec<Client>,
    pub tally: Mutex<Tally>,
    number: usize,
    /// Updates and read-backs that have begun and not ended.
    in_flight: AtomicU64,
    /// Tasks that wait for another update. The last one's memory is likeliest to be in the cache.
    pub idle_tasks: Mutex<Vec<oneshot::Sender<(Order, Instant)>>>,
    /// Orders whose updates have ended, and when. They go to another gateway a few at a time.
    pub ended: Mutex<Vec<(Instant, Order)>>,
}

impl Gateway {
    pub fn new(shared: Arc<Shared>, number: usize, clients: Vec<Client>) -> Self {
        let tally = Mutex::new(Tally::new(shared.measured.clone()));
        let timed_clients = clients.iter().map(|client| shared.caller.handle(client)).collect();
        let (in_flight, idle_tasks, ended) = Default::default();
        Self { shared, clients, timed_clients, tally, number, in_flight, idle_tasks, ended }
    }

    /// Returns once the arrivals are over, and all that they started has ended.
    pub async fn offer(self: Arc<Self>, per_second: f64, mut rng: SmallRng) -> io::Result<()> {
        let Shared { clock, measured, stopped, burst, .. } = &*self.shared;
        let pacer = Pacer::new(*clock)?;
        let arrivals = Arrivals::new(per_second, *burst, SmallRng::from_rng(&mut rng));
        let (mut finished, mut next_read_back) = (Vec::new(), Instant(0));
        let (mut now, mut in_a_row) = (Instant(0), 0);
        for due in
            arrivals.take_while(|&due| due < measured.end && !stopped.load(Ordering::Relaxed))
        {
            if due > now || in_a_row == ARRIVALS_AT_ONCE {
                self.pass_on(&mut rng);
                if in_a_row == ARRIVALS_AT_ONCE {
                    tokio::task::yield_now().await;
                }
                now = clock.now();
                if due > now {
                    (now, in_a_row) = (pacer.wait_until(due).await?, 0);
                }
                in_a_row %= ARRIVALS_AT_ONCE;
            }
            in_a_row += 1;
            self.arrive(due, now, &mut finished, &mut rng);
            if due >= next_read_back {
                next_read_back = due + READ_BACK_GAP;
                self.read_back(&mut finished, &mut rng);
            }
        }
        self.read_back(&mut finished, &mut rng);
        while self.in_flight() > 0 {
            tokio::time::sleep(POLL).await;
        }
        self.pass_on(&mut rng);
        self.idle_tasks.lock().clear();
        Ok(())
    }

    pub fn in_flight(&self) -> u64 {
        self.in_flight.load(Ordering::Acquire)
    }

    pub fn note_end(&self) {
        self.in_flight.fetch_sub(1, Ordering::Release);
    }

    /// Gives the orders whose updates have ended to any gateway, and so to any client.
    fn pass_on(&self, rng: &mut SmallRng) {
        let waiting = &self.shared.waiting;
        let mut queue = waiting[rng.random_range(0..waiting.len())].lock();
        self.ended.lock().drain(..).for_each(|(at, order)| queue.push(at, order));
    }

    /// Moves on the order that has waited longest, or else a new one. Finished orders that are
    /// ahead of it are set aside.
    fn arrive(
        self: &Arc<Self>,
        intended: Instant,
        now: Instant,
        finished: &mut Vec<Order>,
        rng: &mut SmallRng,
    ) {
        let shared = &self.shared;
        let heat = shared.merchants.draw_heat(rng);
        if self.in_flight() >= IN_FLIGHT_MAX || now > intended + LATENESS_MAX {
            return self.tally.lock().ended(intended, heat, false, now);
        }
        let order = loop {
            match shared.waiting[self.number].lock().pop_ready(heat, intended) {
                Some(order) if order.is_finished() => finished.push(order),
                Some(order) => break order,
                None => {
                    let merchant = shared.merchants.draw(heat, intended, rng);
                    break Order::new(merchant, heat, intended, rng);
                }
            }
        };
        self.in_flight.fetch_add(1, Ordering::Relaxed);
        match self.idle_tasks.lock().pop() {
            Some(task) => task.send((order, intended)).expect("an idle task waits for this"),
            None => _ = tokio::spawn(self.update_task(rng).run(order, intended)),
        }
    }

    fn read_back(self: &Arc<Self>, finished: &mut Vec<Order>, rng: &mut SmallRng) {
        let client = rng.random_range(0..self.clients.len());
        let (gateway, orders) = (self.clone(), std::mem::take(finished));
        self.in_flight.fetch_add(orders.len() as u64, Ordering::Relaxed);
        tokio::spawn(async move {
            let Self { shared, clients, .. } = &*gateway;
            let check = |order| audit::status(shared, &clients[client], order);
            let mut checks: FuturesUnordered<_> = orders.into_iter().map(check).collect();
            while checks.next().await.is_some() {
                gateway.note_end();
            }
        });
    }

    fn update_task(self: &Arc<Self>, rng: &mut SmallRng) -> UpdateTask {
        UpdateTask::new(self.clone(), rng.random::<u64>() ^ self.shared.payloads.run.0)
    }
}
