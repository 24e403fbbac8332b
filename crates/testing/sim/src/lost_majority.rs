//! The scenario in which a majority is gone for good, and an operator recovers from what is left.
//!
//! That may lose acknowledged writes, so it comes last in a run. It must pass [`World::converge`],
//! keep the events that an undamaged survivor had before it began, and keep every later write.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_control::{
    GroupId, MetadataChange, RecoveryBlocked, RecoveryPlan, RecoveryStep, SurvivorReport,
    SurvivorReports,
};
use kore_model::{NodeId, Offset, PartitionId, UnsettledBatch};
use kore_node::LocalReplicaStatus;
use tracing::info;

use crate::later_writes::{LaterWrites, slow_some_disks};
use crate::oracle::{Judgement, require};
use crate::rng::SimRng;
use crate::traffic::Traffic;
use crate::{DiskDamage, HostId, STREAM, World};

const POLL: Duration = Duration::from_millis(300);
const TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for a restarted node to have heard its peers, and for a lone leader to step down.
const SETTLING: Duration = Duration::from_secs(3);

/// A replica's events up to its first hole, and their end.
type StoredCopy = (NodeId, PartitionId, (Vec<u8>, Offset));

/// Most or all of one group's nodes die, lose their disks or have their logs damaged, under load.
pub fn play(world: &mut World, traffic: &mut Traffic, rng: &mut SimRng) -> Judgement {
    let map = world.cluster.map().clone();
    let (group, placement) = rng.pick(&map.groups().collect::<Vec<_>>());
    let mut nodes = placement.replicas.clone();
    let first = rng.within(0..nodes.len());
    nodes.rotate_left(first);
    let is_up = |node: &NodeId| world.cluster[world.cluster.host_of(*node)].process().is_some();
    let (up, down): (Vec<_>, Vec<_>) = map.nodes().map(|(node, _)| node).partition(is_up);
    let count = rng.pick(&[nodes.len() / 2 + 1, nodes.len() / 2 + 1, nodes.len()]);
    let (victims, rest) = nodes.split_at(count.min(up.len() - 1));
    info!("{group} is to lose {victims:?}");
    world.accept_loss();
    let stream = map.catalog.streams[STREAM].id;
    let copy = |world: &World, node, partition| {
        world.cluster.stored(world.cluster.host_of(node), (stream, partition))
    };
    let mut copies = Vec::new();
    for (partition, placement) in map.partitions() {
        copies.extend(placement.holders().map(|it| (it, partition, copy(world, it, partition))));
    }

    let lagging: Vec<_> = rest.iter().map(|&node| world.cluster.host_of(node)).collect();
    traffic.run_for(rng.millis(10..500), world)?;
    if rng.percent(40) {
        lagging.iter().for_each(|&host| world.cluster.kill(host));
        traffic.run_for(rng.millis(10..2000), world)?;
    }
    traffic.start_burst(world);
    traffic.run_for(rng.micros(100..20_000), world)?;
    let mut dead: Vec<_> = down.iter().map(|&node| world.cluster.host_of(node)).collect();
    let mut lost = BTreeSet::from_iter(down);
    let mut whole = whole_copies(world, &copies);
    copies.retain(|(node, partition, _)| {
        let placement = world.cluster.map().placement_of(*partition);
        placement.replicas.contains(node) && !victims.contains(node) && !lost.contains(node)
    });
    for &node in victims {
        let host = world.cluster.host_of(node);
        world.cluster.cut_power(host);
        match rng.within(0..4) {
            0 => {
                damage_log(world, host, rng);
                // The damage may take the last copy of events that a survivor had yet to fetch.
                let lacking = copies.iter().filter(|it| !whole.contains(&(it.0, it.1)));
                let partitions: Vec<_> = lacking.map(|it| it.1).collect();
                whole.retain(|it| it.0 != node || !partitions.contains(&it.1));
            }
            1 => world.cluster.wipe_disk(host),
            _ => dead.push(host),
        }
        if world.cluster[host].node().is_none() || dead.contains(&host) {
            lost.insert(node);
        }
    }
    slow_some_disks(world, rng);
    for host in world.cluster.hosts().filter(|host| !dead.contains(host)) {
        world.cluster.start(host);
    }
    traffic.run_for(SETTLING, world)?;

    // The command may be cut short, and a survivor may lose power in the middle of it.
    if rng.percent(30) {
        let (steps, host) =
            (rng.within(1..5), rng.pick(&world.cluster.hosts().collect::<Vec<_>>()));
        for _ in 0..steps {
            take_step(world, &lost)?;
            world.run_for(rng.micros(100..1_500_000))?;
        }
        if !dead.contains(&host) {
            world.cluster.cut_power(host);
            world.cluster.start(host);
            traffic.run_for(SETTLING, world)?;
        }
    }
    recover(world, &lost)?;
    let is_kept = |world: &World, (_, partition, (before, _)): &StoredCopy| {
        let mut holders = world.cluster.map().placement_of(*partition).holders();
        holders.any(|holder| copy(world, holder, *partition).0.starts_with(before))
    };
    let were_kept: Vec<_> = copies.iter().map(|it| is_kept(world, it)).collect();
    let has_survived =
        |partition| whole.iter().any(|it| it.1 == partition && !lost.contains(&it.0));
    let partitions = (0..map.settings.partitions).map(PartitionId);
    world.cluster.without_whole_copy = partitions.filter(|&it| !has_survived(it)).collect();
    let mut later = LaterWrites::default();
    later.write(30, world)?;
    traffic.run_for(rng.millis(50..1000), world)?;
    dead.iter().for_each(|&host| world.cluster.start(host));
    later.write(30, world)?;
    traffic.run_for(rng.millis(50..3000), world)?;
    world.converge()?;
    for (copy @ &(node, partition, (_, end)), was_kept) in copies.iter().zip(were_kept) {
        // The operator gets past a gap that nobody can fill by deleting every event before it.
        let gap = world.cluster.first_gaps.get(&(stream, partition));
        require!(
            gap.is_none_or(|&start| start >= end),
            "partition {partition} has a gap from {gap:?}, though node {node} had all up to {end}"
        );
        let is_trimmed = gap.is_some()
            && world.cluster.first_stored(world.cluster.host_of(node), (stream, partition)).0 > 0;
        let is_kept = if is_trimmed { was_kept } else { is_kept(world, copy) };
        require!(is_kept, "partition {partition} has lost events that node {node} had");
    }
    later.check(world, rng)
}

