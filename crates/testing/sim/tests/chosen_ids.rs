//! What follows from a chosen ID's being kept for its time, no shorter and no longer.

use std::time::Duration;

use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::{Add, Batch, Key, PartitionId, Request, RequestId, Response, limits};
use kore_sim::{CALL_TIMEOUT, FOR_EVER, Judgement, Shape, TABLE, World};

const SECOND: Duration = Duration::from_secs(1);

#[test]
#[should_panic(expected = "known issue 153")]
fn a_copy_that_arrives_after_its_ids_time_is_not_applied() {
    let counter = || -> Judgement<Response> {
        let (mut world, keep) = (cluster()?, limits::COPY_DELAY + CALL_TIMEOUT);
        let id = RequestId::chosen("pay/7".into(), keep);
        let batch = Batch::new().add(key(), Add::unbounded(1)).with_id(id);
        let operation = world.history.begin(Request::Batch(batch));
        let call = world.begin_call(0, operation, CALL_TIMEOUT);
        world.finish(call)?;
        // An earlier copy of the same call has been held up on its way.
        world.run_for(keep + 5 * SECOND)?;
        world.send_copy(world.cluster.leaders(PartitionId(0).into())[0], operation, CALL_TIMEOUT);
        world.run_for(SECOND)?;
        world.call(Request::Get(key()), CALL_TIMEOUT)
    };
    let Ok(Response::Row(Some(row))) = counter() else { panic!("{:?}", counter()) };
    assert_eq!(row.value, "1", "known issue 153: it was applied twice");
}

#[test]
fn an_operator_frees_the_values_that_outcomes_keep_and_no_retry_is_applied() -> Judgement {
    const VALUE_BYTES: usize = 60_000;
    let (mut world, large) = (cluster()?, Key::new(TABLE, "large"));
    run(&mut world, "put", FOR_EVER, Batch::new().put(large.clone(), vec![7; VALUE_BYTES]))?;
    let pay = Batch::new().read(large.clone()).add(key(), Add::unbounded(1));
    run(&mut world, "pay", FOR_EVER, pay.clone())?;
    run(&mut world, "delete", FOR_EVER, Batch::new().delete(large))?;
    let bytes = |world: &mut World| {
        let replicas = (0..3).flat_map(|host| world.cluster.status(kore_sim::HostId(host)));
        replicas.filter(|it| it.group == PartitionId(0).into()).map(|it| it.bytes).max().unwrap()
    };
    assert!(bytes(&mut world) > VALUE_BYTES as u64);
    forget(&mut world, Forget::Values, Duration::ZERO)?;
    world.expect("every replica has freed the value", |world| bytes(world) < 1000)?;
    let retry = run(&mut world, "pay", FOR_EVER, pay)?.ignoring_replay();
    assert!(
        matches!(retry, Response::Final(Ok(it)) if it.reads.is_empty() && it.writes.len() == 1)
    );
    assert_eq!(counter(&mut world)?, "1");
    Ok(())
}

#[test]
fn an_operator_gives_up_only_the_long_lived_ids_and_none_whose_call_may_go_on() -> Judgement {
    let (mut world, hour) = (cluster()?, 3600 * SECOND);
    let pay_both = |world: &mut World| {
        for (name, keep, amount) in [("short", hour, 1), ("long", FOR_EVER, 10)] {
            run(world, name, keep, Batch::new().add(key(), Add::unbounded(amount)))?;
        }
        counter(world)
    };
    assert_eq!(pay_both(&mut world)?, "11");
    forget(&mut world, Forget::Ids, 2 * hour)?;
    world.run_for(limits::COPY_DELAY + limits::TIMEOUT - 10 * SECOND)?;
    assert_eq!(pay_both(&mut world)?, "11");
    world.run_for(20 * SECOND)?;
    assert_eq!(pay_both(&mut world)?, "21");
    Ok(())
}

fn run(world: &mut World, name: &'static str, keep: Duration, batch: Batch) -> Judgement<Response> {
    world.call(Request::Batch(batch.with_id(RequestId::chosen(name.into(), keep))), CALL_TIMEOUT)
}

fn forget(world: &mut World, what: Forget, kept_longer_than: Duration) -> Judgement {
    let order = ForgetOrder { what, kept_longer_than };
    let [batch] = order.batches(&world.cluster.map().catalog).try_into().unwrap();
    let response = run(world, "order", 600 * SECOND, batch)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(())
}

fn counter(world: &mut World) -> Judgement<bytes::Bytes> {
    let response = world.call(Request::Get(key()), CALL_TIMEOUT)?;
    let Response::Row(Some(row)) = response else { panic!("{response:?}") };
    Ok(row.value)
}

fn cluster() -> Judgement<World> {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    world.run_for(3 * SECOND)?;
    Ok(world)
}

fn key() -> Key {
    Key::new(TABLE, "balance")
}
