//! Kafka's transactions, by the real [`kore_transactions`], next to the usual traffic.
//!
//! A group of [`processor`]s turns ranges of offsets into events, exactly once. They pause, die, are
//! replaced while they still run, and leave requests to run late. [`check`] then compares what
//! they were told with what was published.

mod check;
mod host;
mod processor;
mod producer;
mod remade;
mod self_assigned;

use std::time::Duration;

use kore_control::MetadataChange;
use kore_model::{Catalog, Response, Retention, StreamPartition};
use kore_transactions::StagingTarget;

use self::host::{Executor, SimHost};
use self::processor::Processor;
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::workload::STREAM;
use crate::{CALL_TIMEOUT, World};

/// The name of every other group here starts with this too.
pub const GROUP: &str = "processors";
const OUTPUT: &str = "results";
/// How long the processors may take to commit again, once every fault is over.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Transactions {
    executor: Executor,
    host: SimHost,
    targets: Vec<StagingTarget>,
}

impl Transactions {
    pub fn new(seed: u64, world: &mut World) -> Judgement<Self> {
        let mut rng = SimRng::new(seed.rotate_left(24) ^ 7);
        let partitions = Some(world.cluster.map().settings.partitions.min(3));
        let retention = Retention::FOR_EVER;
        let create = MetadataChange::CreateStream { name: OUTPUT.into(), partitions, retention };
        let response = world.alter_cluster(create, CALL_TIMEOUT)?;
        require!(matches!(response, Response::Changed { .. }), "no output: {response:?}");
        world.expect("the output exists", |it| {
            it.cluster.map().catalog.streams.contains_key(OUTPUT)
        })?;

        let catalog = world.cluster.map().catalog.clone();
        let (input, output) = (catalog.streams[STREAM], catalog.streams[OUTPUT]);
        world.changes.other_streams.push(output.id);
        let target = |partition| target(&catalog, OUTPUT, partition);
        let targets: Vec<_> = (0..output.partitions).map(StreamPartition).map(target).collect();
        let (executor, host) = Executor::new(rng.fork(), rng.pick(&[0, 2, 5, 15]));
        host.spawn(remade::produce(host.clone()));
        host.spawn(self_assigned::live(host.clone()));
        let are_threads = rng.percent(30);
        for number in 0..rng.within(1..=3) {
            let processor =
                Processor::new(host.clone(), number, are_threads, input, targets.clone());
            host.spawn(processor.live());
        }
        Ok(Self { executor, host, targets })
    }

    /// Follows every step of the world.
    pub fn act(&mut self, world: &mut World) {
        let mut shared = self.host.shared();
        let host::Shared { remade, rng, fault_percent, .. } = &mut *shared;
        remade.act(world, || *fault_percent > 0 && rng.percent(15));
        shared.growing.act(world);
        drop(shared);
        self.executor.step(world);
    }

    /// Requires that a transaction commits, stops the processors, and checks the history. Every
    /// fault is over. Returns how many transactions committed.
    pub fn judge(mut self, world: &mut World) -> Judgement<u64> {
        self.host.shared().fault_percent = 0;
        let acknowledged = self.host.shared().history.acknowledged();
        self.run_until(world, "a transaction commits", |it| {
            it.history.acknowledged() > acknowledged
        })?;
        self.executor.stop_all();
        world.run_for(CALL_TIMEOUT)?;

        let host = self.host.clone();
        self.host.spawn(async move {
            let offsets = processor::fetch_offsets_until_answered(&host).await;
            host.shared().history.final_offsets = Some(offsets);
        });
        self.run_until(world, "the offsets are read", |it| it.history.final_offsets.is_some())?;
        // This requires that every replica has stored the same events.
        world.recover()?;
        let catalog = &world.cluster.map().catalog;
        let events = |it: &StagingTarget| {
            let at = catalog.partition_of_key(&it.routing_key);
            Vec::from_iter(world.changes.events((it.stream_id, at)).iter().map(|it| it.1.clone()))
        };
        let published: Vec<_> = self.targets.iter().map(events).collect();
        self.host.shared().growing.violation.take().map(Violation).map_or(Ok(()), Err)?;
        self.host.shared().remade.check(world).map_err(Violation)?;
        self.host.shared().history.check(&published).map_err(Violation)
    }

    fn run_until(
        &mut self,
        world: &mut World,
        what: &str,
        holds: impl Fn(&host::Shared) -> bool,
    ) -> Judgement {
        let deadline = world.now() + RECOVERY_TIMEOUT;
        while !holds(&self.host.shared()) {
            require!(world.now() < deadline, "it never happened that {what}");
            world.step()?;
            self.act(world);
        }
        Ok(())
    }
}

fn target(catalog: &Catalog, name: &str, partition: StreamPartition) -> StagingTarget {
    let stream = &catalog.streams[name];
    let at = catalog.cluster_partition(stream, partition).expect("it has that many");
    let mut keys = (0..).map(|it: u32| it.to_string());
    let routing_key = keys.find(|it| catalog.partition_of_key(it.as_bytes()) == at);
    let routing_key = routing_key.expect("there is no end").into();
    StagingTarget { stream: name.into(), stream_id: stream.id, partition, routing_key }
}
