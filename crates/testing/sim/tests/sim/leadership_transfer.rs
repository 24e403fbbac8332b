//! A leader that will soon be unable to serve transfers its leadership, sooner than an election
//! would replace it.

use std::time::Duration;

use bytes::Bytes;
use kore_model::{Batch, Key, RaftGroupId, Request, RequestId, Response};
use kore_sim::{CALL_TIMEOUT, Cluster, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

const A: HostId = HostId(0);
const B: HostId = HostId(1);

/// Less than the shortest election timeout.
const AT_ONCE: Duration = Duration::from_millis(500);
/// When the first of the timers goes off that make up for a lost message.
const RESEND_TIMEOUT: Duration = Duration::from_millis(100);
/// Longer than the replica that should lead takes to get the lead back.
const LONG: Duration = Duration::from_secs(10);

#[test]
fn a_node_that_is_stopping_transfers_its_leadership_for_good() -> Judgement {
    a_transfers_its_leadership(|cluster| cluster.begin_stopping(A))
}

#[test]
fn a_node_whose_disk_is_full_transfers_its_leadership_until_it_has_room() -> Judgement {
    a_transfers_its_leadership(|cluster| cluster[A].disk.set_full(true))
}

#[test]
fn no_batch_waits_for_a_timer_during_a_leadership_transfer() -> Judgement {
    no_batch_waits_for_a_timer(Shape::plain(3, 12))
}

#[test]
fn no_batch_waits_for_a_timer_during_a_transfer_with_long_rounds() -> Judgement {
    no_batch_waits_for_a_timer(Shape { mid_round_percent: 90, ..Shape::plain(3, 12) })
}

#[test]
fn none_of_a_clients_many_gets_fails_during_a_slow_leadership_transfer() -> Judgement {
    let (mut world, others) = (World::new(Shape::plain(3, 1), 0)?, [B, HostId(2)]);
    let get = |number: u32| Request::Get(Key::new(TABLE, number.to_string()));
    world.run_for(LONG)?;
    world.call(get(0), CALL_TIMEOUT)?;
    others.into_iter().for_each(|host| world.cluster[host].sync_micros = 400_000..400_001);
    world.cluster.begin_stopping(A);
    world.run_for(Duration::from_millis(50))?;
    let gets = Vec::from_iter((0..256).map(|number| world.history.begin(get(number))));
    gets.iter().for_each(|&operation| _ = world.begin_call(0, operation, LONG));
    world.run_for(LONG)?;
    for operation in gets {
        let answer = world.history.last_answer(operation);
        assert!(matches!(answer, Some(Response::Row(_) | Response::Unconfirmed(_))), "{answer:?}");
    }
    Ok(())
}

fn no_batch_waits_for_a_timer(shape: Shape) -> Judgement {
    for seed in 0..20 {
        let mut world = World::new(Shape { clients: 4, ..shape }, seed)?;
        // A few waits for a core add up to as much as a timer.
        world.cluster.has_idle_cores = true;
        world.run_for(LONG)?;
        let (mut open, mut slowest) = (Vec::new(), Duration::ZERO);
        for nth in 0..600 {
            if nth == 100 {
                world.cluster.begin_stopping(A);
            }
            let operation = world.history.begin(three_keys(world.history.next_id().label(0)));
            world.begin_call(nth % 4, operation, CALL_TIMEOUT);
            open.push((operation, world.now()));
            world.run_for(Duration::from_micros(500))?;
            open.retain(|&(operation, began)| {
                slowest = slowest.max(world.now() - began);
                !matches!(world.history.last_attempted_answer(operation), Some(Response::Final(_)))
            });
        }
        assert!(slowest < RESEND_TIMEOUT / 2, "with seed {seed} a batch took {slowest:?}");
        assert!((0..12).all(|p| world.cluster.leaders(RaftGroupId(p).into()) != [A]));
    }
    Ok(())
}

fn three_keys(name: Bytes) -> Request {
    let keys = [0, 1, 2].map(|nth| Key::new(TABLE, format!("{name:?}{nth}")));
    let batch = keys.into_iter().fold(Batch::new(), |batch, key| batch.put(key, name.clone()));
    Request::Batch(batch.with_id(RequestId::undated(name, FOR_EVER)))
}

fn a_transfers_its_leadership(trouble: fn(&mut Cluster)) -> Judgement {
    let leads =
        |host| move |world: &mut World| world.cluster.leaders(RaftGroupId(0).into()) == [host];
    let mut world = World::new(Shape { segment_bytes: 4096, ..Shape::plain(3, 1) }, 0)?;
    world.run_for(LONG)?;
    assert!(leads(A)(&mut world));
    trouble(&mut world.cluster);
    assert!(world.run_until(AT_ONCE, leads(B))?);
    assert!(!world.run_until(LONG, leads(A))?);
    world.recover_and_judge()?;
    world.expect("A leads again", leads(A))
}
