//! Appending, fetching and tailing.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use kore_client::{ConsumerRecord, Fetch, ReadPosition, Start};
use kore_control::StreamChange;
use kore_model::{
    Batch, Compaction, Event, EventOffset, Header, Invalid, Offset, Retention, StreamPartition,
    Timestamp,
};

use crate::support::{Kore, STREAM, TEST_TIMEOUT, noise, soon, until};

const FIRST: StreamPartition = StreamPartition(0);

#[tokio::test]
async fn each_event_is_found_where_its_answer_said() {
    let kore = Kore::start(3).await;
    let events: Vec<_> =
        (0..200).map(|n| Event::new(format!("m{}", n % 17), n.to_string())).collect();
    let places =
        join_all(events.iter().map(|event| kore.client.append(STREAM, event.clone()))).await;
    let replays = join_all((0..Kore::PARTITIONS).map(|partition| kore.replay(partition))).await;
    assert_eq!(replays.concat().len(), events.len());
    for (event, placed) in events.iter().zip(places) {
        let EventOffset { partition, offset } = placed.unwrap();
        assert_eq!(&replays[partition.0 as usize][offset.0 as usize].event, event);
    }
}

#[tokio::test]
async fn absent_and_empty_stay_apart_and_headers_keep_their_order() {
    let kore = Kore::start(1).await;
    let header = |name: &str, value| Header { name: name.into(), value };
    let headers =
        vec![header("b", Some("1".into())), header("a", None), header("b", Some("".into()))];
    for event in [Event::default(), Event::new("", ""), Event { headers, ..Event::default() }] {
        let placed = kore.client.append(STREAM, event.clone()).await.unwrap();
        assert_eq!(kore.replay(placed.partition.0).await[placed.offset.0 as usize].event, event);
    }
}

