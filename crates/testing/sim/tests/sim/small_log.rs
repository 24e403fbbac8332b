//! The log keeps to its usual size, and grows towards its limit only while somebody needs that.

use kore_model::{Batch, Request, RequestId, Response};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Packet, Shape};

use crate::lagging::{A_MOMENT, GROUP, ROWS, Story};

const USUAL_BYTES: u64 = 512 << 10;
const LIMIT_BYTES: u64 = 16 << 20;
/// The usual size, with the segments that are kept for reuse, and the random delay of a simulated trim.
const SMALL_BYTES: u64 = 4 * USUAL_BYTES;
/// It is large, so that the request IDs stay a small state.
const VALUE_BYTES: usize = 32 << 10;
/// These fill the usual size eight times, and a quarter of the limit.
const WRITES: usize = 8 * USUAL_BYTES as usize / VALUE_BYTES;

fn story() -> Judgement<Story> {
    let (log_bytes, usual_log_bytes) = (LIMIT_BYTES, USUAL_BYTES);
    let plain = Shape { segment_bytes: 32 << 10, ..Shape::plain(3, 1) };
    Story::shaped(Shape { log_bytes, usual_log_bytes, ..plain }, 0)
}

/// Writes one row again and again, so that the state stays small. Returns each host's largest log.
fn write<const N: usize>(
    story: &mut Story,
    count: usize,
    hosts: [HostId; N],
) -> Judgement<[u64; N]> {
    let mut largest = [0; N];
    for _ in 0..count {
        let id = RequestId::undated(story.world.history.next_id().label(0), FOR_EVER);
        let batch = Batch::new().with_id(id).put(story.key(0), vec![7; VALUE_BYTES]);
        let response = story.world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
        story.world.run_for(A_MOMENT / 3)?;
        largest = std::array::from_fn(|at| largest[at].max(story.log_bytes(hosts[at])));
    }
    Ok(largest)
}

#[test]
fn the_log_stays_small_while_all_followers_keep_up() -> Judgement {
    let mut story = story()?;
    let hosts = [story.leader, story.b, story.c];
    let largest = write(&mut story, WRITES, hosts)?;
    assert!(largest.iter().all(|&bytes| bytes < SMALL_BYTES), "{largest:?}");
    story.world.recover_and_judge()
}

#[test]
fn nodes_that_restart_soon_shorten_their_logs_and_lose_nothing() -> Judgement {
    let mut story = story()?;
    let hosts = [story.leader, story.b, story.c];
    write(&mut story, WRITES, [])?;
    let usual = write(&mut story, WRITES, hosts)?;
    hosts.into_iter().for_each(|host| story.world.cluster.prepare_quick_start(host, true));
    write(&mut story, WRITES / 4, [])?;
    let short = write(&mut story, WRITES, hosts)?;
    assert!(short.iter().zip(usual).all(|(&short, usual)| short < usual), "{short:?} {usual:?}");
    hosts.into_iter().for_each(|host| story.world.cluster.finish_stopping(host));
    story.world.run_for(10 * A_MOMENT)?;
    story.world.recover_and_judge()
}

/// Starts B, and returns whether it caught up with no snapshot.
fn b_catches_up_from_the_log(story: &mut Story) -> Judgement<bool> {
    let (chunks, b) = (story.chunks.clone(), story.b);
    story.world.cluster.network.intercept(move |Packet { from, envelope, .. }| {
        chunks.borrow_mut().extend(envelope.snapshot_chunk_end().map(|end| (*from, end)));
        Delivery::Pass
    });
    let applied = story.replica(story.c).applied_index;
    story.world.cluster.start(b);
    story.run_until("B catches up", |it| {
        let replica = it.replica(b);
        replica.applied_index >= applied && !replica.restoring
    })?;
    Ok(story.passes() == 0)
}

#[test]
fn the_log_grows_for_an_absent_follower_and_shrinks_once_that_has_caught_up() -> Judgement {
    let mut story = story()?;
    let Story { leader, b, c, .. } = story;
    write(&mut story, WRITES, [])?;
    story.world.cluster.kill(b);
    let largest = write(&mut story, WRITES, [leader, c])?;
    assert!(largest.iter().all(|&bytes| bytes > 8 * USUAL_BYTES), "{largest:?}");
    assert!(b_catches_up_from_the_log(&mut story)?);
    story.world.run_for(10 * A_MOMENT)?;
    write(&mut story, WRITES / 4, [])?;
    let largest = write(&mut story, WRITES, [leader, b, c])?;
    assert!(largest.iter().all(|&bytes| bytes < SMALL_BYTES), "{largest:?}");
    story.world.recover_and_judge()
}

#[test]
fn nodes_that_restart_soon_keep_the_entries_that_an_absent_follower_lacks() -> Judgement {
    let mut story = story()?;
    write(&mut story, WRITES, [])?;
    story.world.cluster.kill(story.b);
    [story.leader, story.c]
        .into_iter()
        .for_each(|it| story.world.cluster.prepare_quick_start(it, true));
    write(&mut story, WRITES, [])?;
    assert!(b_catches_up_from_the_log(&mut story)?);
    story.world.recover_and_judge()
}

#[test]
fn a_new_leader_has_the_entries_that_an_absent_follower_lacks() -> Judgement {
    let mut story = story()?;
    write(&mut story, WRITES, [])?;
    story.world.cluster.kill(story.b);
    write(&mut story, WRITES, [])?;
    story.world.cluster.begin_stopping(story.leader);
    story.run_until("C leads", |it| it.world.cluster.leaders(GROUP) == [it.c])?;
    story.world.run_for(A_MOMENT)?;
    assert!(b_catches_up_from_the_log(&mut story)?);
    story.world.recover_and_judge()
}

#[test]
fn a_follower_that_stays_away_does_not_take_the_log_past_its_limit() -> Judgement {
    let mut story = story()?;
    let Story { leader, b, c, .. } = story;
    story.world.cluster.kill(b);
    let largest = write(&mut story, 5 * WRITES, [leader, c])?;
    assert!(largest.iter().all(|&bytes| bytes < LIMIT_BYTES), "{largest:?}");
    assert!(!b_catches_up_from_the_log(&mut story)?);
    story.world.recover_and_judge()
}

#[test]
fn a_large_group_uses_more_of_the_log_between_its_checkpoints() -> Judgement {
    let shape = Shape { log_bytes: LIMIT_BYTES, usual_log_bytes: 64 << 10, ..Story::shape(1) };
    let mut story = Story::shaped(shape, 0)?;
    story.write(ROWS)?;
    let mut sizes = Vec::new();
    for _ in 0..4 * ROWS {
        story.write(1)?;
        sizes.push(story.bytes_under("checkpoints/", story.leader));
    }
    let longest_rest = sizes.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap_or(0);
    assert!(
        (ROWS / 2..3 * ROWS).contains(&longest_rest),
        "{longest_rest} writes with no checkpoint"
    );
    story.world.recover_and_judge()
}
