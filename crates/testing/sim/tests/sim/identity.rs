//! Volumes that are mounted late, clones, and swapped addresses.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, PlacementChange};
use kore_model::{Batch, Expect, Key, NodeId, RaftGroupId, Request, RequestId, Response};
use kore_sim::{
    CALL_TIMEOUT, Delivery, Endpoint, FOR_EVER, HostId, Judgement, Packet, Shape, TABLE, World,
};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const D: HostId = HostId(3);
const E: HostId = HostId(4);
const F: HostId = HostId(5);
const G: HostId = HostId(6);
const H: HostId = HostId(7);
const I: HostId = HostId(8);
const P0: GroupId = GroupId::Data(RaftGroupId(0));
const A_WHILE: Duration = Duration::from_secs(5);

fn claim(world: &World, key: &'static str) -> Request {
    let (id, key) = (world.history.next_id(), Key::new(TABLE, key));
    let batch = Batch::new().with_id(RequestId::undated(id.label(0), FOR_EVER));
    Request::Batch(batch.expect(key.clone(), Expect::Absent).put(key, id.label(0)))
}

fn wins(response: Option<Response>) -> bool {
    matches!(response, Some(Response::Final(Ok(_))))
}

fn commit(world: &mut World, key: &'static str) -> Judgement {
    assert!(wins(Some(world.call(claim(world, key), CALL_TIMEOUT)?)), "{key} was not committed");
    Ok(())
}

fn members(world: &World) -> Vec<u32> {
    world.cluster.map().nodes().map(|(node, _)| node.0).collect()
}

/// The control group has five voters, so it could obey both of the operator's mistaken orders.
#[test]
fn two_nodes_that_boot_without_their_volumes_retire_nobody() -> Judgement {
    let mut world = World::new(Shape::plain(5, 1), 0)?;
    commit(&mut world, "before")?;
    for host in [A, B] {
        world.cluster.unmount(host);
        world.cluster[host].is_taken_for_lost = true;
        world.cluster.start(host);
    }
    world.run_for(A_WHILE)?;
    assert_eq!(members(&world), [1, 2, 3, 4, 5]);
    world.recover_and_judge()
}

/// Two replacements in turn would have been a majority, which the volumes would then have hidden.
#[test]
fn two_volumes_that_are_late_in_turn_may_be_mounted_together() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    commit(&mut world, "before")?;
    for host in [A, B] {
        world.cluster.unmount(host);
        world.cluster.start(host);
        world.run_for(A_WHILE)?;
    }
    assert_eq!(members(&world), [1, 2, 3]);
    for host in [A, B] {
        world.cluster.mount(host);
        world.cluster.start(host);
    }
    commit(&mut world, "after")?;
    world.recover_and_judge()
}

/// The replacement votes when the volume hides it, and B then restarts after a power cut.
#[test]
fn a_mistaken_replacement_loses_nothing_and_the_old_disk_stays_retired() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    commit(&mut world, "before")?;
    world.cluster.unmount(A);
    world.cluster[A].is_taken_for_lost = true;
    world.cluster.start(A);
    world.run_for(A_WHILE)?;
    assert_eq!(members(&world), [2, 3, 4]);
    commit(&mut world, "meanwhile")?;

    world.cluster.mount(A);
    world.cluster.start(A);
    world.run_for(A_WHILE)?;
    assert_eq!(members(&world), [2, 3, 4]);
    world.cluster.cut_power(B);
    world.recover_and_judge()?;
    assert_eq!(members(&world), [2, 3, 5]);
    Ok(())
}

/// The clone is accepted by B and C. Then A and B are one side of a cut, and it and C the other.
#[test]
fn a_claim_has_one_winner_though_a_node_is_cloned() -> Judgement {
    for restarts_b in [false, true] {
        let mut world = World::new(Shape::plain(3, 1), 0)?;
        commit(&mut world, "before")?;
        world.cluster.pause(A);
        let clone = world.cluster.start_clone(A);
        for peer in [B, C] {
            world.cluster.network.misdirect(peer, A, clone);
        }
        world.run_for(A_WHILE)?;
        if restarts_b {
            world.cluster.kill(B);
            world.cluster.start(B);
            world.run_for(A_WHILE)?;
        }

        world.cluster.network.misdirect(B, A, A);
        for (one, other) in [(A, C), (B, C), (B, clone)] {
            world.cluster.network.cut(one, other);
        }
        world.cluster.resume(A);
        world.run_for(A_WHILE)?;
        let mut winners = 0;
        for leader in world.cluster.leaders(P0) {
            winners += u32::from(wins(world.ask(leader, claim(&world, "claim"), A_WHILE)?));
        }
        assert_eq!(winners, 1);
        world.recover_and_judge()?;
    }
    Ok(())
}

