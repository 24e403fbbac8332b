//! While all of a partition's replicas are new, and still copy its old events, clients get the answers
//! that they got before.

use std::fs;

use kore_client::{Error, Fetch, Page, Start};
use kore_control::NodeState;
use kore_local::Options;
use kore_model::{Invalid, NodeId, NotAttempted, Offset, StreamPartition, Timestamp};

use crate::history::segments;
use crate::support::command::backup_dir;
use crate::support::{Kore, STREAM, noise, until};

const EVENTS: u64 = 200;
const EVENT_BYTES: usize = 100_000;

/// The only partition has so many events, in no log. `prepare` runs before the move begins.
async fn in_a_move(prepare: impl AsyncFnOnce(&Kore)) -> Kore {
    let flags = vec!["--log-size=1MiB".into(), "--catch-up-rate=64KiB".into()];
    let options = Options { partitions: 1, flags, reserves_http: true, ..Kore::options(3) };
    let mut kore = Kore::start_with(options).await;
    for _ in 0..EVENTS {
        kore.client.append(STREAM, kore_model::Event::new("k", noise(EVENT_BYTES))).await.unwrap();
    }
    prepare(&kore).await;
    (0..3).for_each(|_| _ = kore.nodes.add().unwrap());
    kore.nodes.wait_ready().unwrap();
    for node in (1..=3).map(NodeId) {
        let drain = async || kore.client.set_node_state(node, NodeState::Draining).await.is_ok();
        until("it drains", drain).await;
    }
    until("only new replicas vote, and they lack events", async || {
        let status = kore.client.status().await;
        let new = status.members.iter().skip(3).flat_map(|it| &it.status);
        let replicas = new.flat_map(|it| &it.replicas).filter(|it| it.group.data_group().is_some());
        let is_alone = |voters: &[NodeId]| voters.iter().all(|it| it.0 > 3);
        replicas.filter(|it| is_alone(&it.voters) && it.missing_events > 0).count() == 3
    })
    .await;
    kore
}

async fn fetch(kore: &Kore, start: Start) -> Result<Page, Error> {
    kore.client.fetch(Fetch::new(STREAM, StreamPartition(0), start)).await
}

#[tokio::test]
async fn a_move_hides_no_trim_and_fails_no_read_from_a_time() {
    let mut last = Timestamp(0);
    let kore = in_a_move(async |kore| {
        let page = fetch(kore, Start::Offset(Offset(EVENTS - 1))).await.unwrap();
        last = page.records().last().unwrap().unwrap().time;
    })
    .await;
    kore.client.append(STREAM, kore.event_on(0, "new")).await.unwrap();
    let page = fetch(&kore, Start::Time(Timestamp(last.0 + 1))).await.unwrap();
    assert_eq!(page.first, Offset(EVENTS));

    kore.run(&format!("stream trim {STREAM} --partition 0 --before 150 --yes")).text();
    let begins_there = async || fetch(&kore, Start::OLDEST).await.unwrap().first == Offset(150);
    until("the oldest event is the first that is kept", begins_there).await;
    let dropped = Invalid::OffsetDropped { asked: Offset(0), first: Offset(150) };
    assert_eq!(fetch(&kore, Start::Offset(Offset(0))).await.unwrap_err(), dropped.into());
    assert!(kore.replica(3, 0).await.missing_events > 0, "the move ended too soon");
}

/// `kore cluster upgrade` waits for this too.
#[tokio::test]
async fn a_node_that_restarts_with_leaving_replicas_is_ready() {
    let mut kore = in_a_move(async |_| {}).await;
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
    until("it is ready", async || kore.http(0).get("/readyz").await.status == 200).await;
    assert!(kore.replica(3, 0).await.missing_events > 0, "the move ended too soon");
}

#[tokio::test]
async fn a_full_stream_stays_full_during_a_move() {
    let is_refused = async |kore: &Kore| {
        let appended = kore.client.append(STREAM, kore.event_on(0, "new")).await;
        matches!(appended, Err(Error::NotAttempted(NotAttempted::StreamFull { .. })))
    };
    let kore = in_a_move(async |kore| {
        kore.run(&format!("stream alter {STREAM} --quota 15MB")).text();
        until("it is full", async || is_refused(kore).await).await;
    })
    .await;
    until("it is full on the new replicas", async || is_refused(&kore).await).await;
    assert!(kore.replica(3, 0).await.missing_events > EVENTS / 2, "the move went too far");
}

#[tokio::test]
async fn a_move_waits_for_events_that_have_returned_into_an_accepted_gap() {
    let flags = vec!["--log-size=1MiB".into(), "--catch-up-rate=4MiB".into()];
    let mut kore = Kore::start_with(Options { partitions: 1, flags, ..Kore::options(3) }).await;
    for _ in 0..EVENTS {
        kore.client.append(STREAM, kore_model::Event::new("k", noise(EVENT_BYTES))).await.unwrap();
    }
    // A backup has every replica write a checkpoint, so no log brings the events back.
    let backups = backup_dir();
    kore.run(&format!("backup create {}", backups.path().display())).text();
    (0..3).for_each(|node| _ = kore.nodes.stop(node));
    let saved =
        Vec::from_iter(segments(&kore, 2).into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    (0..3).flat_map(|node| segments(&kore, node)).for_each(|it| fs::remove_file(it).unwrap());
    crate::backup::start(&mut kore.nodes);
    until("the gap is accepted", async || {
        let listed = kore.run(&format!("stream gaps {STREAM} --accept --yes --json"));
        listed.code == 0 && listed.json()["accepted"][0]["from"] == 0
    })
    .await;
    kore.nodes.add().unwrap();
    kore.run("cluster status --wait 60s").text();

    kore.nodes.stop(2);
    saved.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    kore.nodes.restart(2).unwrap();
    kore.nodes.wait_ready().unwrap();
    kore.run("cluster drain 3").text();
    kore.nodes.kill(2);
    assert_eq!(kore.values(0).await.len() as u64, EVENTS);
}

#[tokio::test]
async fn a_leader_that_has_only_copies_of_some_events_gets_their_sizes_from_a_follower() {
    let flags = vec!["--log-size=1MiB".into()];
    let mut kore = Kore::start_with(Options { partitions: 1, flags, ..Kore::options(3) }).await;
    kore.client.append(STREAM, kore.event_on(0, "unmeasured")).await.unwrap();
    // So small a stream with no limit is not measured.
    for _ in 0..40 {
        kore.client.put(kore.key_on(0, "filler"), vec![0; 100_000]).await.unwrap();
    }
    kore.nodes.wipe(0).unwrap();
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    kore.settle_leaders().await;
    kore.run(&format!("stream alter {STREAM} --retention-bytes 1MiB")).text();
    for _ in 0..30 {
        kore.client.append(STREAM, kore_model::Event::new("k", noise(10_000))).await.unwrap();
    }
    let mut quiet = 0;
    until("the status has long named no stream", async || {
        let is_named = kore.run("cluster status").stdout.contains("does not count");
        quiet = if is_named { 0 } else { quiet + 1 };
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        quiet > 15
    })
    .await;
}

#[tokio::test]
async fn a_removal_that_has_ended_can_be_repeated() {
    let mut kore = Kore::start(4).await;
    kore.nodes.kill(3);
    for _ in 0..2 {
        assert!(kore.run("cluster remove 4").text().contains("node 4 is removed"));
    }
}
