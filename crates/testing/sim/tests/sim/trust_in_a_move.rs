//! An operator trusts disks while the map shows a move, which their partition may already have made.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, PlacementChange};
use kore_model::{Batch, Event, Key, NodeId, RaftGroupId, Request, RequestId, Response};
use kore_node::LocalReplicaStatus;
use kore_sim::lost_majority::recover;
use kore_sim::{
    CALL_TIMEOUT, Delivery, DiskCopy, Endpoint, FOR_EVER, HostId, Judgement, Packet, STREAM, Shape,
    TABLE, World,
};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const D: HostId = HostId(3);
const GROUP: GroupId = GroupId::Data(RaftGroupId(0));
const A_WHILE: Duration = Duration::from_secs(3);

/// The new voters have taken over. The old disks of A and B are trusted, and the partition's messages
/// between the two sides are late.
#[test]
fn old_disks_that_are_trusted_during_a_move_undo_no_later_write() -> Judgement {
    let (mut world, copies) = world()?;
    make_move(&mut world, [4, 5, 6])?;
    hold(&mut world, |it| (it.from.0 > 3) != (it.to.0 > 3));
    world.cluster.cut_power(C);
    trust_copies(&mut world, &copies, [A, B])?;
    let waiting_for = replica(&mut world, A).waiting_for;
    [A, B].into_iter().for_each(|host| world.cluster.network.cut(Endpoint::Client(0), host));
    write(&mut world, "paid")?;

    heal_and_expect(&mut world, "paid")?;
    assert_eq!(waiting_for, [4, 5, 6].map(NodeId));
    Ok(())
}

/// A and B have heard the new voters, and lose touch with them just before they are trusted.
#[test]
fn trusted_disks_yield_to_later_voters_that_they_have_heard() -> Judgement {
    let (mut world, copies) = world()?;
    make_move(&mut world, [4, 5, 6])?;
    world.cluster.cut_power(C);
    start_copies(&mut world, &copies, [A, B])?;
    hold(&mut world, |it| (it.from.0 > 3) != (it.to.0 > 3));
    trust(&mut world, [A, B])?;
    [A, B].into_iter().for_each(|host| world.cluster.network.cut(Endpoint::Client(0), host));
    write(&mut world, "paid")?;
    heal_and_expect(&mut world, "paid")
}

/// The map gives the partition back to A, B and C, whose old disks look as if it had arrived.
#[test]
fn old_disks_undo_no_write_while_their_partition_moves_back_to_them() -> Judgement {
    let (mut world, copies) = world()?;
    make_move(&mut world, [4, 5, 6])?;
    start_move(&mut world, [1, 2, 3], |it| (it.from.0 > 3) != (it.to.0 > 3))?;
    world.cluster.cut_power(C);
    trust_copies(&mut world, &copies, [A, B])?;
    let leaders = world.cluster.leaders(GROUP);
    assert!(leaders.len() == 1 && leaders[0] > C, "{leaders:?} take writes");
    write(&mut world, "paid")?;
    heal_and_expect(&mut world, "paid")
}

/// Only the heartbeats of other nodes show A and B that there is a newer map, which has the move.
#[test]
fn old_disks_that_are_trusted_before_they_hear_of_a_move_undo_no_write() -> Judgement {
    let (mut world, copies) = world()?;
    make_move(&mut world, [4, 5, 6])?;
    world.cluster.network.intercept(|it| {
        let is_between = (it.from.0 > 3) != (it.to.0 > 3);
        if is_between && !it.envelope.is_heartbeat() { Delivery::Hold } else { Delivery::Pass }
    });
    world.cluster.cut_power(C);
    trust_copies(&mut world, &copies, [A, B])?;
    [A, B].into_iter().for_each(|host| world.cluster.network.cut(Endpoint::Client(0), host));
    write(&mut world, "paid")?;
    heal_and_expect(&mut world, "paid")
}

/// A and B replaced C with D, which has had no entry since. So neither D nor A's old disk can say that
/// the move was made, and B is cut off from the trusted side.
#[test]
fn a_disk_that_is_known_to_be_old_cannot_show_that_a_move_was_not_made() -> Judgement {
    let (mut world, copies) = world()?;
    start_move(&mut world, [2, 1, 4], |_| false)?;
    world.expect("D has caught up", |world| {
        let applied = |world: &mut World, host| {
            world
                .cluster
                .status(host)
                .iter()
                .find(|it| it.group == GROUP)
                .map(|it| it.applied_index)
        };
        let Some(&leader) = world.cluster.leaders(GROUP).first() else { return false };
        applied(world, D) == applied(world, leader)
    })?;
    hold(&mut world, |it| it.to == NodeId(4));
    world.expect("B has made the move", |it| replica(it, B).voters.contains(&NodeId(4)))?;
    assert!(!replica(&mut world, D).voters.contains(&NodeId(4)));
    write(&mut world, "moved")?;

    world.cluster.network.held.clear();
    hold(&mut world, |it| it.from == NodeId(2) || it.to == NodeId(2));
    trust_copies(&mut world, &copies, [A, C])?;
    assert_eq!(replica(&mut world, A).waiting_for, [NodeId(2)]);
    assert_eq!(world.cluster.leaders(GROUP), []);
    heal_and_expect(&mut world, "moved")
}

