//! A replica removes an event only if its stream's settings allowed that at some moment, however
//! stale the replica's own map is.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::{GroupId, MetadataChange, StreamChange};
use kore_model::{
    Batch, Compaction, Event, GeneratedId, Header, Offset, PartitionId, RaftGroupId, Request,
    RequestId, Response, Retention, StreamId,
};
use kore_sim::{
    CALL_TIMEOUT, CallId, Cluster, Delivery, FOR_EVER, HostId, Judgement, OperationId, Packet,
    Shape, SimRng, Time, World, wall_clock,
};

use crate::leases;
use crate::order::{P0, order};

const SECOND: Duration = Duration::from_secs(1);
/// The first is cut by age or by size, and the second is compacted.
const TRIMMED: &str = "trimmed";
const LATEST: &str = "latest";
const SHORT: Retention = Retention { age: Duration::from_secs(3), ..Retention::FOR_EVER };
const SMALL: Retention = Retention { bytes: Some(1), ..Retention::FOR_EVER };
const COMPACTED: Retention = Retention {
    compaction: Some(Compaction {
        tombstone_age: SECOND,
        min_lag: Duration::ZERO,
        max_lag: Duration::from_secs(3),
    }),
    ..Retention::FOR_EVER
};

/// The machine that loses power first is the first to hear all, and believes the stop. The others last
/// agreed without it, and must not count the stop again as a leap that they dispute.
#[test]
fn a_believed_stop_keeps_no_event_longer_though_the_machines_stopped_in_turn() -> Judgement {
    for seed in 0..10 {
        let mut story = Story::new(seed)?;
        crate::leases::synchronise(&mut story.world, true);
        story.set(TRIMMED, SHORT)?;
        let world = &mut story.world;
        world.run_for(3 * SECOND)?;
        world.cluster.cut_power(HostId(0));
        world.run_for(SECOND)?;
        (1..3).for_each(|host| world.cluster.cut_power(HostId(host)));
        world.run_for(1200 * SECOND)?;
        world.cluster.start(HostId(0));
        world.run_for(4 * SECOND)?;
        world.cluster.network.cut(HostId(1), HostId(2));
        (1..3).for_each(|host| world.cluster.start(HostId(host)));
        world.run_for(SECOND)?;
        world.cluster.network.heal();
        story.write(TRIMMED, 0, true)?;
        story.world.run_for(SHORT.age + 10 * SECOND)?;
        assert_eq!(story.check(HostId(0)), 1, "seed {seed}: the event was kept");
    }
    Ok(())
}

#[test]
fn a_replica_that_is_cut_off_does_not_delete_by_a_retention_that_has_been_raised() -> Judgement {
    for host in (0..3).map(HostId) {
        let mut story = Story::new(0)?;
        story.set(TRIMMED, Retention { age: 20 * SECOND, ..SHORT })?;
        story.write(TRIMMED, 0, true)?;
        story.world.run_for(SECOND)?;
        story.world.cluster.isolate(host);
        story.set(TRIMMED, Retention::FOR_EVER)?;
        story.world.run_for(40 * SECOND)?;
        assert_eq!(story.world.cluster.first_stored(host, story.id(TRIMMED)), Offset(0));

        story.world.cluster.network.heal();
        story.set(TRIMMED, SHORT)?;
        story.world.run_for(5 * SECOND)?;
        assert_eq!(story.world.cluster.first_stored(host, story.id(TRIMMED)), Offset(1));
    }
    Ok(())
}

