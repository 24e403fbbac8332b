//! A participant that is offered twice what it can do still does most of what it can, although its
//! coordinators' own shards have time to spare. See `journal/overload.md`.

use std::ops::Range;
use std::time::Duration;

use kore_commit::Message;
use kore_model::{Batch, Key, PartitionId, Request, RequestId, Response};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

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
fn a_first_backlog_is_left_to_drain_but_not_one_that_soon_follows_an_overload() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    hold_prepares(&mut world)?;
    let is_refusal = |it: &Response| matches!(it, Response::NotAttempted(_));
    assert!(!overload(&mut world, 0..400)?.iter().any(is_refusal));
    assert!(overload(&mut world, 400..STEPS)?.iter().any(is_refusal));
    (0..1000).try_for_each(|_| step(&mut world))?;
    assert!(overload(&mut world, STEPS..STEPS + 400)?.iter().any(is_refusal));
    Ok(())
}

#[test]
fn under_overload_a_short_queue_sheds_some_reads_and_no_batch() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    hold_prepares(&mut world)?;
    overload(&mut world, 0..STEPS)?;
    (0..100).try_for_each(|_| step(&mut world))?;

    let batches = (0..100).map(|nth| batch(&world, 2 * STEPS + nth)).collect();
    let reads = vec![Request::Get(key_in(&world, HOME, 0)); 100];
    let mut operations = Vec::new();
    for requests in [batches, reads] {
        for request in requests {
            let operation = world.history.begin(request);
            world.send_copy(HostId(0), operation, CALL_TIMEOUT);
            operations.push(operation);
        }
        step(&mut world)?;
    }
    (0..500).try_for_each(|_| step(&mut world))?;

    let count = |is_counted: fn(&Response) -> bool| {
        let answers = operations.iter().filter_map(|&it| world.history.last_answer(it));
        answers.filter(|it| is_counted(it)).count()
    };
    assert_eq!(count(|it| matches!(it, Response::Final(Ok(_)))), 100);
    let served = count(|it| matches!(it, Response::Row(_)));
    assert!((1..100).contains(&served), "{served} reads were served");
    assert_eq!(count(|it| matches!(it, Response::NotAttempted(_))), 100 - served);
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