/// A has fetched the change of voters, but not the writes after it, when the others are cut off again.
#[test]
fn a_trusted_disk_goes_on_yielding_once_it_has_learned_of_the_move() -> Judgement {
    let (mut world, copies) = world()?;
    make_move(&mut world, [1, 2, 4])?;
    for _ in 0..40 {
        let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
        let batch = Batch::new().with_id(id).put(Key::new(TABLE, "large"), vec![0; 100_000]);
        world.call(Request::Batch(batch), CALL_TIMEOUT)?;
    }
    hold(&mut world, |it| it.to == NodeId(1));
    world.cluster.put_back(A, &copies[0]);
    world.cluster.start(A);
    world.run_for(A_WHILE)?;
    world.cluster.trust_disk(A);
    while replica(&mut world, A).voters != [1, 2, 4].map(NodeId) {
        assert!(world.now() < 100 * A_WHILE, "it never came so far");
        let held = &mut world.cluster.network.held;
        if !held.is_empty() {
            let packet = held.remove(0);
            world.cluster.deliver(packet);
        }
        world.run_for(Duration::from_millis(5))?;
    }
    world.run_for(2 * A_WHILE)?;
    let [ours, theirs] = [A, D].map(|host| replica(&mut world, host));
    assert!(ours.last_index < theirs.last_index && ours.on_probation);
    heal_and_expect(&mut world, "moved")
}

/// The power fails just after a move has begun, and one old or new replica stays away.
#[test]
fn sound_disks_that_are_trusted_during_a_move_serve_without_any_one_node() -> Judgement {
    for to in [[1, 2, 4], [4, 5, 6]] {
        for away in [A, C, D] {
            serve_without(away, to, 0)?;
        }
    }
    Ok(())
}

/// The move cannot finish without D. In about one run of four, the replica that comes to lead is the
/// one whose connection the client lost in the power cut.
#[test]
fn a_client_finds_a_suspected_leader_that_is_leaving_its_partition() -> Judgement {
    (0..20).try_for_each(|seed| serve_without(D, [4, 5, 6], seed))
}

fn serve_without(away: HostId, to: [u32; 3], seed: u64) -> Judgement {
    let mut world = cut_power_early_in_a_move(to, seed)?;
    let hosts = Vec::from_iter(world.cluster.hosts().filter(|&it| it != away));
    hosts.iter().for_each(|&host| world.cluster.start(host));
    world.run_for(A_WHILE)?;
    trust(&mut world, hosts)?;
    expect(&mut world, "first")?;
    write(&mut world, "paid")?;
    heal_and_expect(&mut world, "paid")
}

/// A and B cannot tell whether the new replicas have taken over, until those are declared lost.
#[test]
fn sound_disks_go_on_once_the_targets_of_their_move_are_declared_lost() -> Judgement {
    let mut world = cut_power_early_in_a_move([4, 5, 6], 0)?;
    [A, B].into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(A_WHILE)?;
    trust(&mut world, [A, B])?;
    assert_eq!(replica(&mut world, A).waiting_for, [4, 5, 6].map(NodeId));

    recover(&mut world, &[3, 4, 5, 6].map(NodeId).into())?;
    expect(&mut world, "first")?;
    write(&mut world, "paid")?;
    heal_and_expect(&mut world, "paid")
}

/// D replaces C. The power fails in joint consensus, of which D has yet to hear, and B stays away.
#[test]
fn disks_that_are_always_trusted_count_a_voter_that_does_not_know_it_is_one() -> Judgement {
    let (mut world, _) = world()?;
    world.alter_cluster(MetadataChange::TrustDisks(true), CALL_TIMEOUT)?;
    world.cluster.cut_power(B);
    start_move(&mut world, [1, 2, 4], |_| false)?;
    let is_joint =
        |world: &mut World, host| !replica(world, host).recovery.incoming_voters.is_empty();
    while world.cluster.status(D).iter().all(|it| it.group != GROUP || it.learners.is_empty()) {
        assert!(world.now() < 100 * A_WHILE, "it never came so far");
        world.step()?;
    }
    hold(&mut world, |it| it.to == NodeId(4));
    world.expect("A is in joint consensus", |it| is_joint(it, A))?;
    assert!(!is_joint(&mut world, D));
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    world.cluster.network.heal();
    world.cluster.network.held.clear();
    world.cluster.hosts().filter(|&it| it != B).for_each(|host| world.cluster.start(host));
    write(&mut world, "paid")?;
    heal_and_expect(&mut world, "paid")
}

