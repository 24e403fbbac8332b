//! What follows from a chosen ID's being kept for its time, no shorter and no longer.

mod random;

use std::time::Duration;

use bytes::Bytes;
use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::{
    Add, Batch, Expect, Key, PartitionId, RaftGroupId, Request, RequestId, Response, Timestamp,
    UnknownOutcome, limits,
};
use kore_sim::{CALL_TIMEOUT, FOR_EVER, HostId, Judgement, OperationId, Shape, TABLE, World};

const SECOND: Duration = Duration::from_secs(1);
const KEEP: Duration = Duration::from_secs(125);

/// The late copy's ID is at its home or away from it. With a condition, another partition than the
/// ID's votes against the late copy, which must not make an abort of a batch that has committed.
#[test]
fn a_copy_that_arrives_after_its_ids_time_is_not_applied() -> Judgement {
    for (home, has_condition) in (0..3).flat_map(|home| [(home, false), (home, true)]) {
        let mut world = World::new(Shape::plain(3, 3), 0)?;
        world.run_for(3 * SECOND)?;
        let mut batch = Batch { home: Some(PartitionId(home)), ..payment(now(&world), KEEP) };
        if has_condition {
            batch = batch.expect(key(), Expect::Absent);
        }
        let operation = commit(&mut world, batch)?;
        world.run_for(KEEP + 5 * SECOND)?;
        is_too_old(&mut world, operation, home)?;
        assert_eq!(balance(&mut world)?, "1");
    }
    Ok(())
}

/// The application calls again, well within the ID's time, and gives a later date.
#[test]
fn a_late_copy_of_a_replay_with_a_later_date_is_not_applied() -> Judgement {
    for home in 0..3 {
        let mut world = World::new(Shape::plain(3, 3), 0)?;
        world.run_for(3 * SECOND)?;
        let pay =
            |world: &World| Batch { home: Some(PartitionId(home)), ..payment(now(world), KEEP) };
        let first = pay(&world);
        commit(&mut world, first)?;
        world.run_for(KEEP / 2)?;
        let later = pay(&world);
        let operation = commit(&mut world, later)?;
        world.run_for(KEEP / 2 + 5 * SECOND)?;
        let answer = send_copy(&mut world, operation, home)?;
        assert!(matches!(answer, Some(Response::Final(Ok(_)))), "{answer:?}");
        assert_eq!(balance(&mut world)?, "1");
    }
    Ok(())
}

/// The first copy is lost with its node, and the call's later ones must not be too old.
#[test]
fn a_call_in_doubt_commits_after_an_outage_of_minutes() -> Judgement {
    let mut world = cluster()?;
    let operation = world.history.begin(Request::Batch(payment(now(&world), 3600 * SECOND)));
    run(&mut world, "first", KEEP, Batch::new().put(key(), "0"))?;
    world.cluster.hosts().for_each(|host| world.cluster.pause(host));
    let call = world.begin_call(0, operation, 600 * SECOND);
    world.run_for(SECOND / 10)?;
    world.cluster.hosts().for_each(|host| world.cluster.kill(host));
    world.run_for(200 * SECOND)?;
    world.cluster.hosts().for_each(|host| world.cluster.start(host));
    let response = world.finish(call)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(())
}

/// By the clocks, the copy is only seconds old when it arrives.
#[test]
fn a_copy_from_before_the_time_was_set_back_is_not_applied() -> Judgement {
    let mut world = cluster()?;
    let payment = payment(now(&world), KEEP);
    let operation = commit(&mut world, payment)?;
    world.cluster.hosts().for_each(|host| world.cluster.set_clock(host, -125_000));
    world.run_for(SECOND)?;
    world.cluster.accept_clocks(HostId(0));
    world.run_for(KEEP + 5 * SECOND)?;
    is_too_old(&mut world, operation, 0)?;
    assert_eq!(balance(&mut world)?, "1");
    Ok(())
}

