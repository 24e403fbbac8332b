//! Healthy means that every partition can commit, and that any one node can be stopped now.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, NodeState};
use kore_health::{ClusterHealth, ProblemCause, assess, own_problems};
use kore_model::{Batch, Key, NodeId, NotAttempted, RaftGroupId, Request, RequestId, Response};
use kore_node::WorkerStatus;
use kore_sim::{
    CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World, wall_clock,
};
use kore_wire::{NodeStatus, ReplicaStatus, pb};

use crate::leases::{self, MINUTE, SECOND};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const GROUP: GroupId = GroupId::Data(RaftGroupId(0));
/// The oldest that status's evidence can be, and a little more.
const NOTICE: Duration = Duration::from_millis(2200);
const LONG: Duration = Duration::from_secs(10);

#[test]
fn a_node_that_is_cut_off_shows_though_nothing_is_written() -> Judgement {
    let mut world = healthy(3)?;
    world.cluster.isolate(C);
    world.run_for(Duration::from_millis(1100))?;
    assert!(!health(&mut world).is_healthy());
    world.run_for(NOTICE)?;
    let (node, peers) = (node(&world, C), vec![node(&world, A), node(&world, B)]);
    let cut_off = ProblemCause::CutOff { node, peers: peers.clone() };
    assert_eq!(causes(&mut world), [cut_off, ProblemCause::NotFollowing { node }]);

    let own = own_problems(&world.cluster.map().clone(), &status(&mut world, C));
    assert_eq!(own[0].cause, ProblemCause::NoMajority { missing: peers });
    world.cluster.network.heal();
    recovers(&mut world)
}

#[test]
fn a_follower_whose_answers_are_lost_shows() -> Judgement {
    let mut world = healthy(3)?;
    world.cluster.network.cut_one_way(C, A);
    world.run_for(Duration::from_millis(1100))?;
    assert_eq!(causes(&mut world), [ProblemCause::NotFollowing { node: node(&world, C) }]);
    Ok(())
}

/// Every leader has both its followers, but they could not elect another.
#[test]
fn a_broken_link_between_two_followers_shows() -> Judgement {
    let mut world = healthy(3)?;
    world.cluster.network.cut(B, C);
    world.run_for(NOTICE)?;
    let cut_off = ProblemCause::CutOff { node: node(&world, B), peers: vec![node(&world, C)] };
    assert_eq!(causes(&mut world), [cut_off]);
    Ok(())
}

#[test]
fn a_hung_disk_shows() -> Judgement {
    let mut world = healthy(3)?;
    world.cluster[C].is_disk_hung = true;
    world.run_for(NOTICE)?;
    assert_eq!(causes(&mut world), [ProblemCause::DiskHung { node: node(&world, C) }]);
    world.cluster[C].is_disk_hung = false;
    recovers(&mut world)
}

#[test]
fn a_follower_that_answers_but_takes_no_entries_shows() -> Judgement {
    let mut world = healthy(3)?;
    world.cluster.set_at_disk_limit(C, true);
    put(&mut world)?;
    world.run_for(NOTICE)?;
    assert_eq!(causes(&mut world), [ProblemCause::CatchingUp { node: node(&world, C) }]);
    world.cluster.set_at_disk_limit(C, false);
    recovers(&mut world)
}

/// An operator who waits for health after a start must not miss the doubt, or take it for a lost leader.
#[test]
fn a_long_stop_in_doubt_shows_from_the_first_moment() -> Judgement {
    let mut world = healthy(3)?;
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    leases::synchronise(&mut world, false);
    world.cluster.hosts().for_each(|host| world.cluster.start(host));
    let end = world.now() + LONG;
    while world.now() < end {
        assert!(!health(&mut world).is_healthy());
        world.run_for(Duration::from_millis(10))?;
    }
    let causes = causes(&mut world);
    assert!(
        causes.iter().all(|it| matches!(it, ProblemCause::ClocksDisagree { .. })),
        "{causes:?}"
    );
    leases::accept(&mut world)?;
    recovers(&mut world)
}

#[test]
fn a_node_that_is_stopping_shows() -> Judgement {
    let mut world = healthy(3)?;
    world.cluster.begin_stopping(C);
    world.run_for(Duration::from_millis(50))?;
    assert_eq!(causes(&mut world), [ProblemCause::Stopping { node: node(&world, C) }]);
    Ok(())
}

