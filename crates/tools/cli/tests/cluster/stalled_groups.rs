//! An operator sees a group that is stuck, and gets it going with no sound event lost.

use std::time::Duration;

use kore_client::{Batch, Offset, Start, StreamPartition};
use serde_json::json;

use crate::groups::{GROUP, counting, take};
use crate::support::{Kore, STREAM, soon, until};

const RUNBOOKS: &str = include_str!("../../../../../docs/runbooks.md");

impl Kore {
    /// Counts events until it has `total`, or meets the bad one and stops as if it had crashed.
    async fn run_ledger(&self, events_per_poll: usize, total: usize) {
        let mut ledger = self.member().events_per_poll(events_per_poll).join().await.unwrap();
        while self.count().await < total {
            let events = soon(ledger.poll()).await.unwrap();
            if events.iter().any(|it| it.record.event.value.as_deref() == Some(b"bad")) {
                break;
            }
            ledger.commit(counting(&events)).await.unwrap();
        }
        ledger.leave().await.unwrap();
    }
}

/// The commands of the runbook's last step, for this offset of partition 0.
fn commands_to_skip(offset: u64) -> [String; 2] {
    let runbook = RUNBOOKS.split("\n## ").find(|it| it.starts_with("KoreGroupStalled")).unwrap();
    let quoted = runbook.split('`').filter_map(|it| it.strip_prefix("kore "));
    let fill = |it: &str| {
        let named = it.replace("GROUP", GROUP).replace("STREAM", STREAM);
        named.replace("OFFSET", &offset.to_string()).replace('N', "0")
    };
    Vec::from_iter(quoted.filter(|it| it.contains("OFFSET")).map(fill)).try_into().unwrap()
}

#[tokio::test]
async fn the_runbook_skips_exactly_one_event() {
    let kore = Kore::start(1).await;
    let append = |batch: Batch, value| batch.append(STREAM, kore.event_on(0, value));
    let values = ["1", "1", "1", "bad", "1", "1"];
    kore.client.commit(values.into_iter().fold(Batch::new(), append)).await.unwrap();
    let [save, skip] = commands_to_skip(3);

    kore.run_ledger(500, 5).await;
    kore.run(&skip).failed(4, &["has yet to process offset 0", "one event at a time"]);
    kore.run_ledger(1, 5).await;
    assert!(kore.run(&save).text().contains("bad"));
    assert!(kore.run(&skip).text().contains("passes 1 unprocessed event\n"));
    kore.run(&skip).failed(4, &["no event waits"]);
    kore.run_ledger(500, 5).await;
    assert_eq!((kore.count().await, kore.positions().await), (5, vec![6]));
    kore.run(&commands_to_skip(6)[1]).failed(4, &["no event waits"]);
}

#[tokio::test]
async fn a_reset_says_how_many_events_it_passes() {
    let kore = Kore::start(1).await;
    kore.append_to_each(3).await;
    let ahead = [(StreamPartition(0), Offset(2))].into();
    kore.client.set_committed_offsets(GROUP, STREAM.into(), &ahead).await.unwrap();
    let passed = |target| {
        kore.run(&format!("group reset ledger payments {target} --json")).json()["passed"].clone()
    };
    assert_eq!(passed("--to-end --dry-run"), json!(13));
    assert_eq!(passed("--to-offset 1"), json!(4));
    assert_eq!(passed("--to-oldest"), json!(0));
}

#[tokio::test]
async fn one_stuck_partition_shows_while_the_total_lag_falls() {
    let kore = Kore::start_with_http(1).await;
    kore.client.reset_group(GROUP, STREAM, Start::OLDEST).await.unwrap();
    kore.append_to_each(1).await;
    let stalled = async || kore.http(0).metric("kore_group_stalled_seconds").await;
    until("the stall is timed", async || stalled().await >= 2.0).await;

    let mut ledger = kore.member().events_per_poll(1).join().await.unwrap();
    for _ in 1..Kore::PARTITIONS {
        take(&mut ledger, 1).await;
        ledger.commit_offsets().await.unwrap();
    }
    let lag = async || kore.http(0).metric("kore_group_lag_events").await;
    until("the lag has fallen", async || lag().await == 1.0).await;
    assert!(stalled().await >= 2.0);
    take(&mut ledger, 1).await;
    ledger.commit_offsets().await.unwrap();
    until("the stall has ended", async || stalled().await == 0.0).await;
}

/// Nothing may ask about any group during the wait, since that would load them.
#[tokio::test]
async fn a_dead_members_session_runs_from_the_start_of_its_coordinators_term() {
    let mut kore = Kore::start(1).await;
    let session = Duration::from_secs(3);
    let dead = kore.member().session_timeout(session).join().await.unwrap();
    let patient = kore.client.consumer("patient", STREAM).session_timeout(600 * session);
    drop((dead, patient.join().await.unwrap()));
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.append_to_each(1).await;
    tokio::time::sleep(session + Duration::from_secs(1)).await;
    let members =
        async |group| kore.client.describe_group(group).await.unwrap().description.members;
    assert_eq!((members(GROUP).await.len(), members("patient").await.len()), (0, 1));
}
