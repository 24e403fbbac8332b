//! After `trust-disk`, a returning replica keeps the last copy of events, though it cannot name the entry
//! before the gap.

use std::time::Duration;

use kore_model::{Batch, Event, PartitionId, Request, RequestId};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Packet, STREAM, World};

use crate::trusted::{
    A, A_MOMENT, B, C, GROUP, MANY, SMALL_LOG, is_blank, key, trust, world, write,
};

fn events(world: &World, host: HostId) -> Vec<u8> {
    let stream = world.cluster.map().catalog.streams[STREAM].id;
    world.cluster.stored(host, (stream, PartitionId(0))).0
}

/// Returns a cluster, and its events, which no log has any more.
fn with_old_events() -> Judgement<(World, Vec<u8>)> {
    let mut world = world(3, SMALL_LOG)?;
    while let [leader] = world.cluster.leaders(GROUP)[..]
        && leader != A
    {
        world.cluster.kill(leader);
        world.run_for(10 * A_MOMENT)?;
        world.cluster.start(leader);
        world.run_for(3 * A_MOMENT)?;
    }
    write(&mut world, "shared", MANY)?;
    world.run_for(Duration::from_secs(125))?;
    assert_eq!(world.cluster.leaders(GROUP), [A]);
    let events = events(&world, C);
    Ok((world, events))
}

/// A and B go on without their event files.
fn trust_without_events(world: &mut World) -> Judgement {
    for host in [A, B] {
        world.cluster.cut_power(host);
        let disk = &world.cluster[host].events_disk;
        disk.files().iter().for_each(|(path, _)| disk.delete(path));
    }
    trust(world, [A, B])?;
    write(world, "kept", MANY)
}

fn leave_a_lost_history_on_c(world: &mut World) -> Judgement {
    let copies = [A, B].map(|host| (host, world.cluster.copy_disk(host)));
    write(world, "lost", 5)?;
    world.run_for(3 * A_MOMENT)?;
    world.cluster.kill(C);
    copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
    trust_without_events(world)
}

fn lose_checkpoints(world: &World, host: HostId) {
    let disk = &world.cluster[host].disk;
    let files = disk.files().into_iter().filter(|(path, _)| path.starts_with("checkpoints"));
    files.for_each(|(path, _)| disk.delete(&path));
}

fn has_returned(world: &mut World, old: &[u8]) -> Judgement<bool> {
    world.run_for(2 * CALL_TIMEOUT)?;
    Ok([A, B, C].into_iter().all(|host| events(world, host).starts_with(old)))
}

#[test]
fn a_replica_whose_checkpoint_is_lost_keeps_the_last_copy() -> Judgement {
    let (mut world, old) = with_old_events()?;
    leave_a_lost_history_on_c(&mut world)?;
    lose_checkpoints(&world, C);
    world.cluster.start(C);
    assert!(has_returned(&mut world, &old)?);
    world.converge()
}

#[test]
fn a_replica_keeps_the_last_copy_though_the_trusted_log_ended_uncommitted() -> Judgement {
    let (mut world, old) = with_old_events()?;
    write(&mut world, "shared", 1)?;
    let last_of_a = |world: &mut World| {
        world.cluster.status(A).into_iter().find(|it| it.group == GROUP).unwrap().last_index
    };
    world.run_for(A_MOMENT)?;
    let (copy, shared) = (world.cluster.copy_disk(B), last_of_a(&mut world));
    let leader = world.cluster[A].node();
    world.cluster.network.intercept(move |Packet { from, envelope, .. }| {
        let is_lost = Some(*from) == leader && envelope.group() == GROUP;
        let is_lost = is_lost && !envelope.is_raft_heartbeat() && !envelope.is_read_index();
        if is_lost { Delivery::Drop } else { Delivery::Pass }
    });
    let label = world.history.next_id().label(0);
    let unknown = Batch::new().with_id(RequestId::undated(label.clone(), FOR_EVER));
    let unknown = unknown.put(key(), "unknown").append(STREAM, Event::new("k", label));
    world.ask(A, Request::Batch(unknown), A_MOMENT)?;
    assert!(last_of_a(&mut world) > shared, "only A has the entry");
    world.cluster.cut_power(A);
    world.cluster.network.heal();
    write(&mut world, "lost", 5)?;
    world.run_for(3 * A_MOMENT)?;
    world.cluster.kill(C);
    world.cluster.put_back(B, &copy);
    trust_without_events(&mut world)?;
    world.cluster.start(C);
    assert!(has_returned(&mut world, &old)?);
    world.converge()
}

#[test]
#[should_panic(expected = "known issue 9014")]
fn a_replica_that_loses_its_checkpoint_while_it_starts_over_keeps_the_last_copy() {
    let story = || {
        let (mut world, old) = with_old_events()?;
        leave_a_lost_history_on_c(&mut world)?;
        world.cluster.start(C);
        world.cluster.set_at_disk_limit(C, true);
        world.expect("C has started over", |world| is_blank(world, C))?;
        world.run_for(A_MOMENT)?;
        world.cluster.cut_power(C);
        world.cluster.set_at_disk_limit(C, false);
        lose_checkpoints(&world, C);
        world.cluster.start(C);
        has_returned(&mut world, &old)
    };
    assert!(story().unwrap(), "known issue 9014");
}
