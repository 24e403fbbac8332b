//! The bounds of a group's offsets, its lag, and replays of unusual dead letters.

use kore_client::DeadLetter;
use kore_model::{Batch, Event, Header, Offset, Outcome, StreamPartition};
use kore_wire::{CallOptions, pb};

use crate::groups::{GROUP, take};
use crate::support::{Kore, STREAM, TEST_TIMEOUT, until};

#[tokio::test]
async fn an_offset_past_the_end_is_refused() {
    let kore = Kore::start(1).await;
    kore.append_to_each(1).await;
    let reset = async |offset| {
        let offsets = [(StreamPartition(0), Offset(offset))].into();
        kore.client.set_committed_offsets(GROUP, STREAM.into(), &offsets).await
    };
    assert!(reset(2).await.unwrap_err().to_string().contains("past the end"));
    reset(1).await.unwrap();

    let mut member = kore.member().join().await.unwrap();
    take(&mut member, 1).await;
    let mut node = kore.plain(0).await;
    let mut commit_by_grpc = async |offset| {
        let mut commit = member.offset_commit().unwrap();
        commit.partitions[0].offset = Offset(offset);
        let batch = Some(Batch::new().commit_offsets(commit).into());
        node.batch(pb::BatchRequest { batch, options: Some(CallOptions::new(TEST_TIMEOUT).into()) })
            .await
    };
    assert!(commit_by_grpc(2).await.unwrap_err().message().contains("past the end"));
    commit_by_grpc(1).await.unwrap();
}

#[tokio::test]
async fn an_offset_past_the_end_is_refused_in_a_commit_that_a_program_has_built() {
    let kore = Kore::start(3).await;
    kore.append_to_each(1).await;
    let mut member = kore.member().join().await.unwrap();
    take(&mut member, 1).await;
    let batch = |offset| {
        let mut commit = member.offset_commit().unwrap();
        commit.partitions[0].offset = Offset(offset);
        Batch::new().commit_offsets(commit)
    };
    let (past, sound) = (batch(2), batch(1));
    assert!(
        kore.client.commit(past.clone()).await.unwrap_err().to_string().contains("past the end")
    );
    assert!(matches!(kore.client.commit_outcome(past).await, Outcome::NotAttempted(_)));
    kore.client.commit(sound).await.unwrap();
}

#[tokio::test]
async fn an_empty_group_lags_by_the_events_of_partitions_that_have_no_offset() {
    let kore = Kore::start(1).await;
    kore.append_to_each(2).await;
    kore.member().join().await.unwrap().leave().await.unwrap();
    let lag = kore.client.describe_group(GROUP).await.unwrap().lag();
    assert_eq!(lag, Some(2 * u64::from(Kore::PARTITIONS)));
}

#[tokio::test]
async fn the_lag_metric_leaves_out_events_that_were_deleted_before_the_group_began() {
    let kore = Kore::start_with_http(1).await;
    kore.append_to_each(2).await;
    kore.run(&format!("stream trim {STREAM} --partition 0 --before 2 --yes")).text();
    let _member = kore.member().join().await.unwrap();
    let (http, kept) = (kore.http(0), 2.0 * f64::from(Kore::PARTITIONS - 1));
    let lag = async || http.metric("kore_group_lag_events").await;
    until("the lag is of the events that are kept", async || lag().await == kept).await;
}

#[tokio::test]
async fn a_replay_passes_many_headers_and_a_lost_original() {
    const LETTERS: u64 = 100;
    let kore = Kore::start(1).await;
    kore.client.create_stream("dead", Some(1), Default::default()).await.unwrap();
    let headers = vec![Header { name: "h".into(), value: None }; 2000];
    let event = Some(Event { headers, ..Event::new("key", "value") });
    for event in [None].into_iter().chain((0..LETTERS).map(|_| event.clone())) {
        let letter = DeadLetter {
            stream: STREAM.into(),
            partition: StreamPartition(0),
            offset: Offset(1000),
            group: GROUP.into(),
            attempts: 1,
            error: String::new(),
            event,
        };
        kore.client.append("dead", letter.encode()).await.unwrap();
    }
    let replay = || kore.client.replay_dead_letters("replay".into(), "dead".into(), STREAM.into());
    let error = replay().await.unwrap_err().to_string();
    assert!(error.contains("1 of 101 letters could not be replayed"), "{error}");
    assert_eq!(replay().await, Ok(0));
    assert_eq!(kore.client.end_offset(STREAM, StreamPartition(0)).await, Ok(Offset(LETTERS)));
}

/// Only Kafka's groups expire.
#[tokio::test]
async fn a_group_that_a_native_reset_creates_is_native() {
    let kore = Kore::start(1).await;
    kore.run("group reset ledger payments --to-end").text();
    let summary = kore.client.describe_group(GROUP).await.unwrap().description.summary;
    assert_eq!(summary.protocol_type, kore_client::GroupSummary::NATIVE);
}

/// A processor of 0.2.0 announces each call of its handler with such a request. It takes `malformed`
/// for its event's failure, and makes a dead letter.
#[tokio::test]
async fn a_group_request_of_an_unknown_kind_is_refused_as_incompatible() {
    use kore_wire::pb::{self, call::Request, call_response::Response};

    let kore = Kore::start(1).await;
    let (mut node, unknown) =
        (kore.plain(0).await, pb::GroupRequest { group: GROUP.into(), ..Default::default() });
    let refusal = pb::GroupResponse::from(Err(kore_client::GroupError::Incompatible));
    assert_eq!(node.group(unknown.clone()).await.unwrap().into_inner(), refusal);

    let call = pb::Call { request: Some(Request::Group(unknown.into())), ..Default::default() };
    let mut responses = node.pipeline(futures::stream::iter([call])).await.unwrap().into_inner();
    let response = responses.message().await.unwrap().unwrap().response;
    assert_eq!(response, Some(Response::Group(refusal.into())));
}
