//! A quorum checks a leader's time beside a batch's Prepares, and not before each of its entries.

use std::time::Duration;

use kore_commit::Message;
use kore_model::{
    Batch, Expect, GeneratedId, Key, PartitionId, RaftGroupId, Request, RequestId, Response,
};
use kore_sim::{CALL_TIMEOUT, Delivery, HostId, Judgement, Packet, TABLE, World, wall_clock};

use crate::leases::{HOUR, MINUTE, SECOND, put, without_ntp};

const HOME: PartitionId = PartitionId(0);
const AWAY: PartitionId = PartitionId(1);

/// Returns a key on each of two partitions, whose leaders differ.
fn two_partitions(seed: u64) -> Judgement<(World, [Key; 2])> {
    let mut world = World::new(without_ntp(3, 2), seed)?;
    world.run_for(3 * SECOND)?;
    assert_ne!(leader(&world, HOME), leader(&world, AWAY));
    let key_on = |partition| {
        let mut keys = (0..).map(|number: u32| Key::new(TABLE, number.to_string()));
        keys.find(|key| world.cluster.map().catalog.partition_of_row(key) == partition).unwrap()
    };
    let keys = [HOME, AWAY].map(key_on);
    Ok((world, keys))
}

fn leader(world: &World, partition: PartitionId) -> HostId {
    world.cluster.leaders_of(partition)[0]
}

fn at_home(world: &World, batch: Batch) -> Request {
    let id = RequestId::Generated(GeneratedId::new(wall_clock(world.now()), HOME, 7));
    Request::Batch(Batch { home: Some(HOME), ..batch.with_id(id) })
}

/// Its three round trips between nodes are to the participant, and to a follower of each leader.
#[test]
fn a_batch_on_two_partitions_waits_for_no_check_of_the_time() -> Judgement {
    let (mut world, [here, there]) = two_partitions(0)?;
    let round_trip = Duration::from_millis(10);
    world.cluster.network.conditions.latency_micros = 5000..5001;
    world.cluster.hosts().for_each(|host| world.cluster[host].sync_micros = 10..11);
    world.run_for(SECOND)?;
    let batch = Batch::new().expect(there.clone(), Expect::Absent).put_with_ttl(there, "", MINUTE);
    let (sent, request) = (world.now(), at_home(&world, batch.put_with_ttl(here, "", MINUTE)));
    let answer = world.ask(leader(&world, HOME), request, CALL_TIMEOUT)?;
    assert!(matches!(answer, Some(Response::Final(Ok(_)))), "{answer:?}");
    assert_eq!((world.now() - sent).as_micros() / round_trip.as_micros(), 3);
    Ok(())
}

/// Has the leader of `AWAY` coordinate a put of each key, and returns how long that takes, if under 300 ms.
fn put_remotely(world: &mut World, [here, there]: [Key; 2]) -> Judgement<Option<Duration>> {
    let request = at_home(world, Batch::new().put(here, "").put(there, ""));
    let (sent, operation) = (world.now(), world.history.begin(request));
    world.send_remote_copy(leader(world, AWAY), operation, AWAY, CALL_TIMEOUT);
    let is_done = |world: &mut World| {
        matches!(world.history.last_answer(operation), Some(Response::Final(Ok(_))))
    };
    world.run_until(Duration::from_millis(300), is_done)?;
    let took = is_done(world).then(|| world.now() - sent);
    world.run_for(SECOND / 10)?;
    Ok(took)
}

/// Its three round trips are to home, and to a follower of each leader.
#[test]
fn a_remote_coordinators_batch_waits_for_no_check_of_the_time() -> Judgement {
    let (mut world, keys) = two_partitions(0)?;
    world.cluster.network.conditions.latency_micros = 5000..5001;
    world.cluster.hosts().for_each(|host| world.cluster[host].sync_micros = 10..11);
    world.cluster.has_idle_cores = true;
    put_remotely(&mut world, keys.clone())?.expect("the first batch opens the session");
    assert_eq!(put_remotely(&mut world, keys)?.map(|took| took.as_millis() / 10), Some(3));
    Ok(())
}

#[test]
fn the_time_check_for_one_remote_batch_does_not_serve_a_later_one() -> Judgement {
    for is_announced in [true, false] {
        let (mut world, keys) = two_partitions(0)?;
        put_remotely(&mut world, keys.clone())?.expect("nothing is lost yet");
        world.cluster.network.intercept(move |packet| {
            let is_begun = matches!(packet.envelope.commit_message(), Some(Message::Begun { .. }));
            let is_lost = packet.envelope.group() == RaftGroupId(HOME.0).into()
                && (packet.envelope.is_read_index() || is_begun && !is_announced);
            if is_lost { Delivery::Drop } else { Delivery::Pass }
        });
        assert_eq!(put_remotely(&mut world, keys)?, None);
    }
    Ok(())
}

