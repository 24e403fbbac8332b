//! Backups that meet a fault at one exact step. They run in the test, which sees each request.

use std::cell::Cell;
use std::time::Duration;

use kore_backup::protocol::{NodeRequest, NodeResponse, decode, encode};
use kore_backup::{Error, Options, Progress, Repository, Source, SourceError};
use kore_client::Client;
use kore_control::ClusterMap;
use kore_model::{Batch, CutRequest, Instant, NodeId, Offset, Timestamp, start_offsets};
use kore_objects::IfMissing;
use tokio::sync::Mutex;

use crate::history::start_offset_on_disk;
use crate::support::{Kore, STREAM, committed, until};

/// Sends the requests for which `admit` returns true. Any other is lost, and its timeout passes at
/// once.
struct FaultySource<F> {
    client: Client,
    admit: F,
    began: std::time::Instant,
    skipped: Cell<Duration>,
}

impl<F: AsyncFn(&NodeRequest) -> bool> Source for FaultySource<F> {
    async fn ask(
        &self,
        map: &ClusterMap,
        node: NodeId,
        request: NodeRequest,
        timeout: Duration,
    ) -> Result<NodeResponse, SourceError> {
        if !(self.admit)(&request).await {
            self.skipped.set(self.skipped.get() + timeout);
            return Err(SourceError::Unreachable);
        }
        let call =
            async { self.client.backup_connection(map, node).await?.call(encode(&request)).await };
        call.await.map(|it| decode(&it).unwrap()).map_err(|_| SourceError::Unreachable)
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
async fn back_up(client: Client, admit: impl AsyncFn(&NodeRequest) -> bool) -> Result<u64, Error> {
    let (map, began, skipped) = (client.map(), std::time::Instant::now(), Cell::default());
    let source = FaultySource { client, admit, began, skipped };
    let directory = tempfile::tempdir().unwrap();
    let store = kore_objects::open(directory.path().to_str().unwrap(), IfMissing::Create);
    let repository = Repository::new(store.unwrap());
    let options = Options { concurrency: 1, ..Options::new("backup") };
    let manifest = kore_backup::create(&source, map, &repository, &options).await?;
    let mut events = 0;
    for partition in (0..Kore::PARTITIONS).map(kore_model::PartitionId) {
        events += kore_backup::verify(&repository, &manifest, partition).await?.events;
    }
    Ok(events)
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
    let lose_every_other_read = async |request: &NodeRequest| {
        let is_read = matches!(request, NodeRequest::ReadFile(_))
            || has_step(request, |it| matches!(it, CutRequest::ReadDelta { .. }));
        !is_read || is_lost.replace(!is_lost.get())
    };
    assert_eq!(back_up(kore.client.clone(), lose_every_other_read).await.unwrap(), 10);
}

#[tokio::test]
async fn a_replica_that_replays_a_cut_does_not_pass_a_later_deletion_for_an_earlier_one() {
    let kore = Kore::start(1).await;
    append(&kore, 10).await;
    let (client, first_cut) = (kore.client.clone(), Cell::new(None));
    let (stream, key) = (client.map().catalog.streams[STREAM].id, kore.key_on(0, "").bytes);
    let delete = start_offsets::delete_before(stream, key, Offset(10));
    let (kore, last_cut) = (Mutex::new(kore), Cell::new(None));
    let delete_and_restart_after_the_cut = async |request: &NodeRequest| {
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
