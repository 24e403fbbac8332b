//! A follower that is too far behind for the log installs a snapshot's metadata, follows the log
//! from there, and fetches the snapshot's data meanwhile.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kore_model::{Key, LogIndex, PartitionId, Resource, Response};
use kore_sim::{Delivery, Judgement, Packet, Shape, TABLE, lost_majority};

use crate::lagging::{A_MOMENT, GROUP, LOG_BYTES, ROW_BYTES, ROWS, Story};

#[test]
fn one_pass_is_enough_while_writes_go_on() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    story.world.cluster.start(story.b);
    story.write_until(Story::has_half)?;
    let writes = story.writes;
    story.write_until(Story::b_is_whole)?;

    assert!((story.writes - writes) * ROW_BYTES > LOG_BYTES as usize, "the log never turned over");
    assert_eq!(story.passes(), 1);
    story.b_can_stand_in()
}

/// The entries that commit during the transfer are many times what B has memory for.
#[test]
fn one_pass_is_enough_though_the_backlog_overflows() -> Judgement {
    (0..8).try_for_each(|seed| {
        let shape =
            Shape { backlog_bytes: 20 * ROW_BYTES, transfer_window_slices: 4, ..Story::shape(1) };
        let mut story = Story::shaped(shape, seed)?.leave_b_behind()?;
        let writes = story.writes;
        story.world.cluster.start(story.b);
        story.write_hot_row_until(Story::b_is_whole)?;

        assert!(
            (story.writes - writes) * ROW_BYTES > 3 * shape.backlog_bytes,
            "it never overflowed"
        );
        assert_eq!(story.passes(), 1);
        story.write(ROWS)?;
        story.b_can_stand_in()
    })
}

/// B has dropped its backlog more than once. Then B loses power, or its peers do and begin an epoch,
/// or its leader loses its disk.
#[test]
fn nothing_is_lost_in_a_crash_after_a_backlog_was_dropped() -> Judgement {
    (0..12).try_for_each(|seed| {
        let shape = Shape { backlog_bytes: 5 * ROW_BYTES, ..Story::shape(1) };
        let mut story = Story::shaped(shape, seed)?.leave_b_behind()?;
        let Story { leader, b, c, .. } = story;
        story.world.cluster.start(b);
        story.run_until("B has half", Story::has_half)?;
        story.write(30 + seed as usize)?;
        story.world.run_for(Duration::from_millis(100))?;
        story.write(10)?;
        assert!(story.replica(b).restoring);

        for &host in [&[b][..], &[leader, c], &[leader]][seed as usize % 3] {
            story.world.cluster.cut_power(host);
            if seed % 3 == 2 {
                story.world.cluster.wipe_disk(host);
            }
            story.world.cluster.start(host);
            if seed % 3 == 1 {
                story.world.cluster.trust_disk(host);
            }
        }
        story.run_until("B is whole", Story::b_is_whole)?;
        story.read_all()?;
        story.world.recover_and_judge()
    })
}

#[test]
fn a_log_keeps_to_its_size_through_a_long_transfer() -> Judgement {
    [false, true].into_iter().try_for_each(|crashes| {
        let mut story = outlast_eight_logs(false)?;
        let [ours, usual] = [story.b, story.c].map(|host| story.log_bytes(host));
        assert!(ours < 2 * usual, "it has {ours} bytes, and a healthy log {usual}");

        if crashes {
            story.world.cluster.cut_power(story.b);
        }
        story.world.recover()?;
        story.b_can_stand_in()
    })
}

#[test]
#[should_panic(expected = "known issue 2050")]
fn a_log_keeps_to_its_size_through_a_long_transfer_after_a_restart() {
    let story = outlast_eight_logs(true).unwrap();
    let [ours, usual] = [story.b, story.c].map(|host| story.log_bytes(host));
    assert!(ours < 2 * usual, "known issue 2050: it has {ours} bytes, and a healthy log {usual}");
}