#[tokio::test]
async fn a_fetch_starts_at_an_offset_or_a_time_and_no_limit_hides_an_event() {
    let kore = Kore::start(1).await;
    for n in 0..5 {
        kore.client.append(STREAM, kore.event_on(0, n)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let all = kore.replay(0).await;
    assert!(all.is_sorted_by(|a, b| a.time < b.time));
    let from = |start| Fetch::new(STREAM, FIRST, start);
    let fetch = async |fetch| {
        let page = kore.client.fetch(fetch).await.unwrap();
        page.records().map(Result::unwrap).collect::<Vec<_>>()
    };
    assert_eq!(fetch(from(Start::OLDEST)).await, all);
    assert_eq!(fetch(from(Start::Offset(Offset(3)))).await, all[3..]);
    assert_eq!(fetch(from(Start::Time(all[2].time))).await, all[2..]);
    assert_eq!(fetch(from(Start::Time(Timestamp(all[2].time.0 + 1)))).await, all[3..]);
    assert_eq!(fetch(from(Start::Time(Timestamp(u64::MAX)))).await, []);
    assert_eq!(fetch(from(Start::Offset(Offset(u64::MAX)))).await, []);
    assert_eq!(fetch(from(Start::End)).await, []);
    assert_eq!(fetch(Fetch { max_bytes: 1, ..from(Start::Offset(Offset(1))) }).await[0], all[1]);
}

#[tokio::test]
async fn a_fetch_at_the_end_waits_for_the_next_event() {
    let kore = Kore::start(3).await;
    let fetch = Fetch { wait: TEST_TIMEOUT, ..Fetch::new(STREAM, FIRST, Start::Offset(Offset(0))) };
    let append = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        kore.client.append(STREAM, kore.event_on(0, "late")).await.unwrap();
    };
    let (page, ()) = tokio::join!(kore.client.fetch(fetch), append);
    assert_eq!(page.unwrap().next, Offset(1));
}

#[tokio::test]
async fn a_tail_goes_from_the_past_into_the_present() {
    let kore = Kore::start(3).await;
    let append = async |partition, value| {
        kore.client.append(STREAM, kore.event_on(partition, value)).await.unwrap();
    };
    append(0, "older").await;
    append(0, "old").await;
    let second = vec![ReadPosition { partition: FIRST, start: Start::Offset(Offset(1)) }];
    let one = kore.client.tail_from(STREAM, second).await.unwrap();
    let all = kore.client.tail(STREAM, Start::End).await.unwrap();
    append(1, "elsewhere").await;
    append(0, "new").await;

    let value = |delivery: ConsumerRecord| delivery.record.event.value.unwrap();
    let one: Vec<_> = soon(one.take(2).map_ok(value).try_collect()).await.unwrap();
    assert_eq!(one, ["old", "new"]);
    let mut all: Vec<_> = soon(all.take(2).map_ok(value).try_collect()).await.unwrap();
    all.sort();
    assert_eq!(all, ["elsewhere", "new"]);
}

#[tokio::test]
async fn a_narrow_stream_numbers_its_own_partitions() {
    let kore = Kore::start(3).await;
    let retention =
        Retention { age: Duration::from_secs(3600), bytes: Some(1 << 30), compaction: None };
    kore.client.create_stream("audit", Some(2), retention).await.unwrap();
    let audit = kore.client.streams().await.unwrap()["audit"];
    assert_eq!((audit.partitions, audit.retention), (2, retention));

    let tail = kore.client.tail("audit", Start::OLDEST).await.unwrap();
    let mut places = Vec::new();
    for n in 0..20 {
        places.push(kore.client.append("audit", Event::new(n.to_string(), "")).await.unwrap());
    }
    assert!(places.iter().all(|placed| placed.partition.0 < 2));
    for ConsumerRecord { partition, record } in
        soon(tail.take(20).try_collect::<Vec<_>>()).await.unwrap()
    {
        let n =
            places.iter().position(|&it| it == EventOffset { partition, offset: record.offset });
        assert_eq!(record.event.key.unwrap(), n.unwrap().to_string());
    }
}

#[tokio::test]
async fn dropping_a_stream_ends_its_tails_and_a_new_one_starts_from_zero() {
    let kore = Kore::start(3).await;
    kore.client.append(STREAM, kore.event_on(0, "old")).await.unwrap();
    let mut tail = kore.stranger().await.tail(STREAM, Start::End).await.unwrap();
    kore.client.drop_stream(STREAM).await.unwrap();
    let unknown = Err(Invalid::UnknownStream(STREAM.into()).into());
    until("it is gone", async || kore.client.end_offset(STREAM, FIRST).await == unknown).await;

    kore.client.create_stream(STREAM, None, Retention::default()).await.unwrap();
    let placed = kore.client.append(STREAM, kore.event_on(0, "new")).await;
    assert_eq!(placed, Ok(EventOffset { partition: FIRST, offset: Offset(0) }));
    assert_eq!(kore.values(0).await, ["new"]);
    assert_eq!(soon(tail.next()).await.unwrap().err(), unknown.err());
}

#[tokio::test]
async fn a_slow_fetch_of_a_compacted_stream_has_the_keys_that_are_updated_meanwhile() {
    const KEYS: u64 = 8000;
    let kore = Kore::start(1).await;
    kore.client.create_stream("balances", Some(1), Retention::FOR_EVER).await.unwrap();
    let append_all = async || {
        for first in (0..KEYS).step_by(200) {
            let events = (first..first + 200).map(|key| Event::new(key.to_string(), noise(1000)));
            let batch = events.fold(Batch::new(), |batch, event| batch.append("balances", event));
            kore.client.commit(batch).await.unwrap();
        }
    };
    append_all().await;
    let mut fetch = kore.command("stream fetch balances").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(fetch.stdout.take().unwrap()).lines().peekable();
    lines.peek();

    append_all().await;
    let compaction = Some(Compaction { max_lag: Duration::from_millis(1), ..Default::default() });
    let retention = Some(Retention { compaction, ..Retention::FOR_EVER });
    let change = StreamChange { retention, ..StreamChange::default() };
    kore.client.alter_stream("balances", change).await.unwrap();
    until("the old events are gone", async || {
        let last = Fetch::new("balances", FIRST, Start::Offset(Offset(KEYS - 1)));
        let page = kore.client.fetch(last).await.unwrap();
        page.records().all(|it| it.unwrap().offset.0 >= KEYS)
    })
    .await;
    let keys = lines.map(|line| line.unwrap().split('\t').nth(3).unwrap().to_owned());
    assert_eq!(BTreeSet::from_iter(keys).len() as u64, KEYS);
    assert!(fetch.wait().unwrap().success());
}

#[tokio::test]
async fn the_command_prints_the_receipt_of_an_event_with_a_very_long_key() {
    let kore = Kore::start(1).await;
    let key = "k".repeat(70_000);
    assert!(kore.run(&format!("stream append payments paid --key {key}")).text().contains(&key));
}

#[tokio::test]
async fn the_end_over_http_covers_the_changes_of_every_acknowledged_batch() {
    let kore = Kore::start_with_http(3).await;
    kore.run("table create holds --changes fired").text();
    let (map, row) = (kore.client.latest_map().await.unwrap(), kore_model::Key::new("holds", "1"));
    kore.client.commit(Batch::new().put(row.clone(), "0")).await.unwrap();
    let first = kore.run("stream fetch fired --json").json();
    let path = format!("/v1/streams/fired/partitions/{}/events?from=end", first["partition"]);
    for count in 2..60 {
        // The batch has its home where its event is, so the change is published after the receipt.
        let event = kore.event_on(count % map.settings.partitions, count);
        kore.client.commit(Batch::new().append(STREAM, event).put(row.clone(), "1")).await.unwrap();
        let page = kore.http(count as usize % 3).get(&path).await.json(200);
        assert_eq!((&page["next_offset"], &page["end_offset"]), (&count.into(), &count.into()));
    }
}
