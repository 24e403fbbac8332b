//! A participant that is offered twice what it can do still does most of what it can, although its
//! coordinators' own shards have time to spare. See `journal/overload.md`.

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
    world.run_for(Duration::from_secs(10))?;
    assert_eq!(world.cluster.leaders_of(HOME), [HostId(0)]);
    world.cluster.network.intercept(|packet| match packet.envelope.commit_message() {
        Some(Message::Prepare { .. }) => Delivery::Hold,
        _ => Delivery::Pass,
    });
    let mut operations = Vec::new();
    for _ in 0..STEPS {
        for _ in 0..2 {
            let operation = world.history.begin(batch(&world, operations.len()));
            world.send_copy(HostId(0), operation, CALL_TIMEOUT);
            operations.push(operation);
        }
        let held = &mut world.cluster.network.held;
        let taken: Vec<_> = held.drain(..held.len().min(PARTICIPANTS.len())).collect();
        taken.into_iter().for_each(|packet| world.cluster.deliver(packet));
        world.run_for(STEP)?;
    }
    let answers = operations.iter().filter_map(|&it| world.history.last_answer(it));
    let committed = answers.filter(|it| matches!(it, Response::Final(Ok(_)))).count();
    assert!(committed >= STEPS * 2 / 3, "{committed} batches committed, of {STEPS} that could");
    Ok(())
}

fn batch(world: &World, nth: usize) -> Request {
    let catalog = &world.cluster.map().catalog;
    let batch = PARTICIPANTS.into_iter().fold(Batch::new(), |batch, partition| {
        let mut keys = (0..).map(|n| Key::new(TABLE, format!("{nth}/{n}")));
        let key = keys.find(|key| catalog.partition_of_row(key).0 == partition);
        batch.put(key.expect("some key fits"), vec![7])
    });
    let mut names = (0..).map(|n| format!("{nth}/{n}"));
    let name = names.find(|name| catalog.partition_of_key(name.as_bytes()) == HOME);
    let id = RequestId::chosen(name.expect("some name fits").into(), FOR_EVER);
    Request::Batch(Batch { home: Some(HOME), ..batch.with_id(id) })
}
