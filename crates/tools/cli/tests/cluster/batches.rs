//! Batches across partitions, tables and streams.

use std::cell::Cell;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use kore_client::Start;
use kore_model::{
    AbortReason, Add, Batch, Condition, Event, EventOffset, Expect, FoundState, Key, Offset,
    Outcome, PartitionId, Retention, Row, StreamPartition, WriteResult, limits,
};

use crate::support::{Kore, STREAM, committed, key, soon};

fn placed(partition: u32, offset: u64) -> EventOffset {
    EventOffset { partition: StreamPartition(partition), offset: Offset(offset) }
}

fn sum(row: &Option<Row>) -> i64 {
    str::from_utf8(&row.as_ref().unwrap().value).unwrap().parse().unwrap()
}

#[tokio::test]
async fn every_kind_of_part_commits_together_and_is_answered_in_order() {
    let kore = Kore::start(3).await;
    kore.client.create_table("accounts").await.unwrap();
    kore.client.create_stream("audit", None, Retention::default()).await.unwrap();
    let (order, basket, claim) = (kore.key_on(4, "order"), kore.key_on(1, "basket"), key("claim"));
    let balance = Key { table: "accounts".into(), ..kore.key_on(2, "balance") };
    let version = kore.client.put(order.clone(), "new").await.unwrap();
    kore.client.put(basket.clone(), "full").await.unwrap();

    let batch = Batch::new()
        .expect(claim.clone(), Expect::Absent)
        .expect(order.clone(), Expect::Version(version))
        .read(order.clone())
        .read(balance.clone())
        .put(order.clone(), "paid")
        .add(balance.clone(), Add { delta: 30, floor: None, ceiling: Some(100) })
        .delete(basket.clone())
        .append(STREAM, kore.event_on(3, "first"))
        .append(STREAM, kore.event_on(0, "away"))
        .append("audit", kore.event_on(3, "audited"))
        .append(STREAM, kore.event_on(3, "second"));
    let receipt = committed(kore.client.commit_outcome(batch).await);

    assert_eq!(receipt.reads, [Some(Row { value: "new".into(), version, expires: None }), None]);
    assert_eq!(receipt.events, [placed(3, 0), placed(0, 0), placed(3, 0), placed(3, 1)]);
    let rows = kore.client.get_many([order, balance, basket]).await.unwrap();
    let [Some(order), Some(balance), None] = &rows[..] else { panic!("{rows:?}") };
    assert_eq!([&order.value, &balance.value], ["paid", "30"]);
    assert_eq!(receipt.writes[0], WriteResult::Version(order.version));
    assert_eq!(receipt.writes[1], WriteResult::Counter { version: balance.version, value: 30 });
    assert_eq!(kore.values(3).await, ["first", "second"]);
    assert_eq!(kore.values(0).await, ["away"]);
    kore.drain().await;
}

#[tokio::test]
async fn a_failed_condition_voids_the_whole_batch_wherever_its_home_is() {
    let kore = Kore::start(3).await;
    let (claim, order) = (kore.key_on(1, "claim"), kore.key_on(2, "order"));
    let batch = |expect| {
        Batch::new()
            .expect(claim.clone(), Expect::Absent)
            .expect(order.clone(), expect)
            .put(claim.clone(), "claimed")
            .put(order.clone(), "paid")
            .append(STREAM, kore.event_on(3, "paid"))
    };
    let failed = AbortReason::ConditionFailed { condition: 1, found: FoundState::Absent };
    for home in (0..Kore::PARTITIONS).map(PartitionId).map(Some) {
        let outcome = kore.client.commit_outcome(Batch { home, ..batch(Expect::Present) }).await;
        assert_eq!(outcome, Outcome::Aborted(failed.clone()));
    }
    let corrected = committed(kore.client.commit_outcome(batch(Expect::Absent)).await);
    assert_eq!(corrected.events, [placed(3, 0)], "the rejected batches left a hole");
}

#[tokio::test]
async fn of_the_batches_that_expect_one_next_offset_only_one_appends() {
    let kore = Kore::start(3).await;
    let append = |n: u32| {
        let mut batch = Batch::new().append(STREAM, kore.event_on(0, n));
        let (stream, partition, offset) = (STREAM.into(), StreamPartition(0), Offset(0));
        batch.conditions.push(Condition::NextOffset { stream, partition, offset });
        kore.client.commit_outcome(Batch { home: Some(PartitionId(n % Kore::PARTITIONS)), ..batch })
    };
    let late =
        AbortReason::ConditionFailed { condition: 0, found: FoundState::NextOffset(Offset(1)) };
    let mut outcomes = join_all((0..10).map(append)).await;
    outcomes.retain(|outcome| *outcome != Outcome::Aborted(late.clone()));
    assert!(matches!(outcomes[..], [Outcome::Committed(_)]), "{outcomes:?}");
    assert_eq!(kore.end(0).await, Offset(1));
}

