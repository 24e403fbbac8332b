//! Events that zstd cannot shrink are stored as runs of deltas, which outlast power cuts and damage.

use std::time::Duration;

use kore_model::{Batch, Event, Header, PartitionId, Request, RequestId, Response};
use kore_sim::{
    CALL_TIMEOUT, DiskDamage, FOR_EVER, HostId, Judgement, STREAM, Shape, SimRng, World,
};

/// Every group is checkpointed within this, which syncs its events.
const UNTIL_SYNCED: Duration = Duration::from_secs(130);
/// Where record batches begin in a segment.
const BATCHES_AT: u64 = 44 << 10;

/// Commits events one by one. Three of them make a run.
fn write(world: &mut World, count: usize, rng: &mut SimRng) -> Judgement {
    for _ in 0..count {
        let label = world.history.next_id().label(0);
        let noise = Vec::from_iter((0..16).flat_map(|_| rng.bits().to_le_bytes()));
        let headers = vec![Header { name: "noise".into(), value: Some(noise.into()) }];
        let event = Event { headers, ..Event::new("a-rather-busy-merchant", label.clone()) };
        let batch = Batch::new().with_id(RequestId::undated(label, FOR_EVER)).append(STREAM, event);
        let response = world.call(Request::Batch(batch), 6 * CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    }
    Ok(())
}

#[test]
fn replicas_that_are_all_damaged_in_one_run_repair_each_other_after_a_power_cut() -> Judgement {
    for seed in 0..3 {
        let (mut world, mut rng) = (World::new(Shape::plain(3, 1), seed)?, SimRng::new(seed));
        let stream = (world.cluster.map().catalog.streams[STREAM].id, PartitionId(0));
        write(&mut world, 12, &mut rng)?;
        world.run_for(UNTIL_SYNCED)?;
        let (plain, _) = world.cluster.stored(HostId(0), stream);
        let files = Vec::from_iter(world.cluster.hosts().map(|it| world.cluster.event_files(it)));
        // Only the next sync saves their index entries. Without those, any damage ends an open segment.
        write(&mut world, 3, &mut rng)?;
        world.run_for(UNTIL_SYNCED)?;
        write(&mut world, 9, &mut rng)?;

        for (host, files) in world.cluster.hosts().zip(files) {
            let [(path, size)] = &files[..] else { panic!("{files:?}") };
            let percent = (size - BATCHES_AT) * 100 / plain.len() as u64;
            assert!((80..=98).contains(&percent), "{percent}% is not what deltas leave");
            world.cluster.cut_power(host);
            // In the middle of the first run's first, second or third record batch.
            let bit = 8 * (BATCHES_AT + 215 + 150 * host.0 as u64);
            world.cluster.damage_events(host, &DiskDamage::FlipBit { path: path.clone(), bit });
        }
        world.cluster.hosts().for_each(|host| world.cluster.start(host));
        world.recover_and_judge()?;
        for host in world.cluster.hosts() {
            let (all, end) = world.cluster.stored(host, stream);
            assert!(all.starts_with(&plain) && end.0 >= 24, "{host} ends at {end}");
        }
    }
    Ok(())
}
