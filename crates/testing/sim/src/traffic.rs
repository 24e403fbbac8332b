//! Decides when the clients send requests, and when they send them again.
//!
//! Requests come in bursts, because bugs need requests that overlap.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kore_model::{Request, Response};

use crate::oracle::{Judgement, OperationId};
use crate::rng::SimRng;
use crate::workload::Workload;
use crate::world::{CallId, WorldEvent};
use crate::{Time, World};

/// No new call begins while this many are open, which keeps a history easy to put in order.
const OPEN_CALLS_MAX: usize = 24;
const RECENT_MAX: usize = 32;

pub struct Traffic {
    rng: SimRng,
    workload: Workload,
    next: Time,
    left_in_burst: u32,
    burst_max: u32,
    calls: BTreeMap<CallId, OperationId>,
    /// Operations to be sent again, whether or not they were answered.
    recent: VecDeque<OperationId>,
}

impl Traffic {
    pub fn new(mut rng: SimRng, id_window: Duration) -> Self {
        Self {
            workload: Workload::new(rng.fork(), id_window),
            burst_max: rng.pick(&[2, 6, 12, 20]),
            rng,
            next: Time::ZERO,
            left_in_burst: 0,
            calls: BTreeMap::new(),
            recent: VecDeque::new(),
        }
    }

    pub fn with_bundles(mut self, makes_bundles: bool) -> Self {
        self.workload.makes_bundles = makes_bundles;
        self
    }

    pub fn with_noise(mut self, adds_noise: bool) -> Self {
        self.workload.adds_noise = adds_noise;
        self
    }

    /// Starts a burst now, for a fault to fall into.
    pub fn start_burst(&mut self, world: &mut World) {
        (self.next, self.left_in_burst) = (world.now(), self.burst_max.max(6));
        world.set_timer(self.next);
    }

    pub fn run_for(&mut self, span: Duration, world: &mut World) -> Judgement {
        let end = world.now() + span;
        while world.now() < end {
            world.step()?;
            self.act(world)?;
        }
        Ok(())
    }

    /// Follows every step of the world.
    pub fn act(&mut self, world: &mut World) -> Judgement {
        for index in 0..world.step_events.len() {
            match &world.step_events[index] {
                &WorldEvent::Answered(_, id, ref response) => {
                    self.workload.learn(&world.history[id], response);
                    if matches!(response, Response::Final(Ok(_))) && self.rng.percent(10) {
                        self.look_at(id, world);
                    }
                }
                &WorldEvent::Published(host, id) => {
                    // Or its versions may never be known, and the oracle has more orders to try.
                    if !world.history.has_final_outcome(id) && !world.is_under_way(id) {
                        world.send_copy(host, id, Duration::from_secs(3));
                    }
                    if self.rng.percent(15) {
                        self.look_at(id, world);
                    }
                }
                WorldEvent::Finished(call, response) => {
                    let is_unknown = matches!(response, Response::Unknown(_));
                    if let Some(id) = self.calls.remove(call)
                        && is_unknown
                        && self.rng.percent(60)
                    {
                        self.call(id, world);
                    }
                }
                _ => {}
            }
        }
        if world.now() >= self.next {
            self.ask(world);
            self.plan_next(world);
            world.check_deadlines()?;
        }
        Ok(())
    }

    fn plan_next(&mut self, world: &mut World) {
        let gap = if let Some(left) = self.left_in_burst.checked_sub(1) {
            self.left_in_burst = left;
            self.rng.micros(5..2000)
        } else {
            self.left_in_burst = self.rng.within(0..self.burst_max);
            Duration::from_millis(self.rng.within(0..25 * u64::from(self.burst_max)))
        };
        self.next = world.now() + gap;
        world.set_timer(self.next);
    }

    fn ask(&mut self, world: &mut World) {
        let (catalog, now) = (&world.cluster.map().catalog, world.now());
        let id = match self.rng.within(0..100) {
            0 if world.open_calls() < OPEN_CALLS_MAX => {
                let (change, client) = (self.workload.change(), self.client(world));
                world.begin_alter_cluster(client, change, Duration::from_secs(2));
                return;
            }
            0..10 if !self.recent.is_empty() => self.rng.pick(self.recent.make_contiguous()),
            _ if world.open_calls() >= OPEN_CALLS_MAX => return,
            _ => {
                let request = self.workload.request(world.history.next_id(), catalog, now);
                let id = world.history.begin(request);
                self.recent.truncate(RECENT_MAX - 1);
                self.recent.push_front(id);
                id
            }
        };
        self.call(id, world);
        if self.rng.percent(8) {
            self.send_to_claimants(id, world);
        }
    }

    /// Reads what a batch wrote as soon as any part of it is visible, since all the rest must then
    /// be visible too.
    fn look_at(&mut self, id: OperationId, world: &mut World) {
        let Request::Batch(batch) = &world.history[id] else { return };
        let gets = batch.writes.iter().map(|write| Request::Get(write.key.clone()));
        let ends = batch.events.iter().filter_map(|append| {
            let partition =
                world.cluster.map().catalog.stream(&append.stream).ok()?.partition_of(append);
            Some(Request::EndOffset { stream: append.stream.clone(), partition })
        });
        if let Some(read) = self.rng.pick_if_any(&gets.chain(ends).collect::<Vec<_>>()) {
            let id = world.history.begin(read);
            self.send_to_claimants(id, world);
        }
    }

    /// Bypasses the client library, and sends to every host that believes it leads, including
    /// paused and isolated ones. A batch also goes to the leaders of its participants.
    fn send_to_claimants(&mut self, id: OperationId, world: &mut World) {
        if let Ok(partition) = world.cluster.map().catalog.route(&world.history[id]) {
            for host in world.cluster.leaders_of(partition) {
                world.send_copy(host, id, self.rng.millis(20..3000));
            }
            if let get @ Request::Get(_) = world.history[id].clone() {
                // Every host is asked, so whatever could confirm a stale row does.
                let (get, leaders) =
                    (world.history.begin(get), world.cluster.leaders_of(partition));
                let mut hosts: Vec<_> =
                    world.cluster.hosts().chain([world.cluster.clone_host()]).collect();
                hosts.dedup();
                world.send_unconfirmed_get(
                    get,
                    partition,
                    &leaders,
                    &hosts,
                    self.rng.millis(20..3000),
                );
            }
        }
        let Request::Batch(batch) = &world.history[id] else { return };
        let catalog = &world.cluster.map().catalog;
        let participants: Vec<_> = batch.keys().map(|key| catalog.partition_of_row(key)).collect();
        if let Some(coordinator) = self.rng.pick_if_any(&participants) {
            for host in world.cluster.leaders_of(coordinator) {
                world.send_remote_copy(host, id, coordinator, self.rng.millis(20..3000));
            }
        }
    }

    fn call(&mut self, id: OperationId, world: &mut World) {
        if world.open_calls() < OPEN_CALLS_MAX {
            let millis = self.rng.pick(&[3, 40, 300, 300, 1000, 1000, 1000, 3000]);
            let call = world.begin_call(self.client(world), id, Duration::from_millis(millis));
            self.calls.insert(call, id);
        }
    }

    fn client(&mut self, world: &World) -> usize {
        self.rng.within(0..world.cluster.shape().clients)
    }
}