/// Only the leader deletes, and this one can still commit.
#[test]
fn a_leader_with_a_stale_map_does_not_delete_by_a_retention_that_has_been_raised() -> Judgement {
    let mut story = Story::new(0)?;
    story.set(TRIMMED, Retention { age: 20 * SECOND, ..SHORT })?;
    story.write(TRIMMED, 0, true)?;
    story.world.run_for(SECOND)?;
    let leader = story.world.cluster.leaders(P0)[0];
    let node = story.world.cluster[leader].node();
    story.world.cluster.network.intercept(move |Packet { to, envelope, .. }| {
        let is_map = envelope.group() == GroupId::Control
            && (envelope.is_between_replicas() || envelope.is_broadcast());
        if is_map && Some(*to) == node { Delivery::Drop } else { Delivery::Pass }
    });
    story.world.run_for(5 * SECOND)?;
    story.set(TRIMMED, Retention::FOR_EVER)?;
    story.world.run_for(40 * SECOND)?;
    assert_eq!(story.world.cluster.leaders(P0), [leader]);
    let version = story.world.cluster.worker_statuses(leader)[0].synced_map_version;
    assert!(version < Some(story.world.cluster.map().version), "its map is not stale");
    assert_eq!(story.world.cluster.first_stored(leader, story.id(TRIMMED)), Offset(0));
    Ok(())
}

/// The event is old already. For all that the replica knows, the retention has been raised again.
#[test]
fn a_replica_that_hears_of_a_short_retention_deletes_nothing_until_it_can_ask() -> Judgement {
    let mut story = Story::new(0)?;
    story.write(TRIMMED, 0, true)?;
    story.world.run_for(10 * SHORT.age)?;
    let host = HostId((story.world.cluster.leaders(GroupId::Control)[0].0 + 1) % 3);
    for peer in story.world.cluster.hosts().filter(|&it| it != host) {
        story.world.cluster.network.cut_one_way(host, peer);
    }
    story.set(TRIMMED, SHORT)?;
    story.world.run_for(10 * SECOND)?;
    let version = story.world.cluster.worker_statuses(host)[0].synced_map_version;
    assert_eq!(version, Some(story.world.cluster.map().version));
    assert_eq!(story.world.cluster.first_stored(host, story.id(TRIMMED)), Offset(0));

    story.world.cluster.network.heal();
    story.world.run_for(5 * SECOND)?;
    assert_eq!(story.world.cluster.first_stored(host, story.id(TRIMMED)), Offset(1));
    Ok(())
}

#[test]
fn settings_change_while_nodes_restart_are_cut_off_and_are_replaced() -> Judgement {
    let mut removed = 0;
    for seed in 0..8 {
        let (mut story, mut rng) = (Story::new(seed)?, SimRng::new(seed));
        for _ in 0..8 {
            let host = HostId(rng.within(0..3));
            story.change_and_write(&mut rng)?;
            match rng.within(0..4) {
                0 => story.world.cluster.kill(host),
                1 => story.world.cluster.wipe_disk(host),
                _ => story.world.cluster.isolate(host),
            }
            story.change_and_write(&mut rng)?;
            story.world.run_for(rng.millis(500..8000))?;
            story.world.cluster.network.heal();
            if story.world.cluster[host].process().is_none() {
                story.world.cluster.start(host);
            }
            story.world.run_for(10 * SECOND)?;
            removed += (0..3).map(|host| story.check(HostId(host))).sum::<usize>();
        }
    }
    assert!(removed > 0, "nothing was ever removed");
    Ok(())
}

#[test]
fn an_event_is_not_aged_by_a_stop_that_ended_just_before_it() -> Judgement {
    for stop in [20 * SECOND, 60 * SECOND] {
        let mut reboot = Reboot::new(3, stop, 2 * SECOND)?;
        reboot.heal(8 * SECOND)?;
        assert!(reboot.is_kept(), "after {stop:?}");
        assert!(reboot.seeming_age() < 12 * SECOND, "it was stamped in doubt, after {stop:?}");
    }
    Ok(())
}

