//! An exact image of a cluster's machines runs on the tier of its stopped original.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use kore_local::Options;

use crate::backup;
use crate::support::command::finish;
use crate::support::{Kore, STREAM, until};

/// Only objects with events are this large.
fn objects(store: &Path) -> usize {
    let found = finish(Command::new("find").arg(store).args(["-type", "f", "-size", "+8k"]));
    found.stdout.lines().count()
}

/// An image has even the original's inodes, so the original's own directory stands for it.
#[tokio::test]
#[should_panic(expected = "known issue 1653")]
async fn an_image_of_a_stopped_clusters_machines_deletes_none_of_its_objects() {
    let store = tempfile::tempdir().unwrap();
    let tier = format!("--tier={}", store.path().display());
    let flags = [
        "--log-size=1MiB",
        "--compress-events=false",
        "--tier-after=1s",
        "--tier-object-size=256KiB",
        &tier,
    ];
    let flags = flags.map(String::from).into();
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(1) }).await;
    for _ in 0..30 {
        kore.client.append(STREAM, kore.event_on(0, "x".repeat(100_000))).await.unwrap();
    }
    let events = kore.nodes.data_dir(0).join("events");
    until("events are in the tier alone", async || {
        objects(store.path()) > 0 && objects(&events) == 0
    })
    .await;
    kore.nodes.stop(0);

    backup::start(&mut kore.nodes);
    kore.run(&format!("stream drop {STREAM} --yes")).text();
    // That is longer than a node waits after its start before it deletes.
    let deadline = Instant::now() + Duration::from_secs(18);
    until("the image deletes, or has long awaited an operator", async || {
        objects(store.path()) == 0
            || Instant::now() > deadline
                && kore.run("cluster status").stdout.contains("deletes no object")
    })
    .await;
    assert!(objects(store.path()) > 0, "known issue 1653");
}