fn start_move(world: &mut World, to: [u32; 3]) -> Judgement {
    let after = world.cluster.map().placements[0].moves;
    let change = PlacementChange { group: P0, after, to: to.map(NodeId).into() };
    world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
    world.expect("the move has begun", |world| world.cluster.map().placements[0].moves > after)
}

/// The simulator runs no planner here.
fn finish_move(world: &mut World) -> Judgement {
    let moves = world.cluster.map().placements[0].moves;
    world.alter_cluster(MetadataChange::FinishMoves(vec![(P0, moves)]), CALL_TIMEOUT).map(drop)
}

/// Only `loyal` still reaches the original, and it never reaches the clone.
fn clone_for_all_but(world: &mut World, loyal: HostId, original: HostId) -> HostId {
    let peers: Vec<_> =
        world.cluster.hosts().filter(|it| ![loyal, original].contains(it)).collect();
    let clone = world.cluster.start_clone(original);
    for peer in peers {
        world.cluster.network.misdirect(peer, original, clone);
        world.cluster.network.cut(peer, original);
    }
    world.cluster.network.cut(loyal, clone);
    world.cluster.network.cut(original, clone);
    clone
}

/// Cuts `loyal` off with the original, and makes a claim at each leader.
fn has_one_winner_at_most(mut world: World, loyal: HostId, original: HostId) -> Judgement {
    for other in world.cluster.hosts().filter(|it| ![loyal, original].contains(it)) {
        world.cluster.network.cut(loyal, other);
    }
    world.run_for(A_WHILE)?;
    let mut winners = 0;
    for leader in world.cluster.leaders(P0) {
        winners += u32::from(wins(world.ask(leader, claim(&world, "claim"), A_WHILE)?));
    }
    assert!(winners <= 1, "the claim has {winners} winners");
    world.cluster.destroy_clone();
    world.cluster.network.heal();
    world.run_for(2 * A_WHILE)?;
    finish_move(&mut world)?;
    world.recover_and_judge()
}

/// B is cloned, and D then takes the place of C. Only its peers can tell it of the clone.
#[test]
fn a_later_replica_forms_no_majority_with_the_original_of_a_clone() -> Judgement {
    let mut world = World::new(Shape::plain(4, 1), 0)?;
    commit(&mut world, "before")?;
    clone_for_all_but(&mut world, D, B);
    world.run_for(A_WHILE)?;
    start_move(&mut world, [1, 2, 4])?;
    world.run_for(A_WHILE)?;
    has_one_winner_at_most(world, D, B)
}

/// The partition is moving to D, E and F, and waits for E. F is cloned, and D does not see that.
#[test]
fn a_learner_that_a_clone_has_not_met_forms_no_majority_with_its_original() -> Judgement {
    let mut world = World::new(Shape::plain(6, 1), 0)?;
    commit(&mut world, "before")?;
    world.cluster.kill(E);
    start_move(&mut world, [4, 5, 6])?;
    world.run_for(A_WHILE)?;
    clone_for_all_but(&mut world, D, F);
    world.run_for(A_WHILE)?;
    world.cluster.start(E);
    world.run_for(A_WHILE)?;
    has_one_winner_at_most(world, D, F)
}

/// The map that gives I the partition is late at the other replicas, of which G is cloned meanwhile.
/// No later response to I arrives.
#[test]
fn a_replica_that_a_clones_map_did_not_name_forms_no_majority_with_its_original() -> Judgement {
    let mut world = a_partition_apart_from_the_control_group()?;
    let is_map = |it: &Packet| it.envelope.is_broadcast() && (6..=8).contains(&it.to.0);
    let is_news = |it: &Packet| it.to.0 == 9 && it.envelope.holder_epochs().next().is_some();
    lose(&mut world, is_map);
    start_move(&mut world, [6, 7, 9])?;
    world.run_for(A_WHILE)?;
    lose(&mut world, move |it| is_map(it) || is_news(it));
    clone_for_all_but(&mut world, I, G);
    world.run_for(A_WHILE)?;
    lose(&mut world, is_news);
    world.run_for(A_WHILE)?;
    has_one_winner_at_most(world, I, G)
}