#[test]
fn a_stop_ages_no_event_if_the_nodes_that_ran_on_are_heard_late() -> Judgement {
    for rebooted in [3, 2] {
        for seed in 0..12 {
            let (story, stop) = (Story::with_nodes(5, seed)?, 60 * SECOND);
            let (halt, start) = (Cluster::cut_power, Cluster::start);
            let mut reboot = Reboot::of(story, halt, start, rebooted, stop, 6 * SECOND)?;
            reboot.heal(8 * SECOND)?;
            assert!(reboot.seeming_age() < stop / 2, "seed {seed}: its date lacks the stop");
            assert!(reboot.is_kept(), "{rebooted} replicas rebooted");
            reboot.story.world.run_for(20 * SECOND)?;
            assert_eq!(reboot.first_stored(), [Offset(1); 3], "{rebooted} replicas rebooted");
        }
    }
    Ok(())
}

#[test]
fn a_stop_ages_no_event_at_a_replica_that_starts_from_a_checkpoint_or_a_snapshot() -> Judgement {
    let mut reboot = Reboot::new(3, 60 * SECOND, 6 * SECOND)?;
    reboot.heal(2 * SECOND)?;
    for key in 0..60 {
        reboot.story.write(LATEST, key, true)?;
    }
    let cluster = &mut reboot.story.world.cluster;
    cluster.kill(reboot.replicas[0]);
    cluster.start(reboot.replicas[0]);
    cluster.wipe_disk(reboot.replicas[1]);
    cluster.start(reboot.replicas[1]);
    reboot.story.world.run_for(8 * SECOND)?;
    assert!(reboot.is_kept());
    let id = reboot.story.id(TRIMMED);
    assert_eq!(reboot.story.world.cluster.stored(reboot.replicas[1], id).1, Offset(1));
    Ok(())
}

#[test]
fn an_event_is_not_aged_by_a_pause_that_its_replicas_had_yet_to_find() -> Judgement {
    let mut pause = Reboot::paused(60 * SECOND)?;
    pause.heal_all_but_the_partition()?;
    assert!(pause.is_kept());
    Ok(())
}

#[test]
fn a_pause_ages_no_event_at_the_replica_that_ran_through_it() -> Judgement {
    let mut pause = Reboot::paused(12 * SECOND)?;
    pause.heal(8 * SECOND)?;
    assert!(pause.is_kept());
    assert!(pause.seeming_age() > 20 * SECOND, "it was not stamped by the old time");
    Ok(())
}

#[test]
fn a_pause_ages_no_event_at_a_new_replica_that_backfills_several_segments() -> Judgement {
    Reboot::paused(60 * SECOND)?.check_a_new_replica()
}

/// Some of a partition's three machines were off while the rest of five ran on. They have started,
/// and been sent an event while they were cut off from the rest.
struct Reboot {
    story: Story,
    replicas: Vec<HostId>,
    append: OperationId,
}

impl Reboot {
    fn new(rebooted: usize, stop: Duration, silence: Duration) -> Judgement<Self> {
        Self::of(
            Story::with_nodes(5, 0)?,
            Cluster::cut_power,
            Cluster::start,
            rebooted,
            stop,
            silence,
        )
    }

    /// The same, after a pause of two that none of their clocks shows.
    fn paused(pause: Duration) -> Judgement<Self> {
        let resume = |cluster: &mut Cluster, host| cluster.resume_machine(host, pause);
        Self::of(Story::with_nodes(5, 0)?, Cluster::pause, resume, 2, pause, 6 * SECOND)
    }

    fn of(
        mut story: Story,
        halt: impl Fn(&mut Cluster, HostId),
        start: impl Fn(&mut Cluster, HostId),
        rebooted: usize,
        stop: Duration,
        silence: Duration,
    ) -> Judgement<Self> {
        story.set(TRIMMED, Retention { age: 18 * SECOND, ..SHORT })?;
        let world = &mut story.world;
        let holders = world.cluster.map().placements[0].holders();
        let replicas = Vec::from_iter(holders.map(|node| world.cluster.host_of(node)));
        let rebooted = &replicas[..rebooted];
        rebooted.iter().for_each(|&host| halt(&mut world.cluster, host));
        world.run_for(stop)?;
        let others = world.cluster.hosts().filter(|host| !rebooted.contains(host));
        others.for_each(|host| world.cluster.isolate(host));
        rebooted.iter().for_each(|&host| start(&mut world.cluster, host));

        let label = world.history.next_id().label(0);
        let batch = Batch::new().with_id(RequestId::undated(label.clone(), FOR_EVER));
        let batch = batch.append(TRIMMED, Event::new("", label));
        let append = world.history.begin(Request::Batch(batch));
        world.begin_call(0, append, 6 * CALL_TIMEOUT);
        world.run_for(silence)?;
        Ok(Self { story, replicas, append })
    }

