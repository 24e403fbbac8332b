//! A stream at its quota refuses events, stops nothing else, and loses nothing.

use std::time::Duration;

use kore_control::{MetadataChange, StreamChange};
use kore_model::{
    Batch, Key, NotAttempted, Request, RequestId, Response, StreamQuota, TopicConfigs,
};
use kore_sim::{CALL_TIMEOUT, FOR_EVER, HostId, Judgement, STREAM, Shape, TABLE, World};

use crate::order::{commit, status, update};

const QUOTA: u64 = 2000;
/// Each event takes more than this.
const EVENT_BYTES: u64 = 70;
/// Long enough for a report to be sent, or to expire.
const A_WHILE: Duration = Duration::from_secs(4);

#[test]
fn a_full_stream_refuses_whole_batches_through_restarts_until_its_quota_is_lifted() -> Judgement {
    for seed in 0..8 {
        let nodes = [3, 5][seed as usize % 2];
        let mut world = World::new(Shape::plain(nodes, 4), seed)?;
        set_quota(&mut world, Some(QUOTA))?;
        let early = update(&world, "early");
        let receipt = world.call(early.clone(), CALL_TIMEOUT)?;
        fill(&mut world)?;
        assert_eq!(world.call_aside(early)?.ignoring_replay(), receipt);

        for host in world.cluster.hosts() {
            world.cluster.kill(host);
            world.run_for(A_WHILE)?;
            assert!(is_refused(&mut world, "refused")?, "seed {seed}, without {host}");
            let id = RequestId::undated(format!("beside/{host}").into(), FOR_EVER);
            let put = Batch::new().with_id(id).put(Key::new(TABLE, "beside"), host.to_string());
            let response = world.call(Request::Batch(put), CALL_TIMEOUT)?;
            assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
            world.cluster.start(host);
            world.run_for(A_WHILE)?;
        }
        assert_eq!(status(&mut world)?, "filling");
        set_quota(&mut world, None)?;
        commit(&mut world, "later")?;
        world.recover_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_replica_that_has_missed_a_higher_quota_refuses_nothing() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    set_quota(&mut world, Some(QUOTA))?;
    fill(&mut world)?;
    // Its reports still reach the others, but it hears no map.
    world.cluster.network.cut_one_way(HostId(0), HostId(2));
    world.cluster.network.cut_one_way(HostId(1), HostId(2));
    set_quota(&mut world, Some(10 * QUOTA))?;
    commit(&mut world, "later")
}

fn set_quota(world: &mut World, bytes: Option<u64>) -> Judgement {
    let mut configs = TopicConfigs::new();
    StreamQuota(bytes).store_in(&mut configs);
    let change = StreamChange { configs: Some(configs), ..StreamChange::default() };
    let change = MetadataChange::AlterStream { name: STREAM.into(), change };
    let response = world.alter_cluster(change, 6 * CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Changed { .. }), "{response:?}");
    world.run_for(A_WHILE)
}

fn fill(world: &mut World) -> Judgement {
    for _ in 0..2 * QUOTA / EVENT_BYTES {
        if is_refused(world, "filling")? {
            return Ok(());
        }
        world.run_for(Duration::from_millis(200))?;
    }
    panic!("twice the quota was taken");
}

fn is_refused(world: &mut World, status: &'static str) -> Judgement<bool> {
    match world.call(update(world, status), CALL_TIMEOUT)? {
        Response::NotAttempted(NotAttempted::StreamFull { stream, .. }) => Ok(stream == STREAM),
        Response::Final(Ok(_)) => Ok(false),
        other => panic!("{other:?}"),
    }
}