/// B's disk has room, and its transfer outlasts eight logs of writes.
fn outlast_eight_logs(restarts: bool) -> Judgement<Story> {
    let mut story = Story::with_b_far_behind()?;
    let b = story.b;
    story.world.cluster.start(b);
    story.slow_transfers();
    story.run_until("B is restoring", |story| story.replica(b).restoring)?;
    if restarts {
        story.world.run_for(A_MOMENT)?;
        story.world.cluster.kill(b);
        story.world.cluster.start(b);
    }
    for _ in 0..8 * LOG_BYTES as usize / ROW_BYTES {
        story.write(1)?;
        story.world.run_for(Duration::from_millis(10))?;
    }
    assert!(story.replica(b).restoring);
    Ok(story)
}

/// The sender keeps its file for B, and that gets every version of every row.
#[test]
fn a_transfer_that_the_writes_have_outrun_goes_on_with_a_new_file() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    story.world.cluster.start(story.b);
    story.run_until("B has a chunk", |story| !story.chunks.borrow().is_empty())?;
    story.slow_transfers();
    outrun_the_transfer(story)
}

/// Both senders have restarted under B's transfer, so B asks the next to keep its file.
#[test]
fn a_file_is_not_kept_for_a_transfer_that_the_writes_have_outrun() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    let (chunks, asks) = (story.chunks.clone(), Rc::new(Cell::new(false)));
    let has_asked = asks.clone();
    story.world.cluster.network.intercept(move |Packet { from, envelope, .. }| {
        let Some(end) = envelope.snapshot_chunk_end() else {
            asks.set(asks.get() || format!("{envelope:?}").contains("must_keep: true"));
            return Delivery::Pass;
        };
        chunks.borrow_mut().push((*from, end));
        if chunks.borrow().len() % 2 == 0 { Delivery::Drop } else { Delivery::Pass }
    });
    story.world.cluster.start(story.b);
    for restarts in 0.. {
        story.world.run_for(Duration::from_secs(5))?;
        if has_asked.get() {
            break;
        }
        assert!(restarts < 5, "B never asks");
        let sender = story.world.cluster.host_of(story.chunks.borrow().last().unwrap().0);
        story.world.cluster.kill(sender);
        story.world.cluster.start(sender);
    }
    outrun_the_transfer(story)
}

fn outrun_the_transfer(mut story: Story) -> Judgement {
    let b = story.b;
    story.write(10 * ROWS)?;
    story.world.run_for(Duration::from_secs(15))?;
    assert!(story.replica(b).restoring);
    for host in [story.leader, story.c] {
        let (file, state) =
            (story.bytes_under("checkpoints/00000", host), story.replica(host).bytes);
        assert!(file < 5 * state, "B must read {file} bytes for a state of {state}");
    }

    story.world.cluster.network.heal();
    story.run_until("B is whole", Story::b_is_whole)?;
    story.b_can_stand_in()
}

/// The log is so small that a checkpoint is due every few writes.
#[test]
fn a_file_that_is_being_fetched_grows_far_slower_than_a_small_log() -> Judgement {
    let shape = Shape { log_bytes: LOG_BYTES / 4, ..Story::shape(1) };
    let mut story = Story::shaped(shape, 0)?.leave_b_behind()?;
    story.world.cluster.start(story.b);
    story.run_until("B has a chunk", |story| !story.chunks.borrow().is_empty())?;
    story.slow_transfers();
    let sender = story.world.cluster.host_of(story.chunks.borrow()[0].0);
    let before = story.bytes_under("checkpoints/00000", sender);
    (0..ROWS).try_for_each(|_| story.try_to_put(story.key(0)).map(drop))?;
    assert!(story.replica(story.b).restoring);

    let growth = story.bytes_under("checkpoints/00000", sender) - before;
    assert!(growth < (ROWS * ROW_BYTES / 5) as u64, "the file grew by {growth} bytes");
    story.world.recover_and_judge()
}

