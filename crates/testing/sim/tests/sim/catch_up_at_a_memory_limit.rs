//! A follower catches up while it is short of memory. It loads only what fits, and must still learn
//! of deletes.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_model::{LogIndex, PartitionId, Request, Response};
use kore_node::MemoryRoom;
use kore_sim::{CALL_TIMEOUT, Judgement, Shape, lost_majority};

use crate::lagging::{A_MOMENT, GROUP, LOG_BYTES, ROW_BYTES, ROWS, Story, room_for_rows, value};

/// Its peers then delete most of the rows, but still have them in their files.
#[test]
fn a_follower_that_is_short_of_memory_loads_no_larger_state() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    let b = story.b;
    story.world.cluster.start(b);
    story.run_until("B has half", Story::has_half)?;
    story.run_with_room(MemoryRoom::NONE, 6 * CALL_TIMEOUT)?;
    assert!((story.replica(b).keys as usize) < ROWS, "B loaded all of it");

    let (room, chunks) = (room_for_rows(ROWS * 3 / 4), story.chunks.borrow().len());
    story.run_with_room(room, CALL_TIMEOUT)?;
    story.write(3)?;
    assert_eq!(story.chunks.borrow().len(), chunks, "B began what cannot fit");

    story.try_to_delete(0..ROWS / 2)?;
    story.run_with_room(room, 6 * CALL_TIMEOUT)?;
    let held = story.replica(b);
    assert!(!held.restoring && held.keys as usize == ROWS / 2, "{held:?}");
    let loaded = story.chunks.borrow()[chunks..].iter().map(|(_, end)| end.offset).max();
    assert!(loaded < Some(room.in_machine), "B loaded {loaded:?} bytes");
    story.world.recover_and_judge()
}

/// The log has all that B has missed, but the puts come before the deletes.
#[test]
fn a_follower_at_its_memory_limit_takes_no_old_entries_but_a_smaller_state() -> Judgement {
    let mut story = Story::shaped(Shape { log_bytes: 1 << 30, ..Story::shape(1) }, 0)?;
    let b = story.b;
    story.write(ROWS / 2)?;
    story.world.run_for(A_MOMENT)?;
    story.keep_entries_from(b);
    story.write(ROWS / 2)?;
    let room = MemoryRoom { below_limit: 0, ..room_for_rows(ROWS) };
    story.run_with_room(room, A_MOMENT)?;
    story.world.cluster.network.heal();
    story.run_with_room(room, CALL_TIMEOUT)?;
    assert_eq!(story.replica(b).keys as usize, ROWS / 2);

    story.try_to_delete(1..ROWS)?;
    story.run_with_room(room, 6 * CALL_TIMEOUT)?;
    let held = story.replica(b);
    assert!(!held.restoring && held.keys == 1, "{held:?}");
    story.world.recover_and_judge()
}

/// B is further past its limit than the partition is large, as when it has many.
#[test]
fn a_follower_that_is_past_its_memory_limit_learns_of_deletes() -> Judgement {
    [LOG_BYTES, 1 << 30].into_iter().try_for_each(|log_bytes| {
        let mut story = Story::shaped(Shape { log_bytes, ..Story::shape(1) }, 0)?;
        let b = story.b;
        story.write(ROWS / 2)?;
        story.world.run_for(A_MOMENT)?;
        story.keep_entries_from(b);
        story.write(ROWS / 2)?;
        let room = MemoryRoom { below_limit: -((ROWS * ROW_BYTES) as i64), ..room_for_rows(ROWS) };
        story.run_with_room(room, A_MOMENT)?;
        story.world.cluster.network.heal();
        story.run_with_room(room, CALL_TIMEOUT)?;
        assert_eq!(story.replica(b).keys as usize, ROWS / 2);

        story.try_to_delete(ROWS / 3..ROWS)?;
        story.run_with_room(room, 6 * CALL_TIMEOUT)?;
        let held = story.replica(b);
        assert!(!held.restoring && held.keys as usize == ROWS / 3, "{held:?}");
        assert!(!held.lacks_memory, "it has caught up");
        story.world.recover_and_judge()
    })
}

/// It has missed only the election of its successor.
#[test]
fn a_leader_that_restarts_past_its_memory_limit_takes_part_again() -> Judgement {
    [0, ROWS].into_iter().try_for_each(|rows| {
        let mut story = Story::new()?;
        story.write(rows)?;
        (story.leader, story.b) = (story.b, story.leader);
        let b = story.b;
        story.world.cluster.kill(b);
        story.world.run_for(10 * A_MOMENT)?;
        story.keep_entries_from(b);
        story.world.cluster.start(b);
        story.replica(b);
        let room = MemoryRoom { below_limit: -1 << 30, ..MemoryRoom::UNLIMITED };
        story.run_with_room(room, A_MOMENT)?;
        story.world.cluster.network.heal();
        story.run_with_room(room, 6 * CALL_TIMEOUT)?;

        assert_eq!(story.world.cluster.leaders(GROUP), [b], "{:?}", story.replica(b));
        story.world.recover_and_judge()
    })
}

