//! Three consumer groups whose members join, leave, pause and die while the cluster has its own
//! faults.
//!
//! One group is native, and publishes an event for whatever it consumes, exactly once. The others
//! speak Kafka's two protocols. All send to any host that believes it leads, including paused and
//! isolated ones.

mod classic;
mod incremental;
mod native;

use std::time::Duration;

use kore_groups::GroupCaller;
use kore_model::group::{GroupRequest, GroupResult, StreamPartitionRef};
use kore_model::{Name, StreamPartition};

use self::classic::ClassicMember;
use self::incremental::IncrementalMember;
use self::native::NativeMember;
use crate::oracle::{Judgement, require};
use crate::rng::SimRng;
use crate::workload::STREAM;
use crate::world::WorldEvent;
use crate::{Time, World};

const SESSION_TIMEOUT: Duration = Duration::from_millis(800);
/// How long the groups may take to rebalance and catch up, once every fault is over.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Consumers {
    faults: MemberFaults,
    natives: Vec<NativeMember>,
    classics: Vec<ClassicMember>,
    incrementals: Vec<IncrementalMember>,
}

/// Decides when members pause or die.
struct MemberFaults {
    rng: SimRng,
    /// How often a step is followed by a pause or a death.
    fault_percent: u32,
}

/// One of a member's threads, which does one thing at a time.
#[derive(Default)]
struct Thread {
    awaits: Option<GroupCaller>,
    /// When it goes on, though no reply has come.
    until: Time,
}

impl Consumers {
    pub fn new(mut rng: SimRng) -> Self {
        let mut natives: Vec<_> =
            (0..rng.within(1..=4)).map(|_| NativeMember::new(&mut rng)).collect();
        let instance = |number| rng.percent(40).then(|| Name::from(format!("static-{number}")));
        let instances: Vec<_> = (0..3).map(instance).collect();
        // Only some runs have a static native member, so that others have four dynamic ones.
        if let Some(second) = natives.get_mut(1) {
            second.instance.clone_from(&instances[0]);
        }
        let classics = instances.iter().cloned().map(ClassicMember::new).collect();
        let fault_percent = rng.pick(&[0, 3, 10, 25]);
        let incrementals =
            instances.into_iter().map(|it| IncrementalMember::new(it, &mut rng)).collect();
        Self { faults: MemberFaults { rng, fault_percent }, natives, classics, incrementals }
    }

    /// Follows every step of the world.
    pub fn act(&mut self, world: &mut World) {
        self.natives.iter_mut().for_each(|member| member.act(&mut self.faults, world));
        self.classics.iter_mut().for_each(|member| member.act(&mut self.faults, world));
        self.incrementals.iter_mut().for_each(|member| member.act(&mut self.faults, world));
    }

    /// Heals the cluster, and requires that each group commits the end offset of every partition.
    pub fn catch_up(&mut self, world: &mut World) -> Judgement {
        world.recover()?;
        self.faults.fault_percent = 0;
        let began = world.now();
        for partition in partitions(world) {
            let end = world.end_of(partition);
            while !self.natives.iter().any(|member| member.has_reached(partition, end))
                || !self.classics.iter().any(|member| member.has_reached(partition, end))
                || !self.incrementals.iter().any(|member| member.has_reached(partition, end))
            {
                require!(
                    world.now() < began + RECOVERY_TIMEOUT,
                    "a group never reached {end} of {partition}"
                );
                world.step()?;
                self.act(world);
            }
        }
        Ok(())
    }
}

impl MemberFaults {
    fn is_unlucky(&mut self) -> bool {
        self.rng.percent(self.fault_percent)
    }

    /// The length of a pause, which may be shorter or longer than the session timeout.
    fn pause(&mut self) -> Duration {
        self.rng.millis(200..3000)
    }
}

impl Thread {
    /// `None` while it waits. Then the reply, if it had asked and one came in time.
    fn wake(&mut self, world: &World) -> Option<Option<GroupResult>> {
        let reply = world.step_events.iter().find_map(|event| match event {
            WorldEvent::Replied(caller, reply) if Some(*caller) == self.awaits => {
                Some(reply.clone())
            }
            _ => None,
        });
        if reply.is_none() && world.now() < self.until {
            return None;
        }
        *self = Self::default();
        Some(reply)
    }

    fn sleep(&mut self, span: Duration, world: &mut World) {
        *self = Self { awaits: None, until: world.now() + span };
        world.set_timer(self.until);
    }

    fn ask(
        &mut self,
        group: &str,
        request: GroupRequest,
        faults: &mut MemberFaults,
        world: &mut World,
    ) {
        let partition = world.cluster.map().catalog.partition_of_group(group);
        let host = faults.rng.pick_if_any(&world.cluster.leaders(partition.into()));
        let timeout_ms = if matches!(request, GroupRequest::Join(_) | GroupRequest::Sync(_)) {
            3000
        } else {
            400
        };
        self.sleep(Duration::from_millis(if host.is_some() { timeout_ms } else { 100 }), world);
        self.awaits = host.map(|host| world.ask_group(host, group.into(), request));
    }
}

fn partitions(world: &World) -> impl Iterator<Item = StreamPartition> + use<> {
    (0..world.cluster.map().settings.partitions).map(StreamPartition)
}

fn partition_ref(partition: StreamPartition) -> StreamPartitionRef {
    StreamPartitionRef { stream: STREAM.into(), partition }
}