/// The follower that checked the leader's time dies, so nobody can say whether the key was put before
/// the leader's pause of 30 s.
#[test]
fn a_key_whose_end_is_in_doubt_shows_while_it_waits() -> Judgement {
    let mut have_waited = false;
    for seed in 0..10 {
        let mut world = World::new(leases::with_tie_breakers(), seed)?;
        world.run_for(3 * SECOND)?;
        leases::put(&mut world, "lease", MINUTE)?;
        leases::begin_a_put(&mut world)?;
        let end = world.now() + MINUTE;
        leases::pause_the_leader(&mut world, Duration::ZERO)?;
        world.run_for(5 * SECOND)?;
        leases::set_clocks(&mut world, 5, 0);
        world.cluster.hosts().for_each(|host| world.cluster.start(host));
        for at in [end - 5 * SECOND, end + 5 * SECOND, end + 35 * SECOND] {
            world.run_for(at - world.now())?;
            let is_shown = causes(&mut world).contains(&ProblemCause::KeysInDoubt);
            assert!(health(&mut world).is_healthy());
            let answer = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)?;
            assert_eq!(is_shown, !matches!(answer, Response::Row(_)), "{answer:?} at {at:?}");
            have_waited |= is_shown;
        }
    }
    assert!(have_waited);
    Ok(())
}

/// The control group goes on from the old disks of A and C, and the partition from B's.
#[test]
fn a_name_whose_drop_the_map_has_lost_shows_until_it_is_dropped_again() -> Judgement {
    let mut world = healthy(3)?;
    alter(&mut world, MetadataChange::CreateTable { name: "t".into() })?;
    world.run_for(LONG)?;
    let copies = [A, C].map(|host| (host, world.cluster.copy_disk(host)));
    alter(&mut world, MetadataChange::DropTable { name: "t".into() })?;
    world.run_for(SECOND)?;
    assert_eq!(causes(&mut world), []);
    [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
    world.accept_loss();
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GROUP => Delivery::Drop,
        _ => Delivery::Pass,
    });
    for hosts in [&[A, C][..], &[B]] {
        hosts.iter().for_each(|&host| world.cluster.start(host));
        world.run_for(SECOND)?;
        hosts.iter().for_each(|&host| world.cluster.trust_disk(host));
        world.run_for(LONG)?;
        // Until it changes the map, the control group would take B's newer one.
        alter(&mut world, MetadataChange::TrustDisks(false))?;
    }
    world.cluster.network.heal();
    world.run_for(2 * LONG)?;

    let get = || Request::Get(Key::new("t", "k"));
    let answer = world.call(get(), SECOND)?;
    let Response::NotAttempted(NotAttempted::Invalid(why)) = answer else { panic!("{answer:?}") };
    assert!(why.to_string().contains("`t` is gone on this partition"), "{why}");
    assert_eq!(causes(&mut world), [ProblemCause::LostDrop { name: "t".into(), is_table: true }]);

    // A map that is behind cannot tell a lost drop from one that it has yet to hear of.
    let mut statuses = [A, B, C].map(|host| status(&mut world, host));
    statuses.iter_mut().for_each(|it| it.synced_map_version += 1);
    let answers = statuses.each_ref().map(|status| (status.node, Ok(status)));
    assert_eq!(assess(world.cluster.map(), &answers, wall_clock(world.now())).problems, []);

    alter(&mut world, MetadataChange::DropTable { name: "t".into() })?;
    alter(&mut world, MetadataChange::CreateTable { name: "t".into() })?;
    assert_eq!(world.call(get(), CALL_TIMEOUT)?, Response::Row(None));
    assert_eq!(causes(&mut world), []);
    Ok(())
}

/// The documented procedure, with the next node killed at the first instant that it allows.
#[test]
fn a_rolling_restart_that_waits_for_health_never_loses_a_majority() -> Judgement {
    for seed in 0..8 {
        let mut world = World::new(Shape::plain(3, 1), seed)?;
        for host in [A, B, C, B, A] {
            recovers(&mut world)?;
            world.cluster.cut_power(host);
            (0..20).try_for_each(|_| put(&mut world))?;
            world.cluster.start(host);
            assert!(!health(&mut world).is_healthy());
        }
    }
    Ok(())
}