#[tokio::test]
async fn contended_transfers_all_finish_and_no_read_sees_half_of_one() {
    let kore = Kore::start(3).await;
    let accounts: Vec<_> = (0..Kore::PARTITIONS).map(|p| kore.key_on(p, "account")).collect();
    for account in &accounts {
        kore.client.put(account.clone(), "10").await.unwrap();
    }
    let transfer = async |teller: usize| {
        for n in 0..40 {
            let (from, to) = ((teller + n) % 5, (teller + n + 1 + teller % 4) % 5);
            let batch = Batch::new()
                .add(accounts[from].clone(), Add { delta: -7, floor: Some(0), ceiling: None })
                .add(accounts[to].clone(), Add::unbounded(7));
            match kore.client.commit_outcome(batch).await {
                Outcome::Committed(_) | Outcome::Aborted(AbortReason::OutOfBounds { .. }) => {}
                other => panic!("{other:?}"),
            }
        }
    };
    let done = Cell::new(false);
    let transfers = async {
        join_all((0..12).map(transfer)).await;
        done.set(true);
    };
    let audits = async {
        while !done.get() {
            let rows = kore.client.get_many(accounts.clone()).await.unwrap();
            assert_eq!(rows.iter().map(sum).sum::<i64>(), 50, "{rows:?}");
            assert!(rows.iter().all(|row| sum(row) >= 0), "{rows:?}");
        }
    };
    tokio::join!(transfers, audits);
    kore.drain().await;
}

#[tokio::test]
async fn batches_that_write_one_key_have_its_order_in_every_stream_partition() {
    let kore = Kore::start(3).await;
    let write = async |n: u32| {
        let mut batch = Batch::new().put(key("order"), n.to_string());
        batch = batch.append(STREAM, kore.event_on(1, n)).append(STREAM, kore.event_on(2, n));
        batch.home = Some(PartitionId(n % Kore::PARTITIONS));
        let receipt = committed(kore.client.commit_outcome(batch).await);
        let WriteResult::Version(version) = receipt.writes[0] else { panic!("{receipt:?}") };
        (version, n.to_string())
    };
    let mut writes = join_all((0..60).map(write)).await;
    writes.sort();
    let in_order: Vec<_> = writes.into_iter().map(|(_, value)| value).collect();
    assert_eq!(kore.values(1).await, in_order);
    assert_eq!(kore.values(2).await, in_order);
}

#[tokio::test]
async fn whoever_sees_the_event_sees_the_status_and_the_other_way_round() {
    const UPDATES: i64 = 150;
    let kore = Kore::start(3).await;
    let status = kore.key_on(1, "status");
    kore.client.put(status.clone(), "0").await.unwrap();
    let mut tail = kore.client.tail(STREAM, Start::OLDEST).await.unwrap();
    let read = async || sum(&kore.client.get(status.clone()).await.unwrap());

    let writer = async {
        for n in 1..=UPDATES {
            let batch = Batch::new().put(status.clone(), n.to_string());
            let batch = batch.append(STREAM, kore.event_on(2, n));
            let home = Some(PartitionId(n as u32 % 3));
            committed(kore.client.commit_outcome(Batch { home, ..batch }).await);
        }
    };
    let consumer = async {
        for n in 1..=UPDATES {
            soon(tail.next()).await.unwrap().unwrap();
            assert!(read().await >= n);
        }
    };
    let poller = async {
        while let seen @ ..UPDATES = read().await {
            assert!(kore.end(2).await >= Offset(seen as u64));
        }
    };
    tokio::join!(writer, consumer, poller);
}

#[tokio::test]
async fn the_largest_batches_commit_side_by_side_and_survive_a_restart() {
    let mut kore = Kore::start(3).await;
    let value = Bytes::from(vec![7; limits::BATCH_BYTES / 4 - 100]);
    let heavy: Vec<_> = (0..4).map(|partition| kore.key_on(partition, "heavy")).collect();
    let put = |batch: Batch, key: &Key| batch.put(key.clone(), value.clone());
    let swap = heavy.iter().cloned().fold(heavy.iter().fold(Batch::new(), put), Batch::read);
    let wide = (0..limits::BATCH_PARTS / 2).fold(Batch::new(), |batch, n| {
        batch.put(key(n), vec![1; 1000]).append(STREAM, Event::new(n.to_string(), vec![2; 1000]))
    });
    let batches = [swap, wide].into_iter().cycle().take(8);
    for outcome in join_all(batches.map(|batch| kore.client.commit_outcome(batch))).await {
        committed(outcome);
    }

    kore.nodes.kill_all();
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    let rows = kore.client.get_many(heavy).await.unwrap();
    assert!(rows.into_iter().all(|row| row.unwrap().value == value));
    let replays = join_all((0..Kore::PARTITIONS).map(|partition| kore.replay(partition))).await;
    assert_eq!(replays.concat().len(), 4 * limits::BATCH_PARTS / 2);
}
