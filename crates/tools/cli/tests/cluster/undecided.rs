//! A batch that is prepared and cannot be decided holds its own keys, and nothing else.
//!
//! Its home is partition 0, on nodes 0, 1 and 2. It also has a key and an event on partition 3,
//! which is on nodes 3, 4 and 0 and so keeps a majority throughout.

use std::future::ready;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use kore_client::Start;
use kore_local::Cluster;
use kore_model::{Batch, Key, NotAttempted, Offset, PartitionId, RequestId, Response};
use kore_wire::status::from_result;
use kore_wire::{CallResponse, pb};

use crate::support::{Kore, STREAM, TEST_TIMEOUT, committed, soon, until};

const BRIEFLY: Duration = Duration::from_secs(2);

pub struct Stuck {
    batch: Batch,
    at_home: Key,
    away: Key,
    /// What its keys and events hold.
    value: String,
    /// How many rounds were lost before it. Each left one event on each of the two partitions.
    earlier: u64,
}

impl Stuck {
    /// Freezes home's followers, and gives its leader the batch before it has missed them. A busy
    /// machine can lose that race, and then it starts over. Nobody stays to retry the batch.
    ///
    /// A lost round may have committed or not, as a follower takes a moment to freeze. So it is
    /// sent again, and must then show exactly once.
    pub async fn new(kore: &mut Kore) -> Self {
        for round in 0..20 {
            kore.settle().await;
            kore.drain().await;
            let (stuck, mut leader) = (Self::plan(kore, round), kore.plain(0).await);
            let options = Some(
                kore_wire::CallOptions {
                    direct: true,
                    ..kore_wire::CallOptions::new(TEST_TIMEOUT)
                }
                .into(),
            );
            let request = pb::BatchRequest { batch: Some(stuck.batch.clone().into()), options };
            set_followers(&mut kore.nodes, Cluster::freeze);
            let answer = tokio::time::timeout(BRIEFLY, leader.batch(request)).await;
            let answer = answer.map(|it| CallResponse::try_from(from_result(it).unwrap()).unwrap());
            // An intent outlives its batch's decision for a moment.
            let is_decided = answer
                .is_ok_and(|it| matches!(it.response, Response::Final(_) | Response::Replayed(_)));
            if !is_decided && kore.replica(3, 3).await.intents == 1 {
                return stuck;
            }
            set_followers(&mut kore.nodes, Cluster::thaw);
            kore.settle().await;
            stuck.assert_commits_once(kore).await;
        }
        panic!("no batch was caught between its two phases");
    }

    fn plan(kore: &Kore, round: u64) -> Self {
        let value = format!("stuck{round}");
        let (at_home, away) = (kore.key_on(0, &value), kore.key_on(3, &value));
        let batch = Batch::new()
            .with_id(RequestId::undated(at_home.bytes.clone(), 60 * TEST_TIMEOUT))
            .put(at_home.clone(), value.clone())
            .put(away.clone(), value.clone())
            .append(STREAM, kore.event_on(0, &value))
            .append(STREAM, kore.event_on(3, &value));
        Self { batch, at_home, away, value, earlier: round }
    }

    /// How often each of its four parts shows.
    async fn parts(&self, kore: &Kore) -> Vec<usize> {
        let rows = kore.client.get_many([self.at_home.clone(), self.away.clone()]).await.unwrap();
        let mut parts: Vec<_> = rows.iter().map(|row| row.iter().count()).collect();
        for partition in [0, 3] {
            parts.push(kore.values(partition).await.iter().filter(|it| **it == self.value).count());
        }
        parts
    }

    async fn assert_settles(self, kore: &Kore) {
        until("its intent is settled", async || kore.replica(3, 3).await.intents == 0).await;
        let parts = self.parts(kore).await;
        assert!(parts == [0; 4] || parts == [1; 4], "it is torn: {parts:?}");
        self.assert_commits_once(kore).await;
    }

    async fn assert_commits_once(self, kore: &Kore) {
        committed(kore.client.commit_outcome(self.batch.clone()).await);
        assert_eq!(self.parts(kore).await, [1; 4]);
        // Nor has an abandoned attempt of any round left an event.
        for partition in [0, 3] {
            let mut values = kore.values(partition).await;
            values.retain(|value| value.starts_with(b"stuck"));
            let rounds: Vec<_> = (0..=self.earlier).map(|round| format!("stuck{round}")).collect();
            assert_eq!(values, rounds);
        }
    }
}

