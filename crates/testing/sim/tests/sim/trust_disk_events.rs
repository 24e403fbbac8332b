//! After `trust-disk`, replicas keep the events that both histories share, and take none of the
//! lost history's.

use std::cell::Cell;
use std::time::Duration;

use kore_control::{MetadataChange, PlacementChange};
use kore_model::{Batch, Event, NodeId, PartitionId, Request, RequestId, Response};
use kore_node::LocalReplicaStatus;
use kore_sim::lost_majority::recover;
use kore_sim::{
    CALL_TIMEOUT, Delivery, DiskCopy, FOR_EVER, HostId, Judgement, Packet, STREAM, Shape, World,
};

use crate::trusted::{
    A, A_MOMENT, B, C, GROUP, LARGE_LOG, MANY, SMALL_LOG, epoch, is_blank, key, leave_c_behind,
    row, term, trust, world, world_of, write,
};

/// They must go before any new event takes their offsets, or a consumer would read them meanwhile.
#[test]
fn events_that_are_newer_than_the_log_are_dropped() -> Judgement {
    let mut world = world(3, LARGE_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    write(&mut world, "lost", MANY)?;
    world.cluster.cut_power(B);
    world.cluster.put_back_log(A, &copy);
    trust(&mut world, [A, C])?;
    assert_eq!(row(&mut world)?.value, "first");
    world.run_for(A_MOMENT)?;
    let stream_partition = (world.cluster.map().catalog.streams[STREAM].id, PartitionId(0));
    assert_eq!(world.cluster.stored(A, stream_partition).1.0, 3);

    write(&mut world, "kept", 1)?;
    world.converge()
}

/// C has a hole where B, which has heard no leader yet, still holds the events that were lost.
#[test]
fn no_hole_is_filled_from_a_replica_that_has_diverged() -> Judgement {
    let mut world = world(3, SMALL_LOG)?;
    // The simulator asks the hosts in order, so the one that diverges must be the first.
    let (diverged, forgetful) = (A, B);
    world.cluster.kill(C);
    let copy = world.cluster.copy_disk(forgetful);
    write(&mut world, "lost", MANY)?;
    world.cluster.kill(diverged);
    world.cluster.put_back(forgetful, &copy);
    trust(&mut world, [forgetful, C])?;
    write(&mut world, "kept", 2 * MANY)?;

    world.cluster.isolate(diverged);
    world.cluster.start(diverged);
    world.cluster.kill(C);
    let events = &world.cluster[C].events_disk;
    events.files().iter().for_each(|(path, _)| events.delete(path));
    world.cluster.start(C);
    world.run_for(10 * A_MOMENT)?;
    world.converge()
}

/// B has a hole in epoch 0, where A has the events of a later epoch. The operator then goes back to B.
#[test]
fn no_hole_of_the_first_epoch_is_filled_from_a_later_one() -> Judgement {
    let mut world = world(3, SMALL_LOG)?;
    let early = [A, C].map(|host| (host, world.cluster.copy_disk(host)));
    let events = leave_c_behind_with_events(&mut world)?;
    let late = world.cluster.copy_disk(C);
    lose_events(&mut world, B);
    early.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
    trust(&mut world, [A, C])?;
    write(&mut world, "lost", MANY)?;

    world.cluster.cut_power(C);
    world.run_for(10 * A_MOMENT)?;
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GROUP => Delivery::Drop,
        _ => Delivery::Pass,
    });
    world.cluster.start(B);
    world.run_for(10 * A_MOMENT)?;
    [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.network.heal();
    world.cluster.put_back(C, &late);
    trust(&mut world, [B, C])?;
    write(&mut world, "kept", 5)?;
    world.run_for(10 * A_MOMENT)?;
    assert!(self::events(&world, B).starts_with(&events), "B has events of a lost history");
    Ok(())
}