/// C no longer votes, so B's clone does not wait for it. The move is then undone.
#[test]
fn a_leaving_replica_that_is_kept_forms_no_majority_with_the_original_of_a_clone() -> Judgement {
    let mut world = World::new(Shape::plain(4, 1), 0)?;
    commit(&mut world, "before")?;
    start_move(&mut world, [1, 2, 4])?;
    world.run_for(A_WHILE)?;
    clone_for_all_but(&mut world, C, B);
    world.run_for(A_WHILE)?;
    start_move(&mut world, [1, 2, 3])?;
    world.run_for(A_WHILE)?;
    has_one_winner_at_most(world, C, B)
}

/// Without these E never catches up, but it answers I.
fn is_for_e(packet: &Packet) -> bool {
    packet.envelope.group() == P0 && packet.to.0 == 5 && packet.from.0 != 9
}

/// The move that takes the partition from H waits for E. I's clone passes over H.
fn a_clone_that_has_passed_over_a_voter() -> Judgement<World> {
    let mut world = a_partition_apart_from_the_control_group()?;
    lose(&mut world, is_for_e);
    start_move(&mut world, [6, 5, 9])?;
    world.run_for(A_WHILE)?;
    clone_for_all_but(&mut world, H, I);
    world.run_for(A_WHILE)?;
    Ok(world)
}

/// H never ceases to vote, so it is never a learner.
#[test]
fn a_kept_voter_forms_no_majority_with_the_original_of_a_clone() -> Judgement {
    let mut world = a_clone_that_has_passed_over_a_voter()?;
    start_move(&mut world, [6, 8, 9])?;
    world.run_for(A_WHILE)?;
    has_one_winner_at_most(world, H, I)
}

/// H misses so much that it is sent no entry with a change of membership.
#[test]
fn a_kept_voter_that_installs_a_snapshot_forms_no_majority_with_a_clones_original() -> Judgement {
    let mut world = a_clone_that_has_passed_over_a_voter()?;
    lose(&mut world, |it| it.envelope.group() == P0 && it.to.0 == 8);
    start_move(&mut world, [6, 8, 9])?;
    world.run_for(A_WHILE)?;
    for _ in 0..30 {
        let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
        let put = Batch::new().with_id(id).put(Key::new(TABLE, "large"), vec![0; 10_000]);
        world.ask(F, Request::Batch(put), A_WHILE)?;
    }
    world.run_for(A_WHILE)?;
    lose(&mut world, |_| false);
    world.run_for(A_WHILE)?;
    has_one_winner_at_most(world, H, I)
}

/// H makes the change of membership itself, so no leader sends it one.
#[test]
fn a_kept_voter_that_comes_to_lead_forms_no_majority_with_a_clones_original() -> Judgement {
    let mut world = a_clone_that_has_passed_over_a_voter()?;
    start_move(&mut world, [8, 5, 9])?;
    world.expect("H leads", |world| world.cluster.leaders(P0) == [H])?;
    start_move(&mut world, [8, 6, 9])?;
    world.run_for(A_WHILE)?;
    has_one_winner_at_most(world, H, I)
}

/// Its voters are F, G and H, none of which is in the control group.
fn a_partition_apart_from_the_control_group() -> Judgement<World> {
    let shape = Shape { segment_bytes: 4096, log_bytes: 64 << 10, ..Shape::plain(9, 1) };
    let mut world = World::new(shape, 0)?;
    commit(&mut world, "before")?;
    start_move(&mut world, [6, 7, 8])?;
    world.run_for(A_WHILE)?;
    finish_move(&mut world)?;
    world.run_for(A_WHILE)?;
    Ok(world)
}

fn lose(world: &mut World, is_lost: impl Fn(&Packet) -> bool + 'static) {
    let rule = move |it: &Packet| if is_lost(it) { Delivery::Drop } else { Delivery::Pass };
    world.cluster.network.intercept(rule);
}