fn set_followers(nodes: &mut Cluster, state: fn(&mut Cluster, usize)) {
    state(nodes, 1);
    state(nodes, 2);
}

#[tokio::test]
async fn an_undecided_batch_delays_no_event_and_is_settled_after_its_coordinator_dies() {
    let mut kore = Kore::start(5).await;
    let stuck = Stuck::new(&mut kore).await;

    // Home has no majority, so the events that lost rounds left there may come or not.
    let mut tail =
        kore.client.tail(STREAM, Start::OLDEST).await.unwrap().try_filter(|it| {
            ready(it.partition.0 != 0 || it.record.offset >= Offset(stuck.earlier))
        });
    for round in 0..stuck.earlier {
        let value = soon(tail.next()).await.unwrap().unwrap().record.event.value.unwrap();
        assert_eq!(value, format!("stuck{round}"));
    }
    let began = Instant::now();
    let mut next = 0;
    while next < 20 || began.elapsed() < BRIEFLY {
        let event = kore.event_on(3, next);
        let mut batch =
            Batch::new().put(kore.key_on(3, "other"), "").put(kore.key_on(4, "other"), "");
        // At home on the stuck batch's partition, and staged there behind its event, by turns.
        batch.home = Some(PartitionId(3 + next as u32 % 2));
        let receipt =
            committed(kore.client.commit_outcome(batch.append(STREAM, event.clone())).await);
        assert_eq!(receipt.events[0].offset, Offset(stuck.earlier + next));
        assert_eq!(soon(tail.next()).await.unwrap().unwrap().record.event, event);
        next += 1;
    }
    drop(tail);
    let hasty = kore.client.with_timeout(BRIEFLY);
    // A client reports an unknown outcome if the refusal comes late, so only the node has a deadline.
    let barging = Batch::new().put(stuck.away.clone(), "barged in");
    let barging = barging.with_id(RequestId::undated(stuck.away.bytes.clone(), 60 * TEST_TIMEOUT));
    let options = Some(kore_wire::CallOptions::new(BRIEFLY).into());
    let request = pb::BatchRequest { batch: Some(barging.into()), options };
    let mut leader = kore.plain(3).await;
    let (read, write) = tokio::join!(hasty.get(stuck.away.clone()), soon(leader.batch(request)));
    let write = CallResponse::try_from(from_result(write).unwrap()).unwrap().response;
    assert!(read.is_err(), "{read:?}");
    assert_eq!(write, Response::NotAttempted(NotAttempted::Contended));
    assert!(kore.replica(3, 3).await.oldest_intent > Some(BRIEFLY));
    assert!(
        kore.run("cluster status")
            .stdout
            .contains("Undecided batches hold keys in 1 partition (3)")
    );

    kore.nodes.kill(0);
    set_followers(&mut kore.nodes, Cluster::thaw);
    stuck.assert_settles(&kore).await;
}

#[tokio::test]
async fn a_batch_that_is_settled_while_its_coordinator_is_frozen_stays_settled() {
    let mut kore = Kore::start(5).await;
    let stuck = Stuck::new(&mut kore).await;
    kore.nodes.freeze(0);
    set_followers(&mut kore.nodes, Cluster::thaw);
    until("its intent is settled", async || kore.replica(3, 3).await.intents == 0).await;
    let parts = stuck.parts(&kore).await;

    kore.nodes.thaw(0);
    kore.settle().await;
    kore.drain().await;
    assert_eq!(stuck.parts(&kore).await, parts);
    stuck.assert_settles(&kore).await;
}

#[tokio::test]
async fn an_undecided_batch_is_aborted_if_its_decision_died_with_its_coordinator() {
    let mut kore = Kore::start(5).await;
    let stuck = Stuck::new(&mut kore).await;
    // The followers go too, and with them the decision that was waiting in their sockets.
    (0..3).for_each(|node| kore.nodes.kill(node));
    kore.nodes.wipe(0).unwrap();
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    until("its intent is settled", async || kore.replica(3, 3).await.intents == 0).await;
    assert_eq!(stuck.parts(&kore).await, [0; 4]);
    stuck.assert_settles(&kore).await;
}
