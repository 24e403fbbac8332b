//! Replays are served by followers, and lose nothing by it.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use kore_client::{ReadPosition, Start};
use kore_model::{Batch, NotAttempted, Offset, StreamPartition};
use kore_wire::{Push, TailRequest, TailRole, pb};
use tokio::time::sleep;

use crate::support::{Kore, STREAM, committed, soon};

/// Far more than sockets buffer, on top of what counts as a replay.
const EVENTS: u64 = 200_000;
/// Long enough for the node to review a subscription.
const DAWDLE: Duration = Duration::from_millis(300);

async fn start_with_history() -> Kore {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let events = vec![kore.event_on(0, "e".repeat(200)); 1000];
    let batch = events.into_iter().fold(Batch::new(), |batch, event| batch.append(STREAM, event));
    for _ in 0..EVENTS / 1000 {
        committed(kore.client.commit_outcome(batch.clone()).await);
    }
    kore
}

fn from(offset: Offset) -> Vec<ReadPosition> {
    vec![ReadPosition { partition: StreamPartition(0), start: Start::Offset(offset) }]
}

/// Reads from one node until it stops the partition. Returns how far that was, and why.
async fn read_until_stopped(
    kore: &Kore,
    node: usize,
    role: TailRole,
    mut next: Offset,
) -> (Offset, NotAttempted) {
    let (stream, from) = (STREAM.into(), from(next));
    let request = TailRequest { stream, stream_id: None, from, decoded: false, role };
    let pushes = kore.plain(node).await.tail(pb::TailRequest::from(request)).await;
    let mut pushes = pushes.unwrap().into_inner();
    sleep(DAWDLE).await;
    loop {
        let mut push = Push::try_from(soon(pushes.message()).await.unwrap().unwrap()).unwrap();
        for page in push.pages {
            assert_eq!(std::mem::replace(&mut next, page.next), page.first);
        }
        if let Some(stop) = push.stops.pop() {
            return (next, stop.reason);
        }
    }
}

#[tokio::test]
async fn a_leader_refers_a_replay_to_a_follower_which_sends_it_back_once_it_has_caught_up() {
    let kore = start_with_history().await;
    let (referred_at, why) = read_until_stopped(&kore, 0, TailRole::Leader, Offset(0)).await;
    assert!(matches!(why, NotAttempted::Busy { .. }) && referred_at > Offset(0), "{why}");
    let (returned_at, why) = read_until_stopped(&kore, 1, TailRole::Follower, referred_at).await;
    assert!(matches!(why, NotAttempted::NotLeader { .. }) && returned_at > referred_at, "{why}");
}

#[tokio::test]
async fn a_replay_that_is_referred_to_a_frozen_follower_misses_nothing() {
    let mut kore = start_with_history().await;
    kore.nodes.freeze(1);
    // Each picks one of the two followers at random.
    let replays = (0..6).map(async |_| {
        let tail = kore.stranger().await.tail_from(STREAM, from(Offset(0))).await.unwrap();
        sleep(DAWDLE).await;
        let follows = async |due, it: kore_client::ConsumerRecord| {
            assert_eq!(it.record.offset, Offset(due));
            Ok(due + 1)
        };
        assert_eq!(soon(tail.take(EVENTS as usize).try_fold(0, follows)).await, Ok(EVENTS));
    });
    join_all(replays).await;
}