/// Those of the replicas that lack no events now. One that is down is taken to lack none.
fn whole_copies(world: &World, replicas: &[StoredCopy]) -> Vec<(NodeId, PartitionId)> {
    let cluster = &world.cluster;
    let is_whole = |&(node, partition): &(NodeId, PartitionId)| {
        cluster.map().placement_of(partition).is_held_by(node)
            && !cluster.partitions_missing_events(cluster.host_of(node)).contains(&partition)
    };
    replicas.iter().map(|&(node, partition, _)| (node, partition)).filter(is_whole).collect()
}

/// Does what `kore cluster recover` does, until every group serves. Returns the batches that were
/// under way on the partitions of the first plan.
pub fn recover(
    world: &mut World,
    lost: &BTreeSet<NodeId>,
) -> Judgement<BTreeMap<String, UnsettledBatch>> {
    let groups = plan(world, lost)?.rebuilds.into_keys();
    let rebuilt: BTreeSet<_> = groups.filter_map(GroupId::data_group).collect();
    let list = |world: &mut World, on_rebuilt: bool| {
        let parts = world.cluster.hosts().flat_map(|host| world.cluster.unsettled(host, &rebuilt));
        parts.filter(|part| rebuilt.contains(&part.group) == on_rebuilt).collect::<Vec<_>>()
    };
    let (elsewhere, deadline) = (list(world, false), world.now() + TIMEOUT);
    while take_step(world, lost)? {
        require!(
            world.now() < deadline,
            "the recovery is stuck at {:?}, with {:?}",
            plan(world, lost),
            reports(world)
        );
        world.run_for(POLL)?;
    }
    finish_control_move(world)?;
    Ok(UnsettledBatch::gather(&[elsewhere, list(world, true)].concat(), &rebuilt))
}

