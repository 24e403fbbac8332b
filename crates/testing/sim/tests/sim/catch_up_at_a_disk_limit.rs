//! A follower catches up while it or its sender is short of disk. Deletes must go on, since only
//! they make room.

use std::time::Duration;

use bytes::Bytes;
use kore_control::{GroupId, MetadataChange};
use kore_model::{
    Batch, Event, GeneratedId, NotAttempted, Offset, PartitionId, Request, RequestId, Resource,
    Response, start_offsets,
};
use kore_sim::{CALL_TIMEOUT, FOR_EVER, HostId, Judgement, STREAM, Shape, World, wall_clock};

use crate::lagging::{A_MOMENT, LOG_BYTES, ROW_BYTES, ROWS, Story, value};

/// B takes no entries, so it never sees the deletes that would make room for them.
#[test]
fn a_follower_at_its_disk_limit_installs_a_snapshot_that_is_smaller_than_its_state() -> Judgement {
    for log_bytes in [LOG_BYTES, 1 << 30] {
        let mut story = Story::shaped(Shape { log_bytes, ..Story::shape(1) }, 0)?;
        let b = story.b;
        story.write(ROWS / 2)?;
        story.world.run_for(A_MOMENT)?;
        story.world.cluster.set_at_disk_limit(b, true);
        story.write(ROWS / 2)?;
        story.world.run_for(10 * A_MOMENT)?;
        let held = story.replica(b);
        assert!(!held.restoring && held.keys as usize == ROWS / 2, "it took more: {held:?}");

        let name = story.world.history.next_id().label(0);
        let deletes = (1..ROWS).map(|row| story.key(row)).fold(Batch::new(), Batch::delete);
        let deletes = deletes.with_id(RequestId::undated(name, FOR_EVER));
        story.world.call(Request::Batch(deletes), CALL_TIMEOUT)?;
        story.run_until("B has saved what is left", |story| {
            let held = story.replica(b);
            !held.restoring && held.keys == 1
        })?;
        story.world.recover_and_judge()?;
    }
    Ok(())
}

#[test]
fn with_one_replica_down_and_one_at_its_disk_limit_puts_are_refused_and_deletes_commit() -> Judgement
{
    let mut story = Story::new()?;
    let Story { b, c, .. } = story;
    story.world.cluster.kill(c);
    story.world.cluster.set_near_limit(b, Some(Resource::Disk));
    story.write(3)?;
    story.world.cluster.set_at_disk_limit(b, true);
    story.world.run_for(A_MOMENT)?;

    let response = story.try_to_put(story.key(3))?;
    assert!(
        matches!(response, Response::NotAttempted(NotAttempted::NearLimit { .. })),
        "{response:?}"
    );
    let id =
        RequestId::Generated(GeneratedId::new(wall_clock(story.world.now()), PartitionId(0), 0));
    let delete = Request::Batch(Batch::new().with_id(id).delete(story.key(0)));
    let response = story.world.call(delete, CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    story.world.recover_and_judge()
}

/// C's file would otherwise grow for as long as B reads it, until it could never be rewritten.
#[test]
fn a_slow_transfer_does_not_fill_the_disk_of_its_sender() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    let Story { b, c, .. } = story;
    story.world.cluster.start(b);
    story.run_until("B has half", Story::has_half)?;
    story.world.cluster.set_near_limit(c, Some(Resource::Disk));
    story.slow_transfers();
    for _ in 0..2 * ROWS {
        story.write(1)?;
        story.world.run_for(Duration::from_millis(20))?;
        let bytes = story.checkpoint_bytes(c) as usize;
        assert!(bytes < 2 * ROWS * ROW_BYTES, "C's file has {bytes} bytes");
    }
    assert!(story.replica(b).restoring);

    story.world.cluster.network.heal();
    story.write_until(Story::b_is_whole)?;
    story.world.cluster.set_near_limit(c, None);
    story.b_can_stand_in()
}

/// C rewrites its file more often than B can read it through.
#[test]
fn a_sender_that_keeps_rewriting_its_file_is_replaced() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    story.world.cluster.set_near_limit(story.c, Some(Resource::Disk));
    story.world.cluster.start(story.b);
    story.write_until(Story::b_is_whole)?;

    assert!(story.passes() <= 2, "it took {} passes", story.passes());
    story.world.recover_and_judge()
}

