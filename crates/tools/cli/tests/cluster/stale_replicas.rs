//! A replica that is behind gives no reader an answer from the past.

use kafka_protocol::ResponseError as Code;
use kore_client::{Fetch, Page, ReadPosition, Start};
use kore_control::NodeState;
use kore_local::Options;
use kore_model::{
    Batch, NodeId, NotAttempted, Offset, Retention, StreamPartition, Timestamp, start_offsets,
};
use kore_wire::{Push, TailRequest, TailRole, pb};

use crate::kafka::wire::{self, Wire};
use crate::support::command::finish;
use crate::support::{Kore, STREAM, soon, until};

/// Node 0 leads it.
const FIRST: StreamPartition = StreamPartition(0);
const STALE: usize = 2;

async fn append(kore: &Kore, value: &str) {
    kore.client.commit(Batch::new().append(STREAM, kore.event_on(0, value))).await.unwrap();
}

async fn ask(kore: &Kore, start: Start) -> Result<Page, NotAttempted> {
    let fetch = Fetch { direct: true, ..Fetch::new(STREAM, FIRST, start) };
    let response = kore.plain(STALE).await.fetch(pb::FetchRequest::from(fetch)).await.unwrap();
    response.into_inner().try_into().unwrap()
}

/// Returns the high watermark that a Kafka fetch from this offset gets.
async fn ask_kafka(wire: &mut Wire, from: i64) -> Result<i64, Code> {
    let data = wire.fetch(&wire::fetch(&[(0, from)]).with_max_wait_ms(0)).await.remove(0);
    wire::result(data.error_code).map(|()| data.high_watermark)
}

/// Freezes the node, and waits until the signal has taken effect.
async fn freeze(kore: &mut Kore, node: usize) {
    kore.nodes.freeze(node);
    let path = format!("/proc/{}/stat", kore.nodes.pid(node).unwrap());
    until("it has stopped", async || std::fs::read_to_string(&path).unwrap().contains(") T "))
        .await;
}

/// Starts a cluster in which every replica has one event.
async fn start() -> Kore {
    let mut kore = Kore::start_with_http(3).await;
    kore.settle().await;
    // A follower writes its commit index down along with a later entry.
    until("the follower has an event", async || {
        append(&kore, "old").await;
        ask(&kore, Start::End).await.is_ok_and(|page| page.end > Offset(5))
    })
    .await;
    kore
}

#[tokio::test]
async fn a_restarted_replica_answers_no_read_until_it_has_caught_up() {
    let mut kore = start().await;
    kore.nodes.kill(STALE);
    append(&kore, "new").await;
    let (end, last) = (kore.end(0).await, kore.replay(0).await.pop().unwrap());
    let after_all = Start::Time(Timestamp(last.time.0 + 1));
    [0, 1].into_iter().for_each(|node| kore.nodes.freeze(node));
    kore.nodes.restart(STALE).unwrap();
    let address = kore.nodes.address(STALE);
    until("the node answers", async || kore.client.node_status(address).await.is_ok()).await;

    for start in [Start::End, after_all, Start::OLDEST, Start::Offset(Offset(0))] {
        let page = ask(&kore, start).await;
        assert!(page.as_ref().is_err_and(NotAttempted::is_retryable), "{start:?} gave {page:?}");
        let (stream, from) = (STREAM.into(), vec![ReadPosition { partition: FIRST, start }]);
        let request =
            TailRequest { stream, stream_id: None, from, decoded: false, role: TailRole::Follower };
        let pushes = kore.plain(STALE).await.tail(pb::TailRequest::from(request)).await;
        let mut pushes = pushes.unwrap().into_inner();
        while let Some(push) = soon(pushes.message()).await.unwrap() {
            assert_eq!(Push::try_from(push).unwrap().pages, [], "{start:?}");
        }
    }
    let path = "/v1/streams/payments/partitions/0/events?from=end";
    assert_eq!(kore.http(STALE).get(path).await.status, 503);
    let mut wire = Wire::to(&kore, STALE).await;
    assert_eq!(ask_kafka(&mut wire, 0).await, Err(Code::NotLeaderOrFollower));

    [0, 1].into_iter().for_each(|node| kore.nodes.thaw(node));
    for start in [Start::End, after_all] {
        let is_right = |page: Page| assert_eq!((page.first, page.end), (end, end));
        until("it serves", async || ask(&kore, start).await.map(is_right).is_ok()).await;
    }
    let is_right = |it| assert_eq!(it, end.0 as i64);
    until("it serves Kafka", async || ask_kafka(&mut wire, 0).await.map(is_right).is_ok()).await;
}

