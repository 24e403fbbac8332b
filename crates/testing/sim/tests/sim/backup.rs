//! Backups under faults, each restored and checked against the history. And disk snapshots, which
//! are not a backup.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, PlacementChange};
use kore_model::{Append, Batch, Event, Key, RaftGroupId, Request, RequestId, StreamPartition};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, STREAM, Shape, TABLE, World};

use crate::seeds::pass;

#[test]
fn a_fixed_set_of_runs_with_backups_passes() {
    let completed = pass("--backups", 0..208, kore_sim::run_with_backups).backups;
    // No single run need complete one amid the faults, but only such backups put restores to the test. A run
    // has 2.0 on average, with a standard deviation of 1.9, so the bound is 7 deviations below the sum's mean.
    assert!(completed > 208, "only {completed} backups completed amid faults");
    let first = || kore_sim::run_with_backups(0, None).unwrap();
    assert_eq!(first(), first());
}

#[test]
fn every_restore_point_in_a_fixed_set_of_runs_is_one_instant() {
    let points = pass("--backups --follow", 0..100, kore_sim::run_with_follower).backups;
    assert!(points > 100, "only {points} points could be restored under faults");
}

#[test]
fn a_planned_switch_under_faults_loses_nothing_in_a_fixed_set_of_runs() {
    let switches = pass("--backups --switch", 0..60, kore_sim::run_with_switch).backups;
    assert!(switches > 5, "only {switches} switches were made under faults");
}

/// Partition 0 is on A, B and C, whose snapshots are from before the batch. Its home, partition 3,
/// is on D, E and A.
#[test]
fn disk_snapshots_from_different_moments_tear_a_batch_which_is_reported_until_it_is_cleared()
-> Judgement {
    let mut world = World::new(Shape::plain(5, 5), 1)?;
    world.recover()?;
    let mut copies: Vec<_> = (0..3).map(|host| world.cluster.copy_disk(HostId(host))).collect();

    let (id, catalog) = (world.history.next_id(), &world.cluster.map().catalog);
    let mut keys = (0..).map(|number: u32| Key::new(TABLE, number.to_string()));
    let key = keys.find(|key| catalog.partition_of_row(key).0 == 0).unwrap();
    let mut batch =
        Batch::new().with_id(RequestId::undated(id.label(0), FOR_EVER)).put(key, "paid");
    let (partition, event) = (Some(StreamPartition(3)), Event::new("merchant", id.label(0)));
    batch.events.push(Append { stream: STREAM.into(), partition, event });
    world.call(Request::Batch(batch), CALL_TIMEOUT)?;
    copies.extend((3..5).map(|host| world.cluster.copy_disk(HostId(host))));

    world.accept_loss();
    // A machine that stayed up would know that its disk is old.
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    (0..).map(HostId).zip(&copies).for_each(|(host, copy)| world.cluster.put_back(host, copy));
    world.converge()?;
    let reporters = |world: &mut World| {
        let hosts = world.cluster.hosts();
        let reports =
            |&host: &HostId| world.cluster.status(host).iter().any(|it| it.torn_batches > 0);
        hosts.filter(reports).count()
    };
    let restart = |world: &mut World| {
        world.cluster.hosts().for_each(|host| world.cluster.kill(host));
        world.converge()
    };
    assert!(world.cluster.status(HostId(1)).iter().any(|replica| replica.torn_batches > 0));
    world.run_for(std::time::Duration::from_secs(1))?;
    assert!((0..5).any(|it| world.cluster.map().tears.is_torn(kore_model::RaftGroupId(it))));
    restart(&mut world)?;
    assert_eq!(reporters(&mut world), 3);
    assert!(!crate::health::health(&mut world).is_healthy());

    world.alter_cluster(kore_control::MetadataChange::ClearTears, CALL_TIMEOUT)?;
    restart(&mut world)?;
    assert_eq!(reporters(&mut world), 0, "the replayed log raised the same tear again");
    Ok(())
}

#[test]
fn an_incremental_backup_reuses_no_event_that_old_disks_have_replaced() -> Judgement {
    (0..8).try_for_each(kore_sim::back_up_across_a_rollback)
}

#[test]
fn backups_and_restores_under_faults_pass_an_accepted_gap_and_nothing_else() {
    for seed in 0..40 {
        kore_sim::back_up_across_a_gap(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
}

/// In this run, the first copy of a put arrives during the last read, and its caller has given up.
#[test]
fn a_batch_that_arrives_after_the_others_are_settled_is_judged_too() -> Judgement {
    kore_sim::run_with_backups(70_305_023, None).map(drop)
}

#[test]
fn a_replica_whose_log_was_truncated_after_a_restart_keeps_the_state_at_a_cut() -> Judgement {
    let (mut world, _) = with_one_truncated_replica()?;
    kore_sim::back_up(&mut world).map(drop)
}

#[test]
fn a_truncated_replica_that_has_restarted_again_keeps_the_state_at_a_cut() -> Judgement {
    let (mut world, host) = with_one_truncated_replica()?;
    world.cluster.kill(host);
    world.recover()?;
    kore_sim::back_up(&mut world)
}

/// A leader restarts with entries that never commit, and then becomes the only replica. Returns its host.
fn with_one_truncated_replica() -> Judgement<(World, HostId)> {
    const GROUP: GroupId = GroupId::Data(RaftGroupId(0));
    let mut world = World::new(Shape::plain(3, 1), 1)?;
    world.recover()?;
    let host = world.cluster.leaders(GROUP)[0];
    world.run_for(Duration::from_secs(1))?;
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GROUP if !packet.envelope.is_read_index() => Delivery::Drop,
        _ => Delivery::Pass,
    });
    for _ in 0..60 {
        let label = world.history.next_id().label(0);
        let batch = Batch::new().with_id(RequestId::undated(label.clone(), FOR_EVER));
        let batch = batch.put(Key::new(TABLE, label.clone()), label);
        let operation = world.history.begin(Request::Batch(batch));
        world.send_copy(host, operation, CALL_TIMEOUT);
        world.run_for(Duration::from_millis(3))?;
    }
    world.cluster.kill(host);
    world.cluster.start(host);
    // Its probation ends while it still has those entries.
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GROUP if !format!("{:?}", packet.envelope).contains("Recovery") => Delivery::Drop,
        _ => Delivery::Pass,
    });
    world.expect("its probation ends", |world| {
        world.cluster.status(host).iter().any(|it| it.group == GROUP && !it.on_probation)
    })?;
    world.cluster.network.heal();
    world.cluster.isolate(host);
    world.expect("another leads", |it| !it.cluster.leaders(GROUP).is_empty())?;
    world.run_for(Duration::from_secs(1))?;
    world.cluster.network.heal();
    world.recover()?;

    let to: Vec<_> = world.cluster[host].node().into_iter().collect();
    let change = PlacementChange { group: GROUP, after: 0, to: to.clone() };
    world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
    world.expect("it is the only voter", |world| {
        world.cluster.status(host).iter().any(|it| it.group == GROUP && it.voters == to)
    })?;
    world.run_for(Duration::from_secs(1))?;
    world.alter_cluster(MetadataChange::FinishMoves(vec![(GROUP, 1)]), CALL_TIMEOUT)?;
    world.recover()?;
    Ok((world, host))
}
