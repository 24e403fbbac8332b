//! A batch is acknowledged, and its participant hears of that only much later. Its TTLs still count
//! from its commit.

use std::time::Duration;

use kore_commit::Message;
use kore_model::{Batch, Key, PartitionId, RaftGroupId, Request, RequestId, Response, Timestamp};
use kore_sim::{
    CALL_TIMEOUT, Cluster, Delivery, Judgement, Packet, Shape, TABLE, World, wall_clock,
};

use crate::leases::{HOUR, HOUR_MS, SECOND, accept, restart_all, set_clocks, synchronise};

const TTL: Duration = Duration::from_secs(20);
const HOME: PartitionId = PartitionId(0);
const AWAY: PartitionId = PartitionId(1);

#[test]
fn an_outage_does_not_start_a_ttl_again() -> Judgement {
    for stop in [Cluster::kill, Cluster::cut_power] {
        let mut world = world(true)?;
        let keys = commit_unresolved(&mut world)?;
        world.cluster.network.heal();
        restart_all(&mut world, stop, 2 * TTL)?;
        for key in keys {
            let found = world.call(Request::Get(key), SECOND)?;
            assert!(!matches!(found, Response::Row(Some(_))), "{found:?}");
        }
        world.recover_and_judge()?;
    }
    Ok(())
}

#[test]
fn the_keys_of_a_batch_expire_together_after_a_restart() -> Judgement {
    let mut world = world(true)?;
    let [home, away] = commit_unresolved(&mut world)?;
    world.cluster.network.heal();
    restart_all(&mut world, Cluster::kill, 5 * SECOND)?;
    assert_eq!(expiry(&mut world, &away)?, expiry(&mut world, &home)?);
    world.recover_and_judge()
}

/// Home's time may be as stale, so the TTL must not count from before the pause.
#[test]
fn a_participant_that_wakes_to_a_put_with_a_ttl_prepares_it_again() -> Judgement {
    let mut world = world(false)?;
    let paused = world.cluster.leaders_of(AWAY)[0];
    let node = world.cluster[paused].node();
    // Its followers cannot elect another.
    let hold_back = |world: &mut World, drops_heartbeats: bool| {
        world.cluster.network.intercept(move |Packet { from, to, envelope }| {
            let is_its = [Some(*from), Some(*to)].contains(&node);
            match envelope.commit_message() {
                Some(Message::Vote { .. }) => Delivery::Copy,
                _ if is_its && drops_heartbeats && envelope.is_heartbeat() => Delivery::Drop,
                _ if !is_its && envelope.group() == RaftGroupId(AWAY.0).into() => Delivery::Drop,
                _ => Delivery::Pass,
            }
        })
    };
    hold_back(&mut world, true);
    world.cluster.pause(paused);
    let operation = world.history.begin(put_both(&world).0);
    world.begin_call(0, operation, CALL_TIMEOUT);
    world.run_for(2 * SECOND)?;
    world.cluster.resume_machine(paused, 2 * SECOND);
    world.run_for(SECOND / 4)?;
    hold_back(&mut world, false);
    world.expect("the batch commits", |world| {
        matches!(world.history.last_answer(operation), Some(Response::Final(Ok(_))))
    })?;
    let first = format!("{:?}", world.cluster.network.held[0].envelope.commit_message());
    assert!(first.contains("Conflict"), "{first}");
    Ok(())
}

