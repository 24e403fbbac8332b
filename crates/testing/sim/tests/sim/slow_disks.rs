//! Disks that are slow, or stall, cost time only where a commit has to wait for them. They get nothing refused
//! that the cluster can carry. See `journal/slow-disks.md`.

use std::mem::replace;
use std::time::Duration;

use kore_model::{Batch, Key, RaftGroupId, Request, RequestId, Response};
use kore_sim::{
    CALL_TIMEOUT, FOR_EVER, HostId, Judgement, OperationId, Shape, SimRng, TABLE, Traffic, World,
};

const GROUPS: u32 = 3;
const STEP: Duration = Duration::from_millis(2);
const SECOND: usize = 500;

#[test]
fn a_stall_of_one_disk_delays_no_batch_and_moves_no_leader() -> Judgement {
    let mut world = settled(Shape::plain(3, GROUPS))?;
    let leaders = |world: &World| {
        Vec::from_iter((0..GROUPS).map(|it| world.cluster.leaders(RaftGroupId(it).into())))
    };
    let before = leaders(&world);
    let sound = replace(&mut world.cluster[HostId(0)].sync_micros, 950_000..951_000);
    for tenth in 0..30 {
        let operations = offer(&mut world, SECOND / 20)?;
        world.run_for(Duration::from_millis(50))?;
        assert_eq!(failures(&world, &operations), [], "in tenth {tenth}");
        assert_eq!(leaders(&world), before);
        world.cluster[HostId(0)].sync_micros = sound.clone();
    }
    world.recover()
}

#[test]
fn every_batch_commits_from_three_seconds_after_a_quorum_of_disks_turns_slow() -> Judgement {
    for (slow, hot_batches_per_second) in [(2, u32::MAX), (3, u32::MAX), (3, 1)] {
        let mut world = settled(Shape { hot_batches_per_second, ..Shape::plain(3, GROUPS) })?;
        (0..slow).for_each(|host| world.cluster[HostId(host)].sync_micros = 180_000..181_000);
        let early = offer(&mut world, 3 * SECOND)?;
        let operations = offer(&mut world, 4 * SECOND)?;
        world.run_for(Duration::from_secs(3))?;
        assert_eq!(failures(&world, &operations), [], "with {slow} slow disks");
        // Until the neighbours have reported their disks, some are refused. None is left in doubt.
        for answer in failures(&world, &early) {
            assert!(matches!(answer, Some(Response::NotAttempted(_))), "{answer:?}");
        }
    }
    Ok(())
}

/// The leader has answered, and published events, for entries that its own disk then lacks.
#[test]
fn a_power_cut_loses_nothing_while_a_leader_is_ahead_of_its_stalled_disk() {
    for seed in 0..24 {
        let run = || -> Judgement {
            let mut world = World::new(Shape::plain(3, GROUPS), seed)?;
            let mut traffic = Traffic::new(SimRng::new(seed), FOR_EVER);
            traffic.run_for(Duration::from_secs(1), &mut world)?;
            let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
            let sound = replace(&mut world.cluster[leader].sync_micros, 3_000_000..3_001_000);
            let before = world.history.commits();
            traffic.run_for(Duration::from_millis(500 + 70 * seed), &mut world)?;
            assert!(world.history.commits() > before, "seed {seed}: nothing ran ahead");
            // The leader alone, with one follower, or with both.
            let victims = (0..=seed as usize % 3).map(|nth| HostId((leader.0 + nth) % 3));
            victims.for_each(|host| world.cluster.cut_power(host));
            world.cluster[leader].sync_micros = sound;
            traffic.run_for(Duration::from_secs(1), &mut world)?;
            world.recover_and_judge()
        };
        run().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

fn settled(shape: Shape) -> Judgement<World> {
    let mut world = World::new(shape, 0)?;
    world.run_for(Duration::from_secs(10))?;
    offer(&mut world, SECOND)?;
    Ok(world)
}

/// Begins one batch in each step. Most need several groups.
fn offer(world: &mut World, steps: usize) -> Judgement<Vec<OperationId>> {
    let begin = |_| {
        let label = world.history.next_id().label(0);
        let keys = (0..3).map(|nth| Key::new(TABLE, format!("{label:?}/{nth}")));
        let batch = keys.fold(Batch::new(), |batch, key| batch.put(key, "paid"));
        let batch = batch.with_id(RequestId::undated(label, FOR_EVER));
        let operation = world.history.begin(Request::Batch(batch));
        world.begin_call(0, operation, CALL_TIMEOUT);
        world.run_for(STEP).map(|()| operation)
    };
    (0..steps).map(begin).collect()
}

/// The answers of those that have not committed.
fn failures<'a>(world: &'a World, operations: &[OperationId]) -> Vec<Option<&'a Response>> {
    let answers = operations.iter().map(|&it| world.history.last_answer(it));
    answers.filter(|it| !matches!(it, Some(Response::Final(Ok(_))))).collect()
}