/// D has caught up, and is leaving by a map that the voters lack. It misses all that is sent to it
/// until it is a voter.
#[test]
fn a_kept_learner_forms_no_majority_with_the_original_of_a_clone() -> Judgement {
    let mut world = a_partition_apart_from_the_control_group()?;
    world.cluster.kill(E);
    start_move(&mut world, [5, 4, 9])?;
    world.run_for(A_WHILE)?;
    lose(&mut world, |it| it.envelope.is_broadcast() && (6..=8).contains(&it.to.0));
    start_move(&mut world, [6, 7, 8])?;
    world.run_for(A_WHILE)?;
    clone_for_all_but(&mut world, D, I);
    world.run_for(A_WHILE)?;
    start_move(&mut world, [5, 4, 9])?;

    let is_news = |it: &Packet| it.to.0 == 4 && it.envelope.holder_epochs().next().is_some();
    lose(&mut world, move |it| is_news(it) || it.envelope.is_broadcast() && it.to.0 > 5);
    world.cluster.start(E);
    world.run_for(A_WHILE)?;
    lose(&mut world, |_| false);
    world.run_for(A_WHILE)?;
    has_one_winner_at_most(world, D, I)
}

/// G's map does not name I when that is cloned. H is then elected by G alone.
#[test]
fn a_leader_elected_by_an_old_map_forms_no_majority_with_a_clones_original() -> Judgement {
    let mut world = a_partition_apart_from_the_control_group()?;
    let is_map = |it: &Packet| it.envelope.is_broadcast() && it.to.0 == 7;
    lose(&mut world, move |it| is_map(it) || is_for_e(it));
    start_move(&mut world, [6, 5, 9])?;
    world.run_for(A_WHILE)?;
    clone_for_all_but(&mut world, H, I);
    world.run_for(A_WHILE)?;
    // G misses an entry, so that it cannot win.
    lose(&mut world, move |it| is_map(it) || is_for_e(it) || (it.from.0, it.to.0) == (6, 7));
    commit(&mut world, "cloned")?;
    world.cluster.kill(F);
    world.expect("H leads", |world| world.cluster.leaders(P0) == [H])?;
    start_move(&mut world, [8, 7, 9])?;
    lose(&mut world, |_| false);
    world.run_for(2 * A_WHILE)?;
    has_one_winner_at_most(world, H, I)
}

/// B's clone has long caught up when C goes back to a disk that has not met it.
#[test]
fn an_old_disk_forms_no_majority_with_the_original_of_a_clone() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    commit(&mut world, "before")?;
    let old = world.cluster.copy_disk(C);
    world.cluster.pause(B);
    let clone = world.cluster.start_clone(B);
    world.cluster.network.cut(B, clone);
    for peer in [A, C] {
        world.cluster.network.misdirect(peer, B, clone);
        world.cluster.network.cut(peer, B);
    }
    world.run_for(A_WHILE)?;
    commit(&mut world, "cloned")?;

    world.cluster.cut_power(C);
    world.cluster.put_back(C, &old);
    world.cluster.network.misdirect(C, B, B);
    world.cluster.network.restore_one_way(B.into(), C.into());
    world.cluster.network.restore_one_way(C.into(), B.into());
    world.cluster.network.cut(C, clone);
    world.cluster.resume(B);
    world.cluster.start(C);
    world.run_for(2 * A_WHILE)?;
    has_one_winner_at_most(world, C, B)
}

#[test]
fn service_returns_once_dns_has_caught_up_with_swapped_addresses() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    commit(&mut world, "before")?;
    for endpoint in [A.into(), B.into(), C.into(), Endpoint::Client(0)] {
        world.cluster.network.misdirect(endpoint, A, B);
        world.cluster.network.misdirect(endpoint, B, A);
    }
    for host in [A, B] {
        world.cluster.kill(host);
        world.cluster.start(host);
    }
    world.call(claim(&world, "meanwhile"), Duration::from_secs(3))?;
    world.recover_and_judge()?;
    assert_eq!(members(&world), [1, 2, 3]);
    Ok(())
}