/// The follower still believes in its leader, as it does just after a thaw or a cut.
#[tokio::test]
async fn what_a_leader_confirmed_earlier_does_not_count_for_a_new_reader() {
    let mut kore = start().await;
    let stream_id = Some(kore.client.stream(&STREAM.into()).await.unwrap().id);
    let (mut old, mut new) = (Wire::to(&kore, STALE).await, Wire::to(&kore, STALE).await);
    until("it serves Kafka", async || ask_kafka(&mut old, 0).await.is_ok()).await;
    let mut node = kore.plain(STALE).await;
    for node in [0, 1] {
        freeze(&mut kore, node).await;
    }

    let from = ReadPosition::from_first_event(0..1);
    let role = TailRole::Follower;
    let request = TailRequest { stream: STREAM.into(), stream_id, from, decoded: false, role };
    let tail = async {
        let mut pushes = node.tail(pb::TailRequest::from(request)).await.unwrap().into_inner();
        loop {
            let push = Push::try_from(soon(pushes.message()).await.unwrap().unwrap()).unwrap();
            if !push.pages.is_empty() || !push.stops.is_empty() {
                return push.pages.len();
            }
        }
    };
    // The old connection goes back to the start, so it is a new reader too.
    let answers = tokio::join!(ask_kafka(&mut old, 0), ask_kafka(&mut new, 0), tail);
    assert_eq!(answers, (Err(Code::NotLeaderOrFollower), Err(Code::NotLeaderOrFollower), 0));
}

/// The follower is frozen during each deletion, and the fetch is there when it thaws.
#[tokio::test]
async fn a_follower_serves_no_event_whose_deletion_has_been_acknowledged() {
    let mut kore = start().await;
    let stream = kore.client.stream(&STREAM.into()).await.unwrap().id;
    for _ in 0..10 {
        append(&kore, "new").await;
    }
    let (routing_key, mut node) = (kore.event_on(0, "").key.unwrap(), kore.plain(STALE).await);
    for start in (1..10).map(Offset) {
        until("it serves", async || ask(&kore, Start::End).await.is_ok()).await;
        freeze(&mut kore, STALE).await;
        // The deletion comes after much else, which the follower must save and apply first.
        for _ in 0..4 {
            kore.client.put(kore.key_on(0, "large"), vec![0; 900_000]).await.unwrap();
        }
        let deletion = start_offsets::delete_before(stream, routing_key.clone(), start);
        kore.client.commit(deletion).await.unwrap();
        let fetch = Fetch { direct: true, ..Fetch::new(STREAM, FIRST, Start::OLDEST) };
        kore.nodes.thaw(STALE);
        let response = node.fetch(pb::FetchRequest::from(fetch)).await.unwrap();
        let page: Result<Page, NotAttempted> = response.into_inner().try_into().unwrap();
        assert_eq!(page.map_or(start, |it| it.first), start);
    }
    let is_right = |page: Page| assert_eq!(page.first, Offset(9));
    until("it serves", async || ask(&kore, Start::OLDEST).await.map(is_right).is_ok()).await;
}

#[tokio::test]
async fn a_replica_that_missed_a_drop_does_not_serve_the_old_stream_under_its_name() {
    let mut kore = start().await;
    kore.nodes.kill(STALE);
    kore.client.drop_stream(STREAM).await.unwrap();
    kore.client.create_stream(STREAM, None, Retention::default()).await.unwrap();
    append(&kore, "new").await;
    [0, 1].into_iter().for_each(|node| kore.nodes.freeze(node));
    kore.nodes.restart(STALE).unwrap();
    let address = kore.nodes.address(STALE);
    until("the node answers", async || kore.client.node_status(address).await.is_ok()).await;
    assert!(ask(&kore, Start::OLDEST).await.is_err());

    [0, 1].into_iter().for_each(|node| kore.nodes.thaw(node));
    let is_new = |page: Page| {
        assert!(page.records().map(|it| it.unwrap().event.value).eq([Some("new".into())]));
    };
    until("it serves", async || ask(&kore, Start::OLDEST).await.map(is_new).is_ok()).await;
}

