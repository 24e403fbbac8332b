//! What follows from a chosen ID's being kept for its time, no shorter and no longer.

use std::time::Duration;

use bytes::Bytes;
use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::{
    Add, Batch, CopyDate, Expect, Key, PartitionId, RaftGroupId, Request, RequestId, Response,
    limits,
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
        let mut batch = Batch { home: Some(PartitionId(home)), ..payment() };
        if has_condition {
            batch = batch.expect(key(), Expect::Absent);
        }
        let (date, operation) = (date_of(&world), commit(&mut world, batch)?);
        world.run_for(KEEP + 5 * SECOND)?;
        is_refused(&mut world, operation, home, date)?;
        assert_eq!(balance(&mut world)?, "1");
    }
    Ok(())
}

/// The application calls again, well within the ID's time. That call's date is later than the commit.
#[test]
fn a_late_copy_of_a_later_call_is_not_applied_after_its_ids_time() -> Judgement {
    let (mut world, keep) = (cluster()?, 400 * SECOND);
    let payment = payment().with_id(RequestId::chosen("pay/7".into(), keep));
    let operation = commit(&mut world, payment)?;
    world.run_for(keep - limits::COPY_DELAY - SECOND)?;
    let date = date_of(&world);
    world.run_for(limits::COPY_DELAY + 2 * SECOND)?;
    is_refused(&mut world, operation, 0, date)?;
    assert_eq!(balance(&mut world)?, "1");
    Ok(())
}

/// The first copy is lost with its node, and the call's later ones must not be too old.
#[test]
fn a_call_in_doubt_commits_after_an_outage_of_minutes() -> Judgement {
    let mut world = cluster()?;
    let payment = payment().with_id(RequestId::chosen("pay/7".into(), 3600 * SECOND));
    let operation = world.history.begin(Request::Batch(payment));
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
    let (date, operation) = (date_of(&world), commit(&mut world, payment())?);
    world.cluster.hosts().for_each(|host| world.cluster.set_clock(host, -125_000));
    world.run_for(SECOND)?;
    world.cluster.accept_clocks(HostId(0));
    world.run_for(KEEP + 5 * SECOND)?;
    is_refused(&mut world, operation, 0, date)?;

    // The library's own date is from before, too. It asks for another.
    commit(&mut world, payment())?;
    assert_eq!(balance(&mut world)?, "2");
    Ok(())
}

#[test]
fn a_date_that_is_ahead_is_refused_or_keeps_its_id_for_longer() -> Judgement {
    // The ID's time is short, so that a copy may be as old as that.
    let (mut world, keep) = (cluster()?, 60 * SECOND);
    let payment = payment().with_id(RequestId::chosen("pay/7".into(), keep));
    let (date, operation) = (date_of(&world), world.history.begin(Request::Batch(payment)));
    is_refused(&mut world, operation, 0, date + keep)?;
    let date = date_of(&world) + SECOND * 9 / 10;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    world.send_dated_copy(leader, operation, date);
    world.run_for(keep + SECOND * 6 / 10)?;
    world.send_dated_copy(leader, operation, date);
    world.run_for(SECOND)?;
    assert_eq!(balance(&mut world)?, "1");
    Ok(())
}

fn payment() -> Batch {
    Batch::new().add(key(), Add::unbounded(1)).with_id(RequestId::chosen("pay/7".into(), KEEP))
}

fn date_of(world: &World) -> CopyDate {
    world.cluster.describe(HostId(0), 0).and_then(|it| it.date).expect("the time is known")
}

fn commit(world: &mut World, batch: Batch) -> Judgement<OperationId> {
    let operation = world.history.begin(Request::Batch(batch));
    let call = world.begin_call(0, operation, CALL_TIMEOUT);
    assert!(matches!(world.finish(call)?, Response::Final(Ok(_))));
    Ok(operation)
}

fn is_refused(world: &mut World, operation: OperationId, home: u32, date: CopyDate) -> Judgement {
    world.send_dated_copy(world.cluster.leaders(RaftGroupId(home).into())[0], operation, date);
    world.run_for(SECOND)?;
    let answer = world.history.last_answer(operation);
    assert!(matches!(answer, Some(Response::NotAttempted(_))), "{answer:?}");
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

/// The call never heard of its commit. Its later copies trail the present, so they are never 2 minutes old.
#[test]
fn a_long_calls_copy_is_not_applied_after_its_id_was_given_up() -> Judgement {
    let mut world = cluster()?;
    let payment = payment().with_id(RequestId::chosen("pay/7".into(), 3600 * SECOND));
    let (first, operation) = (date_of(&world), commit(&mut world, payment)?);
    forget(&mut world, Forget::Ids, 1800 * SECOND)?;
    world.run_for(limits::COPY_DELAY + limits::TIMEOUT + 10 * SECOND)?;
    let date = first.for_later_copy(date_of(&world), 3600 * SECOND);
    is_refused(&mut world, operation, 0, date)?;
    assert_eq!(balance(&mut world)?, "1");

    // The order has not concerned IDs that are kept for less.
    let other = Batch::new().add(key(), Add::unbounded(10));
    let other = other.with_id(RequestId::chosen("pay/8".into(), 600 * SECOND));
    let operation = world.history.begin(Request::Batch(other));
    world.send_dated_copy(world.cluster.leaders(RaftGroupId(0).into())[0], operation, date);
    world.run_for(SECOND)?;
    assert_eq!(balance(&mut world)?, "11");
    Ok(())
}

/// Cluster time leaves out a stop that is in doubt, and the caller's date does not.
#[test]
fn a_copy_is_not_applied_after_its_id_was_given_up_though_its_date_is_ahead() -> Judgement {
    let mut world = cluster()?;
    let payment = payment().with_id(RequestId::chosen("pay/7".into(), 3600 * SECOND));
    let (began, first) = (world.now(), date_of(&world));
    let operation = commit(&mut world, payment)?;
    forget(&mut world, Forget::Ids, 1800 * SECOND)?;
    world.run_for(limits::COPY_DELAY + limits::TIMEOUT + 10 * SECOND)?;
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    world.run_for(45 * SECOND)?;
    world.cluster.hosts().for_each(|host| world.cluster.start(host));
    assert_eq!(balance(&mut world)?, "1");
    let date = first.for_later_copy(first + (world.now() - began), 3600 * SECOND);
    is_refused(&mut world, operation, 0, date)?;
    assert_eq!(balance(&mut world)?, "1");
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
