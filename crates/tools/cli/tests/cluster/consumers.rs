//! What an application can do with its consumer: restart as itself, pause, seek, and hear of
//! rebalances and of failed automatic commits.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_client::{
    AbortReason, Add, Batch, CommitFailure, Consumer, Error, GroupError, Invalid, NotAttempted,
    Offset, Polled, Start, StreamPartition,
};

use crate::groups::{GROUP, counting, poll_until_it_holds, take};
use crate::support::{Kore, STREAM, TEST_TIMEOUT, key, soon, until};

const FIRST: StreamPartition = StreamPartition(0);

fn owned(consumer: &Consumer) -> BTreeSet<StreamPartition> {
    consumer.partitions().iter().map(|it| it.partition).collect()
}

async fn notice(consumer: &mut Consumer) -> Polled {
    soon(consumer.poll_with_notices()).await.unwrap()
}

#[tokio::test]
async fn a_static_member_gets_its_partitions_back_and_its_predecessor_is_fenced() {
    let kore = Kore::start(3).await;
    // No session times out within the test.
    let member =
        |name: &'static str| kore.member().session_timeout(10 * TEST_TIMEOUT).instance(name).join();
    let (mut old, mut other) = (member("a").await.unwrap(), member("b").await.unwrap());
    poll_until_it_holds(&mut old, 3).await;
    poll_until_it_holds(&mut other, 2).await;
    kore.append_to_each(1).await;
    let (in_hand, others) = (take(&mut old, 3).await, take(&mut other, 2).await);

    let mut new = member("a").await.unwrap();
    let inherited = take(&mut new, 3).await;
    assert_eq!(owned(&new), owned(&old));
    let fenced = old.commit(counting(&in_hand)).await.unwrap_err().failure;
    assert!(matches!(fenced, CommitFailure::Aborted(AbortReason::Fenced { .. })), "{fenced:?}");
    let stopped = loop {
        if let Err(error) = soon(old.poll()).await {
            break error;
        }
    };
    assert_eq!(stopped, Error::Group(GroupError::InstanceReplaced));
    new.commit(counting(&inherited)).await.unwrap();
    other.commit(counting(&others)).await.unwrap();
    assert_eq!(kore.count().await, 5);
    let members = kore.client.describe_group(GROUP).await.unwrap().description.members;
    let instances = BTreeSet::from_iter(members.into_iter().filter_map(|it| it.instance));
    assert_eq!(instances, ["a".into(), "b".into()].into());
}

#[tokio::test]
async fn a_paused_partition_waits_and_a_seek_moves_the_position() {
    let kore = Kore::start(1).await;
    kore.append_to_each(3).await;
    let mut consumer = kore.member().join().await.unwrap();
    consumer.pause([FIRST]);
    assert!(take(&mut consumer, 12).await.iter().all(|it| it.partition != FIRST));
    let offsets = async |consumer: &mut Consumer, count| {
        Vec::from_iter(take(consumer, count).await.iter().map(|it| it.record.offset.0))
    };
    consumer.resume([FIRST]);
    assert_eq!(offsets(&mut consumer, 3).await, [0, 1, 2]);

    // What is sought back over is not committed.
    consumer.seek(FIRST, Start::Offset(Offset(2))).await.unwrap();
    consumer.commit(Batch::new()).await.unwrap();
    assert_eq!(kore.positions().await, [2, 3, 3, 3, 3]);
    assert_eq!(offsets(&mut consumer, 1).await, [2]);

    // A seek behind the committed offset reads again, and leaves that offset alone.
    assert_eq!(consumer.seek(FIRST, Start::OLDEST).await, Ok(Offset(0)));
    consumer.commit(Batch::new()).await.unwrap();
    assert_eq!(kore.positions().await[0], 2);
    assert_eq!(offsets(&mut consumer, 3).await, [0, 1, 2]);

    // A seek after a failed commit outlasts the rewind.
    let overdrawn = Add { delta: -1, floor: Some(0), ceiling: None };
    consumer.commit(Batch::new().add(key("count"), overdrawn)).await.unwrap_err();
    assert_eq!(consumer.seek(FIRST, Start::End).await, Ok(Offset(3)));
    kore.client.append(STREAM, kore.event_on(0, 1)).await.unwrap();
    assert_eq!(offsets(&mut consumer, 1).await, [3]);
    consumer.commit(Batch::new()).await.unwrap();
    assert_eq!(kore.positions().await[0], 4);
}

#[tokio::test]
async fn a_member_hears_of_a_revocation_in_time_to_commit_and_of_a_loss_afterwards() {
    let kore = Kore::start(1).await;
    kore.append_to_each(1).await;
    let mut first = kore.member().join().await.unwrap();
    assert!(matches!(notice(&mut first).await, Polled::Assigned(it) if it.len() == 5));
    let mut in_hand = Vec::new();
    while in_hand.len() < 5 {
        let Polled::Events(events) = notice(&mut first).await else {
            panic!("nothing has changed")
        };
        in_hand.extend(events);
    }
    let mut second =
        kore.member().release_timeout(Duration::from_millis(200)).join().await.unwrap();
    let Polled::Revoking(revoked) = notice(&mut first).await else { panic!("it must share") };
    first.commit(counting(&in_hand)).await.unwrap();
    assert!(first.poll().await.unwrap().is_empty());
    assert_eq!(notice(&mut second).await, Polled::Assigned(revoked.clone()));
    assert!(second.partitions().iter().all(|it| it.start == Start::Offset(Offset(1))));

    // The second is removed, for it does not poll when others need one of its partitions.
    let _others =
        futures::future::try_join_all((0..3).map(|_| kore.member().join())).await.unwrap();
    let description = async || kore.client.describe_group(GROUP).await.unwrap().description;
    until("the second is removed", async || {
        description().await.members.iter().all(|it| it.member != *second.member())
    })
    .await;
    loop {
        match notice(&mut second).await {
            Polled::Lost(lost) => break assert!(lost.iter().all(|it| revoked.contains(it))),
            // It may hear of the revocation that it missed first, and then of the rest.
            Polled::Revoking(_) => {}
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn a_failed_automatic_commit_is_reported() {
    let mut kore = Kore::start(1).await;
    kore.append_to_each(1).await;
    let mut consumer = kore
        .client
        .with_timeout(Duration::from_secs(2))
        .consumer(GROUP, STREAM)
        .session_timeout(TEST_TIMEOUT)
        .auto_commit_interval(Duration::from_millis(20))
        .join()
        .await
        .unwrap();
    while !matches!(notice(&mut consumer).await, Polled::Events(_)) {}
    kore.nodes.freeze(0);
    while !matches!(notice(&mut consumer).await, Polled::AutoCommitFailed(_)) {}
    kore.nodes.thaw(0);

    // With every partition paused, only the commit can find that the stream has gone.
    kore.append_to_each(1).await;
    while !matches!(notice(&mut consumer).await, Polled::Events(_)) {}
    consumer.pause((0..Kore::PARTITIONS).map(StreamPartition));
    kore.client.drop_stream(STREAM).await.unwrap();
    let error = soon(async {
        loop {
            if let Err(error) = consumer.poll().await {
                break error;
            }
        }
    });
    let error = error.await;
    assert!(
        matches!(
            error,
            Error::NotAttempted(NotAttempted::Invalid(Invalid::UnknownStream(_)))
                | Error::Aborted(AbortReason::Dropped)
        ),
        "{error}"
    );
}