    /// That replica backfills several segments that all have too early a time, so only the log can tell it.
    fn check_a_new_replica(mut self) -> Judgement {
        (0..20).try_for_each(|key| self.story.write(TRIMMED, key, true))?;
        self.story.world.run_for(5 * SECOND)?;
        (0..20).try_for_each(|key| self.story.write(TRIMMED, key, true))?;
        self.heal(2 * SECOND)?;
        (0..60).try_for_each(|key| self.story.write(LATEST, key, true))?;
        let (id, new, world) = (self.story.id(TRIMMED), self.replicas[2], &mut self.story.world);
        world.cluster.wipe_disk(new);
        world.cluster.start(new);
        world.run_for(5 * SECOND)?;
        assert_eq!(world.cluster.stored(new, id).1, Offset(41));
        assert!(self.is_kept());
        Ok(())
    }

    fn heal(&mut self, then: Duration) -> Judgement {
        self.story.world.cluster.network.heal();
        self.story.world.run_for(then)?;
        assert!(self.is_confirmed());
        Ok(())
    }

    /// The replicas learn the time, but cannot log it.
    fn heal_all_but_the_partition(&mut self) -> Judgement {
        assert!(self.is_confirmed());
        let network = &mut self.story.world.cluster.network;
        network.heal();
        network.intercept(|Packet { envelope, .. }| {
            if envelope.group() == RaftGroupId(0).into() { Delivery::Drop } else { Delivery::Pass }
        });
        self.story.world.run_for(8 * SECOND)
    }

    fn is_confirmed(&self) -> bool {
        matches!(self.story.world.history.last_answer(self.append), Some(Response::Final(Ok(_))))
    }

    fn first_stored(&self) -> Vec<Offset> {
        let (cluster, id) = (&self.story.world.cluster, self.story.id(TRIMMED));
        self.replicas.iter().map(|&host| cluster.first_stored(host, id)).collect()
    }

    fn is_kept(&self) -> bool {
        self.first_stored() == [Offset(0); 3]
    }

    /// How much earlier the event's commit time is than that of a new one.
    fn seeming_age(&mut self) -> Duration {
        self.story.write(LATEST, 0, true).unwrap();
        self.story.world.run_for(SECOND / 10).unwrap();
        let [old, new] = [TRIMMED, LATEST].map(|name| {
            let (bytes, _) = self.story.world.cluster.stored(self.replicas[0], self.story.id(name));
            kore_records::decode(bytes.into()).last().expect("the event is kept").unwrap().time
        });
        new - old
    }
}

#[test]
fn an_event_is_not_aged_by_a_pause_of_its_leader() -> Judgement {
    (0..6).try_for_each(|seed| Waking::new(seed, LEADER, kill, 2 * SECOND)?.keeps_it_for_its_age())
}

#[test]
fn a_leaders_pause_ages_no_event_if_a_follower_fails_as_it_begins() -> Judgement {
    (0..6).try_for_each(|seed| {
        Waking::new(seed, LEADER, kill, Duration::ZERO)?.keeps_it_for_its_age()
    })
}

#[test]
fn a_leaders_pause_ages_no_event_if_its_followers_cannot_reach_each_other() -> Judgement {
    (0..6).try_for_each(|seed| Waking::new(seed, LEADER, cut, 2 * SECOND)?.keeps_it_for_its_age())
}