/// The new state is smaller than the old file, but larger than the draft that was given up.
#[test]
fn a_follower_at_its_disk_limit_saves_a_smaller_state_after_giving_a_draft_up() -> Judgement {
    let mut story = Story::with_b_behind_at_its_disk_limit()?;
    let b = story.b;
    story.try_to_delete(0..ROWS / 3)?;
    story.run_until("B writes the table that it has fetched", |story| {
        story.replica(b).restoring && story.b_has_draft()
    })?;
    story.world.cluster[b].disk.set_full(true);
    story.run_until("B has deleted its draft", |story| !story.b_has_draft())?;

    story.world.cluster[b].disk.set_full(false);
    story.run_until("B has saved what is left", |story| !story.replica(b).restoring)?;
    story.world.recover_and_judge()
}

/// B needs one entry from the log, and then so many that it needs a snapshot.
#[test]
fn deletes_commit_with_one_replica_down_and_one_behind_at_its_disk_limit() -> Judgement {
    [1, ROWS].into_iter().try_for_each(|missed| {
        let mut story = Story::with_b_behind_at_its_disk_limit()?;
        story.write(missed)?;
        story.world.run_for(A_MOMENT)?;
        story.world.cluster.kill(story.c);
        story.world.run_for(10 * A_MOMENT)?;

        let response = story.try_to_put(story.key(0))?;
        assert!(matches!(response, Response::NotAttempted(NotAttempted::NearLimit { .. })));
        let response = story.try_to_delete(0..ROWS)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
        story.world.recover_and_judge()
    })
}

#[test]
fn a_follower_passes_its_disk_limit_only_while_its_leader_needs_it() -> Judgement {
    let mut story = Story::with_b_behind_at_its_disk_limit()?;
    let Story { leader, b, c, .. } = story;
    story.write(1)?;
    let behind = story.replica(b).last_index;
    story.world.cluster.network.cut(b, c);
    story.world.run_for(10 * A_MOMENT)?;
    story.world.cluster.network.heal();
    story.world.cluster.set_near_limit(c, Some(Resource::Disk));
    story.world.run_for(10 * A_MOMENT)?;
    assert_eq!(story.replica(b).last_index, behind);

    story.world.cluster.set_at_disk_limit(c, true);
    story.run_until("B has caught up", |story| {
        story.replica(b).last_index == story.replica(leader).last_index
    })?;
    story.world.recover_and_judge()
}

/// C is up and B hears it, but their leader does not. Then the two are a sound majority again, once C has
/// fetched a snapshot. In some runs its catch-up rate makes that alone take over three seconds.
#[test]
fn deletes_commit_with_one_replica_cut_from_its_leader_and_one_at_its_disk_limit() -> Judgement {
    let (mut fast_runs, mut slow_runs) = (0, 0);
    while fast_runs < 3 || slow_runs < 3 {
        let mut story = Story::of(1, fast_runs + slow_runs)?.leave_b_at_its_disk_limit()?;
        story.world.cluster.network.cut(story.leader, story.c);
        story.world.run_for(10 * A_MOMENT)?;

        let response = story.try_to_put(story.key(0))?;
        assert!(matches!(response, Response::NotAttempted(NotAttempted::NearLimit { .. })));
        let response = story.try_to_delete(0..ROWS)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");

        story.world.cluster.network.heal();
        let rate = story.world.cluster[story.c].process().unwrap().transfer_bytes_per_second;
        let transfer = Duration::from_secs_f64((ROWS * ROW_BYTES) as f64 / rate as f64);
        if transfer < A_MOMENT {
            fast_runs += 1;
            story.world.run_for(10 * A_MOMENT)?;
        } else {
            slow_runs += 1;
            story.world.run_for(transfer + 7 * A_MOMENT)?;
        }
        story.write(3)?;
        story.world.recover_and_judge()?;
    }
    Ok(())
}

/// No node has found C's node silent, as may happen to one that it has not heard since it started.
#[test]
fn deletes_commit_with_one_replica_that_does_not_answer_and_one_at_its_disk_limit() -> Judgement {
    let mut story = Story::with_b_behind_at_its_disk_limit()?;
    story.keep_entries_from(story.c);
    story.world.run_for(10 * A_MOMENT)?;

    let response = story.try_to_delete(0..ROWS)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    story.world.recover_and_judge()
}