/// B's log would otherwise grow until it is at its limit, where it fetches nothing.
#[test]
fn a_backlog_does_not_pin_the_log_of_a_node_that_is_short_of_disk() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    let Story { b, c, .. } = story;
    story.world.cluster.start(b);
    story.run_until("B has half", Story::has_half)?;
    story.world.cluster.set_near_limit(b, Some(Resource::Disk));
    story.slow_transfers();
    for _ in 0..5 * LOG_BYTES as usize / ROW_BYTES {
        story.write(1)?;
        story.world.run_for(Duration::from_millis(20))?;
    }
    assert!(story.replica(b).restoring);
    let [ours, usual] = [b, c].map(|host| story.log_bytes(host));
    assert!(ours < 2 * usual, "the log has {ours} bytes, and a healthy one {usual}");

    story.world.cluster.network.heal();
    story.run_until("B is whole", Story::b_is_whole)?;
    story.b_can_stand_in()
}

/// B has lost its checkpoint, so it is restoring, but its log has entries that it helped to commit.
/// No checkpoint of B's falls due among them. If one did, only the dead leader would have them.
#[test]
fn a_backlog_that_counted_towards_commits_is_never_dropped() -> Judgement {
    let mut story = Story::shaped(Shape { backlog_bytes: 0, ..Story::shape(1) }, 0)?;
    let Story { leader, b, c, .. } = story;
    let checkpoints = |story: &Story| {
        let files = story.world.cluster[b].disk.files().into_iter();
        Vec::from_iter(files.filter(|(path, _)| path.starts_with("checkpoints/00000")))
    };
    story.write(ROWS)?;
    story.world.run_for(10 * A_MOMENT)?;
    let older = checkpoints(&story);
    while checkpoints(&story) == older {
        story.write(1)?;
    }
    story.world.run_for(10 * A_MOMENT)?;
    let fresh = checkpoints(&story);
    story.keep_entries_from(c);
    story.write(2)?;
    story.world.run_for(A_MOMENT)?;
    assert_eq!(checkpoints(&story), fresh, "no checkpoint has fallen due");
    story.world.cluster.kill(b);
    story.world.cluster[b].disk.delete("checkpoints/00000.checkpoint");
    story.world.cluster.start(b);
    story.world.run_for(10 * A_MOMENT)?;
    assert!(story.replica(b).restoring);

    story.world.cluster.kill(leader);
    story.world.cluster.network.heal();
    story.read_all()?;
    story.world.recover_and_judge()
}

/// C has applied all that B needs, but cannot write it to a checkpoint. The leader has one.
#[test]
fn a_sender_whose_disk_is_full_is_replaced() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    story.world.run_for(A_MOMENT)?;
    story.write(1)?;
    story.run_until("C has applied the last write", |story| {
        story.replica(story.c).applied_index == story.replica(story.leader).last_index
    })?;
    story.world.cluster[story.c].disk.set_full(true);
    story.world.cluster.start(story.b);

    story.run_until("B is whole", Story::b_is_whole)?;
    story.write(1)?;
    story.world.recover_and_judge()
}

/// C finds its file damaged when B asks for it, and has no room for another. It goes on answering.
#[test]
fn a_sender_that_never_gets_its_checkpoint_ready_is_replaced() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    story.world.run_for(A_MOMENT)?;
    let disk = &story.world.cluster[story.c].disk;
    disk.flip_bit("checkpoints/00000.checkpoint", 8 * 4200);
    disk.set_full(true);
    story.world.cluster.start(story.b);

    story.run_until("B is whole", Story::b_is_whole)?;
    story.write(1)?;
    story.world.recover_and_judge()
}

