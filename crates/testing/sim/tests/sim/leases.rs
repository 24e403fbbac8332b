//! What the stories of clocks share. They put keys with TTLs, and see how long those last.

use std::time::Duration;

use kore_model::{
    Batch, ClockState, Expect, GeneratedId, Key, PartitionId, RaftGroupId, Request, RequestId,
    Response, Timestamp,
};
use kore_sim::{
    CALL_TIMEOUT, Cluster, Delivery, HostId, Judgement, Ntp, Packet, Shape, TABLE, World,
    wall_clock,
};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_secs(60);
pub const HOUR: Duration = Duration::from_secs(3600);
pub const HOUR_MS: i64 = 3_600_000;
pub const MONTH_MS: i64 = 30 * 24 * HOUR_MS;

pub fn without_ntp(nodes: u32, partitions: u32) -> Shape {
    Shape { ntp: Ntp::Absent, ..Shape::plain(nodes, partitions) }
}

pub fn accept(world: &mut World) -> Judgement {
    world.run_for(SECOND)?;
    world.cluster.accept_clocks(HostId(0));
    world.run_for(2 * SECOND)?;
    assert!(are_all(world, ClockState::Following));
    Ok(())
}

/// A leader that is paused just after this logs a put with a TTL as it wakes, by its old time.
pub fn begin_a_put(world: &mut World) -> Judgement {
    let id = RequestId::undated(world.history.next_id().label(0), SECOND);
    let put = Batch::new().put_with_ttl(Key::new(TABLE, "brief"), "", SECOND / 1000).with_id(id);
    let operation = world.history.begin(Request::Batch(put));
    world.send_copy(world.cluster.leaders(RaftGroupId(0).into())[0], operation, CALL_TIMEOUT);
    await_a_check(world)
}

/// Returns once a follower has checked the leader's time, and its answer is on the way.
pub fn await_a_check(world: &mut World) -> Judgement {
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let leader = world.cluster[leader].process().expect("it leads").node;
    world.cluster.network.intercept(move |Packet { to, envelope, .. }| {
        let is_check = envelope.is_read_index() && envelope.group() == RaftGroupId(0).into();
        if is_check && *to == leader { Delivery::Copy } else { Delivery::Pass }
    });
    world.expect("a follower answers", |world| !world.cluster.network.held.is_empty())?;
    world.cluster.network.held.clear();
    world.cluster.network.heal();
    Ok(())
}

/// The hosts of the first partition's replicas, from its leader on.
pub fn replicas(world: &World) -> [HostId; 3] {
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let holders = world.cluster.map().placements[0].holders();
    let hosts = Vec::from_iter(holders.map(|node| world.cluster.host_of(node)));
    let at = hosts.iter().position(|&it| it == leader).expect("the leader has a replica");
    [0, 1, 2].map(|it| hosts[(at + it) % 3])
}

/// One partition, and two more nodes. Their clocks decide between two replicas while the third is down.
pub fn with_tie_breakers() -> Shape {
    without_ntp(5, 1)
}

/// Kills a follower, and after `notice` pauses the leader's machine for 30 s. Returns the leader,
/// which has just woken.
pub fn pause_the_leader(world: &mut World, notice: Duration) -> Judgement<HostId> {
    let [leader, follower, _] = replicas(world);
    world.cluster.kill(follower);
    world.run_for(notice)?;
    world.cluster.pause(leader);
    world.run_for(30 * SECOND)?;
    world.cluster.resume_machine(leader, 30 * SECOND);
    Ok(leader)
}

/// All machines lose power, and the last stays off.
pub fn reboot_two_of_three(world: &mut World, down: Duration) -> Judgement {
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    world.run_for(down)?;
    let back = [HostId(0), HostId(1)];
    back.into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(2 * SECOND)?;
    back.into_iter().for_each(|host| world.cluster.trust_disk(host));
    world.run_for(5 * SECOND)
}

/// Two of three machines are off for 30 s, and serve again with no NTP. The third runs throughout, but
/// its node is down.
pub fn reboot_beside_a_stopped_node(seed: u64, had_ntp: bool) -> Judgement<World> {
    let (mut world, rebooted) = (World::new(without_ntp(3, 1), seed)?, [HostId(0), HostId(1)]);
    synchronise(&mut world, had_ntp);
    world.run_for(3 * SECOND)?;
    world.cluster.kill(HostId(2));
    rebooted.into_iter().for_each(|host| world.cluster.cut_power(host));
    synchronise(&mut world, false);
    world.run_for(30 * SECOND)?;
    for host in rebooted {
        world.cluster.start(host);
        world.cluster.trust_disk(host);
    }
    world.run_for(8 * SECOND).map(|()| world)
}

/// The lifetimes so far are confirmed, so their rows never wait. The partition then gets a new leader.
pub fn confirm_lifetimes(world: &mut World) -> Judgement {
    world.run_for(SECOND)?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    world.cluster.kill(leader);
    world.cluster.start(leader);
    world.run_for(8 * SECOND)
}

/// Seven nodes whose time can be set forward, and still not be ahead of the truth.
pub fn an_hour_behind(seed: u64) -> Judgement<World> {
    let mut world = World::new(without_ntp(7, 1), seed)?;
    set_clocks(&mut world, 7, -HOUR_MS);
    world.run_for(3 * SECOND)?;
    accept(&mut world)?;
    Ok(world)
}