#[test]
fn a_voter_that_is_leaving_still_counts() -> Judgement {
    let mut world = healthy(4)?;
    let (leaver, newcomer) = (node(&world, C), HostId(3));
    // So that the newcomer never gets the log, and the move stays under way.
    world.cluster.set_at_disk_limit(newcomer, true);
    world.alter_cluster(
        MetadataChange::SetNodeState { node: leaver, state: NodeState::Draining },
        CALL_TIMEOUT,
    )?;
    world.expect("the move begins", |it| !it.cluster.map().placements[0].leaving.is_empty())?;
    recovers(&mut world)?;
    world.cluster.set_at_disk_limit(C, true);
    put(&mut world)?;
    world.run_for(NOTICE)?;
    assert!(causes(&mut world).contains(&ProblemCause::CatchingUp { node: leaver }));
    Ok(())
}

#[test]
fn what_a_node_says_of_its_disk_or_its_replicas_shows() -> Judgement {
    let mut world = healthy(3)?;
    let node = node(&world, A);
    let mut shown = |change: fn(&mut NodeStatus)| {
        let mut statuses = [A, B, C].map(|host| status(&mut world, host));
        change(&mut statuses[0]);
        let answers = [1, 2, 3].map(|n| (NodeId(n), Ok(&statuses[n as usize - 1])));
        let health = assess(world.cluster.map(), &answers, wall_clock(world.now()));
        assert!(!health.is_healthy());
        health.problems[0].cause.clone()
    };
    assert_eq!(shown(|it| it.disk_is_full = true), ProblemCause::DiskFull { node });
    assert_eq!(shown(|it| it.replicas[0].on_probation = true), ProblemCause::CatchingUp { node });
    let lacks_memory = ProblemCause::NoMemoryToCatchUp { node };
    assert_eq!(shown(|it| it.replicas[0].lacks_memory = true), lacks_memory);
    assert_eq!(shown(|it| it.replicas[0].serving = false), ProblemCause::NoLeader);
    assert_eq!(shown(|it| it.replicas[0].voters.push(NodeId(9))), ProblemCause::UnderReplicated);
    shown(|it| it.node = NodeId(2));
    Ok(())
}

#[test]
fn a_drain_that_waits_for_room_says_so() -> Judgement {
    let mut world = healthy(4)?;
    let mut map = (**world.cluster.map()).clone();
    map.members.get_mut(&node(&world, C)).expect("it has joined").state = NodeState::Draining;
    for (used, waits) in [(500, false), (750, true)] {
        let mut statuses: Vec<_> = world.cluster.hosts().map(|it| status(&mut world, it)).collect();
        for status in &mut statuses {
            (status.memory.used, status.memory.limit, status.disk.limit) = (used, 1000, 1000);
            status.replicas.iter_mut().for_each(|replica| replica.bytes = 100);
        }
        let answers: Vec<_> = statuses.iter().map(|status| (status.node, Ok(status))).collect();
        let problems = assess(&map, &answers, wall_clock(world.now())).problems;
        assert_eq!(problems.iter().any(|it| it.cause == ProblemCause::NoRoomToMove), waits);
    }
    Ok(())
}

#[test]
fn a_recovered_cluster_is_not_healthy_until_it_has_its_replicas_again() -> Judgement {
    let mut world = World::new(Shape { churns: true, ..Shape::plain(3, 4) }, 0)?;
    world.run_for(LONG)?;
    [B, C].into_iter().for_each(|host| world.cluster.wipe_disk(host));
    world.run_for(LONG)?;
    kore_sim::lost_majority::recover(&mut world, &[2, 3].map(NodeId).into())?;
    let survivor = status(&mut world, A);
    let alone = assess(world.cluster.map(), &[(NodeId(1), Ok(&survivor))], wall_clock(world.now()));
    assert!(!alone.is_healthy(), "{alone:?}");
    world.converge()?;
    recovers(&mut world)?;
    assert!(health(&mut world).can_stop_any_node());
    Ok(())
}