/// B drops its backlog, and so needs entries that C will never get. C goes on answering it.
#[test]
fn a_sender_that_is_behind_and_has_no_leader_is_not_waited_for() -> Judgement {
    let mut shape = Shape { backlog_bytes: 5 * ROW_BYTES, initial_nodes: 5, ..Story::shape(1) };
    (shape.settings.nodes, shape.settings.replicas) = (5, 5);
    let mut story = Story::shaped(shape, 0)?.leave_b_behind()?;
    let Story { b, c, .. } = story;
    story.world.cluster.start(b);
    story.run_until("B has half", Story::has_half)?;
    for host in story.world.cluster.hosts().filter(|host| ![b, c].contains(host)) {
        story.world.cluster.network.cut(c, host);
    }
    story.write(30)?;
    // It would give a sender that is writing a checkpoint longer than this.
    story.world.run_for(Duration::from_secs(5))?;
    assert_eq!(story.passes(), 2);

    story.run_until("B is whole", Story::b_is_whole)?;
    story.world.recover_and_judge()
}

/// A draft that stayed would keep the disk full, and with it the log from being written.
#[test]
fn a_new_checkpoint_file_that_fills_the_disk_is_given_up_and_written_later() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    let b = story.b;
    story.world.cluster.start(b);
    story.run_until("B writes the table that it has fetched", Story::b_has_draft)?;
    story.world.cluster[b].disk.set_full(true);
    story.run_until("B has deleted its draft", |story| !story.b_has_draft())?;
    story.write(3)?;

    story.world.cluster[b].disk.set_full(false);
    story.run_until("B is whole", Story::b_is_whole)?;
    story.world.cluster.cut_power(b);
    story.world.cluster.start(b);
    story.run_until("B is whole again", Story::b_is_whole)?;
    assert_eq!(story.passes(), 1);
    story.world.recover()?;
    story.b_can_stand_in()
}

#[test]
fn a_sender_that_dies_halfway_is_replaced() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    story.world.cluster.start(story.b);
    story.write_until(Story::has_half)?;
    let (sender, _) = story.chunks.borrow()[0];
    assert_eq!(story.world.cluster.host_of(sender), story.c, "the leader is spared");

    // Writes wait from here on, as B does not count until it has its state.
    story.world.cluster.kill(story.c);
    story.run_until("B is whole", Story::b_is_whole)?;
    story.write(ROWS)?;

    assert_eq!(story.passes(), 2);
    story.world.cluster.start(story.c);
    story.world.recover()?;
    story.b_can_stand_in()
}

#[test]
fn a_receiver_that_dies_halfway_starts_again() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    story.world.cluster.start(story.b);
    story.write_until(Story::has_half)?;

    story.world.cluster.cut_power(story.b);
    story.world.cluster.start(story.b);
    story.write_until(Story::b_is_whole)?;

    assert_eq!(story.passes(), 2);
    story.b_can_stand_in()
}

/// B has installed a snapshot past a write that C holds, but has not heard is committed. If the
/// leader went on with B alone, C would fall behind the log and install a snapshot too, and the
/// leader would have the only copy.
#[test]
fn nothing_commits_on_the_strength_of_a_follower_that_is_restoring() -> Judgement {
    let mut story = Story::new()?;
    let Story { leader, b, c, .. } = story;
    story.keep_entries_from(b);
    story.write(ROWS)?;
    story.keep_entries_from(c);
    let held = story.replica(c);
    assert!(held.applied_index < held.last_index);
    story.run_until("B has installed a snapshot", |story| story.replica(b).restoring)?;

    let response = story.try_to_put(Key::new(TABLE, "late"))?;
    assert!(!matches!(response, Response::Final(_)), "{response:?}");
    assert!(story.replica(b).last_index > held.last_index, "B takes the tail all the same");

    // A leader that has forgotten who is restoring is no different.
    story.restart(leader);
    story.world.run_for(10 * A_MOMENT)?;
    assert!(story.replica(leader).applied_index <= held.last_index);

    story.world.cluster.wipe_disk(leader);
    story.world.cluster.network.heal();
    story.read_all()?;
    story.world.recover_and_judge()
}

