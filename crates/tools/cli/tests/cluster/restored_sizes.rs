//! A restore to a time keeps the events that the original kept, in about the room that it needed.

use std::fs;

use kore_local::{Cluster, Options};
use kore_model::Event;

use crate::backup::{restore, start};
use crate::backup_follow::Store;
use crate::support::command::{command, finish};
use crate::support::{Kore, noise, until, volumes};

/// More than a store keeps in memory.
const MEGABYTES: usize = 160;

/// Returns a backup in which the events come after the base, in a stream that keeps 1 MiB.
async fn back_up(value: fn() -> Vec<u8>) -> (Store, Options) {
    let (kore, store) = (Kore::start(1).await, Store::new());
    kore.run("stream create reports --partitions 1 --retention-bytes 1MiB").text();
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    for megabyte in 1..=MEGABYTES {
        kore.client.append("reports", Event::new("key", value())).await.unwrap();
        if megabyte % 20 == 0 {
            until("retention has run", async || size(&kore.nodes) < 4 << 20).await;
            store.next_point().await;
        }
    }
    (store, kore.nodes.options().clone())
}

fn run(cluster: &Cluster, line: &str) -> serde_json::Value {
    finish(command(line).env("KORE_SERVERS", cluster.address(0))).json()
}

fn size(cluster: &Cluster) -> u64 {
    let streams = run(cluster, "stream list --json");
    let mut streams = streams["streams"].as_array().unwrap().iter();
    streams.find(|it| it["name"] == "reports").unwrap()["size_bytes"].as_u64().unwrap()
}

#[tokio::test]
async fn replayed_events_are_compressed_and_no_limit_counts_their_new_size() {
    let _room = Kore::room().await;
    let (store, options) = back_up(|| vec![b'a'; 1 << 20]).await;
    let mut restored = Cluster::prepare(options).unwrap();
    finish(&mut command(&restore(store.location(), "--at latest", &restored))).text();

    let disk = kore_storage::RealDisk::open(restored.data_dir(0)).unwrap();
    let events =
        kore_storage::EventStore::open(std::sync::Arc::new(disk), Default::default()).unwrap();
    let retention = kore_model::Retention { bytes: Some(1), ..Default::default() };
    let logs = events.stream_partitions();
    events.apply_retention(Default::default(), |_| Some(retention)).unwrap();
    assert!(logs.iter().all(|&(stream, it)| events.retained_offsets(stream, it).start.0 == 0));
    drop(events);

    start(&mut restored);
    assert!(size(&restored) < 1 << 20, "it takes {} bytes", size(&restored));
    assert_eq!(run(&restored, "stream fetch reports --limit 1 --json")["offset"], 0);
}

#[tokio::test]
async fn a_restore_needs_no_room_for_events_that_retention_had_deleted() {
    let test = "restored_sizes::a_restore_needs_no_room_for_events_that_retention_had_deleted";
    let Some(()) = volumes::enclose(test) else { return };
    let (store, options) = back_up(|| noise(1 << 20)).await;
    let restored = Cluster::prepare(options).unwrap();
    volumes::mount(&restored.data_dir(0), 100 << 20);
    finish(&mut command(&restore(store.location(), "--at latest", &restored))).text();
    assert!(fs::read_dir(restored.data_dir(0).join("events")).unwrap().count() > 0);
}