/// The new replicas get the old events so slowly that the move lasts for the whole test.
#[tokio::test]
async fn readers_get_old_and_new_events_while_a_partition_moves_to_other_nodes() {
    let flags = vec!["--log-size=1MiB".into(), "--catch-up-rate=64KiB".into()];
    let options = Options { flags, partitions: 1, reserves_http: true, ..Kore::options(3) };
    let mut kore = Kore::start_with(options).await;
    for _ in 0..400 {
        append(&kore, &"x".repeat(20_000)).await;
    }
    let mut lines = kore.http(STALE).lines("/v1/streams/payments/tail").await.unwrap();
    assert_eq!(lines.next().await.unwrap()["offset"], 400);
    (0..3).for_each(|_| _ = kore.nodes.add().unwrap());
    until("all have joined", async || kore.client.describe().await.unwrap().members.len() == 6)
        .await;
    for node in (1..=3).map(NodeId) {
        until("it drains", async || {
            kore.client.set_node_state(node, NodeState::Draining).await.is_ok()
        })
        .await;
    }
    until("the old replicas have left the Raft group", async || {
        let status = kore.client.status().await;
        let answers = status.members.into_iter().filter_map(|it| it.status.ok());
        let mut replicas = answers.flat_map(|it| it.replicas);
        replicas.any(|it| {
            it.group.data_group().is_some() && it.serving && it.voters.iter().all(|it| it.0 > 3)
        })
    })
    .await;

    append(&kore, "new").await;
    assert_eq!(lines.next().await.unwrap()["value"], "new");
    let old = Fetch::new(STREAM, FIRST, Start::Offset(Offset(300)));
    assert_eq!(kore.client.fetch(old).await.unwrap().first, Offset(300));
}

/// The follower thaws with events that a recovery has lost, and still believes in its leader.
#[tokio::test]
async fn a_leader_in_a_later_epoch_confirms_nothing_for_a_follower_of_an_earlier_one() {
    let mut kore = start().await;
    kore.nodes.kill(0);
    let old = kore.nodes.dir().join("old");
    finish(std::process::Command::new("cp").arg("-a").arg(kore.nodes.data_dir(0)).arg(&old)).text();
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    let end = kore.end(0).await;
    append(&kore, "lost").await;
    until("it has it", async || ask(&kore, Start::End).await.is_ok_and(|it| it.end > end)).await;
    let node = kore.plain(STALE).await;
    freeze(&mut kore, STALE).await;
    (0..2).for_each(|node| kore.nodes.wipe(node).unwrap());
    std::fs::rename(old, kore.nodes.data_dir(0)).unwrap();
    kore.nodes.restart(0).unwrap();
    let line = "cluster recover 2,3 --yes --timeout 5s";
    until("it has recovered", async || kore.run(line).code == 0).await;
    append(&kore, "new").await;

    // This is the follower's question. The race below does not always get as far as that.
    let question = Fetch { direct: true, epoch: Some(1), ..Fetch::new(STREAM, FIRST, Start::End) };
    let response = kore.plain(0).await.fetch(pb::FetchRequest::from(question)).await.unwrap();
    let answer: Result<Page, NotAttempted> = response.into_inner().try_into().unwrap();
    assert!(answer.as_ref().is_err_and(NotAttempted::is_retryable), "{answer:?}");

    let fetch = Fetch { direct: true, ..Fetch::new(STREAM, FIRST, Start::Offset(end)) };
    let ask = async || node.clone().fetch(pb::FetchRequest::from(fetch.clone())).await;
    let thaw = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        kore.nodes.thaw(STALE);
    };
    let (responses, ()) = tokio::join!(futures::future::join_all((0..32).map(|_| ask())), thaw);
    for response in responses.into_iter().flatten() {
        let page: Result<Page, NotAttempted> = response.into_inner().try_into().unwrap();
        for record in page.iter().flat_map(Page::records) {
            assert_eq!(record.unwrap().event.value.unwrap(), "new");
        }
    }
    // It ends by itself once it hears that it has been removed.
    kore.nodes.kill(STALE);
}

/// One node has no replica of the partition, and so relays it.
#[tokio::test]
async fn a_tail_from_the_end_has_every_event_that_commits_after_its_response_begins() {
    let mut kore = Kore::start_with_http(4).await;
    kore.settle().await;
    for round in 0..40 {
        let http = kore.http(round % 4);
        let mut lines = http.lines("/v1/streams/payments/tail").await.unwrap();
        let events = (0..Kore::PARTITIONS).map(|partition| kore.event_on(partition, round));
        let batch = events.fold(Batch::new(), |batch, event| batch.append(STREAM, event));
        kore.client.commit(batch).await.unwrap();
        let mut starts = 0;
        while starts < Kore::PARTITIONS {
            let line = lines.next().await.unwrap();
            if line["type"] == "start" {
                assert_eq!(line["offset"], round, "{line}");
                starts += 1;
            }
        }
    }
}
