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
    let shape = Shape { reuses_files: true, slice_bytes: 4000, ..Story::shape(1) };
    let mut story = Story::shaped(shape, 0)?;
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
