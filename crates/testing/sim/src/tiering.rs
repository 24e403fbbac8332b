//! Gives a run a tier, and a stream whose retention keeps changing, next to the usual traffic.
//!
//! The usual checks read every replica's events through the tier. This adds that all of those are the
//! events that were published, and that none expires once the retention is for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::{MetadataChange, StreamChange, TierId};
use kore_model::{Batch, Event, Offset, PartitionId, Request, RequestId, Retention, StreamId};

use crate::oracle::{Judgement, require};
use crate::rng::SimRng;
use crate::{CALL_TIMEOUT, FOR_EVER, Time, World};

/// The only stream of a run that loses events to retention.
pub const EXPIRING_STREAM: &str = "expiring";
/// For how long its retention keeps changing.
const CHANGES_FOR: Duration = Duration::from_secs(12);

/// Writes the stream, and changes its retention.
pub struct Tiering {
    rng: SimRng,
    next: Time,
    changes_until: Time,
    /// The stream partitions' ends, when the retention had become for ever for good.
    kept_from: Option<BTreeMap<(StreamId, PartitionId), u64>>,
}

impl Tiering {
    pub fn new(seed: u64, world: &mut World) -> Judgement<Self> {
        let mut rng = add_tier(seed, world)?;
        let partitions = Some(world.cluster.map().settings.partitions.min(2));
        let (name, retention) = (EXPIRING_STREAM.into(), passing_retention(&mut rng));
        let create = MetadataChange::CreateStream { name, partitions, retention };
        while !world.cluster.map().catalog.streams.contains_key(EXPIRING_STREAM) {
            world.alter_cluster(create.clone(), CALL_TIMEOUT)?;
            world.run_for(Duration::from_secs(1))?;
        }
        Ok(Self {
            rng,
            next: Time::ZERO,
            changes_until: world.now() + CHANGES_FOR,
            kept_from: None,
        })
    }

    /// Follows every step of the world.
    pub fn act(&mut self, world: &mut World) {
        if world.now() < self.next {
            return;
        }
        let id = world.history.next_id();
        let batch = Batch::new().with_id(RequestId::undated(id.label(0), FOR_EVER));
        let events = (0..self.rng.within(1..=6))
            .map(|part| Event::new(format!("{part:060}"), id.label(part)));
        let batch = events.fold(batch, |batch, event| batch.append(EXPIRING_STREAM, event));
        let operation = world.history.begin(Request::Batch(batch));
        world.begin_call(0, operation, CALL_TIMEOUT);
        if self.kept_from.is_none() && self.rng.percent(8) {
            self.change_retention(world);
        }
        self.next = world.now() + self.rng.millis(5..200);
        world.set_timer(self.next);
    }

    /// Call it when the cluster is at rest, and has lost no writes.
    pub fn judge(&self, world: &mut World) -> Judgement {
        world.poll("the tier comes to rest", |world| world.cluster.check_tier_at_rest())?;
        world.recover()?;
        let (cluster, map) = (&world.cluster, world.cluster.map());
        let is_named = |id| map.catalog.streams.values().any(|it| it.id == id);
        for (log @ (_, partition), end) in world.ends().filter(|((stream, _), _)| is_named(*stream))
        {
            let kept_from =
                self.kept_from.as_ref().map_or(end, |it| it.get(&log).copied().unwrap_or(0));
            for &node in &map.placement(map.group_of(partition)).expect("it is placed").replicas {
                let host = cluster.host_of(node);
                let start = cluster.first_stored(host, log);
                require!(
                    start.0 <= kept_from,
                    "{host} starts {log:?} at {start}, after {kept_from}"
                );
                let (bytes, _) = cluster.stored_from(host, log, start);
                for record in kore_records::decode(bytes.into()).map(|it| it.expect("it is sound"))
                {
                    let Offset(offset) = record.offset;
                    require!(
                        world.has_published(log, &record),
                        "{host} has another event at offset {offset} of {log:?}"
                    );
                }
            }
        }
        Ok(())
    }

    /// Each change names the revision that it follows, so that none can come after the last.
    fn change_retention(&mut self, world: &mut World) {
        let stream = world.cluster.map().catalog.streams[EXPIRING_STREAM];
        if stream.retention == Retention::FOR_EVER {
            self.kept_from = Some(world.ends().collect());
            return;
        }
        let is_last = world.now() > self.changes_until;
        let retention =
            Some(if is_last { Retention::FOR_EVER } else { passing_retention(&mut self.rng) });
        let change =
            StreamChange { retention, if_revision: Some(stream.revision), ..Default::default() };
        let change = MetadataChange::AlterStream { name: EXPIRING_STREAM.into(), change };
        if let Some(&leader) = world.cluster.leaders(kore_control::GroupId::Control).first() {
            world.cluster.alter_cluster(leader, self.rng.bits(), change);
        }
    }
}

/// Turns the tier on, and returns a generator for whatever goes with that.
pub fn add_tier(seed: u64, world: &mut World) -> Judgement<SimRng> {
    let mut rng = SimRng::new(seed.rotate_left(24) ^ 9);
    world.cluster.add_store(rng.fork());
    while world.cluster.map().tier.is_none() {
        world.alter_cluster(MetadataChange::EnableTier(TierId(seed)), CALL_TIMEOUT)?;
        world.run_for(Duration::from_millis(200))?;
    }
    Ok(rng)
}

/// Some are too short for the tier, and some keep everything for now.
fn passing_retention(rng: &mut SimRng) -> Retention {
    let age = Duration::from_millis(rng.pick(&[1000, 2500, 4000, 3_600_000, 3_600_000]));
    Retention { age, bytes: rng.pick(&[None, None, Some(4000), Some(20_000)]), compaction: None }
}