/// The machine holds the table once and a half. B has an old copy, and the log no longer reaches it.
#[test]
fn a_follower_replaces_a_state_that_its_machine_cannot_hold_twice() -> Judgement {
    let mut story = Story::with_b_short_of_memory(0)?;
    story.world.cluster.network.heal();
    for _ in 0..100 {
        story.run_on_small_machine(A_MOMENT)?;
    }
    let (ours, last) = (story.replica(story.b), story.replica(story.leader).last_index);
    assert!(!ours.restoring && ours.last_index == last, "B stays behind");
    assert_eq!(story.world.cluster.reserved_memory(story.b), 0);
    story.b_can_stand_in()
}

/// The limit holds the table once and a half, so B keeps to it only if it unloads its old state.
#[test]
fn a_follower_keeps_to_its_memory_limit_while_it_replaces_a_state() {
    assert!(unloads_its_old_state(false).unwrap());
    assert!(unloads_its_old_state(true).unwrap(), "B held both states");
}

fn unloads_its_old_state(is_machine_large: bool) -> Judgement<bool> {
    let mut story = Story::with_b_short_of_memory(0)?;
    story.world.cluster.network.heal();
    let (b, mut has_unloaded) = (story.b, false);
    for _ in 0..10_000 {
        let (ours, last) = (story.replica(b), story.replica(story.leader).last_index);
        if !ours.restoring && ours.last_index == last {
            return Ok(has_unloaded);
        }
        has_unloaded |= ours.keys == 0;
        let room = room_for_rows(ROWS * 3 / 2 - ours.keys as usize);
        let in_machine = if is_machine_large { u64::MAX } else { room.in_machine };
        story.world.cluster.set_memory_room(b, MemoryRoom { in_machine, ..room });
        story.world.run_for(Duration::from_millis(10))?;
    }
    panic!("B stays behind");
}

/// The others are lost at ever later steps of the replacement, and B may lose power too.
#[test]
fn a_survivor_that_was_replacing_its_state_has_the_old_one_or_the_new() -> Judgement {
    let mut seen = BTreeSet::new();
    for step in 0..40 {
        let mut story = Story::with_b_short_of_memory(step)?;
        let Story { leader, b, c, .. } = story;
        story.world.cluster.network.heal();
        story.run_on_small_machine_until(|story| story.replica(b).restoring)?;
        story.run_on_small_machine(Duration::from_millis(6 * step * step))?;
        let (is_unloaded, restarts) = (story.replica(b).keys == 0, step % 2 == 1);
        let lost = [leader, c].map(|host| story.world.cluster[host].node().expect("a member"));
        [leader, c].into_iter().for_each(|host| story.world.cluster.kill(host));
        if restarts {
            story.world.cluster.cut_power(b);
            story.world.cluster.start(b);
        }
        story.run_on_small_machine(10 * A_MOMENT)?;
        story.world.accept_loss();
        lost_majority::recover(&mut story.world, &lost.into())?;

        story.world.cluster.cut_power(b);
        story.world.cluster.start(b);
        // It is now the control group's only voter.
        story.world.end_waits_for_an_operator()?;
        let first = story.world.call(Request::Get(story.key(0)), 6 * CALL_TIMEOUT)?;
        let is_old = matches!(first, Response::Row(Some(row)) if row.value == value(0));
        story.writes = if is_old { ROWS } else { 2 * ROWS };
        story.read_all()?;
        seen.insert((is_unloaded, is_old, restarts));
    }
    for case in [(false, true), (true, true), (false, false)] {
        assert!([false, true].iter().all(|&it| seen.contains(&(case.0, case.1, it))), "{seen:?}");
    }
    Ok(())
}

/// With a read for each slice of the file, the recovery would outlast the command.
#[test]
fn a_survivor_with_a_slow_disk_loads_its_old_state_in_few_reads() -> Judgement {
    let mut story = Story::with_b_short_of_memory(0)?;
    let Story { leader, b, c, .. } = story;
    story.world.cluster.network.heal();
    story.run_on_small_machine_until(|story| story.replica(b).keys == 0)?;
    let lost = [leader, c].map(|host| story.world.cluster[host].node().expect("a member"));
    [leader, c].into_iter().for_each(|host| story.world.cluster.kill(host));
    story.world.cluster[b].sync_micros = 250_000..300_000;
    story.run_on_small_machine(10 * A_MOMENT)?;
    story.world.accept_loss();
    lost_majority::recover(&mut story.world, &lost.into())?;

    assert_eq!(story.replica(b).keys as usize, ROWS);
    Ok(())
}

