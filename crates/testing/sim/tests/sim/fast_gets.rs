//! Gets that their clients confirm, from leaders that have been deposed and do not know it.

use std::time::Duration;

use bytes::Bytes;
use kore_control::GroupId;
use kore_model::{Batch, Key, PartitionId, RaftGroupId, Request, RequestId, Response, Term};
use kore_sim::{CALL_TIMEOUT, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const PARTITION: PartitionId = PartitionId(0);
const P0: GroupId = GroupId::Data(RaftGroupId(0));
const A_WHILE: Duration = Duration::from_secs(5);
/// Less than it takes a leader to notice that it is alone.
const A_MOMENT: Duration = Duration::from_millis(50);

fn get() -> Request {
    Request::Get(Key::new(TABLE, "key"))
}

/// A leads, and has a row.
fn start(nodes: u32) -> Judgement<(World, Bytes)> {
    let mut shape = Shape { fast_gets: true, ..Shape::plain(nodes, 1) };
    shape.settings.replicas = nodes;
    let mut world = World::new(shape, 0)?;
    world.run_for(2 * A_WHILE)?;
    assert_eq!(world.cluster.leaders(P0), [A]);
    let value = put_at(&mut world, A)?;
    // A leader that is paused with a write under way takes its disk for hung, and steps down.
    world.run_for(A_MOMENT)?;
    Ok((world, value))
}

fn put_at(world: &mut World, leader: HostId) -> Judgement<Bytes> {
    let label = world.history.next_id().label(0);
    let batch = Batch::new().with_id(RequestId::undated(label.clone(), FOR_EVER));
    let put = Request::Batch(batch.put(Key::new(TABLE, "key"), label.clone()));
    let response = world.ask(leader, put, CALL_TIMEOUT)?;
    assert!(matches!(response, Some(Response::Final(Ok(_)))), "{response:?}");
    Ok(label)
}

/// Has the leader that follows A change the row.
fn put_without_a(world: &mut World) -> Judgement<Bytes> {
    world.run_for(A_WHILE)?;
    let successor = world.cluster.leaders(P0).into_iter().find(|&host| host != A);
    put_at(world, successor.expect("the others have elected a leader"))
}

/// What a client that asks these hosts takes for the row, if anything.
fn confirmed(world: &mut World, leader: HostId, followers: &[HostId]) -> Judgement<Option<Bytes>> {
    let get = world.history.begin(get());
    world.send_unconfirmed_get(get, PARTITION, &[leader], followers, A_WHILE);
    world.run_for(A_MOMENT)?;
    Ok(value_of(world.history.last_answer(get).cloned()))
}

fn value_of(response: Option<Response>) -> Option<Bytes> {
    let Some(Response::Row(row)) = response else { return None };
    Some(row.expect("the row is there").value)
}

/// Clients still reach it.
fn cut_from_peers(world: &mut World, host: HostId) {
    for other in world.cluster.hosts().filter(|&other| other != host) {
        world.cluster.network.cut(host, other);
    }
}

/// No word of a later term waits for it when it wakes.
fn freeze_a(world: &mut World) {
    cut_from_peers(world, A);
    world.cluster.pause(A);
}

/// A still believes that it leads, and these followers do not confirm what it reads.
fn wake_a_unconfirmed(world: &mut World, followers: &[HostId]) -> Judgement {
    world.cluster.resume(A);
    for _ in 0..3 {
        assert_eq!(confirmed(world, A, followers)?, None);
        assert!(world.cluster.leaders(P0).contains(&A), "A found out too soon");
    }
    Ok(())
}

fn term(world: &mut World, host: HostId) -> Term {
    let replica = world.cluster.status(host).into_iter().find(|it| it.group == P0);
    replica.expect("every host has a replica").term
}

#[test]
fn a_leader_needs_no_word_from_its_followers_but_its_client_does() -> Judgement {
    let (mut world, value) = start(3)?;
    cut_from_peers(&mut world, A);
    assert_eq!(confirmed(&mut world, A, &[])?, None);
    assert_eq!(confirmed(&mut world, A, &[C])?, Some(value.clone()));
    assert_eq!(value_of(Some(world.call(get(), A_MOMENT)?)), Some(value));
    world.recover_and_judge()
}

#[test]
fn a_frozen_leader_that_was_deposed_is_not_confirmed() -> Judgement {
    let (mut world, _) = start(3)?;
    freeze_a(&mut world);
    let value = put_without_a(&mut world)?;
    wake_a_unconfirmed(&mut world, &[B, C])?;
    // The library still believes in A too.
    assert_eq!(value_of(Some(world.call(get(), CALL_TIMEOUT)?)), Some(value));
    world.recover_and_judge()
}

/// A answers such gets only until its next tick, when it begins to hand its leadership over.
#[test]
fn the_library_does_not_return_what_a_deposed_leader_reads_as_it_wakes() -> Judgement {
    let (mut world, _) = start(3)?;
    freeze_a(&mut world);
    let value = put_without_a(&mut world)?;
    world.cluster.resume(A);
    assert_eq!(value_of(Some(world.call(get(), CALL_TIMEOUT)?)), Some(value));
    world.recover_and_judge()
}

#[test]
fn a_follower_that_missed_the_election_is_too_few_of_five() -> Judgement {
    let (mut world, _) = start(5)?;
    freeze_a(&mut world);
    cut_from_peers(&mut world, B);
    put_without_a(&mut world)?;
    assert_eq!(term(&mut world, B), term(&mut world, A));
    let all: Vec<_> = world.cluster.hosts().collect();
    wake_a_unconfirmed(&mut world, &all)?;
    world.recover_and_judge()
}

#[test]
fn a_follower_with_an_old_disk_reports_no_term() -> Judgement {
    let (mut world, _) = start(3)?;
    let old = world.cluster.copy_disk(B);
    freeze_a(&mut world);
    put_without_a(&mut world)?;
    world.cluster.kill(C);
    world.cluster.put_back(B, &old);
    world.cluster.start(B);
    world.run_for(A_WHILE)?;
    // They accept each other's processes, and B still waits for C.
    world.cluster.network.heal();
    world.run_for(A_WHILE)?;
    assert_eq!(term(&mut world, B), term(&mut world, A));
    wake_a_unconfirmed(&mut world, &[B])?;
    world.recover_and_judge()
}

/// A's clone and C go on without B, which stays in A's term.
#[test]
fn a_fenced_leader_is_not_confirmed_by_a_follower_that_has_met_its_clone() -> Judgement {
    let (mut world, _) = start(3)?;
    freeze_a(&mut world);
    let clone = world.cluster.start_clone(A);
    // With B and C apart there can be no election until the clone votes.
    world.cluster.network.cut(B, C);
    for peer in [B, C] {
        world.cluster.network.misdirect(peer, A, clone);
    }
    world.expect("the clone has heard from both", |world| {
        world.cluster.status(clone).iter().any(|it| it.group == P0 && !it.on_probation)
    })?;
    world.cluster.network.cut(B, clone);
    put_without_a(&mut world)?;
    assert_eq!(term(&mut world, B), term(&mut world, A));
    wake_a_unconfirmed(&mut world, &[B])?;
    world.recover_and_judge()
}

#[test]
fn a_get_does_not_wait_long_for_a_frozen_follower() -> Judgement {
    let (mut world, value) = start(3)?;
    world.cluster.pause(B);
    for _ in 0..20 {
        assert_eq!(value_of(Some(world.call(get(), A_MOMENT)?)), Some(value.clone()));
    }
    world.recover_and_judge()
}
