//! Short-lived rows go through a group's checkpoints, and its lasting rows are not written again.

use std::time::Duration;

use kore_model::{Batch, Key, Request, RequestId, Response};
use kore_sim::{CALL_TIMEOUT, FOR_EVER, HostId, Judgement, Shape, TABLE, back_up};

use crate::lagging::{A_MOMENT, ROWS, Story, value};

const TTL: Duration = Duration::from_secs(1);
/// Some fifty rows are then alive at a time.
const PAUSE: Duration = Duration::from_millis(20);

/// Every host has the lasting rows.
fn story() -> Judgement<Story> {
    story_with_window(1, 0)
}

fn story_with_window(transfer_window_slices: usize, seed: u64) -> Judgement<Story> {
    let shape = Shape { reuses_files: true, slice_bytes: 4000, ..Story::shape(1) };
    let mut story = Story::shaped(Shape { transfer_window_slices, ..shape }, seed)?;
    story.write(ROWS)?;
    Ok(story)
}

/// Writes rows with a TTL, and calls `check` after each.
fn churn(story: &mut Story, count: usize, mut check: impl FnMut(&mut Story)) -> Judgement {
    for _ in 0..count {
        let name = story.world.history.next_id().label(0);
        let put = Batch::new().put_with_ttl(Key::new(TABLE, name.clone()), value(0), TTL);
        let batch = put.with_id(RequestId::undated(name, FOR_EVER));
        let response = story.world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
        story.world.run_for(PAUSE)?;
        check(story);
    }
    Ok(())
}

fn segments(story: &Story, host: HostId) -> Vec<String> {
    let paths = story.world.cluster[host].disk.files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.ends_with(".segment")).collect()
}

/// Writes until the host has dropped its oldest segment.
fn churn_until_dropped(story: &mut Story, host: HostId) -> Judgement {
    let mut oldest = None;
    for _ in 0..10 * ROWS {
        churn(story, 1, |_| {})?;
        let now = segments(story, host);
        if oldest.as_ref().is_some_and(|it| !now.contains(it)) {
            return Ok(());
        }
        oldest = now.into_iter().next();
    }
    panic!("no segment was dropped");
}

#[test]
fn rows_with_a_short_ttl_make_no_lasting_row_be_written_again() -> Judgement {
    let mut story = story()?;
    churn(&mut story, 6 * ROWS, |story| {
        for host in [story.leader, story.b, story.c] {
            assert_eq!(story.bytes_under("checkpoints/00000.draft", host), 0, "a rewrite began");
            let (bytes, state) = (story.checkpoint_bytes(host), story.replica(host).bytes);
            assert!(bytes < 3 * state, "the files have {bytes} bytes, and the state {state}");
        }
    })?;
    story.read_all()?;
    story.world.recover_and_judge()
}

#[test]
fn a_follower_catches_up_from_files_whose_first_segments_are_gone() -> Judgement {
    let mut story = story()?;
    let Story { b, c, .. } = story;
    story.world.cluster.kill(b);
    churn(&mut story, ROWS, |_| {})?;
    churn_until_dropped(&mut story, c)?;
    story.world.cluster.start(b);
    churn(&mut story, ROWS, |_| {})?;
    story.world.run_for(2 * TTL)?;
    story.run_until("B is whole", Story::b_is_whole)?;
    story.b_can_stand_in()
}

/// The last rows are deleted one by one, so their tombstones are in the base and in the segments.
#[test]
fn a_window_of_chunks_crosses_segments_though_they_are_lost_repeated_and_late() -> Judgement {
    const DELETED: usize = 4;
    (0..6).try_for_each(|seed| {
        let mut story = story_with_window(24, seed)?;
        let Story { b, c, .. } = story;
        story.world.cluster.kill(b);
        for row in ROWS - DELETED..ROWS {
            churn_until_dropped(&mut story, c)?;
            assert!(matches!(story.try_to_delete(row..row + 1)?, Response::Final(Ok(_))));
        }
        story.world.cluster.start(b);
        let conditions = &mut story.world.cluster.network.conditions;
        (conditions.loss_percent, conditions.repeat_percent) = (2, 10);
        (conditions.straggler_percent, conditions.latency_micros) = (2, 50..8000);
        story.world.run_for(2 * TTL)?;
        story.run_until("B has only the lasting rows", |story| {
            let replica = story.replica(b);
            !replica.restoring && replica.keys as usize == ROWS - DELETED
        })?;
        story.world.cluster.network.heal();
        story.world.recover_and_judge()
    })
}

#[test]
fn deleted_lasting_rows_stay_deleted_through_drops_backups_and_power_cuts() -> Judgement {
    let mut story = story()?;
    let leader = story.leader;
    for deleted in 1..6 {
        churn_until_dropped(&mut story, leader)?;
        assert!(matches!(story.try_to_delete(deleted - 1..deleted)?, Response::Final(Ok(_))));
        churn(&mut story, ROWS / 2, |_| {})?;
        back_up(&mut story.world)?;
        let cluster = &mut story.world.cluster;
        cluster.hosts().for_each(|host| cluster.cut_power(host));
        story.world.recover()?;
        story.world.run_for(2 * TTL + A_MOMENT)?;
        for host in story.world.cluster.hosts() {
            story.run_until("only lasting rows are left", |story| {
                story.replica(host).keys as usize == ROWS - deleted
            })?;
        }
    }
    story.world.recover_and_judge()
}

/// A hundred such rows take about 100 KB of memory, and under 2 KB of a checkpoint.
#[test]
fn old_copies_of_rows_with_long_and_alike_keys_do_not_pile_up() -> Judgement {
    let mut story = Story::shaped(Shape { slice_bytes: 40_000, ..Story::shape(1) }, 0)?;
    for round in 0..1000 {
        let keys = (0..10).map(|nth| Key::new(TABLE, format!("{:1000}", round % 10 * 10 + nth)));
        let name = story.world.history.next_id().label(0);
        let batch = Batch::new().with_id(RequestId::undated(name, FOR_EVER));
        let batch = keys.fold(batch, |batch, key| batch.put(key, ""));
        let response = story.world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
        let (bytes, state) = (story.checkpoint_bytes(story.b), story.replica(story.b).bytes);
        assert!(round < 100 || bytes < state, "the file has {bytes} bytes, and the state {state}");
    }
    Ok(())
}
