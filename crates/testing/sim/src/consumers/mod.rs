//! Two groups whose members join, leave, pause and die while the cluster is under its own faults.
//!
//! One is native, and publishes an event for whatever it consumes, exactly once. The other speaks
//! Kafka's protocol. Both ask any host that believes it leads: paused and cut-off ones too.

mod classic;
mod native;

use std::time::Duration;

use kore_groups::{GroupCaller};
use kore_model::group::{StreamPartitionRef, GroupResult, GroupRequest};
use kore_model::{Name, StreamPartition};

use self::classic::Classic;
use self::native::Native;
use crate::chance::Chance;
use crate::oracle::{Judgement, require};
use crate::workload::STREAM;
use crate::world::News;
use crate::{Time, World};

const SESSION_TIMEOUT: Duration = Duration::from_millis(800);
/// For the groups to settle and catch up, once all is well.
const RECOVERY: Duration = Duration::from_secs(30);

pub struct Consumers {
    fate: Fate,
    natives: Vec<Native>,
    classics: Vec<Classic>,
}

/// The luck of the members.
struct Fate {
    chance: Chance,
    /// How often a step is followed by a pause or a death.
    mishap_percent: u32,
}

/// One of a member's threads, which does one thing at a time.
#[derive(Default)]
struct Thread {
    awaits: Option<GroupCaller>,
    /// When it goes on, though no reply has come.
    until: Time,
}

impl Consumers {
    pub fn new(mut chance: Chance) -> Self {
        let natives = (0..chance.within(1..=4)).map(|_| Native::new(&mut chance)).collect();
        let instance = |number| chance.percent(40).then(|| Name::from(format!("static-{number}")));
        let classics = (0..3).map(instance).map(Classic::new).collect();
        let mishap_percent = chance.pick(&[0, 3, 10, 25]);
        Self { fate: Fate { chance, mishap_percent }, natives, classics }
    }

    /// Follows every step of the world.
    pub fn act(&mut self, world: &mut World) {
        self.natives.iter_mut().for_each(|member| member.act(&mut self.fate, world));
        self.classics.iter_mut().for_each(|member| member.act(&mut self.fate, world));
    }

    /// With the cluster healed, every partition comes to have a holder who saves to its very end.
    pub fn catch_up(&mut self, world: &mut World) -> Judgement {
        world.recover()?;
        self.fate.mishap_percent = 0;
        let began = world.now();
        for partition in partitions(world) {
            let end = world.end_of(partition);
            while !self.natives.iter().any(|member| member.has_reached(partition, end))
                || !self.classics.iter().any(|member| member.has_reached(partition, end))
            {
                require!(
                    world.now() < began + RECOVERY,
                    "a group never reached {end} of {partition}"
                );
                world.step()?;
                self.act(world);
            }
        }
        Ok(())
    }
}

impl Fate {
    fn is_unlucky(&mut self) -> bool {
        self.chance.percent(self.mishap_percent)
    }

    /// Around the length of a session, on either side.
    fn pause(&mut self) -> Duration {
        self.chance.millis(200..3000)
    }
}

impl Thread {
    /// `None` while it waits. Then the reply, if it had asked and one came in time.
    fn wake(&mut self, world: &World) -> Option<Option<GroupResult>> {
        let reply = world.news.iter().find_map(|news| match news {
            News::Replied(caller, reply) if Some(*caller) == self.awaits => Some(reply.clone()),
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

    fn ask(&mut self, group: &str, request: GroupRequest, fate: &mut Fate, world: &mut World) {
        let partition = world.cluster.map().catalog.partition_of_group(group);
        let host = fate.chance.pick_if_any(&world.cluster.leaders(partition.into()));
        let patience = if matches!(request, GroupRequest::Join(_) | GroupRequest::Sync(_)) {
            3000
        } else {
            400
        };
        self.sleep(Duration::from_millis(if host.is_some() { patience } else { 100 }), world);
        self.awaits = host.map(|host| world.ask_group(host, group.into(), request));
    }
}

fn partitions(world: &World) -> impl Iterator<Item = StreamPartition> + use<> {
    (0..world.cluster.map().settings.partitions).map(StreamPartition)
}

fn lane(partition: StreamPartition) -> StreamPartitionRef {
    StreamPartitionRef { stream: STREAM.into(), partition }
}
