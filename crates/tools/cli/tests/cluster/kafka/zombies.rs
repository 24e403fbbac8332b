//! A transaction that names no member is refused if it can be a zombie's, and otherwise commits.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::LeaveGroupRequest;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kore_model::Offset;

use super::kip848::join;
use super::transactions::{GROUP, Member, Producer, insist};
use super::wire::*;
use crate::support::Kore;

async fn producer(kore: &Kore, name: &'static str) -> Producer {
    Producer::named(Wire::to(kore, 0).await, name, true, 600_000).await
}

async fn pay(by: &mut Producer, member: Option<&Member>, offset: i64) -> Result<(), Code> {
    by.send(1, &events(["paid"])).await?;
    by.send_offset(member, offset).await?;
    by.end(true).await
}

#[tokio::test]
async fn a_pool_commits_out_of_order_until_its_member_has_left() {
    let kore = Kore::start(1).await;
    let (mut wire, mut member) = (Wire::to(&kore, 0).await, Member::default());
    let mut pool = [producer(&kore, "a").await, producer(&kore, "b").await];
    let mut unused = producer(&kore, "c").await;
    member.join(&mut wire, &[0]).await;
    assert_eq!(pay(&mut pool[1], None, 2).await, Ok(()));
    assert_eq!(pay(&mut pool[0], None, 1).await, Ok(()));

    member.leave(&mut wire).await;
    let mut successor = Member::default();
    successor.join(&mut wire, &[0]).await;
    assert_eq!(pay(&mut producer(&kore, "d").await, Some(&successor), 3).await, Ok(()));
    for zombie in [&mut pool[0], &mut unused] {
        assert_eq!(pay(zombie, None, 3).await, Err(Code::IllegalGeneration));
    }
    assert_eq!(kore.end(1).await, Offset(3));
}

#[tokio::test]
async fn a_removed_member_that_only_then_takes_its_transactional_id_is_refused() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let first = join(GROUP, "old").with_instance_id(Some(text("till")));
    insist(&mut wire, 1, &first, |it| it.error_code).await.unwrap();
    let removed = vec![MemberIdentity::default().with_group_instance_id(Some(text("till")))];
    let remove = LeaveGroupRequest::default().with_group_id(text(GROUP)).with_members(removed);
    insist(&mut wire, 3, &remove, |it| it.error_code).await.unwrap();
    insist(&mut wire, 1, &join(GROUP, "new"), |it| it.error_code).await.unwrap();
    assert_eq!(pay(&mut producer(&kore, "a").await, None, 1).await, Ok(()));
    assert_eq!(pay(&mut producer(&kore, "b").await, None, 1).await, Err(Code::IllegalGeneration));
}
