//! Each replica applies retention on its own. That their starts differ stops no reader.

use std::fs;
use std::time::{Duration, Instant};

use futures::StreamExt;
use kafka_protocol::ResponseError as Code;
use kore_client::{Fetch, Page, Start};
use kore_local::Options;
use kore_model::{Invalid, NotAttempted, Offset, StreamPartition};
use kore_wire::pb;
use tokio::time::sleep;

use super::admin::delete_before;
use super::wire::*;
use crate::support::{Kore, STREAM, soon, until};

/// Node 0 leads partition 0, which has ten events. Each node's retention has come to its start.
async fn with_starts(starts: [u64; 3]) -> Kore {
    let own_flags = ["a", "b", "c"].map(|rack| vec![format!("--rack={rack}")]).into();
    let mut kore = Kore::start_with(Options { own_flags, ..Kore::options(3) }).await;
    for value in 0..10 {
        kore.client.append(STREAM, kore.event_on(0, value)).await.unwrap();
    }
    let id = kore.client.stream(&STREAM.into()).await.unwrap().id.0;
    kore.settle().await;
    kore.nodes.kill_all();
    for (node, start) in starts.into_iter().enumerate() {
        fs::write(kore.nodes.data_dir(node).join(format!("events/{id}-0.999.{start}.floor")), "")
            .unwrap();
        kore.nodes.restart(node).unwrap();
    }
    kore.settle().await;
    for (node, start) in starts.into_iter().enumerate() {
        until("it has that start", async || first(&kore, node, Start::OLDEST).await == Ok(start))
            .await;
    }
    kore
}

async fn first(kore: &Kore, node: usize, start: Start) -> Result<u64, NotAttempted> {
    let fetch = Fetch { direct: true, ..Fetch::new(STREAM, StreamPartition(0), start) };
    let response = kore.plain(node).await.fetch(pb::FetchRequest::from(fetch)).await.unwrap();
    let page: Result<Page, _> = response.into_inner().try_into().unwrap();
    page.map(|it| it.first.0)
}

/// Fetches as Java's client does in rack b, which believes only the leader that an offset is out of range.
async fn from_rack_b(kore: &Kore, offset: i64) -> Result<i64, Code> {
    let request = fetch(&[(0, offset)]).with_rack_id(text("b")).with_max_wait_ms(0);
    let mut answer = Wire::to(kore, 0).await.fetch(&request).await.remove(0);
    if answer.preferred_read_replica.0 == 2 {
        answer = Wire::to(kore, 1).await.fetch(&request).await.remove(0);
        result(answer.error_code).map_err(|_| Code::NotLeaderOrFollower)?;
    }
    result(answer.error_code)?;
    let offsets = records(&answer).into_iter().map(|it| it.offset);
    offsets.filter(|&it| it >= offset).min().ok_or(Code::RequestTimedOut)
}

#[tokio::test]
async fn a_client_with_a_rack_gets_an_offset_or_hears_from_the_leader_that_it_is_out_of_range() {
    let kore = with_starts([4, 6, 2]).await;
    let gone = Err(Code::OffsetOutOfRange);
    for (offset, due) in [(1, gone), (2, Ok(2)), (4, Ok(4)), (6, Ok(6)), (11, gone)] {
        until(&format!("offset {offset}"), async || from_rack_b(&kore, offset).await == due).await;
    }
}

#[tokio::test]
async fn every_replica_serves_what_any_has_kept_unless_it_was_deleted_on_request() {
    let mut kore = with_starts([4, 6, 2]).await;
    let at = |offset| Start::Offset(Offset(offset));
    let dropped = |asked, first| {
        Err(Invalid::OffsetDropped { asked: Offset(asked), first: Offset(first) }.into())
    };
    for node in 0..3 {
        until("it serves it", async || first(&kore, node, at(2)).await == Ok(2)).await;
    }
    until("the leader tails it", async || {
        let mut tail = kore.client.tail(STREAM, at(2)).await.unwrap();
        let is_served = soon(tail.next()).await.unwrap().is_ok();
        is_served && first(&kore, 0, at(1)).await == dropped(1, 4)
    })
    .await;

    // The last replica gets the question and the deletion at once.
    kore.nodes.freeze(2);
    let mut wire = Wire::to(&kore, 0).await;
    until("they are deleted", async || {
        wire.call(2, &delete_before(3)).await.topics[0].partitions[0].error_code == 0
    })
    .await;
    kore.nodes.thaw(2);
    assert_ne!(first(&kore, 0, at(2)).await, Ok(2));
    until("it serves the rest", async || first(&kore, 0, at(3)).await == Ok(3)).await;
}

#[tokio::test]
async fn a_page_from_a_peer_that_lags_does_not_end_before_an_acknowledged_event() {
    let mut kore = with_starts([4, 6, 2]).await;
    for _ in 0..3 {
        until("it serves it", async || {
            // The only replica that has the offset gets the question and a new event at once.
            kore.nodes.freeze(2);
            let last = kore.client.append(STREAM, kore.event_on(0, "new")).await.unwrap().offset;
            let mut leader = kore.plain(0).await;
            let thaw = async {
                sleep(Duration::from_millis(100)).await;
                kore.nodes.thaw(2);
            };
            let fetch = Fetch::new(STREAM, StreamPartition(0), Start::Offset(Offset(2)));
            let (response, ()) = tokio::join!(leader.fetch(pb::FetchRequest::from(fetch)), thaw);
            let page: Result<Page, _> = response.unwrap().into_inner().try_into().unwrap();
            page.inspect(|it| assert!(it.end > last, "it ends at {}, not after {last}", it.end))
                .is_ok()
        })
        .await;
    }
}

#[tokio::test]
async fn a_consumer_that_goes_on_at_a_follower_gets_no_deleted_record() {
    let kore = with_starts([0; 3]).await;
    let (mut leader, mut follower) = (Wire::to(&kore, 0).await, Wire::to(&kore, 1).await);
    let mut read = async |offset| {
        result(follower.fetch(&fetch(&[(0, offset)]).with_max_bytes(1)).await[0].error_code)
    };
    for offset in [0, 2, 4, 6] {
        until("the follower serves it", async || read(offset).await.is_ok()).await;
        let began = Instant::now();
        let deleted = leader.call(2, &delete_before(offset + 2)).await;
        assert_eq!(deleted.topics[0].partitions[0].error_code, 0);
        // A follower that takes longer counts as down.
        if began.elapsed() < Duration::from_millis(900) {
            assert_eq!(read(offset + 1).await, Err(Code::OffsetOutOfRange));
        }
    }
}
