//! Backups that meet a fault at one exact step. They run in the test, which sees each request.

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::time::Duration;

use kore_backup::protocol::{NodeRequest, NodeResponse, decode, encode};
use kore_backup::{Error, Options, Progress, Repository, Source, SourceError};
use kore_client::Client;
use kore_control::{ClusterMap, StreamChange};
use kore_local::Options as Nodes;
use kore_model::{Batch, CutRequest, Instant, NodeId, Offset, Retention, Timestamp, start_offsets};
use kore_objects::IfMissing;
use tokio::sync::Mutex;

use crate::history::start_offset_on_disk;
use crate::support::{Kore, STREAM, committed, until};

const LATE_START: Offset = Offset(6);

/// Sends the requests for which `admit` returns true. Any other is lost, and its timeout passes at
/// once.
struct FaultySource<F, L> {
    client: Client,
    admit: F,
    /// Whether a node answers as if it had deleted the events before [`LATE_START`].
    is_late: L,
    began: std::time::Instant,
    skipped: Cell<Duration>,
}

impl<F: AsyncFn(NodeId, &NodeRequest) -> bool, L: Fn(NodeId) -> bool> Source
    for FaultySource<F, L>
{
    async fn ask(
        &self,
        map: &ClusterMap,
        node: NodeId,
        request: NodeRequest,
        timeout: Duration,
    ) -> Result<NodeResponse, SourceError> {
        if !(self.admit)(node, &request).await {
            self.skipped.set(self.skipped.get() + timeout);
            return Err(SourceError::Unreachable);
        }
        let call =
            async { self.client.backup_connection(map, node).await?.call(encode(&request)).await };
        let mut response = decode(&call.await.map_err(|_| SourceError::Unreachable)?).unwrap();
        match (&request, &mut response) {
            _ if !(self.is_late)(node) => {}
            (_, NodeResponse::Held(held)) => {
                held.starts.iter_mut().for_each(|it| it.2 = LATE_START);
                held.current_starts.iter_mut().for_each(|it| it.local = LATE_START);
            }
            (NodeRequest::ReadEvents(read), NodeResponse::Events { contents, start, next }) => {
                *start = LATE_START;
                if read.from < LATE_START {
                    (*contents, *next) = (bytes::Bytes::new(), read.from);
                }
            }
            _ => {}
        }
        Ok(response)
    }

    async fn sleep(&self, span: Duration) {
        tokio::time::sleep(span).await;
    }

    fn now(&self) -> Instant {
        Instant::default() + self.began.elapsed() + self.skipped.get()
    }

    fn wall_clock(&self) -> Timestamp {
        Timestamp(0)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn report(&self, _: Progress<'_>) {}
}

/// Takes a backup, and returns the number of its events.
async fn back_up(
    client: Client,
    admit: impl AsyncFn(NodeId, &NodeRequest) -> bool,
) -> Result<u64, Error> {
    back_up_with_late_nodes(client, admit, |_| false).await
}

async fn back_up_with_late_nodes(
    client: Client,
    admit: impl AsyncFn(NodeId, &NodeRequest) -> bool,
    is_late: impl Fn(NodeId) -> bool,
) -> Result<u64, Error> {
    let (map, began, skipped) = (client.map(), std::time::Instant::now(), Cell::default());
    let source = FaultySource { client, admit, is_late, began, skipped };
    let directory = tempfile::tempdir().unwrap();
    let store =
        kore_objects::open(directory.path().to_str().unwrap(), IfMissing::Create, Duration::ZERO);
    let repository = Repository::new(store.unwrap());
    let options = Options { concurrency: 1, ..Options::new("backup") };
    let manifest = kore_backup::create(&source, map, &repository, &options).await?;
    let mut events = 0;
    for partition in manifest.settings.layout().groups() {
        events += kore_backup::verify(&repository, &manifest, partition).await?.events;
    }
    Ok(events)
}

/// The same, and `meanwhile` runs once the backup has its states, and before it reads any event.
pub async fn back_up_with_a_pause(
    kore: Kore,
    meanwhile: impl AsyncFn(&mut Kore),
) -> Result<u64, Error> {
    let (client, kore, has_run) = (kore.client.clone(), Mutex::new(kore), Cell::new(false));
    back_up(client, async |_, request: &NodeRequest| {
        if matches!(request, NodeRequest::ReadEvents(_)) && !has_run.replace(true) {
            meanwhile(&mut *kore.lock().await).await;
        }
        true
    })
    .await
}

async fn append(kore: &Kore, count: u64) {
    for number in 0..count {
        let batch = Batch::new().append(STREAM, kore.event_on(0, number));
        committed(kore.client.commit_outcome(batch).await);
    }
}

fn has_step(request: &NodeRequest, is_wanted: impl Fn(&CutRequest) -> bool) -> bool {
    matches!(request, NodeRequest::Steps(steps) if steps.iter().any(|(_, step)| is_wanted(step)))
}

#[tokio::test]
async fn a_lost_read_does_not_cost_a_backup_its_cut() {
    let kore = Kore::start(1).await;
    append(&kore, 10).await;
    let is_lost = Cell::new(false);
    let lose_every_other_read = async |_, request: &NodeRequest| {
        let is_read = matches!(request, NodeRequest::ReadFile(_))
            || has_step(request, |it| matches!(it, CutRequest::ReadDelta { .. }));
        !is_read || is_lost.replace(!is_lost.get())
    };
    assert_eq!(back_up(kore.client.clone(), lose_every_other_read).await.unwrap(), 10);
}

#[tokio::test]
async fn a_backup_has_the_events_that_an_earlier_release_deleted_on_only_one_replica() {
    let kore = Kore::start(3).await;
    append(&kore, 10).await;
    let all = Vec::from_iter(kore.client.map().nodes().map(|(node, _)| node));
    let events = async |late: Vec<NodeId>| {
        back_up_with_late_nodes(
            kore.client.clone(),
            async |_, _: &NodeRequest| true,
            |it| late.contains(&it),
        )
        .await
        .unwrap()
    };
    for &node in &all {
        assert_eq!(events(vec![node]).await, 10, "node {node} starts late");
    }
    assert_eq!(events(all).await, 10 - LATE_START.0);
}

#[tokio::test]
async fn a_backup_waits_for_the_only_whole_replica_and_fails_if_that_never_says_its_start() {
    let kore = Kore::start(3).await;
    append(&kore, 10).await;
    let mut late = Vec::from_iter(kore.client.map().nodes().map(|(node, _)| node));
    let whole = late.pop().unwrap();
    let events_after = async |lost: u64, late: &[NodeId]| {
        let asked = Cell::new(0);
        let admit = async |node, request: &NodeRequest| {
            node != whole
                || !matches!(request, NodeRequest::HoldEvents(_))
                || asked.replace(asked.get() + 1) >= lost
        };
        back_up_with_late_nodes(kore.client.clone(), admit, |it| late.contains(&it)).await
    };
    assert_eq!(events_after(8, &late).await.unwrap(), 10);
    let error = events_after(u64::MAX, &late).await.unwrap_err().to_string();
    assert!(error.contains(&format!("node {whole} does not answer")), "{error}");
    // No replica is needed for its start offset if the others are at the logged one.
    assert_eq!(events_after(u64::MAX, &[]).await.unwrap(), 10);
}

#[tokio::test]
async fn a_backup_fails_if_the_only_whole_replica_falls_silent_once_it_has_said_its_start() {
    let kore = Kore::start(3).await;
    append(&kore, 10).await;
    let (client, address) = (kore.client.clone(), kore.nodes.address(2));
    let (whole, late): (Vec<_>, Vec<_>) =
        client.map().members.keys().partition(|it| client.map().members[it].address == address);
    let (kore, whole, has_run) = (Mutex::new(kore), whole[0], Cell::new(false));
    let admit = async |node, request: &NodeRequest| {
        if matches!(request, NodeRequest::ReadEvents(_)) && !has_run.replace(true) {
            kore.lock().await.nodes.kill(2);
            until("it is silent", async || {
                client.latest_map().await.is_ok_and(|map| map.is_silent(whole))
            })
            .await;
        }
        node != whole || !has_run.get()
    };
    let events = back_up_with_late_nodes(client.clone(), admit, |it| late.contains(&it)).await;
    let error = events.unwrap_err().to_string();
    assert!(error.contains(&format!("node {whole}, which does not answer")), "{error}");
}

/// A node whose disk is replaced keeps its ID, and gets the events that its peers have.
#[tokio::test]
async fn a_backup_fails_if_the_only_whole_replica_is_rebuilt_once_it_has_said_its_start() {
    let kore = Kore::start(3).await;
    append(&kore, 10).await;
    let is_rebuilt = Cell::new(false);
    let admit = async |_, request: &NodeRequest| {
        is_rebuilt.set(is_rebuilt.get() || matches!(request, NodeRequest::ReadEvents(_)));
        true
    };
    let is_late = |node| node != NodeId(3) || is_rebuilt.get();
    let events = back_up_with_late_nodes(kore.client.clone(), admit, is_late).await;
    assert!(events.is_err(), "the backup has {events:?} of 10 events");
}

#[tokio::test]
async fn a_replica_that_replays_a_cut_does_not_pass_a_later_deletion_for_an_earlier_one() {
    let kore = Kore::start(1).await;
    append(&kore, 10).await;
    let (client, first_cut) = (kore.client.clone(), Cell::new(None));
    let (stream, key) = (client.map().catalog.streams[STREAM].id, kore.key_on(0, "").bytes);
    let delete = start_offsets::delete_before(stream, key, Offset(10));
    let (kore, last_cut) = (Mutex::new(kore), Cell::new(None));
    let delete_and_restart_after_the_cut = async |_, request: &NodeRequest| {
        let NodeRequest::Steps(steps) = request else { return true };
        let CutRequest::Describe { id, .. } = steps[0].1 else { return true };
        let kore = &mut *kore.lock().await;
        if last_cut.replace(Some(id)).is_none() {
            first_cut.set(Some(id));
            committed(kore.client.commit_outcome(delete.clone()).await);
            until("the start offset is on disk", async || start_offset_on_disk(kore, 0) == 10)
                .await;
            kore.nodes.kill(0);
            kore.nodes.restart(0).unwrap();
            kore.settle().await;
        }
        true
    };
    let events = back_up(client, delete_and_restart_after_the_cut).await.unwrap();
    assert!(events == 10 || last_cut != first_cut, "the cut had 10 events, and {events} are left");
}

/// Takes a backup that hears only the last of three nodes about its first cut. `before_cut` and
/// `after_cut` run around that cut. The backup must have `events`, take another cut or fail.
async fn back_up_from_the_last_node(
    kore: Kore,
    events: u64,
    before_cut: impl Fn(&mut Kore),
    after_cut: impl AsyncFn(&mut Kore),
) {
    back_up_after_changes(kore, events, async |_| {}, before_cut, after_cut).await;
}

/// The same, and `change` runs once the backup has read the map with which it begins its first cut.
async fn back_up_after_changes(
    kore: Kore,
    events: u64,
    change: impl AsyncFn(&Kore),
    before_cut: impl Fn(&mut Kore),
    after_cut: impl AsyncFn(&mut Kore),
) {
    let (client, kore, has_changed) = (kore.client.clone(), Mutex::new(kore), Cell::new(false));
    let (has_cut, has_given_up) = (Cell::new(false), Cell::new(false));
    let admit = async |node, request: &NodeRequest| {
        let kore = &mut *kore.lock().await;
        let step = if let NodeRequest::Steps(steps) = request { Some(steps[0].1) } else { None };
        match step {
            // A pause of zero only looks for the leaders, and comes before the map is read.
            Some(CutRequest::Pause(span)) if !span.is_zero() && !has_changed.replace(true) => {
                change(kore).await
            }
            Some(CutRequest::Cut { .. }) if !has_cut.get() => before_cut(kore),
            Some(CutRequest::Describe { .. }) if !has_cut.replace(true) => after_cut(kore).await,
            Some(CutRequest::Resume | CutRequest::Checkpoint(_) | CutRequest::Pause(_)) => {
                has_given_up.set(has_cut.get());
            }
            _ => {}
        }
        !has_cut.get() || has_given_up.get() || node > NodeId(2)
    };
    match back_up(client, admit).await {
        Ok(left) => assert!(
            left == events || has_given_up.get(),
            "the cut had {events} events, and {left} are left"
        ),
        Err(error) => assert!(matches!(error, Error::Stalled(_)), "{error}"),
    }
}

async fn delete_before(kore: &Kore, offset: u64) {
    let (stream, key) = (kore.client.map().catalog.streams[STREAM].id, kore.key_on(0, "").bytes);
    let delete = start_offsets::delete_before(stream, key, Offset(offset));
    committed(kore.client.commit_outcome(delete).await);
}

async fn keep_bytes(kore: &Kore, bytes: u64) {
    let retention = Some(Retention { bytes: Some(bytes), ..Retention::default() });
    let change = StreamChange { retention, ..StreamChange::default() };
    kore.client.alter_stream(STREAM, change).await.unwrap();
}

/// Waits until the last node has applied all that has been committed on partition 0.
async fn until_caught_up(kore: &Kore) {
    let end = kore.replica(0, 0).await.applied_index.max(kore.replica(1, 0).await.applied_index);
    until("it has caught up", async || kore.replica(2, 0).await.applied_index >= end).await;
}

/// Starts three nodes with 400 large events. The last one's syncs are as slow as `delay` says.
async fn start_with_a_slow_disk(delay: &Path) -> Kore {
    let flags = vec!["--log-size=1MiB".into(), "--catch-up-rate=4MiB".into()];
    let own_flags = vec![vec![], vec![], vec![format!("--fsync-delay-file={}", delay.display())]];
    let kore =
        Kore::start_uncompressed(Nodes { flags, own_flags, partitions: 1, ..Kore::options(3) })
            .await;
    append_large(&kore).await;
    kore
}

async fn append_large(kore: &Kore) {
    // A limit in bytes makes the segments small. This one deletes nothing.
    keep_bytes(kore, 24 << 20).await;
    for _ in 0..400 {
        let event = kore.event_on(0, "x".repeat(50_000));
        committed(kore.client.commit_outcome(Batch::new().append(STREAM, event)).await);
    }
}

#[tokio::test]
async fn a_replica_that_is_slow_to_apply_a_cut_does_not_learn_of_a_later_deletion_first() {
    let delay = tempfile::NamedTempFile::new().unwrap();
    let mut kore = start_with_a_slow_disk(delay.path()).await;
    // The new replica fills its hole with a page every two seconds, even while its log is stalled.
    kore.nodes.wipe(2).unwrap();
    kore.nodes.restart(2).unwrap();
    kore.settle_leaders().await;
    until("it has a hole", async || kore.replica(2, 0).await.missing_events > 0).await;
    let stall = |_: &mut Kore| fs::write(&delay, "6s").unwrap();
    back_up_from_the_last_node(kore, 400, stall, async |kore| {
        delete_before(kore, 400).await;
        fs::write(&delay, "").unwrap();
        until_caught_up(kore).await;
    })
    .await;
}

#[tokio::test]
async fn a_replica_that_is_slow_to_apply_a_cut_does_not_pass_a_later_retention_for_an_earlier() {
    let delay = tempfile::NamedTempFile::new().unwrap();
    let kore = start_with_a_slow_disk(delay.path()).await;
    until_caught_up(&kore).await;
    let stall = |_: &mut Kore| fs::write(&delay, "6s").unwrap();
    back_up_from_the_last_node(kore, 400, stall, async |kore| {
        keep_bytes(kore, 1).await;
        fs::write(&delay, "").unwrap();
        until_caught_up(kore).await;
    })
    .await;
}

#[tokio::test]
async fn a_stream_created_as_a_cut_began_does_not_pass_a_later_retention_for_an_earlier() {
    let delay = tempfile::NamedTempFile::new().unwrap();
    let kore = start_with_a_slow_disk(delay.path()).await;
    kore.client.drop_stream(STREAM).await.unwrap();
    let create = async |kore: &Kore| {
        kore.client.create_stream(STREAM, None, Retention::default()).await.unwrap();
        append_large(kore).await;
        until_caught_up(kore).await;
    };
    let stall = |_: &mut Kore| fs::write(&delay, "6s").unwrap();
    back_up_after_changes(kore, 400, create, stall, async |kore| {
        keep_bytes(kore, 1).await;
        fs::write(&delay, "").unwrap();
        until_caught_up(kore).await;
    })
    .await;
}

/// A restore would delete by a retention that the stream did not have at the cut.
#[tokio::test]
async fn a_backup_that_has_a_streams_new_retention_has_the_events_from_before_it() {
    let mut kore = Kore::start_with(Nodes { partitions: 1, ..Kore::options(3) }).await;
    kore.settle().await;
    append(&kore, 10).await;
    let append_and_alter = async |kore: &mut Kore| {
        append(kore, 1).await;
        keep_bytes(kore, 1 << 30).await;
    };
    back_up_from_the_last_node(kore, 11, |_| {}, append_and_alter).await;
}

#[tokio::test]
async fn a_backup_notices_a_stream_that_is_created_just_before_its_cut_and_dropped_just_after() {
    let mut kore = Kore::start_with(Nodes { partitions: 1, ..Kore::options(3) }).await;
    kore.settle().await;
    kore.client.drop_stream(STREAM).await.unwrap();
    let create = async |kore: &Kore| {
        kore.client.create_stream(STREAM, None, Retention::default()).await.unwrap();
        append(kore, 10).await;
    };
    let drop = async |kore: &mut Kore| kore.client.drop_stream(STREAM).await.unwrap();
    back_up_after_changes(kore, 10, create, |_| {}, drop).await;
}

/// A leader applies entries before its own sync. So a power cut may leave it a log that ends before the
/// Cut, and a start offset from after it.
#[tokio::test]
async fn a_replica_that_has_lost_a_cut_does_not_pass_a_later_deletion_for_an_earlier_one() {
    let mut kore = Kore::start_with(Nodes { partitions: 1, ..Kore::options(3) }).await;
    kore.settle().await;
    append(&kore, 10).await;
    let kill = |kore: &mut Kore| kore.nodes.kill(2);
    back_up_from_the_last_node(kore, 10, kill, async |kore| {
        delete_before(kore, 10).await;
        let stream = kore.client.map().catalog.streams[STREAM].id.0;
        let floor = format!("events/{stream}-0.999999.10.floor");
        fs::write(kore.nodes.data_dir(2).join(floor), "").unwrap();
        kore.nodes.restart(2).unwrap();
        kore.settle().await;
        until_caught_up(kore).await;
    })
    .await;
}

#[tokio::test]
async fn a_backup_gets_its_events_through_a_trim_and_the_removal_of_every_node() {
    let flags = vec!["--log-size=1MiB".into()];
    let kore = Kore::start_with(Nodes { flags, partitions: 1, ..Kore::options(3) }).await;
    append(&kore, 10).await;
    let events = back_up_with_a_pause(kore, async |kore| {
        delete_before(kore, 10).await;
        // The log then no longer has the events.
        for _ in 0..50 {
            kore.client.put(kore.key_on(0, "filler"), vec![0; 100_000]).await.unwrap();
        }
        (0..3).for_each(|_| _ = kore.nodes.add().unwrap());
        kore.nodes.wait_ready().unwrap();
        for node in 0..3 {
            let remove = kore.command(&format!("cluster remove {}", kore.nodes.address(node)));
            let (mut remove, began) =
                (crate::backup_follow::Running::start(remove), std::time::Instant::now());
            // A move that waits for the backup never ends here.
            while remove.child.try_wait().unwrap().is_none() {
                if began.elapsed() > Duration::from_secs(10) {
                    return;
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        let has_events =
            |node| fs::read_dir(kore.nodes.data_dir(node).join("events")).unwrap().count() > 1;
        until("the old nodes have no segment", async || !(0..3).any(has_events)).await;
    });
    assert_eq!(events.await.unwrap(), 10);
}
