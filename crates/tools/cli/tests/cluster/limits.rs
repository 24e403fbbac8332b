//! Near a limit, only batches that add data are refused, and only until there is room.

use std::path::PathBuf;
use std::time::Duration;

use kore_model::{Batch, Event, NotAttempted, Outcome, Resource};

use crate::support::{Kore, STREAM, committed, key, noise, until};

const VALUE: [u8; 1000] = [7; 1000];
const KEYS_PER_BATCH: usize = 500;

async fn start(limit: &str) -> Kore {
    let mut options = Kore::options(3);
    options.flags.extend(limit.split(' ').map(String::from));
    Kore::start_with(options).await
}

fn filler(kore: &Kore, node: usize) -> PathBuf {
    kore.nodes.data_dir(node).join("filler")
}

/// Commits batches until one is refused for want of `resource`, and returns how many it began.
async fn fill(kore: &Kore, resource: Resource, batch: impl Fn(usize) -> Batch) -> usize {
    let hasty = kore.client.with_timeout(Duration::from_secs(2));
    for number in 0..2000 {
        if let Outcome::NotAttempted(NotAttempted::NearLimit { resource: short_of, .. }) =
            hasty.commit_outcome(batch(number)).await
        {
            assert_eq!(short_of, resource);
            return number + 1;
        }
    }
    panic!("a gigabyte was taken");
}

async fn until_there_is_room(kore: &Kore) {
    until("no node is near a limit", async || {
        let members = kore.client.status().await.members;
        let mut statuses = members.into_iter().map(|member| member.status);
        statuses.all(|status| status.is_ok_and(|it| !it.memory.is_near && !it.disk.is_near))
    })
    .await;
    committed(kore.client.commit_outcome(Batch::new().put(key("again"), "there is room")).await);
}

#[tokio::test]
async fn deleting_keys_gives_memory_back() {
    let kore = start("--memory-limit=400MiB").await;
    let keys = |number| (0..KEYS_PER_BATCH).map(move |n| key(format!("{number}/{n}")));
    let puts = |number| keys(number).fold(Batch::new(), |batch, key| batch.put(key, &VALUE[..]));
    committed(kore.client.commit_outcome(Batch::new().put(key("early"), "kept")).await);
    let batches = fill(&kore, Resource::Memory, puts).await;

    assert_eq!(kore.value(&key("early")).await.unwrap(), "kept");
    for number in 0..batches {
        committed(kore.client.commit_outcome(keys(number).fold(Batch::new(), Batch::delete)).await);
    }
    until_there_is_room(&kore).await;
}

#[tokio::test]
async fn a_full_node_lists_a_small_table_and_an_ordered_one() {
    let kore = start("--memory-limit=400MiB").await;
    let row = |n| format!("{{\"key\":\"{n}\",\"value\":1}}\n");
    let tables = [("small", "", 3), ("sorted", "--ordered", 40_000)];
    for (table, flag, rows) in tables {
        kore.run(&format!("table create {table} {flag}")).text();
        let rows = String::from_iter((0..rows).map(row));
        kore.feed(&format!("table import {table} -"), rows.as_bytes()).text();
    }
    let keys = |number| (0..KEYS_PER_BATCH).map(move |n| key(format!("{number}/{n}")));
    let puts = |number| keys(number).fold(Batch::new(), |batch, key| batch.put(key, &VALUE[..]));
    fill(&kore, Resource::Memory, puts).await;
    for (table, _, rows) in tables {
        assert_eq!(kore.run(&format!("table export {table}")).text().lines().count(), rows);
    }
}

#[tokio::test]
async fn deleting_two_keys_in_five_gives_disk_back() {
    let kore = start("--disk-limit=128MiB").await;
    let keys = |number| (0..KEYS_PER_BATCH).map(move |n| key(format!("{number}/{n}")));
    let puts = |number| keys(number).fold(Batch::new(), |batch, key| batch.put(key, &VALUE[..]));
    let batches = fill(&kore, Resource::Disk, puts).await;

    for number in (0..batches).filter(|number| number % 5 < 2) {
        committed(kore.client.commit_outcome(keys(number).fold(Batch::new(), Batch::delete)).await);
    }
    until_there_is_room(&kore).await;
}

#[tokio::test]
async fn dropping_a_stream_gives_disk_back() {
    let kore = start("--disk-limit=64MiB").await;
    let append =
        |batch: Batch, n: usize| batch.append(STREAM, Event::new(n.to_string(), noise(1000)));
    committed(kore.client.commit_outcome(Batch::new().put(key("early"), "kept")).await);
    fill(&kore, Resource::Disk, |_| (0..KEYS_PER_BATCH).fold(Batch::new(), append)).await;

    assert_eq!(kore.value(&key("early")).await.unwrap(), "kept");
    committed(kore.client.commit_outcome(Batch::new().delete(key("early"))).await);
    kore.client.drop_stream(STREAM).await.unwrap();
    until_there_is_room(&kore).await;
}

