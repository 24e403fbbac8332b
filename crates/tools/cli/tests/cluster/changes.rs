//! A change stream has each of its table's changes, and nothing else. The simulator and the fault
//! suite check the same under faults.

use std::time::Duration;

use futures::TryStreamExt;
use kore_client::{Error, Start};
use kore_model::changes::{Change, ChangeKind};
use kore_model::{
    Add, Batch, Condition, Event, Expect, Invalid, Key, NotAttempted, Offset, Outcome, Retention,
    StreamPartition,
};

use crate::support::{Kore, committed, soon};

#[allow(dead_code)]
#[path = "../../../../io/client/examples/authorisations.rs"]
mod authorisations;

pub const HOLDS: &str = "holds";
pub const CHANGES: &str = "hold-changes";

pub async fn with_holds(nodes: usize) -> Kore {
    let kore = Kore::start(nodes).await;
    kore.run("table create holds --changes hold-changes").text();
    kore
}

fn is_malformed(error: &Error) -> bool {
    matches!(error, Error::NotAttempted(NotAttempted::Invalid(Invalid::Malformed(_))))
}

#[tokio::test]
async fn every_kind_of_change_is_published_once_and_in_order() {
    let kore = with_holds(3).await;
    let (client, hold) = (&kore.client, Key::new(HOLDS, "k").routed_by("m7"));
    let mut tail = client.tail(CHANGES, Start::OLDEST).await.unwrap();
    let put = client.put(hold.clone(), "5").await.unwrap();
    client.add(hold.clone(), Add::unbounded(2)).await.unwrap();
    client.compare_and_set(hold.clone(), Expect::Absent, "never").await.unwrap_err();
    let deleted = client.delete(hold.clone()).await.unwrap();
    client.delete(hold.clone()).await.unwrap();
    let timer = client.put_with_ttl(hold.clone(), "due", Duration::from_millis(50)).await.unwrap();

    let mut changes = Vec::new();
    while changes.len() < 5 {
        let received = soon(tail.try_next()).await.unwrap().unwrap();
        let change = Change::parse(&received.record.event).unwrap();
        assert_eq!((&change.key, &change.routing_key), (&hold.bytes, &hold.routing_key));
        changes.push((change.version, change.kind));
    }
    let ChangeKind::Put { expires: Some(expires), .. } = changes[3].1 else {
        panic!("{changes:?}")
    };
    let put_of = |value: &'static str, expires| ChangeKind::Put { value: value.into(), expires };
    let expected = [
        (put, put_of("5", None)),
        (changes[1].0, put_of("7", None)),
        (deleted, ChangeKind::Delete),
        (timer, put_of("due", Some(expires))),
        (timer, ChangeKind::Expire { value: Some("due".into()), expires }),
    ];
    assert_eq!(changes, expected);
}

#[tokio::test]
async fn the_end_offset_covers_a_write_that_a_participant_has_yet_to_apply() {
    let kore = with_holds(3).await;
    let hold = Key::new(HOLDS, kore.key_on(1, "hold").bytes);
    for n in 1..50 {
        let batch = Batch::new().put(kore.key_on(0, "home"), "v").put(hold.clone(), "v");
        committed(kore.client.commit_outcome(batch).await);
        assert_eq!(kore.client.end_offset(CHANGES, StreamPartition(1)).await, Ok(Offset(n)));
    }
}

#[tokio::test]
async fn thousands_of_large_timers_that_fire_together_can_all_be_read() {
    let kore = with_holds(1).await;
    let (padding, ttl) = ("k".repeat(4000), Duration::from_millis(1));
    let hold = |n| Key::new(HOLDS, format!("{n}{padding}")).routed_by("m7");
    let sets = (0..10).map(|chunk| {
        let set = |batch: Batch, n| batch.put_with_ttl(hold(n), vec![0; 4000], ttl);
        kore.client.commit_outcome((400 * chunk..400 * chunk + 400).fold(Batch::new(), set))
    });
    futures::future::join_all(sets).await.into_iter().for_each(|it| drop(committed(it)));
    let (mut tail, mut fired) = (kore.client.tail(CHANGES, Start::OLDEST).await.unwrap(), 0);
    while fired < 4000 {
        let event = soon(tail.try_next()).await.unwrap().unwrap().record.event;
        fired += usize::from(event.value.is_none());
    }
}

#[tokio::test]
async fn nobody_else_writes_to_it_and_it_outlives_its_table() {
    let kore = with_holds(1).await;
    let client = &kore.client;
    assert!(
        kore.run("table list")
            .text()
            .lines()
            .any(|it| it.starts_with("holds") && it.ends_with("hold-changes"))
    );
    assert!(is_malformed(&client.append(CHANGES, Event::new("k", "forged")).await.unwrap_err()));
    let mut held = Batch::new().put(Key::new(HOLDS, "k"), "v");
    let (stream, partition) = (CHANGES.into(), StreamPartition(0));
    held.conditions.push(Condition::NextOffset { stream, partition, offset: Offset(0) });
    assert!(matches!(
        client.commit_outcome(held).await,
        Outcome::NotAttempted(NotAttempted::Invalid(_))
    ));
    assert!(is_malformed(&client.drop_stream(CHANGES).await.unwrap_err()));
    // Neither name is created if the other is taken.
    client.create_table_with_changes("new", CHANGES, Retention::default()).await.unwrap_err();
    client.create_table_with_changes(HOLDS, "new", Retention::default()).await.unwrap_err();
    let catalog = &client.describe().await.unwrap().catalog;
    assert!(!catalog.tables.contains_key("new") && !catalog.streams.contains_key("new"));

    client.put(Key::new(HOLDS, "k"), "last").await.unwrap();
    client.drop_table(HOLDS).await.unwrap();
    let mut tail = client.tail(CHANGES, Start::OLDEST).await.unwrap();
    assert_eq!(soon(tail.try_next()).await.unwrap().unwrap().record.event.value.unwrap(), "last");
    client.drop_stream(CHANGES).await.unwrap();
    client.create_table_with_changes(HOLDS, CHANGES, Retention::default()).await.unwrap();
    assert_eq!(client.get(Key::new(HOLDS, "k")).await, Ok(None));
}

#[tokio::test]
async fn the_example_releases_the_hold_that_was_not_captured() {
    let kore = Kore::start(3).await;
    soon(authorisations::play(&kore.client)).await.unwrap();
    assert_eq!(kore.value(&Key::new("cards", "ann")).await, Some("70".into()));
}