/// B is on probation for as long as it is behind.
#[test]
fn a_follower_that_restarts_at_its_disk_limit_installs_a_smaller_snapshot() -> Judgement {
    let mut story = Story::shaped(Shape { log_bytes: 1 << 30, ..Story::shape(1) }, 0)?;
    let b = story.b;
    story.write(ROWS / 2)?;
    story.world.run_for(A_MOMENT)?;
    story.keep_entries_from(b);
    story.write(ROWS / 2)?;
    story.world.cluster.kill(b);
    story.world.cluster.start(b);
    story.replica(b);
    story.world.cluster.set_at_disk_limit(b, true);
    story.world.run_for(A_MOMENT)?;
    story.world.cluster.network.heal();
    story.world.run_for(10 * A_MOMENT)?;
    assert!(story.replica(b).on_probation);

    story.try_to_delete(1..ROWS)?;
    story.run_until("B has saved what is left", |story| {
        let held = story.replica(b);
        !held.restoring && held.keys == 1
    })?;
    story.world.recover_and_judge()
}

/// A drop needs the control group, which is not held to the limit.
#[test]
fn the_control_group_goes_on_with_one_replica_down_and_one_behind_at_its_disk_limit() -> Judgement {
    let mut story = Story::new()?;
    let control = story.world.cluster.leaders(GroupId::Control)[0];
    let [full, other] = [1, 2].map(|next| HostId((control.0 + next) % 3));
    story.world.cluster.set_at_disk_limit(full, true);
    story.world.run_for(A_MOMENT)?;
    story.world.cluster.network.cut(control, full);
    for _ in 0..3 {
        story.world.alter_cluster(MetadataChange::Barrier, CALL_TIMEOUT)?;
    }
    story.world.run_for(10 * A_MOMENT)?;
    story.world.cluster.kill(other);
    story.world.cluster.network.heal();

    let response = story.world.alter_cluster(MetadataChange::Barrier, CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Changed { .. }), "{response:?}");
    story.world.recover_and_judge()
}

/// B has two of the three events that are deleted.
#[test]
fn a_follower_that_is_behind_at_its_disk_limit_learns_that_events_were_deleted() -> Judgement {
    let mut story = Story::new()?;
    let (b, stream) = (story.b, story.world.cluster.map().catalog.streams[STREAM].id);
    for nth in 0..4 {
        if nth == 2 {
            story.world.cluster.set_at_disk_limit(b, true);
            story.world.run_for(A_MOMENT)?;
        }
        let label = story.world.history.next_id().label(0);
        let response =
            story.try_to_commit(Batch::new().append(STREAM, Event::new(label.clone(), label)))?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
        story.world.run_for(A_MOMENT)?;
    }
    let delete = start_offsets::delete_before(stream, Bytes::from("any"), Offset(3));
    let response = story.try_to_commit(delete)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");

    let start = |story: &mut Story| story.world.cluster.first_stored(b, (stream, PartitionId(0)));
    story.run_until("B has deleted its events", |story| start(story) > Offset(0))?;
    assert_eq!(start(&mut story), Offset(2), "it deletes no offset that it has yet to reach");
    story.world.cluster.set_at_disk_limit(b, false);
    story.run_until("B has caught up", |story| start(story) == Offset(3))
}

/// B has fetched more than it has room to save. The second time it has restarted since its snapshot,
/// and so cannot tell that no commit has counted on its log.
#[test]
fn a_follower_that_reached_its_disk_limit_while_restoring_learns_of_deletes() -> Judgement {
    [false, true].into_iter().try_for_each(|restarts| {
        let mut story = Story::with_b_far_behind()?;
        let b = story.b;
        story.world.cluster.start(b);
        story.run_until("B has half", Story::has_half)?;
        if restarts {
            story.world.cluster.kill(b);
            story.world.cluster.start(b);
            assert!(story.replica(b).restoring);
        }
        story.world.cluster.set_at_disk_limit(b, true);
        story.run_until("B has all", |story| story.replica(b).keys as usize == ROWS)?;
        let response = story.try_to_delete(0..ROWS)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");

        story.run_until("B has deleted them", |story| story.replica(b).keys == 0)?;
        story.world.recover_and_judge()
    })
}

/// Both senders are near their limits, so the overwrites that would make them rewrite are refused.
#[test]
fn a_transfer_ends_while_both_senders_are_near_their_disk_limits() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    story.write(ROWS / 2)?;
    for host in [story.leader, story.c] {
        story.world.cluster.set_near_limit(host, Some(Resource::Disk));
    }
    story.world.cluster.start(story.b);
    let deadline = story.world.now() + 6 * CALL_TIMEOUT;
    while !story.b_is_whole() {
        assert!(story.world.now() < deadline, "B does not catch up");
        story.try_to_put(story.key(0))?;
        story.world.run_for(Duration::from_millis(3))?;
    }
    assert!(story.passes() <= 3, "it took {} passes", story.passes());
    story.world.recover_and_judge()
}