#[test]
fn a_date_that_is_ahead_keeps_its_id_for_longer() -> Judgement {
    let mut world = cluster()?;
    let payment = payment(now(&world) + KEEP, KEEP);
    let operation = commit(&mut world, payment)?;
    world.run_for(2 * KEEP - 5 * SECOND)?;
    let answer = send_copy(&mut world, operation, 0)?;
    assert!(matches!(answer, Some(Response::Final(Ok(_)))), "{answer:?}");
    world.run_for(10 * SECOND)?;
    is_too_old(&mut world, operation, 0)?;
    assert_eq!(balance(&mut world)?, "1");
    Ok(())
}

fn payment(first_sent: Timestamp, keep: Duration) -> Batch {
    let id = RequestId::chosen("pay/7".into(), first_sent, keep);
    Batch::new().add(key(), Add::unbounded(1)).with_id(id)
}

fn now(world: &World) -> Timestamp {
    kore_sim::wall_clock(world.now())
}

fn commit(world: &mut World, batch: Batch) -> Judgement<OperationId> {
    let operation = world.history.begin(Request::Batch(batch));
    let call = world.begin_call(0, operation, CALL_TIMEOUT);
    assert!(matches!(world.finish(call)?.ignoring_replay(), Response::Final(Ok(_))));
    Ok(operation)
}

fn send_copy(world: &mut World, operation: OperationId, home: u32) -> Judgement<Option<Response>> {
    world.send_copy(world.cluster.leaders(RaftGroupId(home).into())[0], operation, CALL_TIMEOUT);
    world.run_for(SECOND)?;
    Ok(world.history.last_answer(operation).cloned())
}

fn is_too_old(world: &mut World, operation: OperationId, home: u32) -> Judgement {
    assert_eq!(send_copy(world, operation, home)?, Some(Response::Unknown(UnknownOutcome::TooOld)));
    Ok(())
}

fn balance(world: &mut World) -> Judgement<Bytes> {
    match world.call(Request::Get(key()), CALL_TIMEOUT)? {
        Response::Row(Some(row)) => Ok(row.value),
        other => panic!("{other:?}"),
    }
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
        replicas.filter(|it| it.group == RaftGroupId(0).into()).map(|it| it.bytes).max().unwrap()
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

#[test]
fn a_late_copy_of_an_order_gives_up_no_newer_id() -> Judgement {
    let (mut world, pay) = (cluster()?, Batch::new().add(key(), Add::unbounded(1)));
    forget(&mut world, Forget::Ids, 3600 * SECOND)?;
    run(&mut world, "pay", FOR_EVER, pay.clone())?;
    forget(&mut world, Forget::Ids, 3600 * SECOND)?;
    world.run_for(limits::COPY_DELAY + limits::TIMEOUT + 10 * SECOND)?;
    run(&mut world, "pay", FOR_EVER, pay)?;
    assert_eq!(counter(&mut world)?, "1");
    Ok(())
}

/// A leap of cluster time stores every chosen ID anew.
#[test]
fn an_id_whose_call_may_go_on_is_not_given_up_after_a_leap_of_time() -> Judgement {
    for clock_errors_ms in [&[-3_600_000][..], &[-3_600_000, 0]] {
        let (mut world, pay) = (cluster()?, Batch::new().add(key(), Add::unbounded(1)));
        run(&mut world, "pay", FOR_EVER, pay.clone())?;
        for &error_ms in clock_errors_ms {
            world.cluster.hosts().for_each(|host| world.cluster.set_clock(host, error_ms));
            world.run_for(SECOND)?;
            world.cluster.accept_clocks(HostId(0));
            world.run_for(2 * SECOND)?;
        }
        forget(&mut world, Forget::Ids, Duration::ZERO)?;
        for (wait, balance) in [(10 * SECOND, "1"), (limits::COPY_DELAY + limits::TIMEOUT, "2")] {
            world.run_for(wait)?;
            run(&mut world, "pay", FOR_EVER, pay.clone())?;
            assert_eq!(counter(&mut world)?, balance, "with clocks {clock_errors_ms:?}");
        }
    }
    Ok(())
}

fn run(world: &mut World, name: &'static str, keep: Duration, batch: Batch) -> Judgement<Response> {
    world.call(Request::Batch(batch.with_id(RequestId::undated(name.into(), keep))), CALL_TIMEOUT)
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
