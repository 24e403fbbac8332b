//! A group that has had members refuses a transaction whose offsets name none, unless its setting accepts them.

use kafka_protocol::ResponseError as Code;
use kore_model::Offset;

use super::kip848::configure;
use super::transactions::{GROUP, Member, Producer, committed, insist};
use super::wire::*;
use crate::support::Kore;

const REMEDY: &str = "kore group alter ledger --unnamed-offsets accept";

async fn pay(by: &mut Producer, member: Option<&Member>, offset: i64) -> Result<(), Code> {
    by.send(1, &events(["paid"])).await?;
    by.send_offset(member, offset).await?;
    by.end(true).await
}

#[tokio::test]
async fn unnamed_offsets_are_refused_from_the_first_member_on_even_after_a_restart_or_a_deletion() {
    let mut kore = Kore::start(1).await;
    let (mut wire, mut member) = (Wire::to(&kore, 0).await, Member::default());
    let mut producer = Producer::new(&kore, true).await;
    assert_eq!(pay(&mut producer, None, 1).await, Ok(()));
    member.join(&mut wire, &[0]).await;
    assert!(!kore.run("group describe ledger").text().contains(REMEDY));
    assert_eq!(pay(&mut producer, None, 2).await, Err(Code::UnknownMemberId));
    producer.end(false).await.unwrap();
    assert_eq!(pay(&mut producer, Some(&member), 2).await, Ok(()));
    member.leave(&mut wire).await;
    assert!(std::fs::read_to_string(kore.nodes.log_file(0)).unwrap().contains(REMEDY));

    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
    assert!(kore.run("group describe ledger").text().contains(REMEDY));
    let mut producer = Producer::new(&kore, false).await;
    assert_eq!(pay(&mut producer, None, 3).await, Err(Code::UnknownMemberId));
    assert_eq!(producer.end(true).await, Err(Code::ProducerFenced));
    assert_eq!((kore.end(1).await, committed(&mut producer.wire).await), (Offset(2), 2));

    kore.client.delete_group(GROUP).await.unwrap();
    let mut producer = Producer::new(&kore, false).await;
    assert_eq!(pay(&mut producer, None, 3).await, Err(Code::UnknownMemberId));
}

#[tokio::test]
async fn a_member_id_with_a_negative_generation_is_unnamed_only_in_an_empty_group() {
    let kore = Kore::start(1).await;
    let (mut producer, self_assigned) = (Producer::new(&kore, true).await, Member(text("own"), -1));
    assert_eq!(pay(&mut producer, Some(&self_assigned), 1).await, Ok(()));
    let mut member = Member::default();
    member.join(&mut producer.wire, &[0]).await;
    kore.client.accept_unnamed_offsets(GROUP, true).await.unwrap();
    let fenced = Member(member.0.clone(), -1);
    assert_eq!(pay(&mut producer, Some(&fenced), 2).await, Err(Code::IllegalGeneration));
    member.leave(&mut producer.wire).await;
    assert_eq!(pay(&mut producer, Some(&self_assigned), 2).await, Ok(()));
    kore.client.accept_unnamed_offsets(GROUP, false).await.unwrap();
    assert_eq!(pay(&mut producer, Some(&self_assigned), 3).await, Err(Code::UnknownMemberId));
}

#[tokio::test]
async fn a_group_that_accepts_unnamed_offsets_still_fences_them_at_a_change_of_owner() {
    let kore = Kore::start(1).await;
    assert_eq!(kore.run(&REMEDY[5..]).text(), "altered group ledger\n");
    let (mut wire, mut member) = (Wire::to(&kore, 0).await, Member::default());
    let mut pool = Vec::new();
    for name in ["a", "b"] {
        pool.push(Producer::named(Wire::to(&kore, 0).await, name, true, 600_000).await);
    }
    member.join(&mut wire, &[0]).await;
    pool[0].send_offset(None, 9).await.unwrap();
    member.leave(&mut wire).await;
    Member::default().join(&mut wire, &[0]).await;
    assert_eq!(pool[0].end(true).await, Err(Code::ProducerFenced));
    pool[0].end(false).await.unwrap();
    assert_eq!(pay(&mut pool[1], None, 2).await, Ok(()));
    assert_eq!(pay(&mut pool[0], None, 1).await, Ok(()));
    assert_eq!(kore.run("group describe ledger --json").json()["accepts_unnamed_offsets"], true);

    for (value, expected) in [("no", Err(Code::InvalidConfig)), ("refuse", Ok(()))] {
        let change = configure(GROUP, &[("unnamed.offsets", value)]);
        let changed = insist(&mut wire, 1, &change, |it| it.responses[0].error_code).await;
        assert_eq!(changed.map(drop), expected);
    }
    assert_eq!(pay(&mut pool[0], None, 3).await, Err(Code::UnknownMemberId));
}