/// E starts over, and keeps a hole that epochs 1 and 2 share. A has lost events of epoch 0 there.
#[test]
fn a_replica_that_is_starting_over_fills_no_hole() -> Judgement {
    const E: HostId = HostId(4);
    let mut shape = Shape { log_bytes: SMALL_LOG, segment_bytes: 4096, ..Shape::plain(5, 1) };
    shape.settings.replicas = 5;
    let mut world = world_of(shape, 0)?;
    lose_writes(&mut world, MANY, A, [B, C, HostId(3), E])?;
    write(&mut world, "shared", MANY)?;
    world.run_for(Duration::from_secs(125))?;
    let events = events(&world, C);
    lose_writes(&mut world, 5, E, [B, C, HostId(3)])?;
    let disk = &world.cluster[E].events_disk;
    disk.files().iter().for_each(|(path, _)| disk.delete(path));
    write(&mut world, "kept", MANY)?;

    world.cluster.isolate(A);
    [A, E].into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(2 * CALL_TIMEOUT)?;
    assert!(self::events(&world, E).starts_with(&events), "E has events of a lost history");
    world.converge()
}

/// Leaves these writes only on `away`, which is then killed, and trusts the others.
fn lose_writes<const N: usize>(
    world: &mut World,
    count: usize,
    away: HostId,
    others: [HostId; N],
) -> Judgement {
    let copies = others.map(|host| (host, world.cluster.copy_disk(host)));
    write(world, "lost", count)?;
    world.run_for(3 * A_MOMENT)?;
    world.cluster.kill(away);
    copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
    trust(world, others)
}

