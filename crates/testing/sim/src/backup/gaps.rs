//! A run in which every replica loses some events, and an operator accepts that. Backups and restores
//! must then pass exactly that gap, under the usual faults.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Append, Batch, Event, Offset, PartitionId, Request, RequestId, Response, StreamId,
    StreamPartition, start_offsets,
};

use super::{Backups, draw_traffic};
use crate::nemesis::Nemesis;
use crate::oracle::{Judgement, require};
use crate::rng::SimRng;
use crate::{CALL_TIMEOUT, DiskDamage, FOR_EVER, HostId, STREAM, Shape, World};

/// They fill several segments.
const EVENTS: u64 = 20;
const FAULT_PHASE: Duration = Duration::from_secs(8);

type Place = (StreamId, PartitionId);

pub fn back_up_across_a_gap(seed: u64) -> Judgement {
    let mut rng = SimRng::new(seed);
    let mut world = World::new(Shape::plain(rng.pick(&[3, 5]), rng.within(1..=3)), rng.bits())?;
    let mut backups = Backups::new(rng.fork());
    let place = publish(&mut world, &mut rng)?;
    // It has every replica write a checkpoint, so no log brings the events back.
    let whole = backups.take_one(&mut world)?;
    backups.complete.extend(rng.percent(50).then_some(whole));
    let mut truth = events(&world, place);
    let gap = lose(&mut world, place, rng.within(0..EVENTS))?;

    // An incremental backup could take the events from its base.
    let bases = std::mem::take(&mut backups.complete);
    let mut refused = backups.start(&mut world, Duration::from_secs(4), None);
    backups.complete = bases;
    let result = loop {
        world.step()?;
        if let Some(result) = refused.act(&mut world) {
            break result;
        }
    };
    require!(matches!(result, Err(kore_backup::Error::Stalled(_))), "it passed {gap:?} unasked");
    accept(&mut world, place, gap.clone())?;

    let mut traffic = draw_traffic(seed, &mut rng, &world);
    let (mut nemesis, end) = (Nemesis::new(rng.fork(), &world.cluster), world.now() + FAULT_PHASE);
    while world.now() < end {
        world.step()?;
        traffic.act(&mut world)?;
        backups.act(&mut world, &mut traffic)?;
        nemesis.act(&mut world, &mut traffic);
    }
    backups.running = None;
    nemesis.finish(&mut world.cluster);
    // Each replica must come to have every event outside the gap.
    world.recover()?;
    truth.extend(events(&world, place));

    let last = backups.take_one(&mut world)?;
    for (_, manifest) in backups.complete.pop().into_iter().chain([last]) {
        let restored = events(&backups.restore(&manifest, &world)?, place);
        // The restored cluster has published more, as it came to rest.
        let end = truth.keys().take(EVENTS as usize).last().expect("there are events");
        for (offset, event) in truth.range(..=end) {
            let is_right = restored.get(offset).map_or(gap.contains(offset), |it| it == event);
            require!(is_right, "{} is wrong at {offset}, with a gap at {gap:?}", manifest.name);
        }
    }
    Ok(())
}

/// Returns the stream partition that has the events.
fn publish(world: &mut World, rng: &mut SimRng) -> Judgement<Place> {
    let partition = StreamPartition(0);
    world.recover()?;
    for _ in 0..EVENTS {
        let label = world.history.next_id().label(0);
        let key = String::from_iter((0..60).map(|_| format!("{:016x}", rng.bits())));
        let mut batch = Batch::new().with_id(RequestId::undated(label.clone(), FOR_EVER));
        let event = Event::new(key, label);
        batch.events.push(Append { stream: STREAM.into(), partition: Some(partition), event });
        world.call(Request::Batch(batch), CALL_TIMEOUT)?;
    }
    world.recover()?;
    let catalog = &world.cluster.map().catalog;
    let stream = &catalog.streams[STREAM];
    Ok((stream.id, catalog.cluster_partition(stream, partition).expect("it has that partition")))
}

/// Deletes each replica's segment that has `offset`. Returns what none of them has left.
fn lose(world: &mut World, place: Place, offset: u64) -> Judgement<Range<Offset>> {
    let (prefix, mut gap) = (format!("events/{}-{}.", place.0.0, place.1.0), 0..u64::MAX);
    let end = world.cluster.stored(holders(world, place)[0], place).1;
    for host in holders(world, place) {
        world.cluster.kill(host);
        let first = |path: &str| path.strip_prefix(&prefix)?.split('.').nth(1)?.parse::<u64>().ok();
        let files = world.cluster.event_files(host).into_iter();
        let files = BTreeMap::from_iter(files.filter_map(|(path, _)| Some((first(&path)?, path))));
        let (&from, path) = files.range(..=offset).last().expect("the events are in files");
        let next = files.range(offset + 1..).next().map_or(end.0, |it| *it.0);
        gap = gap.start.max(from)..gap.end.min(next);
        world.cluster.damage_events(host, &DiskDamage::Delete { path: path.clone() });
    }
    world.end_faults()?;
    world.expect("every group has a leader", |it| it.cluster.is_led_everywhere())?;
    Ok(Offset(gap.start)..Offset(gap.end))
}

fn accept(world: &mut World, (stream, partition): Place, gap: Range<Offset>) -> Judgement {
    let catalog = &world.cluster.map().catalog;
    let mut keys = (0..).map(|number: u32| Bytes::from(number.to_string()));
    let key = keys.find(|it| catalog.partition_of_key(it) == partition).expect("some key is there");
    let id = RequestId::undated("accept".into(), FOR_EVER);
    let order = Request::Batch(start_offsets::accept_gap(stream, key, gap).with_id(id));
    world.poll("the gap is accepted", |world| {
        let response = world.call_aside(order.clone())?;
        require!(matches!(response, Response::Final(Ok(_))), "{response:?}");
        Ok(())
    })
}

fn holders(world: &World, (_, partition): Place) -> Vec<HostId> {
    let holders = world.cluster.map().placement_of(partition).holders();
    holders.map(|node| world.cluster.host_of(node)).collect()
}

fn events(world: &World, place: Place) -> BTreeMap<Offset, Event> {
    let (bytes, _) = world.cluster.stored(holders(world, place)[0], place);
    let records = kore_records::decode(bytes.into()).map(|it| it.expect("it is sound"));
    records.map(|it| (it.offset, it.event)).collect()
}
