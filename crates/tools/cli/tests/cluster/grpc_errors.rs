//! A plain gRPC caller that checks only for an error never takes a failure for a success.

use kore_model::{AbortReason, Batch, Expect, FoundState, Key, Response};
use kore_wire::status::from_result;
use kore_wire::{CallResponse, pb};
use tonic::Code;

use crate::support::{Kore, STREAM, TEST_TIMEOUT, key};

fn options() -> Option<pb::CallOptions> {
    Some(pb::CallOptions { timeout_ms: TEST_TIMEOUT.as_millis() as u32, ..Default::default() })
}

#[tokio::test]
async fn a_lost_claim_a_mistyped_table_and_an_empty_tail_are_errors() {
    let kore = Kore::start(3).await;
    let mut node = kore.plain(0).await;
    for (name, bytes, is_shown) in [("small", 100, true), ("large", 60_000, false)] {
        let claim = Batch::new().expect(key(name), Expect::Absent).put(key(name), vec![7; bytes]);
        let request = pb::BatchRequest { batch: Some(claim.into()), options: options() };
        node.batch(request.clone()).await.unwrap();
        let lost = node.batch(request).await.unwrap_err();
        assert_eq!(lost.code(), Code::Aborted);
        assert!(lost.message().contains(&format!("`{name}` in orders")), "{lost}");

        let details = CallResponse::try_from(from_result(Err(lost)).unwrap()).unwrap();
        assert!(details.generated_id.is_some());
        let Response::Final(Err(AbortReason::ConditionFailed { found, .. })) = details.response
        else {
            panic!("{details:?}")
        };
        assert!(matches!(found, FoundState::Present { value, .. } if value.is_some() == is_shown));
    }

    let get = |key: Key| pb::GetRequest { key: Some(key.into()), options: options() };
    node.get(get(key("absent"))).await.unwrap();
    let mistyped = node.get(get(Key::new("ordres", "small"))).await.unwrap_err();
    assert_eq!(mistyped.code(), Code::InvalidArgument);
    assert!(mistyped.message().contains("no table named `ordres`"), "{mistyped}");

    let empty = pb::TailRequest { stream: STREAM.into(), ..Default::default() };
    assert_eq!(node.tail(empty).await.unwrap_err().code(), Code::InvalidArgument);
}