/// No check shows this pause, so the event has too early a commit time.
#[test]
fn an_event_is_not_aged_by_a_pause_of_its_leader_and_a_follower() -> Judgement {
    (0..6).try_for_each(|seed| Waking::with_a_follower(seed)?.keeps_it_for_its_age())
}

#[test]
fn an_event_is_not_aged_by_a_pause_just_after_the_check_of_its_time() -> Judgement {
    for (seed, fault) in (0..6).flat_map(|seed| [kill as Fault, cut].map(|it| (seed, it))) {
        Waking::amid_an_append(seed, fault)?.keeps_it_for_its_age()?;
    }
    Ok(())
}

#[test]
fn an_event_is_not_aged_by_a_pause_of_the_only_follower_that_is_left() -> Judgement {
    for (seed, delay) in (0..6).flat_map(|seed| (0..8).map(move |it| (seed, it * SECOND / 20))) {
        Waking::after(delay, seed, FOLLOWER, kill, 2 * SECOND)?.keeps_it_for_its_age()?;
    }
    Ok(())
}

#[test]
fn a_replica_that_restarts_or_is_replaced_keeps_an_event_no_longer() -> Judgement {
    let mut story = Story::new(0)?;
    story.set(TRIMMED, Retention { age: 30 * SECOND, ..SHORT })?;
    story.write(TRIMMED, 0, true)?;
    (0..60).try_for_each(|key| story.write(LATEST, key, true))?;
    story.world.run_for(15 * SECOND)?;
    // Puts push every event out of the log, since the note of a later one would cover the first.
    for _ in 0..60 {
        let id = RequestId::undated(story.world.history.next_id().label(0), FOR_EVER);
        let put = Batch::new().with_id(id).put(order(), vec![0; 1000]);
        story.world.call(Request::Batch(put), CALL_TIMEOUT)?;
    }
    // Only a leader deletes, so all restart.
    for host in (0..3).map(HostId) {
        story.world.cluster.kill(host);
        story.world.cluster.start(host);
    }
    story.world.run_for(5 * SECOND)?;
    story.world.cluster.wipe_disk(HostId(2));
    story.world.cluster.start(HostId(2));
    story.world.run_for(13 * SECOND)?;
    for host in story.world.cluster.hosts() {
        assert_eq!(story.world.cluster.first_stored(host, story.id(TRIMMED)), Offset(1), "{host}");
    }
    Ok(())
}