#[test]
fn no_part_of_a_batch_is_applied_until_its_leaders_time_is_checked() -> Judgement {
    for unchecked in [HOME, AWAY] {
        let (mut world, [here, there]) = two_partitions(0)?;
        world.cluster.network.intercept(move |packet| {
            let is_check = packet.envelope.is_read_index()
                && packet.envelope.group() == RaftGroupId(unchecked.0).into();
            if is_check { Delivery::Drop } else { Delivery::Pass }
        });
        let request = at_home(&world, Batch::new().put(here, "").put(there, ""));
        let operation = world.history.begin(request);
        world.send_copy(leader(&world, HOME), operation, CALL_TIMEOUT);
        let keys = |world: &mut World| -> u64 {
            world.cluster.status(HostId(0)).iter().map(|replica| replica.keys).sum()
        };
        world.run_for(SECOND / 10)?;
        assert_eq!(keys(&mut world), u64::from(unchecked == AWAY));
        world.cluster.network.heal();
        world.expect("both parts are applied", |world| keys(world) == 2)?;
    }
    Ok(())
}

/// In the last test the leaders are idle, so their entries also wait because their last checks are old.
#[test]
fn a_recent_check_of_the_time_serves_no_later_batch() -> Judgement {
    for (unchecked, is_alone) in [(HOME, true), (HOME, false), (AWAY, false)] {
        let (mut world, [here, there]) = two_partitions(0)?;
        for (partition, key) in [(HOME, &here), (AWAY, &there)] {
            world.ask(leader(&world, partition), Request::Get(key.clone()), CALL_TIMEOUT)?;
        }
        world.cluster.network.intercept(move |packet| {
            let is_check = packet.envelope.is_read_index()
                && packet.envelope.group() == RaftGroupId(unchecked.0).into();
            if is_check { Delivery::Drop } else { Delivery::Pass }
        });
        let batch = Batch::new().put(here, "");
        let request = at_home(&world, if is_alone { batch } else { batch.put(there, "") });
        let operation = world.history.begin(request);
        world.send_copy(leader(&world, HOME), operation, CALL_TIMEOUT);
        world.run_for(SECOND / 5)?;
        let keys: u64 = world.cluster.status(HostId(0)).iter().map(|replica| replica.keys).sum();
        assert_eq!(keys, u64::from(unchecked == AWAY), "{unchecked} {is_alone}");
    }
    Ok(())
}

/// The participant's leader wakes to the Prepare. In some runs it was paused before it had applied the key's put.
#[test]
fn a_participant_that_wakes_votes_on_no_key_that_expired_in_its_pause() -> Judgement {
    for (seed, pause) in (0..20).flat_map(|seed| [(seed, 2 * SECOND), (seed, 30 * SECOND)]) {
        let (mut world, [here, there]) = two_partitions(seed)?;
        let paused = leader(&world, AWAY);
        let node = world.cluster[paused].node();
        // Its followers cannot elect another, and no heartbeat tells it the time.
        let hold_back = |world: &mut World| {
            world.cluster.network.intercept(move |Packet { from, to, envelope }| {
                let is_its = [Some(*from), Some(*to)].contains(&node);
                let is_cut = if is_its {
                    envelope.is_heartbeat()
                } else {
                    envelope.group() == RaftGroupId(AWAY.0).into()
                };
                if is_cut { Delivery::Drop } else { Delivery::Pass }
            })
        };
        let id = RequestId::undated("lease".into(), MINUTE);
        let put = Batch::new().put_with_ttl(there.clone(), "", SECOND / 2).with_id(id);
        world.call(Request::Batch(put), CALL_TIMEOUT)?;
        world.run_for(Duration::from_millis(seed))?;
        hold_back(&mut world);
        world.cluster.pause(paused);
        world.run_for(pause)?;
        world.cluster.resume_machine(paused, pause);
        let request = at_home(&world, Batch::new().expect(there, Expect::Absent).put(here, ""));
        world.call(request.clone(), SECOND / 4)?;
        world.cluster.network.heal();
        let answer = world.call(request, 2 * CALL_TIMEOUT)?.ignoring_replay();
        assert!(matches!(answer, Response::Final(Ok(_))), "seed {seed}: {answer:?}");
    }
    Ok(())
}