/// The only replica has moved from A to B, whose disk goes back to when it was a learner. Nobody
/// notices. A has every write, and neither takes itself for a voter.
#[test]
fn a_group_in_which_no_replica_can_campaign_is_recovered_from_the_longest_log() -> Judgement {
    let mut shape = Shape::plain(3, 1);
    shape.settings.replicas = 1;
    let mut world = World::new(shape, 0)?;
    write(&mut world, "paid")?;
    world.accept_loss();
    start_move(&mut world, [2], |_| false)?;
    while world.cluster.status(B).iter().all(|it| it.group != GROUP || it.learners.is_empty()) {
        assert!(world.now() < 100 * A_WHILE, "it never came so far");
        world.step()?;
    }
    let copy = world.cluster.copy_disk(B);
    world.run_for(A_WHILE)?;
    world.cluster.cut_power(B);
    world.cluster.put_back(B, &copy);
    world.cluster.start(B);
    world.run_for(A_WHILE)?;
    trust(&mut world, [B])?;
    assert_eq!([A, B].map(|host| replica(&mut world, host).voters), [[NodeId(2)], [NodeId(1)]]);

    recover(&mut world, &[].into())?;
    world.run_for(A_WHILE)?;
    heal_and_expect(&mut world, "paid")
}

/// Only B remembers that D replaced C, and it has applied more entries than C has. Then A dies. If C
/// restarts, it no longer knows that it has committed in the new epoch, and it takes `recover`.
#[test]
fn a_replica_votes_for_a_candidate_that_only_its_lost_history_has_removed() -> Judgement {
    for restarts in [false, true] {
        let mut world = World::new(Shape::plain(4, 1), 0)?;
        write(&mut world, "first")?;
        world.run_for(A_WHILE)?;
        world.accept_loss();
        let copies = [A, B, C, D].map(|host| world.cluster.copy_disk(host));
        make_move(&mut world, [1, 2, 4])?;
        (0..20).try_for_each(|_| write(&mut world, "lost"))?;
        [B, D].into_iter().for_each(|host| world.cluster.cut_power(host));
        trust_copies(&mut world, &copies, [A, C])?;

        world.cluster.cut_power(A);
        if restarts {
            world.cluster.cut_power(C);
        }
        [B, C].into_iter().for_each(|host| world.cluster.start(host));
        world.run_for(A_WHILE)?;
        trust(&mut world, [B, C])?;
        world.run_for(A_WHILE)?;
        assert!(restarts || !world.cluster.leaders(GROUP).is_empty(), "nobody is elected");
        recover(&mut world, &[1, 4].map(NodeId).into())?;
        expect(&mut world, "first")?;
    }
    Ok(())
}

/// The new voters run, and no link is cut. A and B are trusted as they start, when they have heard
/// only each other, since their first messages to and from the other nodes are late.
#[test]
fn old_disks_that_are_trusted_as_they_start_undo_no_later_write() {
    let story = || {
        let (mut world, copies) = world()?;
        make_move(&mut world, [4, 5, 6])?;
        world.cluster.network.intercept(|it| match (it.from.0 > 2) != (it.to.0 > 2) {
            true => Delivery::Hold,
            false => Delivery::Pass,
        });
        for host in [A, B] {
            world.cluster.put_back(host, &copies[host.0]);
            world.cluster.start(host);
            world.cluster.trust_disk(host);
            world.cluster.network.cut(Endpoint::Client(0), host);
        }
        write(&mut world, "paid")?;
        world.run_for(Duration::from_millis(500))?;
        world.cluster.network.heal();
        let held = std::mem::take(&mut world.cluster.network.held);
        held.into_iter().for_each(|packet| world.cluster.deliver(packet));
        world.run_for(3 * A_WHILE)?;
        world.call(Request::Get(Key::new(TABLE, "order")), CALL_TIMEOUT)
    };
    let response = story().unwrap();
    let Response::Row(Some(row)) = response else { panic!("{response:?}") };
    assert_eq!(row.value, "paid");
}

