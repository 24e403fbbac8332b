//! A participant that is offered twice what it can do still does most of what it can, although its
//! coordinators' own shards have time to spare. The excess is refused, and only the excess. See
//! `journal/overload.md` and `journal/overload-gate.md`.

use std::ops::Range;
use std::time::Duration;

use kore_commit::Message;
use kore_model::{Batch, Key, PartitionId, Request, RequestId, Response, Share};
use kore_sim::{
    CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, OperationId, Shape, TABLE, World,
};

const HOME: PartitionId = PartitionId(0);
const PARTICIPANTS: [u32; 2] = [1, 2];
/// In each step two batches are offered, and the participants take the Prepares of one.
const STEP: Duration = Duration::from_millis(2);
const STEPS: usize = 3000;

#[test]
fn a_queue_at_the_participants_does_not_fill_with_resends() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    hold_prepares(&mut world)?;
    let answers = overload(&mut world, 0..STEPS)?;
    let committed = answers.iter().filter(|it| matches!(it, Response::Final(Ok(_)))).count();
    assert!(committed >= STEPS * 2 / 3, "{committed} batches committed, of {STEPS} that could");
    Ok(())
}

#[test]
fn a_short_backlog_is_left_to_drain_and_one_that_keeps_growing_is_not() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    hold_prepares(&mut world)?;
    let is_refusal = |it: &Response| matches!(it, Response::NotAttempted(_));
    assert!(!overload(&mut world, 0..250)?.iter().any(is_refusal));
    // After a shorter silence, the next requests would be taken for those that a stall had held up.
    (0..5000).try_for_each(|_| step(&mut world))?;
    assert!(!overload(&mut world, 250..500)?.iter().any(is_refusal));
    assert!(overload(&mut world, 500..1000)?.iter().any(is_refusal));
    (0..2000).try_for_each(|_| step(&mut world))?;
    assert!(!overload(&mut world, 1000..1100)?.iter().any(is_refusal));
    Ok(())
}

#[test]
fn the_backlog_of_a_stall_is_refused_nothing_though_it_keeps_growing() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    hold_prepares(&mut world)?;
    let mut answers = Vec::new();
    // Half of what the participants can take, then nothing for three seconds, and then all that was due.
    for nth in 0..200 {
        answers.extend(overload(&mut world, nth..nth + 1)?);
        (0..3).try_for_each(|_| step(&mut world))?;
    }
    (0..1500).try_for_each(|_| step(&mut world))?;
    answers.extend(overload(&mut world, 200..575)?);
    assert!(answers.len() > 250 && answers.iter().all(|it| matches!(it, Response::Final(Ok(_)))));
    Ok(())
}

/// The library heeds the share. The copies that `overload` sends stand for a client that does not.
#[test]
fn a_client_that_heeds_the_share_fares_as_well_as_one_that_does_not_and_other_groups_are_spared()
-> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    hold_prepares(&mut world)?;
    overload(&mut world, 0..1000)?;
    let (mut heeding, mut heedless, mut elsewhere) = (Vec::new(), Vec::new(), Vec::new());
    for nth in (1000..STEPS).step_by(5) {
        let [ours, theirs] =
            [1, 2].map(|it| world.history.begin(batch(&world, 2 * it * STEPS + nth)));
        world.begin_call(0, ours, CALL_TIMEOUT);
        world.send_copy(HostId(0), theirs, CALL_TIMEOUT);
        let get =
            world.history.begin(Request::Get(key_in(&world, PartitionId(1), 9 * STEPS + nth)));
        world.begin_call(0, get, CALL_TIMEOUT);
        heeding.push(ours);
        heedless.push(theirs);
        elsewhere.push(get);
        overload(&mut world, nth..nth + 5)?;
    }
    (0..1000).try_for_each(|_| step(&mut world))?;

    let answers = |all: &[OperationId]| {
        Vec::from_iter(all.iter().filter_map(|&it| world.history.last_answer(it)))
    };
    let commits =
        |all| answers(all).iter().filter(|it| matches!(it, Response::Final(Ok(_)))).count();
    let (ours, theirs) = (commits(&heeding), commits(&heedless));
    assert!(theirs > 100 && ours > theirs * 3 / 4, "{ours} and {theirs} of 400 committed");
    assert!(answers(&heeding).len() < 300, "the library sent what it knew would be refused");
    assert_eq!(answers(&elsewhere), [&Response::Row(None); 400]);
    Ok(())
}

#[test]
fn a_node_refuses_batches_that_need_another_nodes_overloaded_group() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    hold_prepares(&mut world)?;
    overload(&mut world, 0..1000)?;
    let mut operations = Vec::new();
    for nth in (1000..2000).step_by(10) {
        let Request::Batch(batch) = batch(&world, 2 * STEPS + nth) else { unreachable!() };
        let batch =
            Batch { home: Some(PartitionId(1)), ..batch.put(key_in(&world, HOME, nth), vec![7]) };
        operations.push(world.history.begin(Request::Batch(batch)));
        world.send_copy(HostId(1), operations[operations.len() - 1], CALL_TIMEOUT);
        overload(&mut world, nth..nth + 10)?;
    }
    let refusal = Response::NotAttempted(Share::REFUSAL);
    let refused =
        operations.iter().filter(|&&it| world.history.last_answer(it) == Some(&refusal)).count();
    assert!((20..90).contains(&refused), "{refused} of 100 were refused");
    Ok(())
}

fn hold_prepares(world: &mut World) -> Judgement {
    world.run_for(Duration::from_secs(10))?;
    assert_eq!(world.cluster.leaders_of(HOME), [HostId(0)]);
    world.cluster.network.intercept(|packet| match packet.envelope.commit_message() {
        Some(Message::Prepare { .. }) => Delivery::Hold,
        _ => Delivery::Pass,
    });
    Ok(())
}

/// Returns the answers that have come by the end of the last step.
fn overload(world: &mut World, steps: Range<usize>) -> Judgement<Vec<Response>> {
    let mut operations = Vec::new();
    for nth in steps {
        for number in [2 * nth, 2 * nth + 1] {
            let operation = world.history.begin(batch(world, number));
            world.send_copy(HostId(0), operation, CALL_TIMEOUT);
            operations.push(operation);
        }
        step(world)?;
    }
    Ok(operations.iter().filter_map(|&it| world.history.last_answer(it)).cloned().collect())
}

fn step(world: &mut World) -> Judgement {
    let held = &mut world.cluster.network.held;
    let taken: Vec<_> = held.drain(..held.len().min(PARTICIPANTS.len())).collect();
    taken.into_iter().for_each(|packet| world.cluster.deliver(packet));
    world.run_for(STEP)
}

fn batch(world: &World, nth: usize) -> Request {
    let catalog = &world.cluster.map().catalog;
    let batch = PARTICIPANTS.into_iter().fold(Batch::new(), |batch, partition| {
        batch.put(key_in(world, PartitionId(partition), nth), vec![7])
    });
    let mut names = (0..).map(|n| format!("{nth}/{n}"));
    let name = names.find(|name| catalog.partition_of_key(name.as_bytes()) == HOME);
    let id = RequestId::undated(name.expect("some name fits").into(), FOR_EVER);
    Request::Batch(Batch { home: Some(HOME), ..batch.with_id(id) })
}

fn key_in(world: &World, partition: PartitionId, nth: usize) -> Key {
    let catalog = &world.cluster.map().catalog;
    let mut keys = (0..).map(|n| Key::new(TABLE, format!("{nth}/{n}")));
    keys.find(|key| catalog.partition_of_row(key) == partition).expect("some key fits")
}