/// Makes every kernel say that its wall clock is synchronised, whether or not it is right.
pub fn synchronise(world: &mut World, is_synchronised: bool) {
    world
        .cluster
        .hosts()
        .for_each(|host| world.cluster[host].is_clock_synchronised = is_synchronised);
}

pub fn are_all(world: &World, state: ClockState) -> bool {
    let state_of = |host| world.cluster[host].process().map(|process| process.clocks.state);
    world.cluster.hosts().all(|host| state_of(host) == Some(state))
}

/// A key that is put now lives for its TTL, and not much longer.
pub fn keeps_time(world: &mut World) -> Judgement {
    put(world, "brief", 2 * SECOND)?;
    world.run_for(SECOND)?;
    assert!(has(world, "brief")?);
    world.run_for(2 * SECOND)?;
    assert!(!has(world, "brief")?);
    Ok(())
}

pub fn with_a_key() -> Judgement<World> {
    let mut shape = without_ntp(3, 2);
    shape.settings.id_window = 60 * SECOND;
    let mut world = World::new(shape, 0)?;
    put(&mut world, "before", HOUR)?;
    world.run_for(SECOND)?;
    Ok(world)
}

pub fn set_clocks(world: &mut World, wrong: usize, error_ms: i64) {
    (0..wrong).for_each(|host| world.cluster.set_clock(HostId(host), error_ms));
}

pub fn restart_all(world: &mut World, stop: fn(&mut Cluster, HostId), down: Duration) -> Judgement {
    world.cluster.hosts().for_each(|host| stop(&mut world.cluster, host));
    world.run_for(down)?;
    world.cluster.hosts().for_each(|host| world.cluster.start(host));
    world.run_for(3 * SECOND)
}

pub fn put(world: &mut World, name: &'static str, ttl: Duration) -> Judgement {
    put_dated(world, name, ttl, wall_clock(world.now()))
}

pub fn put_dated(
    world: &mut World,
    name: &'static str,
    ttl: Duration,
    created: Timestamp,
) -> Judgement {
    let random = name.bytes().map(u64::from).sum();
    let generated_id = GeneratedId::new(created, PartitionId(0), random);
    let batch = Batch::new().put_with_ttl(Key::new(TABLE, name), name, ttl);
    let response = world
        .call(Request::Batch(batch.with_id(RequestId::Generated(generated_id))), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(())
}

/// Whether the cluster takes neither a put nor a get of a key with no TTL, and each node says why.
pub fn serves_nothing(world: &mut World) -> Judgement<bool> {
    let (key, id) =
        (Key::new(TABLE, "plain"), RequestId::undated(world.history.next_id().label(0), HOUR));
    let put = Request::Batch(Batch::new().put(key.clone(), "").with_id(id));
    let answers = [world.call(put, 2 * SECOND)?, world.call(Request::Get(key), 2 * SECOND)?];
    let mut running = world.cluster.hosts().filter_map(|host| world.cluster[host].process());
    Ok(running.all(|it| it.clocks.state.is_in_doubt())
        && answers.iter().all(|it| matches!(it, Response::NotAttempted(_) | Response::Unknown(_))))
}

/// Whether a get and a batch both decline to say if the key is there.
pub fn waits(world: &mut World, name: &'static str) -> Judgement<bool> {
    let key = Key::new(TABLE, name);
    let id = RequestId::undated(world.history.next_id().label(0), HOUR);
    let batch = Batch::new().expect(key.clone(), Expect::Present).delete(key.clone()).with_id(id);
    let answers =
        [world.call(Request::Get(key), SECOND)?, world.call(Request::Batch(batch), SECOND)?];
    Ok(answers.iter().all(|it| matches!(it, Response::NotAttempted(_) | Response::Unknown(_))))
}

/// A batch that takes a lease for a minute, under a chosen ID that is kept as long.
pub fn claim() -> Request {
    let id = RequestId::undated("claim".into(), MINUTE);
    Request::Batch(Batch::new().put_with_ttl(Key::new(TABLE, "lease"), "0", MINUTE).with_id(id))
}

/// The lease and the ID of a [`claim`] that was made at `made` last for their minute, and no more.
pub fn lasts_a_minute(world: &mut World, made: Duration, answer: &Response) -> Judgement {
    assert!(matches!(answer, Response::Final(Ok(_))), "{answer:?}");
    world.run_for(made + MINUTE - SECOND - world.now())?;
    assert!(has(world, "lease")?, "the key went early");
    let lease = world.call(Request::Get(Key::new(TABLE, "lease")), CALL_TIMEOUT)?;
    world.call(claim(), CALL_TIMEOUT)?;
    let after = world.call(Request::Get(Key::new(TABLE, "lease")), CALL_TIMEOUT)?;
    assert_eq!(after, lease, "the ID ran twice");
    world.run_for(4 * SECOND)?;
    assert!(!has(world, "lease")?, "the key outlived its TTL");
    Ok(())
}

pub fn has(world: &mut World, name: &'static str) -> Judgement<bool> {
    match world.call(Request::Get(Key::new(TABLE, name)), CALL_TIMEOUT)? {
        Response::Row(row) => Ok(row.is_some()),
        other => panic!("{other:?}"),
    }
}