/// All three old voters have forgotten the move. So each soon has a response from every peer that it asks.
#[test]
fn trusted_old_disks_undo_no_later_write_once_every_known_peer_has_responded() {
    let story = || {
        let (mut world, copies) = world()?;
        make_move(&mut world, [4, 5, 6])?;
        world.cluster.network.intercept(|it| match (it.from.0 > 3) != (it.to.0 > 3) {
            true => Delivery::Hold,
            false => Delivery::Pass,
        });
        for host in [A, B, C] {
            world.cluster.put_back(host, &copies[host.0]);
            world.cluster.start(host);
            world.cluster.trust_disk(host);
            world.cluster.network.cut(Endpoint::Client(0), host);
        }
        write(&mut world, "paid")?;
        world.run_for(Duration::from_millis(500))?;
        world.cluster.network.heal();
        let held = std::mem::take(&mut world.cluster.network.held);
        held.into_iter().for_each(|packet| world.cluster.deliver(packet));
        world.run_for(3 * A_WHILE)?;
        world.call(Request::Get(Key::new(TABLE, "order")), CALL_TIMEOUT)
    };
    let response = story().unwrap();
    let Response::Row(Some(row)) = response else { panic!("{response:?}") };
    assert_eq!(row.value, "paid");
}

/// Also returns the disks of A, B and C as they are at first.
fn world() -> Judgement<(World, [DiskCopy; 3])> {
    world_of(0)
}

fn world_of(seed: u64) -> Judgement<(World, [DiskCopy; 3])> {
    let mut world = World::new(Shape::plain(6, 1), seed)?;
    write(&mut world, "first")?;
    world.run_for(A_WHILE)?;
    world.accept_loss();
    let copies = [A, B, C].map(|host| world.cluster.copy_disk(host));
    Ok((world, copies))
}

fn cut_power_early_in_a_move(to: [u32; 3], seed: u64) -> Judgement<World> {
    let (mut world, _) = world_of(seed)?;
    start_move(&mut world, to, |it| it.to.0 > 3)?;
    world.run_for(A_WHILE)?;
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    world.cluster.network.heal();
    Ok(world)
}

/// The simulator runs no planner here, so the map goes on showing the move.
fn start_move<const N: usize>(
    world: &mut World,
    to: [u32; N],
    is_held: fn(&Packet) -> bool,
) -> Judgement {
    hold(world, is_held);
    let after = world.cluster.map().placements[0].moves;
    let change = PlacementChange { group: GROUP, after, to: to.map(NodeId).into() };
    world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT).map(drop)
}

fn make_move(world: &mut World, to: [u32; 3]) -> Judgement {
    start_move(world, to, |_| false)?;
    world.run_for(2 * A_WHILE)?;
    assert_eq!(replica(world, D).voters, to.map(NodeId));
    write(world, "moved")
}

/// Holds those of the partition's messages.
fn hold(world: &mut World, is_held: fn(&Packet) -> bool) {
    world.cluster.network.intercept(move |packet| match packet.envelope.group() {
        GROUP if is_held(packet) => Delivery::Hold,
        _ => Delivery::Pass,
    });
}

fn start_copies(world: &mut World, copies: &[DiskCopy], hosts: [HostId; 2]) -> Judgement {
    hosts.into_iter().for_each(|host| world.cluster.put_back(host, &copies[host.0]));
    hosts.into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(2 * A_WHILE)
}

fn trust_copies(world: &mut World, copies: &[DiskCopy], hosts: [HostId; 2]) -> Judgement {
    start_copies(world, copies, hosts)?;
    trust(world, hosts)
}

fn trust(world: &mut World, hosts: impl IntoIterator<Item = HostId>) -> Judgement {
    hosts.into_iter().for_each(|host| world.cluster.trust_disk(host));
    // Trust first waits a little for the responses of running nodes.
    world.run_for(2 * A_WHILE)
}

fn heal_and_expect(world: &mut World, value: &str) -> Judgement {
    world.cluster.network.heal();
    let held = std::mem::take(&mut world.cluster.network.held);
    held.into_iter().for_each(|packet| world.cluster.deliver(packet));
    world.cluster.hosts().for_each(|host| world.cluster.start(host));
    world.run_for(3 * A_WHILE)?;
    let moves = world.cluster.map().placements[0].moves;
    world.alter_cluster(MetadataChange::FinishMoves(vec![(GROUP, moves)]), CALL_TIMEOUT)?;
    world.converge()?;
    expect(world, value)
}

fn replica(world: &mut World, host: HostId) -> LocalReplicaStatus {
    world.cluster.status(host).into_iter().find(|it| it.group == GROUP).expect("it is a holder")
}

fn write(world: &mut World, value: &'static str) -> Judgement {
    let label = world.history.next_id().label(0);
    let batch = Batch::new().with_id(RequestId::undated(label.clone(), FOR_EVER));
    let batch = batch.put(Key::new(TABLE, "order"), value).append(STREAM, Event::new("k", label));
    let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{value}: {response:?}");
    Ok(())
}

fn expect(world: &mut World, value: &str) -> Judgement {
    let response = world.call(Request::Get(Key::new(TABLE, "order")), CALL_TIMEOUT)?;
    assert!(matches!(&response, Response::Row(Some(it)) if it.value == value), "{response:?}");
    Ok(())
}
