//! No reader finds a key after its TTL, whatever is locked.

use std::time::Duration;

use kore_model::{Batch, Expect, Key, PartitionId, Request, RequestId, Response, Scan, ScanDetail};
use kore_sim::{CALL_TIMEOUT, Delivery, HostId, Judgement, Shape, TABLE, World};

const SECOND: Duration = Duration::from_secs(1);

/// A batch only checks the key, and its home then loses its majority. The key's own partition is
/// healthy throughout.
#[test]
fn no_reader_finds_an_expired_key_that_an_undecided_batch_holds() -> Judgement {
    let mut world = World::new(Shape::plain(5, 5), 0)?;
    // Partition 0 is on the first three hosts, and partition 2 on the last three.
    let (lease, elsewhere) = (key_on(&world, 2), key_on(&world, 0));
    commit(&mut world, Batch::new().put_with_ttl(lease.clone(), "held", 2 * SECOND))?;
    world.cluster.network.intercept(|packet| match packet.envelope.commit_message() {
        Some(message) if !format!("{message:?}").starts_with("Prepare") => Delivery::Drop,
        _ => Delivery::Pass,
    });
    let batch = Batch::new().expect(lease.clone(), Expect::Present).put(elsewhere, "v");
    let batch = with_id(&world, Batch { home: Some(PartitionId(0)), ..batch });
    let operation = world.history.begin(Request::Batch(batch));
    world.begin_call(0, operation, SECOND);
    world.run_for(SECOND / 10)?;
    let home = [HostId(0), HostId(1)];
    home.into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.network.heal();
    world.run_for(3 * SECOND)?;

    let scan = |detail| Scan { partition: PartitionId(2), detail, ..Scan::new(TABLE) };
    let scans = [ScanDetail::Rows, ScanDetail::Count].map(|it| Request::Scan(scan(it).into()));
    for read in scans.into_iter().chain([Request::Get(lease.clone())]) {
        let response = world.call(read.clone(), SECOND)?;
        assert!(matches!(response, Response::NotAttempted(_)), "{read:?} got {response:?}");
    }
    home.into_iter().for_each(|host| world.cluster.start(host));
    world.recover()?;
    assert_eq!(world.call(Request::Get(lease), CALL_TIMEOUT)?, Response::Row(None));
    Ok(())
}

fn key_on(world: &World, partition: u32) -> Key {
    let catalog = &world.cluster.map().catalog;
    let mut keys = (0..).map(|number| Key::new(TABLE, format!("key/{number}")));
    keys.find(|key| catalog.partition_of_row(key).0 == partition).unwrap()
}

fn with_id(world: &World, batch: Batch) -> Batch {
    batch.with_id(RequestId::undated(world.history.next_id().label(0), 3600 * SECOND))
}

fn commit(world: &mut World, batch: Batch) -> Judgement {
    let response = world.call(Request::Batch(with_id(world, batch)), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(())
}