/// The transfer stalls, fails, or is cut short by a crash. Or B's file is damaged.
#[test]
fn a_follower_that_has_unloaded_its_state_catches_up_after_any_fault() -> Judgement {
    (0..4).try_for_each(|fault| {
        let mut story = Story::with_b_short_of_memory(fault)?;
        let Story { b, c, .. } = story;
        story.world.cluster.network.heal();
        story.run_on_small_machine_until(|story| story.replica(b).keys == 0)?;
        story.run_on_small_machine(A_MOMENT)?;
        story.keep_entries_from(b);
        match fault {
            0 => {}
            1 => story.restart(c),
            2 => story.world.cluster.cut_power(b),
            _ => story.world.cluster[b].disk.flip_bit("checkpoints/00000.checkpoint", 8 * 4200),
        }
        story.world.cluster.start(b);
        story.run_on_small_machine(30 * A_MOMENT)?;
        let (held, reserved) = (story.replica(b), story.world.cluster.reserved_memory(b));
        match fault {
            0 | 1 => assert!(reserved > (ROWS * ROW_BYTES / 2) as u64, "a restart may not fit"),
            2 => assert_eq!(held.keys as usize, ROWS),
            _ => assert_eq!(held.recovery.last_entry.1, LogIndex(0), "it claims a lost state"),
        }

        story.world.cluster.network.heal();
        story.run_on_small_machine_until(Story::b_is_whole)?;
        story.world.recover()?;
        story.read_all()?;
        story.world.recover_and_judge()
    })
}

/// B has no memory for the snapshot, for the entries, or for the rest of its transfer.
#[test]
fn a_follower_that_waits_for_memory_says_so() -> Judgement {
    let cases = [(LOG_BYTES, false), (1 << 30, false), (LOG_BYTES, true)];
    cases.into_iter().try_for_each(|(log_bytes, has_begun)| {
        let mut story = Story::shaped(Shape { log_bytes, ..Story::shape(1) }, 0)?;
        let b = story.b;
        story.write(ROWS)?;
        story.keep_entries_from(b);
        story.write(ROWS)?;
        let room = if log_bytes == LOG_BYTES { room_for_rows(ROWS / 2) } else { MemoryRoom::NONE };
        if has_begun {
            story.hold_chunks();
            story.run_until("B has installed a snapshot", |story| story.replica(b).restoring)?;
        }
        assert!(!story.replica(b).lacks_memory);
        story.run_with_room(room, A_MOMENT)?;
        story.world.cluster.network.held.clear();
        story.world.cluster.network.heal();
        story.run_with_room(room, CALL_TIMEOUT)?;
        for _ in 0..20 {
            story.run_with_room(room, A_MOMENT)?;
            assert!(story.replica(b).lacks_memory, "{:?}", story.replica(b));
        }

        story.run_with_room(MemoryRoom::UNLIMITED, 3 * CALL_TIMEOUT)?;
        assert!(story.b_is_whole() && !story.replica(b).lacks_memory);
        story.world.recover_and_judge()
    })
}

#[test]
fn a_follower_that_the_quorum_needs_passes_its_memory_limit_if_the_machine_has_room() -> Judgement {
    let mut story = Story::with_b_far_behind()?;
    let room = MemoryRoom { below_limit: 0, ..room_for_rows(2 * ROWS) };
    story.world.cluster.start(story.b);
    story.replica(story.b);
    story.run_with_room(room, CALL_TIMEOUT)?;
    assert_eq!(story.replica(story.b).keys, 0);

    story.world.cluster.kill(story.c);
    story.run_with_room(room, 6 * CALL_TIMEOUT)?;
    let response = story.try_to_delete(0..ROWS)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    story.world.recover_and_judge()
}

#[test]
fn a_node_with_no_memory_to_spare_fetches_one_snapshot_at_a_time() -> Judgement {
    const SHARDS_MAX: usize = 3;
    assert!(transfers_at_once(u64::MAX)? > SHARDS_MAX);
    assert!((1..=SHARDS_MAX).contains(&transfers_at_once(0)?));
    Ok(())
}

fn transfers_at_once(spare: u64) -> Judgement<usize> {
    let mut story = Story::of(12, 0)?;
    let b = story.b;
    story.world.cluster.kill(b);
    for row in 0..ROWS as u32 {
        let mut keys = story.keys_on(PartitionId(row % story.partitions));
        story.try_to_put(keys.next().expect("there is no end of them"))?;
    }
    story.hold_chunks();
    story.world.cluster.start(b);
    story.replica(b);
    story.run_with_room(MemoryRoom { spare, ..MemoryRoom::UNLIMITED }, 10 * A_MOMENT)?;
    Ok(story.world.cluster.status(b).iter().filter(|it| it.restoring).count())
}