/// C helped to commit a write that B's snapshot passed over, and never heard that it was committed.
/// B may take long to fetch its events, so C must apply and checkpoint the write before it installs
/// a snapshot itself.
///
/// A checkpoint that happens to be due would hide a missing one, so this runs with several seeds.
#[test]
fn installing_a_snapshot_keeps_what_was_acknowledged_but_not_applied() -> Judgement {
    (0..16).try_for_each(|seed| c_installs_a_snapshot_too(Story::of(1, seed)?))
}

fn c_installs_a_snapshot_too(mut story: Story) -> Judgement {
    let Story { leader, b, c, .. } = story;
    story.keep_entries_from(b);
    story.write(ROWS - 1)?;
    // A follower applies at its leisure, and C is to lack the last write alone.
    story.run_until("C has applied them", |story| story.replica(c).keys as usize == ROWS - 1)?;
    story.write(1)?;
    let node = story.world.cluster[c].node();
    story.world.cluster.network.intercept(move |Packet { to, envelope, .. }| {
        if envelope.group() == GROUP && Some(*to) == node { Delivery::Drop } else { Delivery::Pass }
    });
    story.run_until("B is whole", Story::b_is_whole)?;
    story.write(ROWS)?;
    assert_eq!(story.replica(c).keys as usize, ROWS - 1);

    // In a new term, no heartbeat tells C what is committed.
    story.keep_entries_from(b);
    story.restart(leader);
    story.run_until("C has installed a snapshot", |story| story.replica(c).restoring)?;

    story.world.cluster.cut_power(c);
    story.world.cluster.start(c);
    assert_eq!(story.replica(c).keys as usize, ROWS);
    story.world.recover_and_judge()
}

/// The node's log serves its other groups too, and they go on.
#[test]
fn a_transfer_that_nobody_serves_does_not_pin_the_log() -> Judgement {
    let mut story = Story::of(2, 0)?;
    let b = story.b;
    story.world.cluster.kill(b);
    story.write(ROWS)?;
    story.world.cluster.start(b);
    story.world.cluster.network.intercept(|Packet { envelope, .. }| {
        let is_cut = envelope.group() == GROUP && envelope.snapshot_chunk_end().is_some();
        if is_cut { Delivery::Drop } else { Delivery::Pass }
    });
    story.run_until("B has installed a snapshot", |story| story.replica(b).restoring)?;
    story.write(3)?;
    story.world.run_for(30 * A_MOMENT)?;

    for _ in 0..5 * LOG_BYTES as usize / ROW_BYTES {
        story.try_to_put(story.keys_on(PartitionId(1)).next().expect("there is no end of them"))?;
        story.world.run_for(Duration::from_millis(20))?;
    }
    // Its own entries are in it twice for a while, and at this size headers count for much.
    let [ours, usual] = [b, story.c].map(|host| story.log_bytes(host));
    assert!(ours < 2 * usual, "the log has {ours} bytes, and a healthy one {usual}");

    let held = story.replica(b);
    story.world.cluster.cut_power(b);
    story.world.cluster.start(b);
    let kept = story.replica(b);
    assert!(kept.restoring && kept.last_index == held.last_index);
    story.world.cluster.network.heal();
    story.run_until("B is whole", Story::b_is_whole)?;
    story.b_can_stand_in()
}

#[test]
fn a_replica_that_died_while_restoring_lets_the_other_install_a_snapshot() -> Judgement {
    let mut story = Story::with_c_far_behind_and_b_restoring()?;
    story.world.cluster.kill(story.b);
    story.world.cluster.network.heal();
    story.world.run_for(10 * A_MOMENT)?;
    assert!(
        story.replica(story.c).last_index >= LogIndex(ROWS as u64),
        "C has installed no snapshot"
    );

    story.run_until("C is whole", |story| story.replica(story.c).keys as usize == ROWS)?;
    story.write(1)?;
    story.world.recover_and_judge()
}