#[test]
fn a_get_during_an_open_round_gets_a_round_of_its_own_at_once() -> Judgement {
    let (mut world, [key, _]) = two_partitions(0)?;
    world.cluster.network.conditions.latency_micros = 4000..4001;
    world.cluster.has_idle_cores = true;
    let (host, get) = (leader(&world, HOME), Request::Get(key));
    world.ask(host, get.clone(), CALL_TIMEOUT)?;
    let earlier = world.history.begin(get.clone());
    world.send_copy(host, earlier, CALL_TIMEOUT);
    world.run_for(Duration::from_millis(5))?;
    let sent = world.now();
    assert_eq!(world.ask(host, get, CALL_TIMEOUT)?, Some(Response::Row(None)));
    let took = (world.now() - sent).as_millis();
    assert!((8..10).contains(&took), "a round trip takes 8 ms, and the get took {took}");
    Ok(())
}

/// Of five replicas, one follower answers the second round, and the others answer only the first.
#[test]
fn a_get_is_not_served_by_a_quorum_of_which_some_answered_an_earlier_round() -> Judgement {
    let mut shape = without_ntp(5, 1);
    shape.settings.replicas = 5;
    let mut world = World::new(shape, 0)?;
    world.run_for(3 * SECOND)?;
    let host = leader(&world, HOME);
    let [ours, prompt] = [host, HostId((host.0 + 1) % 5)].map(|it| world.cluster[it].node());
    let mut get_while = |rule: Box<dyn Fn(&Packet) -> Delivery>| {
        world.cluster.network.intercept(move |packet| {
            if packet.envelope.is_read_index() { rule(packet) } else { Delivery::Pass }
        });
        let get = world.history.begin(Request::Get(Key::new(TABLE, "key")));
        world.send_copy(host, get, CALL_TIMEOUT);
        world.run_for(SECOND / 5).map(|()| get)
    };
    let first =
        get_while(Box::new(
            move |packet| {
                if Some(packet.to) == ours { Delivery::Hold } else { Delivery::Pass }
            },
        ))?;
    let second = get_while(Box::new(move |&Packet { from, to, .. }| {
        if [Some(from), Some(to)].contains(&prompt) { Delivery::Pass } else { Delivery::Drop }
    }))?;

    for answer in std::mem::take(&mut world.cluster.network.held) {
        world.cluster.deliver(answer);
    }
    world.run_for(SECOND / 5)?;
    assert_eq!(world.history.last_answer(first), Some(&Response::Row(None)));
    assert_eq!(world.history.last_answer(second), None);
    world.cluster.network.heal();
    world.expect("the second get is served", |world| {
        world.history.last_answer(second) == Some(&Response::Row(None))
    })
}

/// Has the leader of `AWAY` take a put, which waits for a check that gets no answer.
fn block_away(world: &mut World, key: Key) -> Judgement {
    let id = RequestId::Generated(GeneratedId::new(wall_clock(world.now()), AWAY, 8));
    let waiting = world.history.begin(Request::Batch(Batch::new().put(key, "").with_id(id)));
    world.send_copy(leader(world, AWAY), waiting, CALL_TIMEOUT);
    world.cluster.network.intercept(|packet| {
        let is_away = packet.envelope.group() == RaftGroupId(AWAY.0).into();
        if is_away && packet.envelope.is_read_index() { Delivery::Drop } else { Delivery::Pass }
    });
    world.run_for(SECOND / 10)
}

#[test]
fn a_batch_that_waits_for_a_check_of_the_time_holds_up_no_prepare() -> Judgement {
    let (mut world, [here, there]) = two_partitions(0)?;
    block_away(&mut world, there.clone())?;
    let request = at_home(&world, Batch::new().put(here, "").put(there, ""));
    let answer = world.ask(leader(&world, HOME), request, SECOND / 5)?;
    assert!(matches!(answer, Some(Response::Final(Ok(_)))), "{answer:?}");
    Ok(())
}

/// The leader reboots while one follower is cut off. Only the other follower has measured the outage.
#[test]
fn a_key_keeps_its_expiry_though_the_replica_that_ran_on_answers_last() -> Judgement {
    for seed in 0..40 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        world.cluster.isolate(HostId((leader.0 + 1) % 3));
        put(&mut world, "lease", HOUR)?;
        let get = Request::Get(Key::new(TABLE, "lease"));
        let before = world.call(get.clone(), CALL_TIMEOUT)?;
        world.cluster.cut_power(leader);
        world.run_for(5 * SECOND)?;
        world.recover()?;
        assert_eq!(world.call(get, CALL_TIMEOUT)?, before, "seed {seed}");
    }
    Ok(())
}