/// Stands in for the planner, in a shape that runs none. A control group that lost every replica has
/// moved, and a node that replaced one of those before the fence is still leaving it.
fn finish_control_move(world: &mut World) -> Judgement {
    let control = &world.cluster.map().control;
    if !world.cluster.shape().churns && !control.leaving.is_empty() {
        let change = MetadataChange::FinishMoves(vec![(GroupId::Control, control.moves)]);
        world.alter_cluster(change, SETTLING)?;
    }
    Ok(())
}

/// Returns whether anything is left to do or to wait for.
fn take_step(world: &mut World, lost: &BTreeSet<NodeId>) -> Judgement<bool> {
    let step = plan(world, lost)?.next_step();
    info!("the operator's next step is {step:?}");
    match step {
        Some(RecoveryStep::Fence(nodes)) => {
            // The clients' map may be one that only the lost nodes had.
            world.cluster.hosts().for_each(|host| world.rebootstrap_clients(host));
            _ = world.alter_cluster(MetadataChange::DeclareLost(nodes), SETTLING)?
        }
        Some(RecoveryStep::Rebuild(orders)) => {
            for (node, orders) in orders {
                let host = world.cluster.host_of(node);
                orders.into_iter().for_each(|order| world.cluster.rebuild(host, order));
            }
        }
        None => {
            let replicas = reports(world).into_values().flatten();
            let serving: BTreeSet<_> =
                replicas.filter(|it| it.1.is_serving).map(|it| it.0).collect();
            if serving.len() > world.cluster.map().placements.len() {
                return Ok(false);
            }
            world.attend_to_a_doubt()?;
        }
    }
    Ok(true)
}

/// The plan, from the newest map that a running node has.
pub fn plan(world: &mut World, lost: &BTreeSet<NodeId>) -> Judgement<RecoveryPlan> {
    let deadline = world.now() + TIMEOUT;
    loop {
        match try_to_plan(world, lost) {
            // A node that has just joined has yet to start. An operator would try again.
            Err(RecoveryBlocked::SilentSpare { .. }) if world.now() < deadline => {
                world.run_for(POLL)?
            }
            plan => return plan.map_err(|why| crate::oracle::Violation(why.to_string())),
        }
    }
}

fn try_to_plan(
    world: &mut World,
    lost: &BTreeSet<NodeId>,
) -> Result<RecoveryPlan, RecoveryBlocked> {
    let reports = reports(world);
    let running = world.cluster.hosts().filter_map(|host| world.cluster[host].process());
    let map = running.map(|it| &it.map).max_by_key(|map| map.version).expect("a node survives");
    RecoveryPlan::new(map, &reports, lost)
}

fn reports(world: &mut World) -> SurvivorReports {
    let report = |replica: LocalReplicaStatus| {
        let report = SurvivorReport {
            term: replica.term,
            leader: replica.leader,
            voters: replica.voters,
            is_serving: replica.serving,
            is_restoring: replica.restoring,
            is_on_probation: replica.on_probation,
            is_waiting: !replica.waiting_for.is_empty(),
            recovery: replica.recovery,
        };
        (replica.group, report)
    };
    let (hosts, cluster) = (world.cluster.hosts(), &mut world.cluster);
    let ask = |host| {
        let node = cluster[host].process()?.node;
        Some((node, cluster.status(host).into_iter().map(report).collect()))
    };
    hosts.filter_map(ask).collect()
}

/// Flips a bit where the log will notice, if a few tries find such a place.
fn damage_log(world: &World, host: HostId, rng: &mut SimRng) {
    let (copy, mut files) = (world.cluster.copy_disk(host), world.cluster[host].disk.files());
    files.retain(|(path, size)| path.ends_with(".wal") && *size > 0);
    let flip = |_| {
        let (path, size) = rng.pick(&files);
        DiskDamage::FlipBit { path, bit: rng.within(0..8 * size) }
    };
    if let Some(flip) = (0..20).map(flip).find(|flip| copy.clone().damaged(flip).shows_damage()) {
        flip.inflict(&world.cluster[host].disk);
    }
}