/// No disk has forgotten an entry, and only C still has the first events.
#[test]
fn a_replica_that_missed_many_elections_before_an_epoch_keeps_its_events() -> Judgement {
    let mut world = world(3, SMALL_LOG)?;
    // C's last term must not be the log's first, which is never folded.
    [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.converge()?;
    let events = leave_c_behind_with_events(&mut world)?;
    let first = term(&mut world, A);
    while term(&mut world, A).0 < first.0 + 150 {
        hold_an_election(&mut world)?;
    }
    [A, B].into_iter().for_each(|host| lose_events(&mut world, host));
    trust(&mut world, [A, B])?;
    write(&mut world, "kept", MANY)?;

    world.cluster.start(C);
    expect_events(&mut world, &events)?;
    world.converge()
}

/// A's log ends before the term of C's last entry, and its checkpoint is of a later term. An epoch
/// may have begun in between. A goes on by `trust-disk` or by `recover`.
#[test]
fn a_replica_keeps_its_events_though_the_trusted_log_was_cut_behind_its_checkpoint() -> Judgement {
    for (has_epoch, is_recovered) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = world(3, SMALL_LOG)?;
        let copy = world.cluster.copy_disk(A);
        [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        if has_epoch {
            trust(&mut world, [A, B])?;
            // Trust begins no epoch if C returns in time to be heard.
            write(&mut world, "shared", 1)?;
        }
        world.converge()?;
        assert_eq!(epoch(&mut world, A) > 0, has_epoch);
        let events = leave_c_behind_with_events(&mut world)?;
        hold_an_election(&mut world)?;
        write(&mut world, "saved", MANY)?;

        world.cluster.cut_power(B);
        lose_events(&mut world, A);
        world.cluster.put_back_log(A, &copy);
        if is_recovered {
            [A, C].into_iter().for_each(|host| world.cluster.start(host));
            world.run_for(10 * A_MOMENT)?;
            recover(&mut world, &[NodeId(2)].into())?;
        } else {
            trust(&mut world, [A, C])?;
            // A may have fetched the events by now, so they would outlast a discard.
            world.expect("C has entered the epoch", |world| {
                assert!(!is_blank(world, C), "C has discarded a correct copy");
                let [a, c] = [A, C].map(|host| replica(world, host));
                a.serving && c.last_index == a.last_index
            })?;
        }
        write(&mut world, "kept", 1)?;
        expect_events(&mut world, &events)?;
    }
    Ok(())
}

/// B has committed entries that are lost, and only B still has the first events. It is running when
/// it learns that it has diverged, or loses power before it has its snapshot, or just after.
#[test]
fn a_replica_that_has_diverged_keeps_the_events_that_both_histories_share() -> Judgement {
    for (lost, power_cut) in [(5, None), (MANY, None), (5, Some(0)), (MANY, Some(0)), (5, Some(1))]
    {
        let mut world = world(3, SMALL_LOG)?;
        let events = leave_c_behind_with_events(&mut world)?;
        let copy = leave_c_behind(&mut world)?;
        write(&mut world, "lost", lost)?;
        world.run_for(3 * A_MOMENT)?;
        world.cluster.kill(B);
        world.cluster.put_back(A, &copy);
        [A, C].into_iter().for_each(|host| lose_events(&mut world, host));
        trust(&mut world, [A, C])?;
        write(&mut world, "kept", MANY)?;
        assert!([A, C].into_iter().all(|host| !self::events(&world, host).starts_with(&events)));

        world.cluster.start(B);
        if let Some(keys) = power_cut {
            world.cluster.set_at_disk_limit(B, true);
            world.expect("B has started over", |world| is_blank(world, B))?;
            world.run_for(A_MOMENT)?;
            world.cluster.set_at_disk_limit(B, false);
            world.expect("B has come so far", |world| {
                world.cluster.status(B).iter().any(|it| it.group == GROUP && it.keys == keys)
            })?;
            world.cluster.cut_power(B);
            world.cluster.start(B);
        }
        expect_events(&mut world, &events)?;
        world.converge()?;
    }
    Ok(())
}

/// C is far behind and gets no snapshot, so nothing of the new epoch commits before B has its own.
#[test]
fn a_snapshot_from_before_the_epoch_lets_a_diverged_replica_keep_the_shared_events() -> Judgement {
    for cuts_power in [false, true] {
        early_snapshot(4096, leave_c_behind, lose_a_few, |world| {
            if cuts_power {
                world.cluster.cut_power(B);
                world.cluster.start(B);
            }
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_snapshot_of_a_term_before_the_gap_lets_a_replica_keep_the_shared_events() -> Judgement {
    early_snapshot(4096, copy_during_an_election, lose_a_few, |_| Ok(()))
}

/// B's old log begins after its new checkpoint, so replay applies none of it.
#[test]
fn a_restart_with_a_checkpoint_short_of_the_gap_keeps_the_shared_events() -> Judgement {
    early_snapshot(
        4096,
        copy_during_an_election,
        |world| write(world, "lost", MANY),
        save_and_restart,
    )
}

/// Replay applies B's old log to its new checkpoint, past the gap and perhaps into a later term. The
/// size of the segments decides how much of that log is left.
#[test]
fn a_replay_of_lost_entries_on_an_early_checkpoint_keeps_the_shared_events() -> Judgement {
    for (segment_bytes, loses_a_term) in [(8192, false), (SMALL_LOG, true)] {
        let lose = |world: &mut World| {
            if loses_a_term {
                hold_an_election(world)?;
            }
            write(world, "lost", 1)
        };
        early_snapshot(segment_bytes, copy_during_an_election, lose, save_and_restart)?;
    }
    Ok(())
}

/// A's copy ends with two entries that it has not applied, and B's log is cut between them.
#[test]
fn a_replay_that_stops_between_an_early_checkpoint_and_the_gap_keeps_the_events() -> Judgement {
    let log_of_b = Cell::new(None);
    let copy_with_a_tail = |world: &mut World| {
        leave_c_behind(world)?;
        assert_eq!(world.cluster.leaders(GROUP), [A]);
        world.cluster.network.intercept(|Packet { from, envelope, .. }| {
            let is_answer = *from == NodeId(2) && envelope.group() == GROUP;
            if is_answer && !envelope.is_read_index() { Delivery::Drop } else { Delivery::Pass }
        });
        begin_write(world)?;
        log_of_b.set(Some(world.cluster.copy_disk(B)));
        begin_write(world)?;
        let a = replica(world, A);
        assert_eq!(a.applied_index.0 + 2, a.last_index.0, "neither write has committed");
        world.cluster.network.heal();
        Ok(world.cluster.copy_disk(A))
    };
    let lose = |world: &mut World| {
        write(world, "lost", MANY)?;
        world.cluster.put_back_log(B, &log_of_b.take().expect("it has been copied"));
        Ok(())
    };
    early_snapshot(SMALL_LOG, copy_with_a_tail, lose, save_and_restart)
}

fn begin_write(world: &mut World) -> Judgement {
    let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
    let operation = world.history.begin(Request::Batch(Batch::new().with_id(id).put(key(), "")));
    world.begin_call(0, operation, CALL_TIMEOUT);
    world.run_for(Duration::from_millis(20))
}

/// B has no room for its second snapshot, and loses power while its log has the records of both.
#[test]
fn a_replica_that_has_diverged_twice_keeps_the_shared_events() -> Judgement {
    let shape = Shape { log_bytes: SMALL_LOG, segment_bytes: SMALL_LOG, ..Shape::plain(3, 1) };
    let mut world = world_of(shape, 0)?;
    let events = leave_c_behind_with_events(&mut world)?;
    for is_last in [false, true] {
        let copy = leave_c_behind(&mut world)?;
        write(&mut world, "lost", 1)?;
        world.run_for(3 * A_MOMENT)?;
        world.cluster.kill(B);
        world.cluster.put_back(A, &copy);
        [A, C].into_iter().for_each(|host| lose_events(&mut world, host));
        trust(&mut world, [A, C])?;
        write(&mut world, "kept", 1)?;
        world.cluster.start(B);
        world.cluster.set_at_disk_limit(B, is_last);
        world.expect("B has started over", |world| is_blank(world, B))?;
        if !is_last {
            world.expect("B has caught up", |world| has_caught_up(world, B))?;
        }
    }
    world.run_for(A_MOMENT)?;
    world.cluster.cut_power(B);
    world.cluster.start(B);
    world.cluster.set_at_disk_limit(B, false);
    expect_events(&mut world, &events)?;
    world.converge()
}

/// The operator trusts late copies, then early ones, and then the late ones again. B starts over at the
/// first, and gets the events of the second without saving the snapshot that they came with.
#[test]
fn a_replica_keeps_no_event_of_a_history_that_came_between_two_others() -> Judgement {
    let mut world = world(3, SMALL_LOG)?;
    let copy = |world: &mut World, value, count| {
        write(world, value, count)?;
        world.run_for(3 * A_MOMENT)?;
        Judgement::Ok([A, C].map(|host| (host, world.cluster.copy_disk(host))))
    };
    let go_back = |world: &mut World, copies: &[(HostId, DiskCopy)], value| {
        [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
        trust(world, [A, C])?;
        write(world, value, MANY)?;
        world.cluster.start(B);
        Judgement::Ok(())
    };
    let (early, late) = (copy(&mut world, "early", MANY)?, copy(&mut world, "late", 5)?);
    copy(&mut world, "lost", 5)?;

    go_back(&mut world, &late, "first")?;
    world.cluster.set_at_disk_limit(B, true);
    world.expect("B has started over", |world| is_blank(world, B))?;
    world.run_for(A_MOMENT)?;

    go_back(&mut world, &early, "between")?;
    world.cluster.set_at_disk_limit(B, false);
    world.expect("B is restoring", |world| {
        world.cluster.status(B).iter().any(|it| it.group == GROUP && it.restoring)
    })?;
    world.run_for(Duration::from_millis(5))?;
    world.cluster[B].disk.set_full(true);
    world.expect("B has the events", |world| events(world, B) == events(world, A))?;
    world.run_for(10 * A_MOMENT)?;
    world.cluster.kill(B);
    world.cluster[B].disk.set_full(false);

    go_back(&mut world, &late, "last")?;
    world.expect("B has caught up", |world| has_caught_up(world, B))?;
    world.run_for(10 * A_MOMENT)?;
    assert!(events(&world, B) == events(&world, A), "B has events of a lost history");
    world.converge()
}

fn has_caught_up(world: &mut World, host: HostId) -> bool {
    let last = replica(world, A).recovery.last_entry;
    let is_there = |it: &LocalReplicaStatus| !it.restoring && it.recovery.last_entry == last;
    world.cluster.status(host).iter().any(|it| it.group == GROUP && is_there(it))
}

fn lose_a_few(world: &mut World) -> Judgement {
    write(world, "lost", 5)
}

fn save_and_restart(world: &mut World) -> Judgement {
    world.cluster.isolate(B);
    // Long enough for a checkpoint, but not for the log to be trimmed past the divergence.
    world.run_for(A_MOMENT)?;
    world.cluster.cut_power(B);
    world.cluster.start(B);
    world.run_for(A_MOMENT)
}

/// Returns A's disk from when it had a new term's first entry, and had not applied it.
fn copy_during_an_election(world: &mut World) -> Judgement<DiskCopy> {
    let mut copy = leave_c_behind(world)?;
    let before = term(world, A);
    world.cluster.network.cut(A, B);
    world.run_for(10 * A_MOMENT)?;
    let last = [A, B].map(|host| replica(world, host).last_index);
    world.cluster.network.heal();
    world.expect("A has applied an entry of a new term", |world| {
        let a = replica(world, A);
        let has_applied = a.term > before && last.iter().all(|&it| a.applied_index > it);
        if !has_applied {
            copy = world.cluster.copy_disk(A);
        }
        has_applied
    })?;
    Ok(copy)
}

/// A goes back to a copy, and only B has the first events. B gets a snapshot before the new epoch has
/// committed anything, and `then` follows at once.
fn early_snapshot(
    segment_bytes: u64,
    copy_a: impl FnOnce(&mut World) -> Judgement<DiskCopy>,
    lose: impl FnOnce(&mut World) -> Judgement,
    then: impl FnOnce(&mut World) -> Judgement,
) -> Judgement {
    let shape = Shape { log_bytes: SMALL_LOG, segment_bytes, ..Shape::plain(3, 1) };
    let mut world = world_of(shape, 0)?;
    let events = leave_c_behind_with_events(&mut world)?;
    write(&mut world, "shared", MANY)?;
    let copy = copy_a(&mut world)?;
    lose(&mut world)?;
    world.run_for(3 * A_MOMENT)?;
    world.cluster.kill(B);
    world.cluster.put_back(A, &copy);
    [A, C].into_iter().for_each(|host| lose_events(&mut world, host));
    world.cluster.network.intercept(|packet| {
        let is_for_c = packet.to == NodeId(3) && packet.envelope.snapshot_chunk_end().is_some();
        if is_for_c && packet.envelope.group() == GROUP { Delivery::Drop } else { Delivery::Pass }
    });
    trust(&mut world, [A, C])?;
    world.expect("A leads", |world| world.cluster.leaders(GROUP) == [A])?;

    // A simulated A fetches any number of events at once, and gives them back. So B's files are the proof.
    let files = |world: &World| {
        let paths = world.cluster[B].events_disk.files().into_iter().map(|it| it.0);
        Vec::from_iter(paths.filter_map(|it| Some(it.split('.').nth(1)?.to_owned())))
    };
    let before = files(&world);
    let has_old_files = |world: &World| files(world).iter().any(|it| before.contains(it));
    world.cluster.start(B);
    world.expect("B has started over", |world| is_blank(world, B))?;
    world.cluster.kill(C);
    world.expect("B has a snapshot", |world| replica(world, B).keys > 0)?;
    then(&mut world)?;
    assert!(has_old_files(&world), "B dropped all its events at once");
    world.cluster.network.heal();
    world.cluster.start(C);
    expect_events(&mut world, &events)?;
    assert!(has_old_files(&world), "B dropped all its events");
    // These take the offsets of the lost events.
    write(&mut world, "kept", 5)?;
    world.run_for(3 * A_MOMENT)?;
    assert!(self::events(&world, B) == self::events(&world, C), "B has events of a lost history");
    world.converge()
}

/// B has no room for its snapshot, so its replica is moved to another node, and it never gets one.
#[test]
fn a_diverged_replica_that_leaves_while_starting_over_keeps_the_shared_events() -> Judgement {
    for restarts in [false, true] {
        let mut world = world(4, SMALL_LOG)?;
        let events = leave_c_behind_with_events(&mut world)?;
        let copy = leave_c_behind(&mut world)?;
        write(&mut world, "lost", 5)?;
        world.run_for(3 * A_MOMENT)?;
        world.cluster.kill(B);
        world.cluster.put_back(A, &copy);
        [A, C].into_iter().for_each(|host| lose_events(&mut world, host));
        trust(&mut world, [A, C])?;
        write(&mut world, "kept", MANY)?;

        world.cluster.start(B);
        world.cluster.set_at_disk_limit(B, true);
        world.expect("B has started over", |world| is_blank(world, B))?;
        world.run_for(A_MOMENT)?;
        world.cluster.isolate(B);
        if restarts {
            world.cluster.cut_power(B);
        }
        let change = PlacementChange { group: GROUP, after: 0, to: [1, 3, 4].map(NodeId).into() };
        world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
        world.run_for(CALL_TIMEOUT)?;
        assert!([A, C].into_iter().all(|host| !self::events(&world, host).starts_with(&events)));

        world.cluster.network.heal();
        world.cluster.start(B);
        expect_events(&mut world, &events)?;
        assert!(is_blank(&mut world, B), "B got a snapshot after all");
        assert!(self::events(&world, B) == events, "B may lend a lost event");
    }
    Ok(())
}

/// Returns the events that C has, which no log has any more.
fn leave_c_behind_with_events(world: &mut World) -> Judgement<Vec<u8>> {
    write(world, "shared", MANY)?;
    world.run_for(Duration::from_secs(125))?;
    let events = events(world, C);
    world.cluster.kill(C);
    Ok(events)
}

fn hold_an_election(world: &mut World) -> Judgement {
    let before = term(world, A);
    world.cluster.network.cut(A, B);
    world.run_for(10 * A_MOMENT)?;
    world.cluster.network.heal();
    world.expect("there is a new leader", |world| {
        let is_serving = |it: &LocalReplicaStatus| it.group == GROUP && it.serving;
        term(world, A) > before
            && [A, B].into_iter().any(|host| world.cluster.status(host).iter().any(is_serving))
    })
}

fn replica(world: &mut World, host: HostId) -> LocalReplicaStatus {
    let mut replicas = world.cluster.status(host).into_iter();
    replicas.find(|replica| replica.group == GROUP).expect("every node has one")
}

fn lose_events(world: &mut World, host: HostId) {
    world.cluster.cut_power(host);
    let disk = &world.cluster[host].events_disk;
    disk.files().iter().for_each(|(path, _)| disk.delete(path));
}

fn events(world: &World, host: HostId) -> Vec<u8> {
    let stream = world.cluster.map().catalog.streams[STREAM].id;
    world.cluster.stored(host, (stream, PartitionId(0))).0
}

fn expect_events(world: &mut World, first: &[u8]) -> Judgement {
    world.run_for(2 * CALL_TIMEOUT)?;
    for host in [A, C] {
        assert!(events(world, host).starts_with(first), "{host} lacks the first events");
    }
    Ok(())
}

/// The same copies are trusted twice, while an earlier epoch is ahead of the clocks. A has the
/// events of the first time, and has heard no leader since. C has a hole at those offsets.
#[test]
fn no_hole_is_filled_with_the_events_of_an_epoch_that_began_twice() -> Judgement {
    for seed in 0..10 {
        let shape = Shape { log_bytes: 64 << 10, segment_bytes: 4096, ..Shape::plain(3, 1) };
        let mut world = World::new(shape, seed)?;
        let trust = |world: &mut World| {
            [B, C].into_iter().for_each(|host| world.cluster.start(host));
            world.run_for(3 * A_MOMENT)?;
            [B, C].into_iter().for_each(|host| world.cluster.trust_disk(host));
            Judgement::Ok(())
        };
        let write = |world: &mut World, times| {
            (0..times).try_for_each(|_| {
                let event = Event::new("k".repeat(500), world.history.next_id().label(0));
                let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
                let batch = Batch::new().with_id(id).append(STREAM, event);
                let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
                assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
                Judgement::Ok(())
            })
        };
        world.run_for(3 * A_MOMENT)?;
        world.accept_loss();
        [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        trust(&mut world)?;
        [B, C].into_iter().for_each(|host| world.cluster.set_clock(host, 3_600_000));
        world.expect("B has left probation", |it| {
            it.cluster.status(B).iter().all(|replica| !replica.on_probation)
        })?;
        [B, C].into_iter().for_each(|host| world.cluster.set_clock(host, 0));
        world.converge()?;

        let copies = [B, C].map(|host| (host, world.cluster.copy_disk(host)));
        let mut epochs = Vec::new();
        for is_first in [true, false] {
            // No machine is left with a record that shows its disk to be old.
            [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
            copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
            trust(&mut world)?;
            write(&mut world, 300)?;
            epochs.push(epoch(&mut world, B));
            if is_first {
                world.converge()?;
                write(&mut world, 300)?;
            }
        }
        assert_eq!(epochs[0], epochs[1], "no epoch began twice");
        world.cluster.isolate(A);
        world.cluster.start(A);
        world.cluster.kill(C);
        let events = &world.cluster[C].events_disk;
        events.files().iter().for_each(|(path, _)| events.delete(path));
        world.cluster.start(C);
        world.run_for(10 * A_MOMENT)?;
        world.converge()?;
    }
    Ok(())
}