/// Each sender comes near its limit while B reads its file, and is clear of it after a rewrite.
#[test]
fn a_transfer_ends_though_each_sender_in_turn_comes_near_its_disk_limit() -> Judgement {
    [CALL_TIMEOUT, A_MOMENT].into_iter().try_for_each(|timeout| {
        let mut story = Story::with_b_far_behind()?;
        story.hold_chunks();
        story.world.cluster.start(story.b);
        // This is time for ten passes.
        for step in 0..10 * ROWS {
            story.step_with_tight_senders(step, timeout)?;
        }
        assert!(story.b_is_whole(), "B does not catch up");

        story.world.cluster.network.heal();
        for host in [story.leader, story.c] {
            story.world.cluster.set_near_limit(host, None);
        }
        story.write(ROWS)?;
        story.b_can_stand_in()
    })
}

/// B dies, or gets no more chunks though it goes on asking.
#[test]
fn writes_wait_for_a_kept_file_only_while_its_transfer_goes_on() -> Judgement {
    [true, false].into_iter().try_for_each(|dies| {
        let mut story = Story::with_b_far_behind()?;
        story.hold_chunks();
        story.world.cluster.start(story.b);
        let (mut step, mut refused) = (0, 0);
        while refused < 10 {
            assert!(step < 10 * ROWS, "no file was kept");
            // Every step has a put, so that the file grows well before the transfer ends.
            if let Some(response) = story.step_with_tight_senders(3 * step, A_MOMENT)? {
                refused = if matches!(response, Response::Final(_)) { 0 } else { refused + 1 };
            }
            step += 1;
        }
        assert!(story.replica(story.b).restoring);

        if dies {
            story.world.cluster.kill(story.b);
        }
        story.world.run_for(Duration::from_secs(8))?;
        // One sender that is near its limit then holds up nothing.
        for (near, clear) in [(story.leader, story.c), (story.c, story.leader)] {
            story.world.cluster.set_near_limit(clear, None);
            story.world.cluster.set_near_limit(near, Some(Resource::Disk));
            for _ in 0..30 {
                story.world.run_for(A_MOMENT)?;
                story.write(1)?;
            }
        }
        story.world.recover_and_judge()
    })
}

/// A chunk still comes each second or so, and so B never finds its sender silent.
#[test]
fn a_transfer_that_slows_to_a_trickle_ceases_to_hold_up_writes() -> Judgement {
    // B drops its backlog, so it needs the later checkpoints in the file too.
    let shape = Shape { backlog_bytes: 40 * ROW_BYTES, ..Story::shape(1) };
    let mut story = Story::shaped(shape, 0)?.leave_b_behind()?;
    story.hold_chunks();
    story.world.cluster.start(story.b);
    let (mut step, mut refused) = (0, 0);
    while refused < 10 {
        assert!(step < 10 * ROWS, "no file was kept");
        if let Some(response) = story.step_with_tight_senders(step, A_MOMENT)? {
            refused = if matches!(response, Response::Final(_)) { 0 } else { refused + 1 };
        }
        step += 1;
    }

    let slowed = story.world.now();
    while story.world.now() < slowed + Duration::from_secs(60) {
        story.world.run_for(3 * A_MOMENT)?;
        let response = story.step_with_tight_senders(0, A_MOMENT)?;
        let waited = story.world.now() - slowed;
        let commits = matches!(response, Some(Response::Final(Ok(_))));
        assert!(commits || waited < Duration::from_secs(30), "after {waited:?}: {response:?}");
    }
    assert!(story.replica(story.b).restoring);
    story.world.recover_and_judge()
}

/// B last heard that it was needed. It cannot campaign, and its reports still reach the others.
#[test]
fn a_full_follower_that_hears_no_leader_holds_up_no_writes() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    let Story { leader, b, c, .. } = story;
    story.world.cluster.start(b);
    story.run_until("B has half", Story::has_half)?;
    story.hold_chunks();
    story.world.cluster.set_near_limit(b, Some(Resource::Disk));
    story.world.cluster.set_at_disk_limit(b, true);
    story.world.cluster.network.cut(leader, c);
    story.world.run_for(10 * A_MOMENT)?;
    let response = story.put_within(story.key(0), A_MOMENT)?;
    assert!(matches!(response, Response::NotAttempted(NotAttempted::NearLimit { .. })));

    story.world.cluster.network.heal();
    for host in [leader, c] {
        story.world.cluster.network.cut_one_way(host, b);
    }
    story.world.run_for(10 * A_MOMENT)?;
    story.write(3)?;
    story.world.recover_and_judge()
}

