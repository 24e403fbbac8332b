//! A home with too many batches in flight refuses those for a partition whose votes are late.
//! Callers back off from a partition that is busy, and are told of an outage only if there is one.

use std::time::Duration;

use kore_model::{
    Batch, Catalog, Key, NotAttempted, PartitionId, Request, RequestId, Response, limits,
};
use kore_sim::{CALL_TIMEOUT, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

const HOME: PartitionId = PartitionId(0);
const LATE: PartitionId = PartitionId(1);
const A: HostId = HostId(0);

#[test]
fn a_partition_that_is_only_slow_is_busy() -> Judgement {
    let mut world = settled(3)?;
    world.cluster.hosts().for_each(|host| world.cluster[host].sync_micros = 900_000..900_001);
    let response = ask_a_crowded_home(&mut world, Duration::from_millis(600))?;
    assert!(
        matches!(response, Some(Response::NotAttempted(NotAttempted::Busy { .. }))),
        "{response:?}"
    );
    Ok(())
}

#[test]
fn a_partition_without_a_leader_is_unavailable() -> Judgement {
    let mut world = settled(3)?;
    // Both partitions lose their majority, but home's leader has yet to notice.
    world.cluster.kill(HostId(1));
    world.cluster.kill(HostId(2));
    let response = ask_a_crowded_home(&mut world, Duration::from_millis(550))?;
    assert_eq!(
        response,
        Some(Response::NotAttempted(NotAttempted::Unavailable { partition: Some(LATE) }))
    );
    Ok(())
}

fn settled(nodes: u32) -> Judgement<World> {
    let mut world = World::new(Shape::plain(nodes, 2), 0)?;
    world.run_for(Duration::from_secs(10))?;
    assert_eq!(world.cluster.leaders_of(HOME), [A]);
    Ok(world)
}

fn ask_a_crowded_home(world: &mut World, after: Duration) -> Judgement<Option<Response>> {
    for nth in 0..17 {
        let operation = world.history.begin(put(nth));
        world.send_copy(A, operation, CALL_TIMEOUT);
    }
    world.run_for(after)?;
    world.ask(A, put(17), CALL_TIMEOUT)
}

fn put(nth: usize) -> Request {
    let names = (0..).map(|n| Key::new(TABLE, format!("{nth}/{n}")));
    let key = names.into_iter().find(|key| Catalog::new(2).partition_of_row(key) == LATE);
    let batch = Batch::new().put(key.expect("some key fits"), vec![7; limits::VALUE_BYTES]);
    let id = RequestId::undated(nth.to_string().into(), FOR_EVER);
    Request::Batch(Batch { home: Some(HOME), ..batch.with_id(id) })
}
