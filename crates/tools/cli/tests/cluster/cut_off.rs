//! Readers that first meet a former leader, which its peers could not reach.

use std::time::Duration;

use futures::StreamExt;
use kore_client::{Client, Error, ReadPosition};
use kore_local::{Options, network};
use kore_model::{Append, Batch, Event, NotAttempted, Retention, StreamPartition};
use kore_wire::pb::kore_client::KoreClient;
use kore_wire::{Push, TailRequest, TailRole, pb};
use tonic::transport::Channel;

use crate::support::{Kore, STREAM, TEST_TIMEOUT, soon, until};

/// It led the control group and the stream's first partition.
const CUT_OFF: usize = 0;

/// Returns `None` once it has run the test in a network of its own.
async fn with_a_node_cut_off(test: &str) -> Option<Kore> {
    if !network::is_enclosed() {
        network::run_test_enclosed(&format!("cut_off::{test}"));
        return None;
    }
    let hosts = network::build(3).unwrap();
    let mut kore = Kore::start_with(Options { hosts, ..Kore::options(3) }).await;
    kore.settle().await;
    network::isolate(CUT_OFF, 3).unwrap();
    until("it knows no leader", async || {
        let status = kore.client.node_status(kore.nodes.address(CUT_OFF)).await.unwrap();
        status.replicas.iter().all(|it| it.leader.is_none())
    })
    .await;
    Some(kore)
}

async fn connect(kore: &Kore) -> Client {
    Client::builder().timeout(TEST_TIMEOUT).connect([kore.nodes.address(CUT_OFF)]).await.unwrap()
}

async fn append(client: &Client) {
    let (partition, event) = (Some(StreamPartition(0)), Event::new("key", "paid"));
    let events = vec![Append { stream: STREAM.into(), partition, event }];
    client.commit(Batch { events, ..Batch::new() }).await.unwrap();
}

async fn make_again(client: &Client) {
    client.drop_stream(STREAM).await.unwrap();
    client.create_stream(STREAM, None, Retention::default()).await.unwrap();
    append(client).await;
}

fn first_partition() -> Vec<ReadPosition> {
    ReadPosition::from_first_event(0..1)
}

/// Returns why the node stops a tail of the first partition, or `None` if it gives a page.
async fn refusal(node: &mut KoreClient<Channel>, role: TailRole) -> Option<NotAttempted> {
    let (stream, from) = (STREAM.into(), first_partition());
    let request = TailRequest { stream, stream_id: None, from, decoded: false, role };
    let pushes = node.tail(pb::TailRequest::from(request)).await;
    let mut pushes = pushes.unwrap().into_inner();
    loop {
        let push = Push::try_from(soon(pushes.message()).await.unwrap().unwrap()).unwrap();
        if !push.pages.is_empty() {
            return None;
        }
        if let Some(stop) = push.stops.into_iter().next() {
            return Some(stop.reason);
        }
    }
}

#[tokio::test]
async fn a_tail_goes_on_to_the_new_leader() {
    let Some(kore) = with_a_node_cut_off("a_tail_goes_on_to_the_new_leader").await else { return };
    append(&kore.client.with_timeout(TEST_TIMEOUT)).await;
    let refusal = refusal(&mut kore.plain(CUT_OFF).await, TailRole::Leader).await.unwrap();
    assert!(matches!(refusal, NotAttempted::NotLeader { .. }), "{refusal}");
    let mut pages = connect(&kore).await.tail_pages(STREAM, first_partition()).await.unwrap();
    assert_eq!(soon(pages.next()).await.unwrap().unwrap().end.0, 1);
}

#[tokio::test]
async fn no_tail_is_denied_a_stream_that_was_made_again() {
    let test = "no_tail_is_denied_a_stream_that_was_made_again";
    let Some(kore) = with_a_node_cut_off(test).await else { return };
    let reader = connect(&kore).await;
    make_again(&kore.client.with_timeout(TEST_TIMEOUT)).await;

    let mut tail = reader.tail_from(STREAM, first_partition()).await.unwrap();
    assert_eq!(soon(tail.next()).await.unwrap().unwrap().record.offset.0, 0);
}