/// B is at its disk limit, whole or restoring, and learns of deletes from summaries. It crashes after
/// ever more changes of its files from there on. Then the others fail too.
#[test]
fn a_follower_that_acts_on_summaries_forgets_nothing_whenever_it_crashes() -> Judgement {
    for was_restoring in [false, true] {
        let mut changes = 0;
        while !crash_after_summaries(was_restoring, changes)? {
            changes += 1 + changes / 8;
            assert!(changes < 1000, "B never saves the smaller state");
        }
    }
    Ok(())
}

/// Returns whether B had saved the smaller state by then. The number of changes also picks the faults.
fn crash_after_summaries(was_restoring: bool, changes: usize) -> Judgement<bool> {
    let mut story = Story::of(1, changes as u64)?;
    let Story { leader, b, c, .. } = story;
    let stream = story.world.cluster.map().catalog.streams[STREAM].id;
    for _ in 0..6 {
        let label = story.world.history.next_id().label(0);
        story.try_to_commit(Batch::new().append(STREAM, Event::new(label.clone(), label)))?;
        story.world.run_for(A_MOMENT)?;
    }
    let of = (stream, PartitionId(0));
    let events = story.world.cluster.stored_from(leader, of, Offset(3));
    assert_eq!(events.1, Offset(6));
    if was_restoring {
        // B saves only a state that is smaller than its old file, and request IDs outlast the deletes.
        story.write(ROWS / 3)?;
        story.writes = 0;
        story = story.leave_b_behind()?;
        story.world.cluster.start(b);
        story.run_until("B has half", Story::has_half)?;
    } else {
        story.write(ROWS)?;
    }
    let old_disk = story.world.cluster.copy_disk(c);
    story.write(3)?;
    story.world.run_for(Duration::from_millis(10))?;
    story.world.cluster.set_at_disk_limit(b, true);
    story.run_until("B has all", |story| story.replica(b).keys as usize == ROWS)?;
    story.world.run_for(A_MOMENT)?;
    let held = story.replica(b);
    assert_eq!(held.restoring, was_restoring);
    let delete = start_offsets::delete_before(stream, Bytes::from("any"), Offset(3));
    let first = story.try_to_commit(delete)?;
    story.world.run_for(Duration::from_millis(1))?;
    for response in [first, story.try_to_delete(3..ROWS)?] {
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    }

    let files = |world: &mut World| (world.cluster[b].disk.files(), world.cluster.event_files(b));
    for _ in 0..changes {
        let before = files(&mut story.world);
        story.world.run_until(10 * A_MOMENT, |world| files(world) != before)?;
    }
    let is_done = story.replica(b).keys == 3 && !story.replica(b).restoring;
    if changes.is_multiple_of(2) {
        story.world.cluster.cut_power(b);
    } else {
        story.world.cluster.kill(b);
    }
    story.world.cluster.start(b);
    let kept = story.replica(b);
    assert!(kept.last_index >= held.last_index && kept.term >= held.term, "{held:?} {kept:?}");

    story.world.cluster.cut_power(leader);
    match changes % 3 {
        0 => story.world.cluster.wipe_disk(leader),
        1 => story.world.cluster.put_back(c, &old_disk),
        _ => {}
    }
    story.world.cluster.start(c);
    // B and C may answer by themselves, and must once the leader is back.
    for must_answer in [false, true] {
        for (row, written) in [(0, Some(ROWS)), (2, Some(ROWS + 2)), (3, None), (ROWS - 1, None)] {
            let timeout = if must_answer { 6 * CALL_TIMEOUT } else { CALL_TIMEOUT };
            match story.world.call(Request::Get(story.key(row)), timeout)? {
                Response::Row(found) => assert_eq!(found.map(|it| it.value), written.map(value)),
                response => assert!(!must_answer, "{response:?}"),
            }
        }
        story.world.cluster.start(leader);
        story.world.end_waits_for_an_operator()?;
    }
    story.run_until("B has the rows and events that are left", |story| {
        let held = story.replica(b);
        (held.keys, held.restoring, held.on_probation) == (3, false, false)
            && story.world.cluster.stored_from(b, of, Offset(3)) == events
    })?;
    Ok(is_done)
}