/// It waits, in case its disk is from before the cluster grew.
#[test]
fn a_lone_voter_that_has_rebooted_is_named_and_is_not_advised_to_recover() -> Judgement {
    let mut world = World::new(Shape { spares: 2, ..Shape::plain(1, 1) }, 0)?;
    put(&mut world)?;
    world.cluster.cut_power(A);
    world.cluster.start(A);
    world.run_for(SECOND)?;
    let node = NodeId(1);
    let waits = ProblemCause::LoneVoter { node, address: A.to_string() };
    let expected = [waits, ProblemCause::CatchingUp { node }, ProblemCause::NoRedundancy];
    assert_eq!(causes(&mut world), expected);
    let status = status(&mut world, A);
    let logged = own_problems(world.cluster.map(), &status).into_iter().map(|it| it.cause);
    assert_eq!(Vec::from_iter(logged), expected[..2]);
    world.cluster.trust_disk(A);
    recovers(&mut world)
}

fn healthy(hosts: u32) -> Judgement<World> {
    let mut world = World::new(Shape { churns: hosts > 3, ..Shape::plain(hosts, 1) }, 0)?;
    world.run_for(LONG)?;
    assert_eq!(world.cluster.leaders(GROUP), [A]);
    assert_eq!(causes(&mut world), []);
    Ok(world)
}

fn recovers(world: &mut World) -> Judgement {
    world.expect("the cluster is healthy", |world| health(world).is_healthy())
}

fn put(world: &mut World) -> Judgement {
    let name = format!("{:?}", world.now());
    let id = RequestId::undated(name.clone().into(), FOR_EVER);
    let batch = Batch::new().put(Key::new(TABLE, name), "value").with_id(id);
    let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(())
}

pub fn alter(world: &mut World, change: MetadataChange) -> Judgement {
    let response = world.alter_cluster(change, CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Changed { .. }), "{response:?}");
    Ok(())
}

fn node(world: &World, host: HostId) -> NodeId {
    world.cluster[host].node().expect("it has joined")
}

pub fn causes(world: &mut World) -> Vec<ProblemCause> {
    health(world).problems.into_iter().map(|problem| problem.cause).collect()
}

pub fn health(world: &mut World) -> ClusterHealth {
    let statuses: Vec<_> = world.cluster.hosts().map(|host| status(world, host)).collect();
    let answers: Vec<_> = statuses.iter().map(|status| (status.node, Ok(status))).collect();
    assess(world.cluster.map(), &answers, wall_clock(world.now()))
}

/// As the server puts it together, less what only the server measures.
fn status(world: &mut World, host: HostId) -> NodeStatus {
    let workers = world.cluster.worker_statuses(host);
    let any = |holds: fn(&WorkerStatus) -> bool| workers.iter().any(holds);
    let replica = |it: kore_node::LocalReplicaStatus| ReplicaStatus {
        group: it.group,
        leader: it.leader,
        term: it.term,
        applied_index: it.applied_index,
        voters: it.voters,
        waiting_for: it.waiting_for,
        restoring: it.restoring,
        on_probation: it.on_probation,
        lacks_memory: it.lacks_memory,
        has_keys_in_doubt: it.has_keys_in_doubt,
        is_fenced: it.is_fenced,
        refused_numbers: it.refused_numbers,
        serving: it.serving,
        silent_voters: it.silent_voters,
        lagging_voters: it.lagging_voters,
        promotable_learners: it.promotable_learners,
        torn_batches: it.torn_batches,
        recovery: it.recovery,
        ..pb::ReplicaStatus::default().into()
    };
    NodeStatus {
        node: node(world, host),
        clocks: world.cluster[host].process().map(|it| it.clocks).unwrap_or_default(),
        synced_map_version: workers.iter().find_map(|it| it.synced_map_version).unwrap_or(0),
        replicas: world.cluster.status(host).into_iter().map(replica).collect(),
        disk_is_hung: any(|it| it.disk_is_hung),
        disk_is_full: any(|it| it.disk_is_full),
        is_stopping: any(|it| it.is_stopping),
        slowness: workers.iter().find_map(|it| it.slowness),
        silent_peers: workers.iter().flat_map(|it| it.silent_peers.clone()).collect(),
        ..pb::NodeStatus::default().into()
    }
}
