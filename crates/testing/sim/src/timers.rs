//! Drives [`kore_timers`]: timers on a table with a change stream, scans and inspections.
//!
//! Each request goes straight to every host that believes it leads, including deposed ones.

use std::time::Duration;

use kore_control::MetadataChange;
use kore_model::{
    Event, Offset, PartitionId, Request, Response, Retention, Scan, ScannedRow, Timestamp,
};
use kore_timers::{CallId, Summary, Workload};

use crate::cluster::REJOINING;
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::{CALL_TIMEOUT, Time, World, wall_clock};

const TABLE: &str = "timers";
const STREAM: &str = "timer-changes";
/// The longest TTL is a second. This also covers the wait for a corrected clock to be trusted.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);
/// Rebooted nodes do not believe their wall clocks about a stop of this length.
const LONG_STOP: Duration = Duration::from_secs(35);
const POLL: Duration = Duration::from_millis(100);

pub struct Timers {
    rng: SimRng,
    workload: Workload,
    next: Time,
}

impl Timers {
    pub fn new(seed: u64, world: &mut World) -> Judgement<Self> {
        let (table, stream, retention) = (TABLE.into(), STREAM.into(), Retention::default());
        let create = MetadataChange::CreateTableWithChanges { table, stream, retention };
        let response = world.alter_cluster(create, CALL_TIMEOUT)?;
        require!(matches!(response, Response::Changed { .. }), "no change stream: {response:?}");
        let partitions = world.cluster.map().settings.partitions;
        let workload = Workload::new(
            TABLE.into(),
            STREAM.into(),
            partitions,
            crate::wall_clock(crate::Time::ZERO),
        );
        Ok(Self { rng: SimRng::new(seed.rotate_left(48) ^ 3), workload, next: Time::ZERO })
    }

    /// Follows every step of the world.
    pub fn act(&mut self, world: &mut World) {
        self.take_answers(world);
        if world.now() >= self.next {
            let call = self.workload.draw(world.now(), self.rng.inner());
            self.send(call, world);
            self.next = world.now() + self.rng.micros(100..300_000);
            world.set_timer(self.next);
        }
    }

    /// Most machines are off for so long that they doubt the stop, and callers try to set timers in that doubt.
    /// It ends when they hear the nodes that ran on, or at an operator's word if none did.
    pub fn run_through_a_doubt(&mut self, world: &mut World) -> Judgement {
        self.run_for(2 * SECOND, world)?;
        let hosts = Vec::from_iter(world.cluster.hosts());
        let (off, on) = hosts.split_at(self.rng.pick(&[hosts.len(), hosts.len() / 2 + 1]));
        off.iter().for_each(|&host| world.cluster.cut_power(host));
        on.iter().for_each(|&host| world.cluster.isolate(host));
        world.run_for(LONG_STOP)?;
        off.iter().for_each(|&host| world.cluster.start(host));
        let span = self.rng.millis(5000..9000);
        self.run_for(span, world)?;
        world.cluster.network.heal();
        if on.is_empty() {
            world.cluster.try_to_accept_clocks(self.rng.pick(off));
        }
        self.run_for(3 * SECOND, world)
    }

    fn run_for(&mut self, span: Duration, world: &mut World) -> Judgement {
        let end = world.now() + span;
        while world.now() < end {
            world.step()?;
            self.act(world);
        }
        Ok(())
    }

    /// Settles every batch, waits for the last timer, and checks the history. Every fault is over.
    pub fn judge(mut self, world: &mut World) -> Judgement<Summary> {
        let deadline = world.now() + SETTLE_TIMEOUT;
        loop {
            self.take_answers(world);
            let open = self.workload.settle(world.now());
            open.iter().for_each(|&call| self.send(call, world));
            if open.is_empty() {
                let (stream, table) = (read_stream(world), self.read_table(world)?);
                let is_due = |it: &ScannedRow| it.row.expires.is_some();
                let is_settled = !table.iter().any(is_due) && read_stream(world) == stream;
                if is_settled || world.now() > deadline {
                    let leaps = |partition, offset| leap_max(world, partition, offset);
                    let summary = self.workload.history.check(&stream, &table, leaps);
                    // This requires that every replica has stored the same events.
                    return summary.map_err(Violation).and_then(|it| world.recover().and(Ok(it)));
                }
            }
            require!(world.now() <= deadline, "{} batches have no outcome", open.len());
            world.run_for(POLL)?;
        }
    }

    fn take_answers(&mut self, world: &mut World) {
        for (call, response) in std::mem::take(&mut world.changes.answers) {
            if let Some(read) =
                self.workload.answered(call, response, world.now(), self.rng.inner())
            {
                self.send(read, world);
            }
        }
    }

    fn send(&mut self, call: CallId, world: &mut World) {
        let request = self.workload.history.request(call);
        let Ok(partition) = world.cluster.map().catalog.route(request) else { return };
        let hosts = Vec::from_iter(world.cluster.leaders_of(partition));
        for &host in &hosts {
            world.send_timer_call(host, call, request, self.rng.millis(20..3000));
        }
    }

    fn read_table(&mut self, world: &mut World) -> Judgement<Vec<ScannedRow>> {
        let (mut rows, deadline) = (Vec::new(), world.now() + SETTLE_TIMEOUT);
        for partition in (0..world.cluster.map().settings.partitions).map(PartitionId) {
            let mut scan = Scan { partition, limit: 50, ..self.workload.scan() };
            loop {
                require!(world.now() < deadline, "{scan:?} is stuck");
                let request = Request::Scan(scan.clone().into());
                let Response::Scanned(page) = world.call(request, CALL_TIMEOUT)? else { continue };
                rows.extend(page.rows);
                scan.cursor = page.cursor;
                if page.is_done {
                    break;
                }
            }
        }
        Ok(rows)
    }
}

/// How far the timer that this change sets may be moved. Only one whose date may lack a stop or a pause
/// may be: more than a minority of the machines came back just before it was set, or since.
/// All stops and pauses so far are together no longer than the result.
/// With perfect clocks, none is moved.
fn leap_max(world: &World, partition: PartitionId, offset: Offset) -> Duration {
    let of = (world.cluster.map().catalog.streams[STREAM].id, partition);
    let logged = world.changes.events(of)[offset.0 as usize].0 - wall_clock(Time::ZERO);
    let last_gap = world.cluster.last_gap;
    let may_lack_gap =
        logged <= last_gap + REJOINING && !world.cluster.shape().has_perfect_clocks();
    if may_lack_gap { last_gap } else { Duration::ZERO }
}

/// All that any replica has published.
fn read_stream(world: &World) -> Vec<Vec<(Timestamp, Event)>> {
    let catalog = &world.cluster.map().catalog;
    let (id, partitions) = (catalog.streams[STREAM].id, (0..catalog.partitions).map(PartitionId));
    partitions.map(|partition| world.changes.events((id, partition)).to_vec()).collect()
}
