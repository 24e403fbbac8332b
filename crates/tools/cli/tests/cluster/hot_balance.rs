//! A node moves the home of batches that contend for a counter with a change stream.

use std::time::Duration;

use futures::future::join_all;
use kore_model::{Add, Batch, CopyDate, Key, NotAttempted, RequestId, Response, UnknownOutcome};
use kore_wire::status::from_result;
use kore_wire::{CallOptions, CallResponse, pb};

use crate::changes::{HOLDS, with_holds};
use crate::support::{Kore, STREAM, TEST_TIMEOUT, committed, until};

const BURST: usize = 32;

fn balance(kore: &Kore) -> Key {
    Key::new(HOLDS, kore.key_on(1, "balance").bytes)
}

/// Sends direct payments at once to a node that leads neither their own home nor the balance's. So only those
/// that it has moved get any answer but a redirect. Returns the first such payments.
async fn moved_payments(kore: &Kore, date: Option<CopyDate>) -> Vec<(Batch, Response)> {
    let (node, mut moved) = (kore.plain(2).await, Vec::new());
    let pay = async |_| {
        let name = rand::random::<u64>().to_string();
        let batch = Batch::new()
            .escrow(balance(kore), Add { floor: Some(0), ..Add::unbounded(1) })
            .append(STREAM, kore.event_on(0, &name))
            .with_id(RequestId::chosen(name.into(), Duration::from_secs(3600)));
        let options = CallOptions { direct: true, date, ..CallOptions::new(TEST_TIMEOUT) };
        let call =
            pb::BatchRequest { batch: Some(batch.clone().into()), options: Some(options.into()) };
        let answer = from_result(node.clone().batch(call).await).unwrap();
        (batch, CallResponse::try_from(answer).unwrap().response)
    };
    until("a payment is moved", async || {
        moved = join_all((0..BURST).map(&pay)).await;
        moved.retain(|(_, it)| {
            !matches!(it, Response::NotAttempted(NotAttempted::NotLeader { .. }))
        });
        !moved.is_empty()
    })
    .await;
    moved
}

#[tokio::test]
async fn a_moved_batch_commits_once_and_a_retry_at_its_own_home_gets_its_receipt() {
    let mut kore = with_holds(3).await;
    kore.settle().await;
    let moved = moved_payments(&kore, None).await;
    for (batch, response) in &moved {
        let at_own_home = Batch { home: Some(Default::default()), ..batch.clone() };
        let receipt = committed(kore.client.commit_outcome(at_own_home).await);
        let record = &kore.replay(0).await[receipt.events[0].offset.0 as usize];
        assert_eq!(record.event, batch.events[0].event);
        if let Response::Final(outcome) = response {
            assert_eq!(*outcome, Ok(receipt));
        }
    }
    assert_eq!(kore.value(&balance(&kore)).await.unwrap(), moved.len().to_string());
}

#[tokio::test]
async fn a_late_copy_is_too_old_even_if_its_home_is_moved() {
    let mut kore = with_holds(3).await;
    kore.settle().await;
    until("a moved copy is too old", async || {
        let moved = moved_payments(&kore, Some(CopyDate::UNKNOWN)).await;
        assert_eq!(kore.value(&balance(&kore)).await, None);
        moved.iter().any(|(_, it)| *it == Response::Unknown(UnknownOutcome::TooOld))
    })
    .await;
}
