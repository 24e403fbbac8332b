//! A snapshot is streamed with many chunks in flight, from the replica whose link has most room.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kore_node::LinkReport;
use kore_sim::{Delivery, Judgement, Packet, Shape};

use crate::lagging::{A_MOMENT, ROW_BYTES, ROWS, Story};

const SLICE_BYTES: usize = 2 * ROW_BYTES;
const WINDOW_SLICES: usize = 24;
const STATE_BYTES: u64 = (ROWS * ROW_BYTES) as u64;

/// B is far behind, and has just started, with a `--catch-up-rate` that does not hold it back.
fn with_b_returning(seed: u64) -> Judgement<Story> {
    let shape = Story::shape(1);
    let shape = Shape { slice_bytes: SLICE_BYTES, transfer_window_slices: WINDOW_SLICES, ..shape };
    let mut story = Story::shaped(shape, seed)?.leave_b_behind()?;
    loop {
        story.world.cluster.start(story.b);
        let process = story.world.cluster[story.b].process().expect("it has started");
        if process.transfer_bytes_per_second > STATE_BYTES {
            return Ok(story);
        }
        story.world.cluster.kill(story.b);
    }
}

/// Delivers the held chunks, last first, and returns how many bytes of the file they span.
fn round_trip(story: &mut Story, delivered: &mut u64) -> Judgement<u64> {
    let chunks = std::mem::take(&mut story.world.cluster.network.held);
    let ends = chunks.iter().filter_map(|it| it.envelope.snapshot_chunk_end());
    let end = ends.map(|it| it.offset).max().unwrap_or(0).max(*delivered);
    chunks.into_iter().rev().for_each(|it| story.world.cluster.deliver(it));
    story.world.run_for(A_MOMENT / 3)?;
    Ok(end - std::mem::replace(delivered, end))
}

#[test]
fn each_round_trip_carries_a_window_and_no_more_though_its_chunks_come_last_first() -> Judgement {
    let mut story = with_b_returning(0)?;
    story.hold_chunks();
    story.run_until("a chunk is sent", |story| !story.world.cluster.network.held.is_empty())?;
    let (mut delivered, mut rounds) = (0, Vec::new());
    while delivered < STATE_BYTES {
        rounds.push(round_trip(&mut story, &mut delivered)?);
        assert!(rounds.len() < 20, "{rounds:?}");
    }
    // A read ends at the end of a block.
    let most = (WINDOW_SLICES + 3) * SLICE_BYTES;
    assert!(rounds.iter().all(|&bytes| bytes <= most as u64), "{rounds:?}");
    story.world.cluster.network.heal();
    story.run_until("B is whole", Story::b_is_whole)?;
    story.b_can_stand_in()
}

#[test]
fn a_transfer_ends_though_its_messages_are_lost_repeated_and_late() -> Judgement {
    (0..12).try_for_each(|seed| {
        let mut story = with_b_returning(seed)?;
        let conditions = &mut story.world.cluster.network.conditions;
        (conditions.loss_percent, conditions.repeat_percent) = (5, 10);
        (conditions.straggler_percent, conditions.latency_micros) = (2, 50..8000);
        story.run_until("B is whole", Story::b_is_whole)?;
        story.world.cluster.network.heal();
        story.world.run_for(10 * A_MOMENT)?;
        story.read_all()?;
        story.world.recover_and_judge()
    })
}

#[test]
fn a_lost_chunk_costs_a_window_and_not_the_pass() -> Judgement {
    let mut story = with_b_returning(0)?;
    let ends = Rc::new(RefCell::new(Vec::new()));
    let (sent, mut has_lost) = (ends.clone(), false);
    story.world.cluster.network.intercept(move |Packet { envelope, .. }| {
        let Some(end) = envelope.snapshot_chunk_end() else { return Delivery::Pass };
        sent.borrow_mut().push(end.offset);
        let is_lost = end.offset > STATE_BYTES / 2 && !std::mem::replace(&mut has_lost, true);
        if is_lost { Delivery::Drop } else { Delivery::Pass }
    });
    story.run_until("B is whole", Story::b_is_whole)?;
    let steps_back =
        Vec::from_iter(ends.take().windows(2).filter_map(|it| it[0].checked_sub(it[1])));
    let window = (WINDOW_SLICES * SLICE_BYTES) as u64;
    assert!(matches!(steps_back[..], [bytes] if bytes <= window), "{steps_back:?}");
    story.b_can_stand_in()
}

#[test]
fn a_dead_senders_window_does_not_get_into_the_next_senders_pass() -> Judgement {
    (0..4).try_for_each(|seed| {
        let mut story = with_b_returning(seed)?;
        story.hold_chunks();
        let mut delivered = 0;
        while delivered < STATE_BYTES / 2 {
            round_trip(&mut story, &mut delivered)?;
        }
        let late = std::mem::take(&mut story.world.cluster.network.held);
        assert!(late.len() > 1 && story.world.cluster.host_of(late[0].from) == story.c);
        late[1..].iter().for_each(|it| story.world.cluster.deliver(it.clone()));
        story.world.cluster.cut_power(story.c);
        story
            .run_until("the leader sends", |story| !story.world.cluster.network.held.is_empty())?;
        round_trip(&mut story, &mut 0)?;
        late.into_iter().for_each(|it| story.world.cluster.deliver(it));
        story.world.cluster.network.heal();
        story.run_until("B is whole", Story::b_is_whole)?;
        story.read_all()?;
        story.world.recover()?;
        story.b_can_stand_in()
    })
}

#[test]
fn the_leader_sends_the_snapshot_only_if_its_link_has_more_room() -> Judgement {
    let link = |mb: u32, is_full| LinkReport { sent_kb_per_second: 1000 * mb, is_full };
    for (followers, is_from_leader) in
        [(link(110, false), false), (link(200, false), true), (link(50, true), true)]
    {
        let mut story = with_b_returning(0)?;
        story.world.cluster.report_link(story.leader, link(100, false), None);
        story.world.cluster.report_link(story.c, followers, None);
        story.keep_entries_from(story.b);
        story.world.run_for(2 * A_MOMENT)?;
        story.hold_chunks();
        story.run_until("a chunk is sent", |story| !story.world.cluster.network.held.is_empty())?;
        let sender = story.world.cluster.host_of(story.world.cluster.network.held[0].from);
        assert_eq!(sender == story.leader, is_from_leader, "{followers:?}");
    }
    Ok(())
}

#[test]
fn a_receiver_keeps_to_its_budget_for_bulk_bytes() -> Judgement {
    let mut story = with_b_returning(0)?;
    story.replica(story.b);
    story.world.cluster.report_link(story.b, LinkReport::default(), Some(STATE_BYTES / 10));
    story.run_until("a chunk is sent", |story| !story.chunks.borrow().is_empty())?;
    story.world.run_for(Duration::from_secs(4))?;
    assert!(!story.has_half());
    story.world.cluster.report_link(story.b, LinkReport::default(), None);
    story.world.run_for(Duration::from_secs(2))?;
    assert!(story.b_is_whole());
    Ok(())
}