/// B answers its leader, but has no room to fetch a checkpoint, or else is sent none of it. In the
/// first case it may yet pass its limit, since the group needs it.
#[test]
fn a_replica_that_cannot_finish_restoring_lets_the_other_install_a_snapshot_in_the_end() -> Judgement
{
    [false, true].into_iter().try_for_each(c_passes_a_restoring_b)
}

fn c_passes_a_restoring_b(gets_no_chunk: bool) -> Judgement {
    let mut story = Story::with_c_far_behind_and_b_restoring()?;
    let b = story.world.cluster[story.b].node();
    story.world.cluster.set_at_disk_limit(story.b, !gets_no_chunk);
    story.world.cluster.network.heal();
    story.world.cluster.network.intercept(move |Packet { to, envelope, .. }| {
        let is_lost = gets_no_chunk && Some(*to) == b && envelope.snapshot_chunk_end().is_some();
        if is_lost { Delivery::Drop } else { Delivery::Pass }
    });
    story.world.run_for(10 * A_MOMENT)?;
    assert!(story.replica(story.c).last_index < LogIndex(ROWS as u64), "C should first wait for B");

    story.run_until("C is whole", |story| story.replica(story.c).keys as usize == ROWS)?;
    story.write(1)?;
    story.world.recover_and_judge()
}

/// Many transfers share each sender's disk, so a read takes several seconds.
#[test]
fn transfers_end_though_each_chunk_waits_long_for_a_slow_disk() -> Judgement {
    let mut story = Story::shaped(Shape { slice_bytes: 2000, ..Story::shape(8) }, 0)?;
    let b = story.b;
    story.world.cluster.kill(b);
    for row in 0..ROWS {
        story.try_to_put(Key::new(TABLE, format!("row/{row}")))?;
    }
    for host in [story.leader, story.c] {
        story.world.cluster[host].sync_micros = 900_000..900_001;
    }
    story.world.cluster.start(b);
    story.world.run_for(Duration::from_secs(600))?;
    let keys: u64 = story.world.cluster.status(b).iter().map(|replica| replica.keys).sum();
    assert_eq!(keys as usize, ROWS);
    story.world.recover_and_judge()
}

/// B stops while it restores, with entries that wait for the transfer. The others then lose power,
/// and are rightly trusted. When B returns, their logs no longer reach back to its last entry.
#[test]
fn a_replica_that_was_restoring_when_its_group_began_an_epoch_catches_up() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    let Story { leader, b, c, .. } = story;
    story.world.cluster.start(b);
    story.write_until(Story::has_half)?;
    story.world.cluster.kill(b);

    for host in [leader, c] {
        story.world.cluster.cut_power(host);
        story.world.cluster.start(host);
        story.world.cluster.trust_disk(host);
    }
    // Their files are written anew, so that none has a checkpoint of the old epoch.
    story.write(4 * ROWS)?;
    story.world.cluster.start(b);

    story.run_until("B is whole", Story::b_is_whole)?;
    story.world.recover_and_judge()
}

/// This time the log still reaches B, but its backlog is full. The others' only checkpoints are of the
/// new epoch.
#[test]
fn a_restoring_replica_with_a_full_backlog_catches_up_across_an_epoch() -> Judgement {
    let shape = Shape { backlog_bytes: 2 * ROW_BYTES, ..Story::shape(1) };
    let mut story = Story::shaped(shape, 0)?.leave_b_behind()?;
    let Story { leader, b, c, .. } = story;
    story.hold_chunks();
    story.world.cluster.start(b);
    story.run_until("B is restoring", |story| story.replica(b).restoring)?;
    story.world.run_for(A_MOMENT)?;
    story.world.cluster.kill(b);
    story.world.cluster.start(b);
    story.write(5)?;
    story.world.run_for(A_MOMENT)?;

    // Trust begins no epoch if every peer is heard.
    story.world.cluster.isolate(b);
    for host in [leader, c] {
        story.world.cluster.cut_power(host);
        story.world.cluster.start(host);
        story.world.cluster.trust_disk(host);
    }
    story.write(1)?;
    assert!(story.replica(leader).term.0 >> 20 > 0, "no epoch began");
    story.world.run_for(A_MOMENT)?;
    for host in [leader, c] {
        story.world.cluster[host].disk.delete("checkpoints/00000.checkpoint");
    }
    story.world.cluster.network.heal();
    story.world.run_for(15 * A_MOMENT)?;
    assert!(story.b_is_whole(), "B stays behind");
    story.world.recover_and_judge()
}