#[tokio::test]
async fn disks_stop_writes_only_while_a_majority_are_near_their_limits() {
    let mut kore = start("--disk-limit=64MiB --log-size=1MiB").await;
    kore.settle().await;
    let put = |partition| Batch::new().put(kore.key_on(partition, "more"), "data");
    let crowd = |node| std::fs::write(filler(&kore, node), vec![1; 56 << 20]).unwrap();

    crowd(2);
    until("the crowded node leads nothing", async || {
        let members = kore.client.status().await.members;
        let mut statuses = members.into_iter().filter_map(|member| member.status.ok());
        statuses.any(|it| {
            it.disk.is_near && it.replicas.iter().all(|replica| replica.leader != Some(it.node))
        })
    })
    .await;
    for partition in 0..Kore::PARTITIONS {
        committed(kore.client.commit_outcome(put(partition)).await);
    }

    crowd(1);
    let hasty = kore.client.with_timeout(Duration::from_millis(500));
    for partition in 0..Kore::PARTITIONS {
        until("the partition refuses new data", async || {
            let outcome = hasty.commit_outcome(put(partition)).await;
            matches!(outcome, Outcome::NotAttempted(NotAttempted::NearLimit { .. }))
        })
        .await;
    }

    kore.nodes.kill(2);
    committed(
        kore.client.commit_outcome(Batch::new().put(key("again"), "its report has lapsed")).await,
    );
}

#[tokio::test]
async fn a_follower_stops_at_its_disk_limit_and_catches_up_when_it_has_room() {
    let mut kore = start("--disk-limit=64MiB").await;
    kore.settle().await;
    let status = async || kore.client.node_status(kore.nodes.address(2)).await.unwrap();
    let keys = async || status().await.replicas.iter().map(|it| it.keys as usize).sum::<usize>();
    std::fs::write(filler(&kore, 2), vec![1; 61 << 20]).unwrap();
    until("the crowded node leads nothing", async || {
        let status = status().await;
        status.disk.used > 61 << 20
            && status.replicas.iter().all(|it| it.leader != Some(status.node))
    })
    .await;

    for number in 0..30 {
        let keys = (0..KEYS_PER_BATCH).map(|n| key(format!("{number}/{n}")));
        let puts = keys.fold(Batch::new(), |batch, key| batch.put(key, &VALUE[..]));
        committed(kore.client.commit_outcome(puts).await);
    }
    let disk = status().await.disk;
    assert!(disk.used <= disk.limit, "{disk:?}");
    assert_eq!(keys().await, 0);

    std::fs::remove_file(filler(&kore, 2)).unwrap();
    until("it has every key", async || keys().await == 30 * KEYS_PER_BATCH).await;
}

/// Its log and its checkpoints are mostly values that have since been overwritten.
#[tokio::test]
async fn a_follower_at_its_disk_limit_frees_what_it_can_and_catches_up() {
    let mut kore = start("--disk-limit=64MiB").await;
    kore.settle().await;
    let status = async || kore.client.node_status(kore.nodes.address(2)).await.unwrap();
    let keys = async || status().await.replicas.iter().map(|it| it.keys as usize).sum::<usize>();
    for number in 0..80 {
        let keys = (0..KEYS_PER_BATCH).map(|n| key(format!("{}/{n}", number % 10)));
        let puts = keys.fold(Batch::new(), |batch, key| batch.put(key, &VALUE[..]));
        committed(kore.client.commit_outcome(puts).await);
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    let room = (62 << 20) - status().await.disk.used;
    std::fs::write(filler(&kore, 2), vec![1; room as usize]).unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;

    for partition in 0..Kore::PARTITIONS {
        let put = Batch::new().put(kore.key_on(partition, "more"), "data");
        committed(kore.client.commit_outcome(put).await);
    }
    let all = 10 * KEYS_PER_BATCH + Kore::PARTITIONS as usize;
    until("it has every key", async || keys().await == all).await;
}

/// The table is half as large again as the node's limit. It is in the log, and then only in snapshots.
#[tokio::test]
async fn a_follower_catches_up_only_as_far_as_its_memory_limit() {
    const LIMIT: u64 = 200 << 20;
    const ROWS_PER_BATCH: usize = 50;
    const LARGE: [u8; 10_000] = [7; 10_000];
    for log_size in ["--log-size=2GiB", "--log-size=16MiB"] {
        let mut kore = start(log_size).await;
        kore.settle().await;
        kore.nodes.kill(2);
        let keys = |number| (0..ROWS_PER_BATCH).map(move |n| key(format!("{number}/{n}")));
        for number in 0..600 {
            let puts = keys(number).fold(Batch::new(), |batch, key| batch.put(key, &LARGE[..]));
            committed(kore.client.commit_outcome(puts).await);
        }
        kore.nodes.options_mut().own_flags =
            vec![vec![], vec![], vec![format!("--memory-limit={LIMIT}")]];
        kore.nodes.restart(2).unwrap();

        let held = async || {
            let status = kore.client.node_status(kore.nodes.address(2)).await.ok()?;
            let whole = status.replicas.iter().all(|it| !it.restoring);
            Some((status.replicas.iter().map(|it| it.keys as usize).sum::<usize>(), whole))
        };
        until("it has begun", async || held().await.is_some_and(|(keys, _)| keys > 0)).await;
        tokio::time::sleep(Duration::from_secs(10)).await;
        let (keys_held, _) = held().await.unwrap();
        assert!(((keys_held * LARGE.len()) as u64) < LIMIT, "it holds {keys_held} rows");

        for number in 1..600 {
            let deletes = keys(number).fold(Batch::new(), Batch::delete);
            committed(kore.client.commit_outcome(deletes).await);
        }
        until("it has caught up", async || held().await == Some((ROWS_PER_BATCH, true))).await;
        until_there_is_room(&kore).await;
    }
}
