//! A large cluster forms, idles cheaply, and heals under traffic. See `journal/thousand.md`.
//!
//! The same story runs on 1,000 nodes with `--release -- --ignored`, in some minutes and gigabytes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use kore_control::{GroupId, MetadataChange};
use kore_model::NodeId;
use kore_sim::{CALL_TIMEOUT, Cluster, Delivery, HostId, Judgement, Shape, SimRng, Traffic, World};

const SECOND: Duration = Duration::from_secs(1);
const LONG: Duration = Duration::from_secs(120);

#[test]
fn seventy_nodes_survive_the_loss_of_a_rack_and_a_network_partition() -> Judgement {
    story(70, 70, 4 * SECOND)
}

#[test]
#[ignore = "it takes minutes"]
fn a_thousand_nodes_survive_the_loss_of_a_rack_and_a_network_partition() -> Judgement {
    story(1000, 4096, 10 * SECOND)
}

fn story(nodes: u32, partitions: u32, replace_after: Duration) -> Judgement {
    let mut shape = Shape::large(nodes, partitions);
    shape.settings.replace_after = replace_after;
    let world = &mut World::bootstrap(shape, 0)?;
    let traffic = &mut Traffic::new(SimRng::new(0), shape.settings.id_window);
    world.wait_until("the cluster forms", LONG, Cluster::is_led_everywhere)?;
    // A node answers a former neighbour for three seconds after its last heartbeat.
    world.run_for(4 * SECOND)?;
    idles_and_spreads_a_change_cheaply(world)?;
    replaces_nothing_in_a_network_partition(world, traffic)?;
    repairs_the_loss_of_the_control_leaders_rack(world, traffic)?;
    world.recover_and_judge()
}

fn idles_and_spreads_a_change_cheaply(world: &mut World) -> Judgement {
    let sent = Rc::new(RefCell::new(BTreeMap::<NodeId, (BTreeSet<NodeId>, usize)>::new()));
    let counted = sent.clone();
    world.cluster.network.intercept(move |packet| {
        let (mut bytes, mut counted) = (Vec::new(), counted.borrow_mut());
        packet.envelope.encode(&mut bytes);
        let (peers, largest) = counted.entry(packet.from).or_default();
        peers.insert(packet.to);
        *largest = bytes.len().max(*largest);
        Delivery::Pass
    });
    world.run_for(SECOND)?;
    // Four share its partitions, and a voter has four more.
    let most = sent.take().values().map(|(peers, _)| peers.len()).max();
    assert!(most <= Some(8), "an idle node sends to {most:?} peers");

    world.alter_cluster(MetadataChange::CreateTable { name: "new".into() }, CALL_TIMEOUT)?;
    let took = world.wait_until("every node has the table", SECOND, Cluster::has_spread_map)?;
    println!("a change reached every node within {took:?}");
    assert!(sent.take().values().all(|&(_, largest)| largest < 500), "a whole map was sent");
    world.cluster.network.heal();
    Ok(())
}

fn replaces_nothing_in_a_network_partition(world: &mut World, traffic: &mut Traffic) -> Judgement {
    let leader = control_leader(&world.cluster);
    let voters = world.cluster.map().control.replicas.iter().map(|&it| world.cluster.host_of(it));
    let voters: Vec<_> = voters.collect();
    let is_far = |host: &HostId| host.0 % 10 >= 7 && !voters.contains(host);
    let (far, near): (Vec<_>, Vec<_>) = world.cluster.hosts().partition(is_far);
    for &one in &far {
        near.iter().for_each(|&other| world.cluster.network.cut(one, other));
    }
    run_until(world, traffic, "the silence was recorded", |it| it.map().is_mass_silence())?;
    traffic.run_for(2 * world.cluster.map().settings.replace_after, world)?;
    world.cluster.network.heal();
    let all_answer = |it: &Cluster| it.map().nodes().all(|(_, it)| it.is_available());
    run_until(world, traffic, "all were back", all_answer)?;
    assert!(world.cluster.map().placements.iter().all(|it| it.moves == 0));
    assert_eq!(control_leader(&world.cluster), leader);
    Ok(())
}

fn repairs_the_loss_of_the_control_leaders_rack(
    world: &mut World,
    traffic: &mut Traffic,
) -> Judgement {
    let rack = control_leader(&world.cluster).0 % 10;
    let lost: Vec<_> = world.cluster.hosts().filter(|host| host.0 % 10 == rack).collect();
    lost.iter().for_each(|&host| world.cluster.cut_power(host));
    let took =
        world.wait_until("all groups have leaders", 3 * SECOND, Cluster::is_led_everywhere)?;
    println!("every group had a leader within {took:?}");
    run_until(world, traffic, "the rack was replaced", |cluster| {
        let map = cluster.map();
        let moving = map.placements.iter().filter(|it| !it.leaving.is_empty()).count();
        assert!(moving <= 256, "{moving} partitions are moving");
        map.holders().into_iter().all(|node| !lost.contains(&cluster.host_of(node)))
    })
}

fn run_until(
    world: &mut World,
    traffic: &mut Traffic,
    what: &str,
    holds: impl Fn(&Cluster) -> bool,
) -> Judgement {
    let began = world.now();
    while !holds(&world.cluster) {
        assert!(world.now() - began < LONG, "it never happened that {what}");
        traffic.run_for(SECOND / 4, world)?;
    }
    println!("{what} after {:.1?}", world.now() - began);
    Ok(())
}

fn control_leader(cluster: &Cluster) -> HostId {
    cluster.leaders(GroupId::Control)[0]
}