/// Each read takes longer than B waits before it asks again.
#[test]
fn one_pass_is_enough_from_a_slow_disk() -> Judgement {
    let mut story = Story::shaped(Shape { slice_bytes: 8000, ..Story::shape(1) }, 0)?;
    story = story.leave_b_behind()?;
    for host in [story.leader, story.c] {
        story.world.cluster[host].sync_micros = 600_000..600_001;
    }
    story.world.cluster.start(story.b);
    story.world.run_for(Duration::from_secs(120))?;
    assert_eq!((story.b_is_whole(), story.passes()), (true, 1));
    story.world.recover_and_judge()
}

/// With a write for each slice of the state, the recovery would outlast the command.
#[test]
fn a_survivor_with_a_slow_disk_saves_its_fetched_state_in_few_writes() -> Judgement {
    let mut story = with_b_saving_to_a_slow_disk()?;
    let Story { leader, c, .. } = story;
    let lost = [leader, c].map(|host| story.world.cluster[host].node().expect("a member"));
    [leader, c].into_iter().for_each(|host| story.world.cluster.kill(host));
    story.world.run_for(10 * A_MOMENT)?;
    story.world.accept_loss();
    lost_majority::recover(&mut story.world, &lost.into())?;
    assert!(story.b_is_whole());
    Ok(())
}

#[test]
fn a_follower_with_a_slow_disk_saves_its_fetched_state_in_few_writes_if_it_is_needed() -> Judgement
{
    for is_needed in [true, false] {
        let mut story = with_b_saving_to_a_slow_disk()?;
        if is_needed {
            story.world.cluster.kill(story.c);
        }
        story.world.run_for(Duration::from_secs(45))?;
        assert_eq!(story.b_is_whole(), is_needed);
        story.world.recover_and_judge()?;
    }
    Ok(())
}

/// B must checkpoint its rows before it may install a snapshot.
#[test]
fn a_follower_with_a_slow_disk_gets_ready_for_a_snapshot_in_few_writes_if_it_is_needed() -> Judgement
{
    let mut story = Story::shaped(Shape { log_bytes: 16 * LOG_BYTES, ..Story::shape(1) }, 0)?;
    let Story { b, c, .. } = story;
    story.write(ROWS / 2)?;
    story.world.run_for(A_MOMENT)?;
    story.keep_entries_from(b);
    story.write(10 * ROWS)?;
    story.world.cluster[b].sync_micros = 250_000..300_000;
    story.world.cluster.kill(c);
    story.world.cluster.network.heal();
    story.world.run_for(Duration::from_secs(5))?;
    assert!(!story.replica(b).restoring && !story.b_is_whole(), "B had no checkpoint to write");
    story.world.run_for(Duration::from_secs(20))?;
    assert!(story.replica(b).restoring, "B has installed no snapshot");
    story.world.recover_and_judge()
}

fn with_b_saving_to_a_slow_disk() -> Judgement<Story> {
    let mut story = Story::with_b_far_behind()?;
    let b = story.b;
    story.world.cluster[b].sync_micros = 250_000..300_000;
    story.world.cluster.start(b);
    story.run_until("B has the rows", |story| story.replica(b).keys as usize == ROWS)?;
    assert!(story.replica(b).restoring);
    Ok(story)
}