#[test]
fn a_woken_leader_that_knows_a_follower_to_be_down_gives_an_event_the_right_time() -> Judgement {
    for seed in 0..6 {
        assert!(Waking::new(seed, LEADER, kill, 2 * SECOND)?.has_right_time(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn commit_time_is_right_if_a_follower_fails_as_the_leaders_pause_begins() -> Judgement {
    for seed in 0..6 {
        assert!(Waking::new(seed, LEADER, kill, Duration::ZERO)?.has_right_time(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn commit_time_is_right_if_a_woken_leaders_followers_cannot_reach_each_other() -> Judgement {
    for seed in 0..6 {
        assert!(Waking::new(seed, LEADER, cut, 2 * SECOND)?.has_right_time(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn commit_time_is_right_after_the_leaders_only_follower_is_paused() -> Judgement {
    for (seed, delay) in (0..6).flat_map(|seed| (0..8).map(move |it| (seed, it * SECOND / 20))) {
        let waking = Waking::after(delay, seed, FOLLOWER, kill, 2 * SECOND)?;
        assert!(waking.has_right_time(), "seed {seed}, after {delay:?}");
    }
    Ok(())
}

/// The follower that checks the leader's time is as far behind, and no other clock has been heard.
#[test]
fn commit_time_is_early_by_no_more_than_a_pause_of_leader_and_follower() -> Judgement {
    for seed in 0..6 {
        assert!(Waking::with_a_follower(seed)?.time_is_early_by() < 31 * SECOND, "seed {seed}");
    }
    Ok(())
}

#[test]
fn an_event_whose_nodes_were_frozen_after_its_check_has_the_date_of_its_commit() -> Judgement {
    for seed in 0..6 {
        let (mut story, hosts) = Waking::set_up(3, seed)?;
        let world = &mut story.world;
        world.run_for(SECOND)?;
        let call = Waking::begin_append(world, 8 * SECOND + CALL_TIMEOUT);
        leases::await_a_check(world)?;
        hosts.iter().for_each(|&host| world.cluster.pause(host));
        world.run_for(8 * SECOND)?;
        hosts.iter().for_each(|&host| world.cluster.resume(host));
        assert!(Waking::finish(story, hosts, call)?.has_right_time(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn an_event_that_is_sent_in_a_doubt_has_the_date_of_its_commit() {
    let mut reboot = Reboot::new(3, 60 * SECOND, 6 * SECOND).unwrap();
    reboot.heal(8 * SECOND).unwrap();
    assert!(reboot.seeming_age() < 30 * SECOND);
}

const LEADER: usize = 0;
const FOLLOWER: usize = 2;
type Fault = fn(&mut World, [HostId; 3]);

fn kill(world: &mut World, [_, follower, _]: [HostId; 3]) {
    world.cluster.kill(follower);
}

fn cut(world: &mut World, [_, one, other]: [HostId; 3]) {
    world.cluster.network.cut(one, other);
}

/// A fault struck the followers `notice` before a machine was paused for 30 s. An event came just as that woke.
struct Waking {
    story: Story,
    /// The leader is first.
    hosts: [HostId; 3],
    sent: Time,
}

impl Waking {
    const AGE: Duration = Duration::from_secs(18);

    fn new(seed: u64, paused: usize, fault: Fault, notice: Duration) -> Judgement<Self> {
        Self::after(Duration::ZERO, seed, paused, fault, notice)
    }

    fn after(
        delay: Duration,
        seed: u64,
        paused: usize,
        fault: Fault,
        notice: Duration,
    ) -> Judgement<Self> {
        let (mut story, hosts) = Self::set_up(5, seed)?;
        let world = &mut story.world;
        fault(world, hosts);
        world.run_for(notice)?;
        Self::pause(world, &[hosts[paused]])?;
        if !delay.is_zero() {
            world.run_for(delay)?;
        }
        let call = Self::begin_append(world, CALL_TIMEOUT);
        Self::finish(story, hosts, call)
    }

    /// No fault struck, but the leader was paused with a follower.
    fn with_a_follower(seed: u64) -> Judgement<Self> {
        let (mut story, hosts) = Self::set_up(3, seed)?;
        Self::pause(&mut story.world, &hosts[..2])?;
        let call = Self::begin_append(&mut story.world, CALL_TIMEOUT);
        Self::finish(story, hosts, call)
    }

    /// The event came before the leader's pause, and a follower's check was on its way. So it gets the old
    /// time. It counts as sent when the leader wakes.
    fn amid_an_append(seed: u64, fault: Fault) -> Judgement<Self> {
        let (mut story, hosts) = Self::set_up(5, seed)?;
        let world = &mut story.world;
        world.run_for(SECOND)?;
        let call = Self::begin_append(world, 30 * SECOND + CALL_TIMEOUT);
        leases::await_a_check(world)?;
        fault(world, hosts);
        Self::pause(world, &[hosts[LEADER]])?;
        Self::finish(story, hosts, call)
    }

    /// Two nodes more than the replicas decide what would be a tie between two of those.
    fn set_up(nodes: u32, seed: u64) -> Judgement<(Story, [HostId; 3])> {
        let mut story = Story::with_nodes(nodes, seed)?;
        story.set(TRIMMED, Retention { age: Self::AGE, ..SHORT })?;
        let hosts = leases::replicas(&story.world);
        Ok((story, hosts))
    }

    fn pause(world: &mut World, hosts: &[HostId]) -> Judgement {
        hosts.iter().for_each(|&host| world.cluster.pause(host));
        world.run_for(30 * SECOND)?;
        hosts.iter().for_each(|&host| world.cluster.resume_machine(host, 30 * SECOND));
        Ok(())
    }

    fn begin_append(world: &mut World, timeout: Duration) -> CallId {
        let event = Event::new("", world.history.next_id().label(0));
        let id = GeneratedId::new(wall_clock(world.now()), PartitionId(0), 0);
        let batch = Batch::new().with_id(RequestId::Generated(id)).append(TRIMMED, event);
        let operation = world.history.begin(Request::Batch(batch));
        world.begin_call(0, operation, timeout)
    }

    fn finish(mut story: Story, hosts: [HostId; 3], call: CallId) -> Judgement<Self> {
        let (sent, response) = (story.world.now(), story.world.finish(call)?);
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
        Ok(Self { story, hosts, sent })
    }

    /// Checks that each running replica keeps the event for its age, and not much longer.
    fn keeps_it_for_its_age(mut self) -> Judgement {
        let (id, world) = (self.story.id(TRIMMED), &mut self.story.world);
        for (age, first) in [(Self::AGE - SECOND, Offset(0)), (Self::AGE + 10 * SECOND, Offset(1))]
        {
            world.run_for(self.sent + age - world.now())?;
            for host in self.hosts.into_iter().filter(|&it| world.cluster[it].process().is_some()) {
                assert_eq!(world.cluster.first_stored(host, id), first, "{host} after {age:?}");
                assert_eq!(world.cluster.stored_from(host, id, first).1, Offset(1), "{host}");
            }
        }
        Ok(())
    }

    fn has_right_time(self) -> bool {
        self.time_is_early_by() < SECOND
    }

    fn time_is_early_by(mut self) -> Duration {
        // Another replica may have answered.
        self.story.world.run_for(SECOND).unwrap();
        let (bytes, _) =
            self.story.world.cluster.stored(self.hosts[LEADER], self.story.id(TRIMMED));
        let time = kore_records::decode(bytes.into()).last().expect("it is kept").unwrap().time;
        wall_clock(self.sent) - time
    }
}

struct Story {
    world: World,
    streams: BTreeMap<&'static str, Stream>,
}

#[derive(Default)]
struct Stream {
    /// Each event, by offset, and when it was sent.
    events: Vec<(Event, Time)>,
    /// Each of its settings, and when the next was acknowledged.
    settings: Vec<(Retention, Time)>,
}

impl Story {
    fn new(seed: u64) -> Judgement<Self> {
        Self::with_nodes(3, seed)
    }

    fn with_nodes(nodes: u32, seed: u64) -> Judgement<Self> {
        // The log is small, so that a replica which is away needs a snapshot and a backfill.
        let shape =
            Shape { log_bytes: 16 << 10, segment_bytes: 4096, ..leases::without_ntp(nodes, 1) };
        Self::of(shape, seed)
    }

    fn of(shape: Shape, seed: u64) -> Judgement<Self> {
        let mut story = Self { world: World::new(shape, seed)?, streams: BTreeMap::new() };
        for name in [TRIMMED, LATEST] {
            let retention = Retention::FOR_EVER;
            story.alter(MetadataChange::CreateStream {
                name: name.into(),
                partitions: Some(1),
                retention,
            })?;
            story.streams.insert(name, Stream::default());
        }
        story.world.run_for(3 * SECOND).map(|()| story)
    }

    fn id(&self, name: &str) -> (StreamId, PartitionId) {
        (self.world.cluster.map().catalog.streams[name].id, PartitionId(0))
    }

    fn alter(&mut self, change: MetadataChange) -> Judgement {
        let response = self.world.alter_cluster(change, 6 * CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Changed { .. }), "{response:?}");
        Ok(())
    }

    fn set(&mut self, name: &str, retention: Retention) -> Judgement {
        let change = StreamChange { retention: Some(retention), ..StreamChange::default() };
        self.alter(MetadataChange::AlterStream { name: name.into(), change })?;
        let settings = &mut self.streams.get_mut(name).unwrap().settings;
        settings.last_mut().into_iter().for_each(|(_, until)| *until = self.world.now());
        settings.push((retention, Time::MAX));
        Ok(())
    }

    fn write(&mut self, name: &str, key: u32, has_value: bool) -> Judgement {
        let label = self.world.history.next_id().label(0);
        let mut event = Event::new(key.to_string(), label.clone());
        if !has_value {
            event.headers.push(Header { name: "label".into(), value: event.value.take() });
        }
        event.headers.push(Header { name: "filler".into(), value: Some(vec![0; 500].into()) });
        self.streams.get_mut(name).unwrap().events.push((event.clone(), self.world.now()));
        let batch = Batch::new().with_id(RequestId::undated(label, FOR_EVER)).append(name, event);
        let response = self.world.call(Request::Batch(batch), 6 * CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
        Ok(())
    }

    fn change_and_write(&mut self, rng: &mut SimRng) -> Judgement {
        self.set(TRIMMED, rng.pick(&[SHORT, SMALL, Retention::FOR_EVER, Retention::FOR_EVER]))?;
        self.set(LATEST, rng.pick(&[COMPACTED, Retention::FOR_EVER]))?;
        for _ in 0..rng.within(1..30) {
            self.write(TRIMMED, 0, true)?;
            self.write(LATEST, rng.within(0..10), rng.percent(60))?;
        }
        Ok(())
    }

    /// Checks what the host keeps, and returns how many events it lacks.
    fn check(&self, host: HostId) -> usize {
        let Stream { events, settings } = &self.streams[TRIMMED];
        let start = self.world.cluster.first_stored(host, self.id(TRIMMED)).0 as usize;
        for (offset, &(_, sent)) in events[..start].iter().enumerate() {
            let allows = |&(retention, until): &(Retention, Time)| {
                (retention == SHORT && sent + SHORT.age * 9 / 10 < until)
                    || (retention == SMALL && sent < until)
            };
            assert!(settings.iter().any(allows), "{host} has deleted offset {offset}");
        }
        let (bytes, _) =
            self.world.cluster.stored_from(host, self.id(TRIMMED), Offset(start as u64));
        let kept = kore_records::decode(bytes.into()).map(Result::unwrap);
        let kept = kept.filter(|it| it.offset.0 >= start as u64).map(|it| it.event);
        assert!(kept.eq(events[start..].iter().map(|it| it.0.clone())), "{host} lacks an event");

        let Stream { events, settings } = &self.streams[LATEST];
        let (bytes, end) = self.world.cluster.stored(host, self.id(LATEST));
        assert_eq!(end.0 as usize, events.len(), "{host} has a hole");
        let kept = kore_records::decode(bytes.into()).map(Result::unwrap);
        let kept: BTreeMap<_, _> = kept.map(|it| (it.offset.0 as usize, it.event)).collect();
        let compacted_until = settings.iter().rfind(|it| it.0 == COMPACTED).map(|it| it.1);
        let was_compacted = |sent| compacted_until.is_some_and(|until| sent < until);
        for (offset, (event, sent)) in events.iter().enumerate() {
            let next = events[offset + 1..].iter().find(|it| it.0.key == event.key);
            let may_be_gone = next.is_some_and(|it| was_compacted(it.1))
                || (event.value.is_none() && was_compacted(*sent));
            assert!(kept.get(&offset).map_or(may_be_gone, |it| it == event), "{host} at {offset}");
        }
        assert_eq!(table(kept.values()), table(events.iter().map(|it| &it.0)), "{host}");
        start + events.len() - kept.len()
    }
}

fn table<'a>(events: impl Iterator<Item = &'a Event>) -> Vec<&'a Event> {
    let latest: BTreeMap<_, _> = events.map(|event| (&event.key, event)).collect();
    latest.into_values().filter(|event| event.value.is_some()).collect()
}