/// The original's disk has its last flush, but lacks what the clone did with C.
#[test]
fn the_flush_record_of_the_original_does_not_excuse_what_a_clone_has_done() -> Judgement {
    let mut world = World::new(Shape::plain(5, 1), 0)?;
    commit(&mut world, "before")?;
    let clone = world.cluster.start_clone(A);
    for (one, other) in [(A, B), (A, C), (clone, HostId(3)), (clone, HostId(4))] {
        world.cluster.network.cut(one, other);
    }
    for peer in [B, C] {
        world.cluster.network.misdirect(peer, A, clone);
    }
    world.run_for(A_WHILE)?;
    world.cluster.isolate(B);
    world.run_for(A_WHILE)?;
    let leader = world.cluster.leaders(P0)[0];
    assert!(wins(world.ask(leader, claim(&world, "claim"), A_WHILE)?));

    world.cluster.destroy_clone();
    world.cluster.kill(C);
    world.cluster.kill(A);
    world.run_for(Duration::from_millis(300))?;
    world.cluster.network.heal();
    world.cluster.start(A);
    assert!(!wins(Some(world.call(claim(&world, "claim"), CALL_TIMEOUT)?)));
    world.recover_and_judge()
}

/// That peer has applied nothing that the original lacks. It knows only that it has met the clone.
#[test]
fn an_originals_flush_record_excuses_nothing_if_its_last_peer_is_as_far_behind() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    commit(&mut world, "before")?;
    world.run_for(A_WHILE)?;
    let leader = world.cluster.leaders(P0)[0];
    let [original, other] = [1, 2].map(|next| HostId((leader.0 + next) % 3));
    world.cluster.kill(original);
    let clone = world.cluster.start_clone(original);
    for peer in [leader, other] {
        world.cluster.network.misdirect(peer, original, clone);
    }
    world.run_for(A_WHILE)?;
    world.cluster.isolate(other);
    world.cluster.network.cut(other, clone);
    assert!(wins(world.ask(leader, claim(&world, "claim"), A_WHILE)?));

    world.cluster.destroy_clone();
    world.cluster.kill(leader);
    world.run_for(Duration::from_millis(300))?;
    world.cluster.network.heal();
    world.cluster.start(original);
    assert!(!wins(Some(world.call(claim(&world, "claim"), CALL_TIMEOUT)?)));
    world.recover_and_judge()
}

/// A is killed, and B and C each find a different copy of its final disk at its address.
#[test]
fn two_copies_of_a_killed_node_do_not_both_serve() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    commit(&mut world, "before")?;
    world.run_for(A_WHILE)?;
    world.cluster.kill(A);
    world.run_for(Duration::from_millis(300))?;
    let clone = world.cluster.start_clone(A);
    world.cluster.network.misdirect(C, A, clone);
    for (one, other) in [(A, C), (B, C), (B, clone)] {
        world.cluster.network.cut(one, other);
    }
    world.cluster.start(A);
    world.run_for(2 * A_WHILE)?;

    let mut winners = 0;
    for leader in world.cluster.leaders(P0) {
        winners += u32::from(wins(world.ask(leader, claim(&world, "claim"), A_WHILE)?));
    }
    assert_eq!(winners, 1);
    world.recover_and_judge()
}

/// One copy commits with one peer, which is then killed in sight of the other peer.
#[test]
fn a_second_copy_does_not_go_on_once_the_peer_of_the_first_has_died() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    commit(&mut world, "before")?;
    world.run_for(A_WHILE)?;
    world.cluster.kill(A);
    world.run_for(Duration::from_millis(300))?;
    let clone = world.cluster.start_clone(A);
    world.cluster.network.misdirect(C, A, clone);
    // The copy has no flush record on its machine, so it must hear B too.
    world.cluster.network.misdirect(B, A, clone);
    world.run_for(A_WHILE)?;
    world.cluster.network.cut(B, clone);
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GroupId::Data(_) if packet.to == NodeId(2) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    world.run_for(2 * A_WHILE)?;
    let leader = world.cluster.leaders(P0)[0];
    assert!(wins(world.ask(leader, claim(&world, "claim"), A_WHILE)?));

    world.cluster.kill(C);
    world.cluster.destroy_clone();
    world.cluster.network.heal();
    world.cluster.start(A);
    assert!(!wins(Some(world.call(claim(&world, "claim"), CALL_TIMEOUT)?)));
    world.recover_and_judge()
}