/// Returns a client that can get no map but one from before the stream was made again.
async fn with_only_a_stale_node() -> (Kore, Client) {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    until("the node has the stream", async || {
        let client = Client::builder().timeout(TEST_TIMEOUT).connect([kore.nodes.address(2)]).await;
        client.is_ok_and(|it| it.map().catalog.stream(&STREAM.into()).is_ok())
    })
    .await;
    kore.nodes.stop(2).unwrap();
    make_again(&kore.client.with_timeout(TEST_TIMEOUT)).await;
    (0..2).for_each(|node| kore.nodes.stop(node).map(drop).unwrap());
    kore.nodes.restart(2).unwrap();
    let connect =
        async || Client::builder().timeout(TEST_TIMEOUT).connect([kore.nodes.address(2)]).await;
    until("it is up", async || connect().await.is_ok()).await;
    let client = connect().await.unwrap();
    (kore, client)
}

#[tokio::test]
async fn no_tail_is_denied_a_remade_stream_while_the_control_group_is_silent() {
    let (mut kore, client) = with_only_a_stale_node().await;
    let tail = client.tail_from(STREAM, first_partition()).await;

    (0..2).for_each(|node| kore.nodes.restart(node).unwrap());
    let first = async { soon(tail?.next()).await.unwrap() }.await;
    assert!(first.as_ref().err().is_none_or(Error::is_retryable), "{first:?}");
    let mut tail = client.tail_from(STREAM, first_partition()).await.unwrap();
    assert_eq!(soon(tail.next()).await.unwrap().unwrap().record.offset.0, 0);
}

#[tokio::test]
async fn no_member_is_denied_a_remade_stream_while_the_control_group_is_silent() {
    let (mut kore, client) = with_only_a_stale_node().await;
    let restart = async {
        // A member waits 5 s for the control group, and then for its coordinator.
        tokio::time::sleep(Duration::from_secs(10)).await;
        (0..2).for_each(|node| kore.nodes.restart(node).unwrap());
    };
    let (member, ()) = tokio::join!(client.consumer("ledger", STREAM).join(), restart);
    let mut member = member.unwrap();
    let mut first = Ok(Vec::new());
    while first.as_ref().is_ok_and(Vec::is_empty) {
        first = soon(member.poll()).await;
    }
    assert_eq!(first.unwrap()[0].record.offset.0, 0);
}

#[tokio::test]
async fn no_tail_of_pages_is_denied_a_remade_stream_by_a_stale_map() {
    let (mut kore, client) = with_only_a_stale_node().await;
    let mut pages = client.tail_pages(STREAM, first_partition()).await.unwrap();
    (0..2).for_each(|node| kore.nodes.restart(node).unwrap());
    let first = soon(pages.next()).await.unwrap();
    assert!(first.as_ref().err().is_none_or(Error::is_retryable), "{first:?}");
}

/// The requests wait in the node's sockets while it is frozen, so they come before the new map.
#[tokio::test]
async fn a_node_that_wakes_does_not_deny_a_remade_stream_to_its_own_readers() {
    let mut kore = Kore::start_with_http(3).await;
    let client = kore.client.with_timeout(TEST_TIMEOUT);
    for node in 0..3 {
        kore.settle().await;
        let (http, mut plain) = (kore.http(node), kore.plain(node).await);
        kore.nodes.freeze(node);
        make_again(&client).await;
        let over_http = async {
            match http.lines("/v1/streams/payments/tail?partitions=0:0").await {
                Ok(mut lines) => {
                    let line = lines.next().await.unwrap();
                    assert!(line["type"] == "start" || line["retryable"] == true, "{line}");
                }
                Err(status) => assert!(status.to_string().starts_with("503"), "{status}"),
            }
        };
        let thaw = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            kore.nodes.thaw(node);
        };
        let (refusal, ..) = tokio::join!(refusal(&mut plain, TailRole::Any), over_http, thaw);
        assert!(refusal.as_ref().is_none_or(NotAttempted::is_retryable), "{refusal:?}");
    }
}