/// The row is not there when the get arrives, and a follower's term says nothing of the time.
#[test]
fn a_client_confirms_no_expired_row_that_a_woken_leader_had_yet_to_resolve() -> Judgement {
    let mut world = world(false)?;
    let paused = world.cluster.leaders_of(AWAY)[0];
    let (node, (request, [_, away])) = (world.cluster[paused].node(), put_both(&world));
    intercept(&mut world, "decision: Commit", || Delivery::Hold);
    let response = world.call(request, CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    world.run_for(SECOND / 20)?;
    // Its followers cannot elect another, and it does not hear the time.
    world.cluster.network.intercept(move |Packet { from, to, envelope }| {
        let is_lost = match [Some(*from), Some(*to)].contains(&node) {
            true => envelope.is_heartbeat() || envelope.commit_message().is_some(),
            false => envelope.group() == RaftGroupId(AWAY.0).into(),
        };
        if is_lost { Delivery::Drop } else { Delivery::Pass }
    });
    world.cluster.pause_machine(paused);
    world.run_for(2 * TTL)?;
    world.cluster.resume(paused);

    let get = world.history.begin(Request::Get(away));
    let followers = Vec::from_iter(world.cluster.hosts().filter(|&it| it != paused));
    world.send_unconfirmed_get(get, AWAY, &[paused], &followers, CALL_TIMEOUT);
    world.run_for(SECOND / 100)?;
    for packet in std::mem::take(&mut world.cluster.network.held) {
        world.cluster.deliver(packet);
    }
    world.run_for(SECOND / 10)?;
    let replicas = world.cluster.status(paused);
    let replica = replicas.iter().find(|it| it.group == RaftGroupId(AWAY.0).into()).unwrap();
    assert!(replica.serving && replica.intents == 0, "{replica:?}");
    assert_eq!(world.history.last_answer(get), None);

    world.cluster.network.heal();
    world.run_for(CALL_TIMEOUT)?;
    assert_eq!(world.history.last_answer(get), Some(&Response::Row(None)));
    world.recover_and_judge()
}

#[test]
fn setting_the_clocks_before_the_resolve_leaves_the_ttl_its_length() -> Judgement {
    let mut world = world(false)?;
    for error_ms in [-HOUR_MS, 0] {
        let (sent, [_, away]) = (world.now(), commit_unresolved(&mut world)?);
        set_clocks(&mut world, 3, error_ms);
        world.run_for(3 * SECOND)?;
        accept(&mut world)?;
        world.cluster.network.heal();
        world.run_for(sent + TTL - SECOND - world.now())?;
        expiry(&mut world, &away)?;
        world.run_for(2 * SECOND)?;
        assert_eq!(world.call(Request::Get(away), CALL_TIMEOUT)?, Response::Row(None));
    }
    Ok(())
}

/// The Decide is late, so a TTL that counted from the Prepare would be short.
#[test]
fn a_ttl_counts_from_the_decide_whoever_coordinates() -> Judgement {
    for (coordinator, slow) in [(HOME, "Vote {"), (AWAY, "Decide {")] {
        let mut world = world(true)?;
        let (request, [home, away]) = put_both(&world);
        let operation = world.history.begin(request);
        let leader = world.cluster.leaders(RaftGroupId(coordinator.0).into())[0];
        intercept(&mut world, slow, || Delivery::Hold);
        world.send_remote_copy(leader, operation, coordinator, CALL_TIMEOUT);
        world.run_for(SECOND / 4)?;
        let undecided = wall_clock(world.now() - SECOND / 20);
        world.cluster.network.heal();
        for packet in std::mem::take(&mut world.cluster.network.held) {
            world.cluster.deliver(packet);
        }
        world.run_for(SECOND)?;
        let expires = expiry(&mut world, &away)?;
        assert!(expires > undecided + TTL);
        assert_eq!(expires, expiry(&mut world, &home)?);
    }
    Ok(())
}

fn world(is_synchronised: bool) -> Judgement<World> {
    let mut world = World::new(Shape::plain(3, 2), 0)?;
    synchronise(&mut world, is_synchronised);
    world.run_for(3 * SECOND)?;
    Ok(world)
}

/// A batch that puts a key with a TTL at home, and another away.
fn put_both(world: &World) -> (Request, [Key; 2]) {
    let catalog = &world.cluster.map().catalog;
    let keys = [HOME, AWAY].map(|partition| {
        let mut keys = (0..).map(|number| Key::new(TABLE, format!("key/{number}")));
        keys.find(|key| catalog.partition_of_row(key) == partition).unwrap()
    });
    let label = world.history.next_id().label(0);
    let put = |batch: Batch, key: &Key| batch.put_with_ttl(key.clone(), label.clone(), TTL);
    let batch = keys.iter().fold(Batch { home: Some(HOME), ..Batch::new() }, put);
    let id = RequestId::Chosen {
        name: label,
        routing_key: Some(keys[0].bytes.clone()),
        first_sent: None,
        keep: HOUR,
    };
    (Request::Batch(batch.with_id(id)), keys)
}

fn commit_unresolved(world: &mut World) -> Judgement<[Key; 2]> {
    let (request, keys) = put_both(world);
    intercept(world, "decision: Commit", || Delivery::Drop);
    let response = world.call(request, CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(keys)
}

fn intercept(world: &mut World, kind: &'static str, delivery: fn() -> Delivery) {
    world.cluster.network.intercept(move |packet| match packet.envelope.commit_message() {
        Some(message) if format!("{message:?}").contains(kind) => delivery(),
        _ => Delivery::Pass,
    });
}

fn expiry(world: &mut World, key: &Key) -> Judgement<Timestamp> {
    match world.call(Request::Get(key.clone()), CALL_TIMEOUT)? {
        Response::Row(Some(row)) => Ok(row.expires.expect("it has a TTL")),
        other => panic!("{key:?} got {other:?}"),
    }
}
